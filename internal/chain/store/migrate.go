package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

// A disk of version 1 has the same log, and a checkpoint that lacks only what a copy needs. Such a disk is read as it
// is. The chain writes a new checkpoint as soon as it has been checked, and then removes the old one. The keepers fetch
// the retained blocks as they would after losing their disks.
const (
	checkpointPrefix       = "accounts.v"
	Version1CheckpointFile = checkpointPrefix + "1"
)

// errIncompleteVersion1 refuses a disk that nobody has a copy of yet, and that this version could therefore not rebuild.
var errIncompleteVersion1 = errors.New("it has not been copied yet; let the previous release rebuild it, and then upgrade")

// checkVersion fails if the directory has the checkpoint of a version that cannot be read.
func checkVersion(dir string) error {
	files, err := disk.OS.ReadDir(dir)
	for _, file := range files {
		name := strings.TrimSuffix(file.Name(), disk.RecycledSuffix)
		if strings.HasPrefix(name, checkpointPrefix) && name != copies.CheckpointFile && name != Version1CheckpointFile {
			return fmt.Errorf("read %s: %w", name, machine.ErrFormat)
		}
	}
	return err
}

// removeVersion1 removes what only version 1 needed, once a checkpoint of this version is durable.
func removeVersion1(dir string) error {
	for _, name := range []string{
		Version1CheckpointFile, Version1CheckpointFile + disk.RecycledSuffix, "basis", "basis" + disk.RecycledSuffix, firstCopyLink,
	} {
		if err := disk.OS.Remove(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return disk.RemoveTree(disk.OS, filepath.Join(dir, "blocks-beyond-damage"))
}
