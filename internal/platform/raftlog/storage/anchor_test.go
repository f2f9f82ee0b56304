package storage

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// anchoredFiles carry two entries, and not three.
var anchoredFiles = Options{LogBytes: 1 << 20, Anchor: "/anchors/a", CarryBytes: 5 << 10}

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeFrom returns the write that gives the log the entries of a history from first on.
func (h history) writeFrom(first uint64) Write {
	return Write{Base: h.entryID(first - 1), Entries: h.entriesFrom(first)}
}

// openAnchored returns files whose log is empty, and whose anchor is not marked.
func openAnchored(t *testing.T, fsys disk.FS, options Options) *Files {
	f, _, err := OpenFiles(fsys, dataDir, options)
	mustSucceed(t, err)
	t.Cleanup(func() { mustSucceed(t, f.Close()) })
	mustSucceed(t, f.Write([]Write{{Reset: 1}}))
	return f
}

// restart returns what a start finds on a disk.
func restart(t *testing.T, fsys disk.FS) (stored Stored, log history, standing voting.Standing) {
	f, stored, err := OpenFiles(fsys, dataDir, anchoredFiles)
	mustSucceed(t, err)
	for index := max(stored.First, 1); index < stored.Next; index++ {
		entry, err := f.Read(index)
		mustSucceed(t, err)
		if log = append(log, entry.GetTerm()); string(entry.Data) != string(dataAt(log.entryID(index))) {
			t.Fatalf("entry %d has other data", index)
		}
	}
	mustSucceed(t, f.Close())
	return stored, log, stored.Anchor.Judge().Standing(protocol.Basis(log.entryID(uint64(len(log)))))
}

// Guarantees: G5, G23.
func TestAPowerCutAtAnyStepLeavesAReplicaIntact(t *testing.T) {
	fsys := memfs.New()
	f := openAnchored(t, fsys, anchoredFiles)
	var log history
	var hardState HardState
	for _, step := range []struct{ first, last, term uint64 }{
		{1, 1, 1}, {2, 3, 1}, {4, 7, 1}, {6, 6, 2}, {5, 9, 3}, {10, 10, 3}, {9, 10, 4},
	} {
		var mu sync.Mutex
		var cuts []*memfs.FS
		fsys.Observe(func() {
			mu.Lock()
			defer mu.Unlock()
			for seed := range uint64(4) {
				cuts = append(cuts, fsys.PowerCut(float64(seed)/3, seed))
			}
			cuts = append(cuts, fsys.Restart())
		})
		next, voted := log.replace(step.first, step.last, step.term), HardState{Term: step.term, Vote: 2}
		w := next.writeFrom(step.first)
		w.HardState = &voted
		mustSucceed(t, f.Write([]Write{w}))
		fsys.Observe(nil)
		for _, cut := range cuts {
			stored, found, standing := restart(t, cut)
			if standing != voting.Intact || found.shared(log) < step.first-1 || stored.HardState.Term < hardState.Term {
				t.Fatalf("between %v and %v, a start finds %v and %v, with the standing %d", log, next, found, stored.HardState, standing)
			}
			cut = cut.PowerCut(0, 0) // What a start has found must outlast a second power cut.
			alone, durable, err := OpenFiles(cut.PowerCut(0, 0), dataDir, Options{LogBytes: anchoredFiles.LogBytes})
			if mustSucceed(t, err); alone.Close() != nil || durable.Next != stored.Next {
				t.Fatalf("the log goes back from %d to %d", stored.Next, durable.Next)
			}
			if again, _, _ := restart(t, cut.PowerCut(0, 0)); again.Anchor.End != stored.Anchor.End {
				t.Fatalf("the anchor goes back from %v to %v", stored.Anchor.End, again.Anchor.End)
			}
		}
		log, hardState = next, voted
	}
}

// Guarantees: G4, G23.
func TestADirectoryThatLosesOneWriteGetsItBackOrIsSuspect(t *testing.T) {
	for entries, want := range map[uint64]voting.Standing{2: voting.Intact, 3: voting.Suspect} {
		fsys := memfs.New()
		f := openAnchored(t, fsys, anchoredFiles)
		log := history{}.replace(1, 1+entries, 1)
		voted := HardState{Term: 5, Vote: 2}
		mustSucceed(t, f.Write([]Write{log[:1].writeFrom(1)}))
		old := fsys.PowerCut(0, 0)
		mustSucceed(t, f.Write([]Write{{Base: log.entryID(1), HardState: &voted}, log[:2].writeFrom(2), log.writeFrom(3)}))

		newest := make([]byte, 2*slotBytes)
		length, _ := f.anchor.file.ReadAt(newest, 0)
		file, err := old.OpenFile(anchoredFiles.Anchor, os.O_WRONLY)
		mustSucceed(t, err)
		_, err = file.WriteAt(newest[:length], 0)
		mustSucceed(t, errors.Join(err, file.Close()))
		stored, found, standing := restart(t, old)
		if standing != want || stored.HardState != voted || (standing == voting.Intact && len(found) != len(log)) {
			t.Errorf("after %d entries, a start finds %v and %v, with the standing %d", entries, found, stored.HardState, standing)
		}
	}
}

