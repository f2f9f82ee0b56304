package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// A copy is imported beside the database, and takes its place at the next start. A database that is replaced or damaged may have
// blocks and states that no other has. So it is set aside, until the node says that it is not needed.
const (
	databaseDir = "geth/chaindata"
	restoredDir = "geth/restored"
	trashDir    = "geth/replaced"
	crashFile   = "geth/crash"

	// maxAside ends the rebuilds on a disk that fails again and again.
	maxAside = 8
)

// chooseDatabase makes way for an imported copy, or for an empty database after damage. The directory must be locked.
func chooseDatabase(h handover) error {
	_, err := os.Stat(restoredDir)
	isRestored := err == nil
	switch {
	case isRestored && h.IsEmpty:
		err = discard(databaseDir)
	case isRestored || h.IsDamaged:
		err = setAside()
	default:
		err = nil
		go os.RemoveAll(trashDir) // The last process may not have finished that.
	}
	if err == nil && isRestored {
		err = os.Rename(restoredDir, databaseDir)
	}
	return err
}

// discard removes a directory at once, if it exists, and frees its space in the background.
func discard(dir string) error {
	if err := os.RemoveAll(trashDir); err != nil {
		return err
	}
	if err := os.Rename(dir, trashDir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	go os.RemoveAll(trashDir) // The next start tries again.
	return nil
}

func setAside() error {
	if err := os.MkdirAll(engineapi.AsideDir, 0o700); err != nil {
		return err
	}
	for number := 1; number <= maxAside; number++ {
		switch err := os.Rename(databaseDir, filepath.Join(engineapi.AsideDir, strconv.Itoa(number))); {
		case err == nil, errors.Is(err, fs.ErrNotExist):
			return nil
		case !errors.Is(err, fs.ErrExist):
			return err
		}
	}
	return fmt.Errorf("%s holds %d earlier databases; check the disk, and move them away", engineapi.AsideDir, maxAside)
}

// listAside returns the directories of the databases that have been set aside.
func listAside() []string {
	dirs, _ := filepath.Glob(filepath.Join(engineapi.AsideDir, "*")) // The pattern is well-formed.
	return dirs
}
