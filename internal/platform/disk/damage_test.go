package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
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

func TestRecordsThatWereSetAsideBeforeAKillAreNotCopiedAgain(t *testing.T) {
	const records, copied = 10, 4
	dir, asideDir := t.TempDir(), t.TempDir()
	log, err := Open(dir, Options{SegmentBytes: 1})
	must(t, err)
	aside, err := Open(asideDir, Options{})
	must(t, err)
	for i := range byte(records) {
		must(t, log.Append([]byte{i}))
		if 1 <= i && i <= copied {
			must(t, aside.Append([]byte{i}))
		}
	}
	must(t, errors.Join(log.Close(), aside.Close()))
	files, err := List(dir, ".log")
	must(t, errors.Join(err, os.WriteFile(files[0], []byte("damage"), 0o644)))

	log, err = Open(dir, Options{SetAside: asideDir})
	must(t, err)
	aside, err = Open(asideDir, Options{ReadOnly: true})
	must(t, err)
	if aside.Next() != records-1 {
		t.Errorf("%d records are set aside, want %d", aside.Next(), records-1)
	}
	must(t, errors.Join(log.Close(), aside.Close()))
}

func TestTheRecordsBeyondALostSectorAreSetAside(t *testing.T) {
	const sectorAt = 2 * pageBytes
	for name, sector := range map[string][]byte{"zeros": make([]byte, pageBytes), "noise": randomBytes(pageBytes)} {
		for _, size := range []int{100, 3000, 20_000} {
			dir, asideDir := t.TempDir(), t.TempDir()
			log, err := Open(dir, Options{})
			must(t, err)
			for i := range 200 {
				must(t, log.Append(bytes.Repeat([]byte{byte(i + 1)}, size)))
				if i%7 == 0 {
					must(t, log.Sync())
				}
			}
			var beyond uint64
			for _, r := range log.last().records {
				if r.start >= sectorAt+pageBytes {
					beyond++
				}
			}
			_, err = log.last().file.WriteAt(sector, sectorAt)
			must(t, errors.Join(err, log.Close()))

			log, err = Open(dir, Options{SetAside: asideDir})
			must(t, err)
			aside, err := Open(asideDir, Options{})
			must(t, err)
			if aside.Next() != beyond {
				t.Errorf("%s among records of %d bytes: %d are set aside, want %d", name, size, aside.Next(), beyond)
			}
			must(t, errors.Join(log.Close(), aside.Close()))
		}
	}
}

// In call data, each small number that zeros follow reads as the length of a record.
func TestTheRecordsBeyondALostSectorAreFoundAmongNumbersThatLookLikeLengths(t *testing.T) {
	dir, asideDir := t.TempDir(), t.TempDir()
	var callData []byte
	for word := range 4000 {
		callData = append(append(callData, make([]byte, 31)...), byte(32*(1+word%7)-headerBytes))
	}
	log, err := Open(dir, Options{})
	must(t, err)
	for range 5 {
		must(t, log.Append(callData))
	}
	_, err = log.last().file.WriteAt(make([]byte, pageBytes), log.last().records[1].start-100)
	must(t, errors.Join(err, log.Close()))

	log, err = Open(dir, Options{SetAside: asideDir})
	must(t, err)
	aside, err := Open(asideDir, Options{})
	must(t, err)
	if aside.Next() != 3 {
		t.Errorf("%d records are set aside, want 3", aside.Next())
	}
	must(t, errors.Join(log.Close(), aside.Close()))
}

func randomBytes(length int) []byte {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Int()), byte(rand.Int()), byte(rand.Int())}).Read(content)
	return content
}
