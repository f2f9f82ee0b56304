package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// A fullFS has room for a number of writes.
type fullFS struct {
	FS
	writesLeft int
}

type fullFile struct {
	File
	fsys *fullFS
}

func (fsys *fullFS) OpenFile(path string, flags int) (File, error) {
	f, err := fsys.FS.OpenFile(path, flags)
	return fullFile{f, fsys}, err
}

func (f fullFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.fsys.writesLeft--; f.fsys.writesLeft < 0 {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, offset)
}

func TestSettingRecordsAsideOnAFullDiskLosesNoneAndLeavesNoPartialCopy(t *testing.T) {
	const records = 10
	dir, asideDir := t.TempDir(), filepath.Join(t.TempDir(), "aside")
	log, err := Open(dir, Options{SegmentBytes: 1})
	must(t, err)
	for range records {
		must(t, log.Append([]byte("a record")))
	}
	must(t, log.Close())
	files, err := List(dir, ".log")
	must(t, errors.Join(err, os.WriteFile(files[0], []byte("damage"), 0o644)))

	for _, room := range []struct{ writes, wantAside int }{{3, 0}, {3, 0}, {records, records - 1}} {
		log, err := Open(dir, Options{FS: &fullFS{OS, room.writes}, SetAside: asideDir})
		if err == nil {
			must(t, log.Close())
		}
		aside, asideErr := Open(asideDir, Options{ReadOnly: true})
		must(t, asideErr)
		got := int(aside.Next())
		must(t, aside.Close())
		if got != room.wantAside || (err == nil) != (got > 0) {
			t.Fatalf("with room for %d writes, %d records are set aside, and Open gives %v", room.writes, got, err)
		}
	}
}
