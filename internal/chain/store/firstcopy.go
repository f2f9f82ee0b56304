package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// No member has a copy of a disk of version 1, and once it is migrated, no sequencer can rebuild it. So it is migrated only
// if the operator has made a copy, which keelhaul recover can use until the members have theirs.

// firstCopyLink names, in the data directory, a symbolic link to that copy.
const firstCopyLink = "copy-before-upgrade"

var errNoFirstCopy = errors.New("this is the only disk with the chain's accounts, until the members have copied it")

// checkFirstCopy refuses a disk of version 1 without a copy. A chain that shares its host with all members needs none, since
// their copies would be no safer.
func checkFirstCopy(n *node.Node) error {
	isElsewhere := func(member config.Node) bool { return member.Host() != n.Host() }
	if n.DataState != manifest.Marked || !slices.ContainsFunc(n.Net.Of(config.Settlement), isElsewhere) {
		return nil
	}
	link := filepath.Join(n.DataDir, firstCopyLink)
	err := checkOtherDevice(n.DataDir, link)
	if err == nil {
		err = checkSameFiles(n.DataDir, link)
	}
	if err != nil {
		return fmt.Errorf("%w, and its own copy cannot be used (%w); copy %s to another disk, and run: ln -s THAT_COPY %s",
			errNoFirstCopy, err, n.DataDir, link)
	}
	return nil
}

func checkOtherDevice(dir, copied string) error {
	var devices [2]uint64
	for i, path := range []string{dir, copied} {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		devices[i] = info.Sys().(*syscall.Stat_t).Dev
	}
	if devices[0] == devices[1] {
		return errors.New("it is on the same file system")
	}
	return nil
}

// checkSameFiles fails unless copied has every file of dir, with the same content.
func checkSameFiles(dir, copied string) error {
	return fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if entry != nil && entry.Name() == "lost+found" {
			return fs.SkipDir
		}
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		own, errOfOwn := digestOf(filepath.Join(dir, name))
		other, err := digestOf(filepath.Join(copied, name))
		if err = errors.Join(errOfOwn, err); err == nil && !bytes.Equal(own, other) {
			return fmt.Errorf("its %s differs", name)
		}
		return err
	})
}

func digestOf(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, file)
	return digest.Sum(nil), err
}
