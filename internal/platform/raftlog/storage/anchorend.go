package storage

import (
	"errors"
	"fmt"
	"os"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// ReadAnchorEnd returns the last entry that a stopped replica may have acknowledged, by its anchor. It writes nothing.
func ReadAnchorEnd(fsys disk.FS, path string) (EntryID, error) {
	file, err := fsys.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return EntryID{}, err
	}
	stored := make([]byte, 2*slotBytes)
	_, err = disk.ReadAround(file, stored, 0)
	if err := errors.Join(err, file.Close()); err != nil {
		return EntryID{}, err
	}
	a := &anchorFile{last: slot{Anchor: Anchor{IsLost: true}}}
	a.take(stored[:slotBytes])
	a.take(stored[slotBytes:])
	anchor := &a.last.Anchor
	if anchor.IsLost || anchor.Notes.WasLost {
		return EntryID{}, fmt.Errorf("%s: %w", path, disk.ErrCorrupt)
	}
	return EntryID(anchor.End.Max(anchor.Notes.Owed)), nil
}
