package storage

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

// A noRoomForTerms is a full disk on which the logs get by with the files that they have.
type noRoomForTerms struct{ disk.FS }

func (fsys noRoomForTerms) OpenFile(path string, flags int) (disk.File, error) {
	if strings.Contains(path, termsFile) && flags&os.O_CREATE != 0 {
		return nil, syscall.ENOSPC
	}
	return fsys.FS.OpenFile(path, flags)
}

func TestANewTermOnAFullDiskStopsNoCheckpoint(t *testing.T) {
	s := newScenario(t)
	s.write(1, 3, 1)
	s.write(4, 6, 2)
	s.files.fs = noRoomForTerms{s.fsys}
	s.save(5)
	s.files.fs = s.fsys
	s.save(6)
	restarted, err := start(s.fsys.Restart(), smallFiles)
	mustSucceed(t, err)
	defer restarted.close()
	if !slices.Contains(restarted.stored.TermStarts, EntryID{Index: 4, Term: 2}) {
		t.Errorf("the terms begin at %v", restarted.stored.TermStarts)
	}
}
