package disk_test

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// openSmall opens a log whose segments take four of the records that appendNumbered writes.
func openSmall(t *testing.T, fsys disk.FS, options disk.Options) *disk.Log {
	t.Helper()
	options.FS, options.SegmentBytes = fsys, 20_000
	log, err := disk.Open("log", options)
	succeed(t, err)
	t.Cleanup(func() { log.Close() })
	return log
}

func numbered(number uint64) []byte { return bytes.Repeat([]byte{byte(number + 1)}, 5000) }

func appendNumbered(t *testing.T, log *disk.Log, count int) {
	for range count {
		succeed(t, log.Append(numbered(log.Next())))
	}
}

func checkNumbered(t *testing.T, log *disk.Log, first, next uint64) {
	t.Helper()
	for number := first; number < next; number++ {
		if got, err := log.Read(number); !bytes.Equal(got, numbered(number)) {
			t.Fatalf("record %d is lost: %v", number, err)
		}
	}
}

func TestWhatALogHasWhenItOpensIsDurableThoughAnEarlierSyncFailed(t *testing.T) {
	for name, options := range map[string]disk.Options{
		"a sequencer's log": {Urgent: true},
		"a member's log":    {OnLoss: func() error { return nil }},
		"a log of blocks":   {KeepHoles: true},
	} {
		t.Run(name, func(t *testing.T) {
			for unsynced := 1; unsynced < 12; unsynced++ {
				fsys := memfs.New()
				log := openSmall(t, fsys, options)
				appendNumbered(t, log, 5)
				succeed(t, log.Sync())
				appendNumbered(t, log, unsynced)

				fsys = fsys.FailedWriteBack()
				checkNumbered(t, openSmall(t, fsys, options), 0, log.Next())
				checkNumbered(t, openSmall(t, fsys.PowerCut(0, 0), options), 0, log.Next())
			}
		})
	}
}

func TestDamageToTheLastSyncedRecordIsNoTornWriteAfterAPowerCut(t *testing.T) {
	fsys, losses := memfs.New(), 0
	options := disk.Options{OnLoss: func() error { losses++; return nil }}
	log := openSmall(t, fsys, options)
	for range 2 {
		succeed(t, log.Append([]byte("an entry")))
		succeed(t, log.Sync())
	}
	fsys = fsys.PowerCut(0, 0)
	segments, err := disk.ListOn(fsys, "log", ".log")
	succeed(t, err)
	file, err := fsys.OpenFile(segments[0], os.O_WRONLY)
	succeed(t, err)
	_, err = file.WriteAt([]byte("?"), 30)
	succeed(t, err)

	if next := openSmall(t, fsys, options).Next(); next != 1 || losses != 1 {
		t.Errorf("%d of 2 synced records are left, and %d losses were reported", next, losses)
	}
}

func TestTheLossOfTheOldestFilesIsAHoleAndPruningIsNot(t *testing.T) {
	for _, first := range []uint64{0, 4} {
		fsys, options := memfs.New(), disk.Options{KeepHoles: true, MarkStart: true}
		log := openSmall(t, fsys, options)
		appendNumbered(t, log, 14)
		succeed(t, log.Sync())
		seed := uint64(0)
		fsys.Observe(func() {
			seed++
			if holes := openSmall(t, fsys.PowerCut(0.5, seed), options).Holes(); holes != nil {
				t.Errorf("a power cut while the log was pruned left the holes %v", holes)
			}
		})
		succeed(t, log.Prune(first))

		fsys = fsys.Restart()
		for _, suffix := range []string{".log", disk.IndexSuffix} {
			paths, err := disk.ListOn(fsys, "log", suffix)
			succeed(t, err)
			succeed(t, fsys.Remove(paths[0]))
		}
		for range 2 {
			log = openSmall(t, fsys, options)
			if want := []disk.Span{{First: first, Last: first + 3}}; !slices.Equal(log.Holes(), want) {
				t.Fatalf("the log begins at %d and has the holes %v, want %v", log.First(), log.Holes(), want)
			}
			checkNumbered(t, log, first+4, 14)
			fsys = fsys.PowerCut(0, 0)
		}
	}
}