// Guarantees: G23.
func TestAnAnchorThatLosesEitherSlotKeepsItsMarkAndItsHolders(t *testing.T) {
	for _, notes := range []Notes{{IsMarked: true}, {Holders: []protocol.Holder{{Name: "a", Incarnation: 1}}}} {
		for _, offsets := range [][]int64{{0}, {slotBytes}, {0, slotBytes}} {
			fsys := memfs.New()
			f := openAnchored(t, fsys, anchoredFiles)
			mustSucceed(t, f.Write([]Write{{}}))
			mustSucceed(t, f.Write([]Write{{Notes: notes}}))
			for _, offset := range offsets {
				_, err := f.anchor.file.WriteAt([]byte("damage"), offset+slotHeaderBytes)
				mustSucceed(t, err)
			}
			stored, _, _ := restart(t, fsys.Restart())
			isKept := stored.Anchor.Notes.IsMarked == notes.IsMarked && len(stored.Anchor.Notes.Holders) == len(notes.Holders)
			if isLost := len(offsets) == 2; stored.Anchor.IsLost != isLost || isKept == isLost {
				t.Errorf("with damage at %v, the anchor has %+v", offsets, stored.Anchor)
			}
		}
	}
}

func TestAnAnchorInsideTheDataDirectoryIsRefused(t *testing.T) {
	_, _, err := OpenFiles(memfs.New(), dataDir, Options{LogBytes: 1 << 20, Anchor: dataDir + "/anchors/a"})
	if err == nil || !strings.Contains(err.Error(), "--anchors") {
		t.Errorf("the error is %v", err)
	}
}

// A slowFS takes a second for each sync of a file.
type slowFS struct{ disk.FS }

type slowFile struct{ disk.File }

func (f slowFS) OpenFile(path string, flags int) (disk.File, error) {
	file, err := f.FS.OpenFile(path, flags)
	return slowFile{file}, err
}

func (f slowFile) Sync() error {
	time.Sleep(time.Second)
	return f.File.Sync()
}

func TestAWriteWaitsForOneFsyncUnlessItIsTooLargeToCarry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := openAnchored(t, slowFS{memfs.New()}, anchoredFiles)
		log := history{1}
		mustSucceed(t, f.Write([]Write{log.writeFrom(1)}))
		for entries, fsyncs := range map[uint64]time.Duration{2: 1, 3: 2} {
			first, began := uint64(len(log))+1, time.Now()
			log = log.replace(first, first+entries-1, 1)
			mustSucceed(t, f.Write([]Write{log.writeFrom(first)}))
			if took := time.Since(began); took != fsyncs*time.Second {
				t.Errorf("with fsyncs of a second, %d entries take %v", entries, took)
			}
		}
	})
}

// A fullFS fails the writes to the log's directory while that has more files than its limit.
type fullFS struct {
	disk.FS
	limit int
}

type fullFile struct {
	disk.File
	fs *fullFS
}

func (f *fullFS) OpenFile(path string, flags int) (disk.File, error) {
	file, err := f.FS.OpenFile(path, flags)
	return fullFile{file, f}, err
}

