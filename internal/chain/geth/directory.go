package geth

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// An engine's directory has an empty file, its tag, whose name says which chain it is of. Damage to the contents of files leaves
// that alone. The genesis file follows from the rules, and is written anew if it differs.

const tagSuffix = ".chain"

func tagOf(genesisFile []byte) string {
	return fmt.Sprintf("%x%s", crypto.Keccak256(genesisFile)[:8], tagSuffix)
}

// IsEngineOf reports whether dir is that of the chain with this evm.GenesisFile. Before its first tag, its genesis file decides.
func IsEngineOf(fsys disk.FS, dir string, genesisFile []byte) (bool, error) {
	isOwn, isTagged, err := readTag(fsys, dir, genesisFile)
	if isTagged || err != nil {
		return isOwn, err
	}
	found, err := readGenesis(fsys, dir)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return bytes.Equal(found, genesisFile), err
}

func readTag(fsys disk.FS, dir string, genesisFile []byte) (isOwn, isTagged bool, err error) {
	files, err := fsys.ReadDir(dir)
	for _, file := range files {
		if strings.HasSuffix(file.Name(), tagSuffix) {
			return file.Name() == tagOf(genesisFile), true, nil
		}
	}
	return false, false, err
}

func readGenesis(fsys disk.FS, dir string) ([]byte, error) {
	file, err := fsys.OpenFile(filepath.Join(dir, engineapi.GenesisFile), os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
}

// Prepare writes what the engine reads as it starts. It leaves alone a directory that holds anything else.
func Prepare(dir string, genesisFile []byte) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	files, listErr := disk.OS.ReadDir(dir)
	isOwn, isTagged, err := readTag(disk.OS, dir, genesisFile)
	if err = errors.Join(listErr, err); err != nil {
		return err
	}
	found, readErr := readGenesis(disk.OS, dir)
	if !isTagged {
		isOwn = len(files) == 0 || readErr == nil && disk.IsRemnant(found, genesisFile)
	}
	if !isOwn {
		return fmt.Errorf("%s is not the directory of this chain's engine; choose that one, or an empty one", dir)
	}
	if !isTagged { // It says whose the directory is, so it is durable before any other file.
		if err := writeAnew(dir, tagOf(genesisFile), nil); err != nil {
			return err
		}
	}
	if readErr == nil && bytes.Equal(found, genesisFile) {
		return nil
	}
	return writeAnew(dir, engineapi.GenesisFile, genesisFile)
}

func writeAnew(dir, name string, content []byte) error {
	file, err := os.Create(filepath.Join(dir, name))
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close(), disk.OS.SyncDir(dir))
}