func TestALostMarkLeavesTheKnownStartOrElseTheFirstSegment(t *testing.T) {
	for knownStart, holes := range map[uint64][]disk.Span{0: nil, 1: {{First: 1, Last: 3}}} {
		fsys, options := memfs.New(), disk.Options{KeepHoles: true, MarkStart: true}
		log := openSmall(t, fsys, options)
		appendNumbered(t, log, 14)
		succeed(t, log.Sync())

		// This is also what release 4 leaves: it removes each index that has no segment, and then prunes.
		fsys = fsys.Restart()
		segments, err := disk.ListOn(fsys, "log", ".log")
		succeed(t, err)
		succeed(t, fsys.Remove(segments[0]))
		indexes, err := disk.ListOn(fsys, "log", disk.IndexSuffix)
		succeed(t, err)
		for _, path := range indexes {
			if !slices.Contains(segments[1:], strings.TrimSuffix(path, disk.IndexSuffix)) {
				succeed(t, fsys.Remove(path))
			}
		}
		options.KnownStart = knownStart
		if got := openSmall(t, fsys, options).Holes(); !slices.Equal(got, holes) {
			t.Errorf("known start %d: the holes are %v, want %v", knownStart, got, holes)
		}
	}
}

// A copyingFS copies on write, so it takes no write at all while it is full.
type copyingFS struct {
	disk.FS
	isFull bool
}

func (f *copyingFS) OpenFile(path string, flags int) (disk.File, error) {
	file, err := f.FS.OpenFile(path, flags)
	return copyingFile{file, f}, err
}

type copyingFile struct {
	disk.File
	on *copyingFS
}

func (f copyingFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.on.isFull && len(p) > 0 {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, offset)
}

func TestALogOpensOnAFullDiskThatCopiesOnWriteAndItsNextSyncCoversAllRecords(t *testing.T) {
	fsys, options := memfs.New(), disk.Options{KeepHoles: true, MarkStart: true}
	log := openSmall(t, fsys, options)
	appendNumbered(t, log, 9)
	succeed(t, log.Sync())
	appendNumbered(t, log, 5)

	fsys = fsys.FailedWriteBack()
	copying := &copyingFS{fsys, true}
	log = openSmall(t, copying, options)
	if log.Sync() == nil {
		t.Error("records that were never written count as synced")
	}
	succeed(t, log.Prune(8))
	copying.isFull = false
	succeed(t, log.Sync())
	checkNumbered(t, openSmall(t, fsys.PowerCut(0, 0), options), 8, 14)
}

// A fullFS has no room for any file to grow.
type fullFS struct{ disk.FS }

func (f fullFS) OpenFile(path string, flags int) (disk.File, error) {
	file, err := f.FS.OpenFile(path, flags)
	return fullFile{file}, err
}

type fullFile struct{ disk.File }

func (f fullFile) WriteAt(p []byte, offset int64) (int, error) {
	if size, _ := f.Size(); offset+int64(len(p)) > size {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, offset)
}

func TestALogOpensAndIsPrunedOnAFullDisk(t *testing.T) {
	fsys, options := memfs.New(), disk.Options{KeepHoles: true, MarkStart: true}
	log := openSmall(t, fsys, options)
	appendNumbered(t, log, 9)
	succeed(t, log.Sync())
	appendNumbered(t, log, 5)

	fsys = fsys.Restart()
	log = openSmall(t, fullFS{fsys}, options)
	succeed(t, log.Prune(8))
	succeed(t, log.FreeRecycled())
	if log = openSmall(t, fsys.PowerCut(0, 0), options); log.First() != 8 {
		t.Errorf("the log begins at %d, want 8", log.First())
	}
	checkNumbered(t, log, 8, 14)
}