// WriteAt lets a file be rewritten with what it has, as a start does.
func (f fullFile) WriteAt(p []byte, offset int64) (int, error) {
	files, _ := f.fs.ReadDir(dataDir + "/log")
	old := make([]byte, len(p))
	_, _ = f.ReadAt(old, offset)
	if strings.HasPrefix(f.Name(), dataDir+"/log/") && len(files) > f.fs.limit && !bytes.Equal(old, p) {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(p, offset)
}

func TestAStartOnAFullDiskFreesSpaceBeforeItRedoesAWrite(t *testing.T) {
	fsys, options := &fullFS{memfs.New(), math.MaxInt}, anchoredFiles
	options.Streams, options.LogBytes = smallFiles.Streams, 400<<10
	f := openAnchored(t, fsys, options)
	log := history{}.replace(1, 200, 1)
	mustSucceed(t, f.Write([]Write{log[:199].writeFrom(1)}))
	_, err := f.Save(log.entryID(199), func([]*checkpoint.Appender) ([]byte, []uint64, error) { return nil, nil, nil }, true)
	mustSucceed(t, err)
	fsys.limit = 3
	if err := f.Write([]Write{log.writeFrom(200)}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the write ends with %v", err)
	}
	options.LogBytes /= 10
	again, stored, err := OpenFiles(&fullFS{fsys.FS.(*memfs.FS).Restart(), fsys.limit}, dataDir, options)
	if mustSucceed(t, err); again.Close() != nil || stored.Next != 201 || stored.First == 1 {
		t.Errorf("the log has the entries from %d to before %d", stored.First, stored.Next)
	}
}

// Guarantees: G4.
func TestASecondProcessOnOneMachineDoesNotShareTheAnchor(t *testing.T) {
	root := t.TempDir()
	options := Options{LogBytes: 1 << 20, Anchor: root + "/anchors/a"}
	open := func(dir string) (*Files, *Anchor) {
		f, stored, err := OpenFiles(disk.OS, root+dir, options)
		mustSucceed(t, err)
		return f, stored.Anchor
	}
	log := history{1, 1, 1}
	first, _ := open("/first")
	mustSucceed(t, first.Write([]Write{{Reset: 1, Entries: log[:1].entriesFrom(1)}}))
	second, found := open("/second")
	if !found.IsLost || found.End.Index != 1 {
		t.Errorf("the second process finds %+v", found)
	}
	mustSucceed(t, second.Write([]Write{{Reset: 1, Notes: Notes{IsMarked: true}}}))
	for next := uint64(2); next <= 3; next++ {
		mustSucceed(t, first.Write([]Write{log[:next].writeFrom(next)}))
	}
	mustSucceed(t, errors.Join(first.Close(), second.Close()))
	second, found = open("/second")
	if second.Close() != nil || !found.Notes.IsMarked {
		t.Errorf("the first process has overwritten the second's anchor with %+v", found)
	}
}

// locklessFS is a file system whose lock manager is away.
type locklessFS struct{ disk.FS }

type locklessFile struct{ disk.File }

func (fsys locklessFS) OpenFile(path string, flags int) (disk.File, error) {
	f, err := fsys.FS.OpenFile(path, flags)
	return locklessFile{f}, err
}

func (locklessFile) LockToWrite(int) error { return syscall.ENOLCK }

// Guarantees: G22.
func TestAnAnchorThatCannotBeLockedIsKept(t *testing.T) {
	root := t.TempDir()
	options := Options{LogBytes: 1 << 20, Anchor: root + "/anchors/a"}
	files, _, err := OpenFiles(disk.OS, root+"/data", options)
	mustSucceed(t, err)
	mustSucceed(t, errors.Join(files.Write([]Write{{Reset: 1, Entries: history{1}.entriesFrom(1)}}), files.Close()))

	if _, err := openAnchor(locklessFS{disk.OS}, options.Anchor, root+"/data"); !errors.Is(err, syscall.ENOLCK) {
		t.Errorf("without locks, the start gives %v", err)
	}
	files, stored, err := OpenFiles(disk.OS, root+"/data", options)
	mustSucceed(t, err)
	if files.Close() != nil || stored.Anchor.IsLost || stored.Anchor.End.Index != 1 {
		t.Errorf("the next start finds %+v", stored.Anchor)
	}
}

// badSectorsFS cannot read some pages of the first file that it opens.
type badSectorsFS struct {
	disk.FS
	offsets []int64
}

type badSectorsFile struct {
	disk.File
	offsets []int64
}

func (fsys *badSectorsFS) OpenFile(path string, flags int) (disk.File, error) {
	f, err := fsys.FS.OpenFile(path, flags)
	defer func() { fsys.offsets = nil }()
	return badSectorsFile{f, fsys.offsets}, err
}

func (f badSectorsFile) ReadAt(p []byte, offset int64) (int, error) {
	if slices.ContainsFunc(f.offsets, func(bad int64) bool { return offset <= bad && bad < offset+int64(len(p)) }) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

// Guarantees: G23.
func TestAnUnreadableSectorOfAnAnchorCostsNoMoreThanItsSlot(t *testing.T) {
	for _, c := range []struct {
		badSectors []int64
		end        uint64 // 0 if the start must fail, and leave the anchor as it is
	}{{[]int64{2 * pageBytes, slotBytes + pageBytes}, 3}, {[]int64{0}, 3}, {[]int64{slotBytes}, 2}, {[]int64{0, slotBytes}, 0}} {
		path := t.TempDir() + "/a"
		a, err := openAnchor(disk.OS, path, "/data")
		mustSucceed(t, err)
		for index := range uint64(3) {
			mustSucceed(t, a.write(Anchor{End: protocol.Basis{Index: index + 1, Term: 1}}))
		}
		mustSucceed(t, a.file.Close())
		for i, fsys := range []disk.FS{&badSectorsFS{disk.OS, c.badSectors}, disk.OS} { // The sectors may become readable again.
			a, err := openAnchor(fsys, path, "/data")
			if c.end == 0 && i == 0 {
				if err == nil {
					t.Fatal("a start goes on without its anchor")
				}
				continue
			}
			mustSucceed(t, err)
			found := a.last.Anchor
			if mustSucceed(t, errors.Join(a.write(found), a.file.Close())); found.End.Index != cmp.Or(c.end, 3) || found.IsLost {
				t.Errorf("with the bad sectors %v, a start finds %+v", c.badSectors, found)
			}
		}
	}
}
