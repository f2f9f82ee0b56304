package disk

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"
)

// A watchedFS is the real file system, but it notes what is written, only notes rests, and lets a test play the device.
type watchedFS struct {
	FS
	writeBack func() error

	mu         sync.Mutex
	rested     time.Duration
	dirtyPages map[int64]bool
	pages      int // that syncs have written
}

func newWatchedFS(writeBack func() error) *watchedFS {
	return &watchedFS{FS: OS, writeBack: writeBack, dirtyPages: map[int64]bool{}}
}

func (w *watchedFS) Rest(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rested += d
}

func (w *watchedFS) OpenFile(path string, flags int) (File, error) {
	f, err := OS.OpenFile(path, flags)
	return watchedFile{f, w}, err
}

type watchedFile struct {
	File
	fsys *watchedFS
}

func (f watchedFile) WriteBack(int64, int64) error { return f.fsys.writeBack() }

func (f watchedFile) WriteAt(p []byte, offset int64) (int, error) {
	for page := offset / pageBytes; page*pageBytes < offset+int64(len(p)); page++ {
		f.fsys.dirtyPages[page] = true
	}
	return f.File.WriteAt(p, offset)
}

func (f watchedFile) Sync() error {
	f.fsys.pages += len(f.fsys.dirtyPages)
	clear(f.fsys.dirtyPages)
	return nil
}

func TestASyncWritesNoMorePagesThanItsRecordNeeds(t *testing.T) {
	fsys, dir := newWatchedFS(nil), t.TempDir()
	l, err := Open(dir, Options{FS: fsys, Urgent: true})
	must(t, err)
	lengths := []int{10, 10, 5000, 4000, 100, 27_000, pageBytes - headerBytes - 3, 0, 3 * paceBytes, 13_500}
	for i, length := range lengths {
		fsys.pages = 0
		must(t, errors.Join(l.Append(bytes.Repeat([]byte{byte(i)}, length)), l.Sync()))
		if want := int(pageEnd(int64(headerBytes+length)) / pageBytes); fsys.pages != want {
			t.Errorf("a record of %d bytes took %d pages, want %d", length, fsys.pages, want)
		}
	}
	if _, r := l.find(1); r.start >= pageBytes {
		t.Error("a record that fits in the last page took a new one")
	}
	must(t, l.Close())
	l, err = Open(dir, Options{})
	must(t, err)
	defer l.Close()
	for i, length := range lengths {
		got, err := l.Read(uint64(i))
		if err != nil || !bytes.Equal(got, bytes.Repeat([]byte{byte(i)}, length)) {
			t.Errorf("record %d came back changed; error: %v", i, err)
		}
	}
}

func TestALogTakesSpaceInProportionToWhatItHolds(t *testing.T) {
	l, err := Open(t.TempDir(), Options{Urgent: true})
	must(t, err)
	defer l.Close()
	for range 200 {
		must(t, l.Append(make([]byte, 10_000)))
		info, err := os.Stat(l.last().file.Name())
		must(t, err)
		if info.Size() > 2*l.Size()+minAllocation+pageBytes {
			t.Fatalf("%d bytes of records take %d", l.Size(), info.Size())
		}
	}
}

// backgroundWriters each write so many pieces, and make them durable.
var backgroundWriters = map[string]func(fsys FS, dir string, pieces int) error{
	"log": func(fsys FS, dir string, pieces int) error {
		l, err := Open(dir, Options{FS: fsys})
		if err != nil {
			return err
		}
		return errors.Join(l.Append(make([]byte, pieces*paceBytes)), l.Sync(), l.Close())
	},
	"file": func(fsys FS, dir string, pieces int) error {
		return WriteFileOn(fsys, filepath.Join(dir, "file"), func(w io.Writer) error {
			_, err := w.Write(make([]byte, pieces*paceBytes))
			return err
		})
	},
}

func TestBackgroundWritersYieldToASlowDeviceButNotForLong(t *testing.T) {
	const pieces = 20
	for name, write := range backgroundWriters {
		fsys := newWatchedFS(func() error { time.Sleep(2 * slowPiece); return nil })
		must(t, write(fsys, t.TempDir(), pieces))
		if fsys.rested <= pieces*paceRest || fsys.rested > defaultPatience+pieces*paceRest {
			t.Errorf("the %s rested for %s", name, fsys.rested)
		}
	}
}

func TestAnErrorInWritebackIsNotLost(t *testing.T) {
	for name, write := range backgroundWriters {
		failure := errors.New("the device failed")
		results := []error{failure, nil, nil}
		fsys := newWatchedFS(func() (err error) {
			err, results = results[0], results[1:]
			return err
		})
		if err := write(fsys, t.TempDir(), len(results)); !errors.Is(err, failure) {
			t.Errorf("the %s reports %v", name, err)
		}
	}
}

// every calls do at that interval until the deadline. If do is slow, its argument says how many turns are due.
func every(interval time.Duration, deadline time.Time, do func(turns int)) {
	for due := time.Now(); time.Now().Before(deadline); {
		time.Sleep(time.Until(due))
		turns := 1 + int(time.Since(due)/interval)
		due = due.Add(time.Duration(turns) * interval)
		do(turns)
	}
}

// BenchmarkSharedDevice does for 10 s what a whole network does to one disk at 40,000 requests a second, and reports how
// long entries wait to be durable. From 3 s to 7 s a neighbour, who does not yield, takes some of the device.
func BenchmarkSharedDevice(b *testing.B) {
	for name, rate := range map[string]int{"alone": 0, "neighbour=150MBps": 150e6, "neighbour=190MBps": 190e6} {
		b.Run(name, func(b *testing.B) { shareDevice(b, rate) })
	}
}

func shareDevice(b *testing.B, neighbourRate int) {
	var writers sync.WaitGroup
	var mu sync.Mutex
	var entries, blocks []time.Duration
	data, deadline := make([]byte, 32<<20), time.Now().Add(10*time.Second)
	run := func(options Options, interval time.Duration, size int, waits *[]time.Duration) {
		l, err := Open(b.TempDir(), options)
		must(b, err)
		defer l.Close()
		every(interval, deadline, func(turns int) {
			began := time.Now()
			for range turns {
				must(b, l.Append(data[:size]))
			}
			must(b, l.Sync())
			mu.Lock()
			defer mu.Unlock()
			for turn := range turns {
				*waits = append(*waits, time.Since(began)+time.Duration(turn)*interval)
			}
		})
	}
	for range 3 {
		writers.Go(func() { run(Options{Urgent: true}, time.Millisecond, 27_000, &entries) })
	}
	for i := range 12 {
		writers.Go(func() {
			time.Sleep(time.Duration(i) * 2 * time.Second / 12)
			run(Options{}, 2*time.Second, 14e6, &blocks)
		})
	}
	if neighbourRate > 0 {
		neighbour, err := OS.OpenFile(filepath.Join(b.TempDir(), "neighbour"), os.O_WRONLY|os.O_CREATE)
		must(b, err)
		defer neighbour.Close()
		time.Sleep(3 * time.Second)
		every(time.Second*paceBytes/time.Duration(neighbourRate), time.Now().Add(4*time.Second), func(turns int) {
			piece := data[:min(turns*paceBytes, len(data))]
			_, err := neighbour.WriteAt(piece, 0)
			must(b, errors.Join(err, neighbour.Sync()))
		})
	}
	writers.Wait()
	slices.Sort(entries)
	b.ReportMetric(entries[len(entries)/2].Seconds()*1e3, "entry-p50-ms")
	b.ReportMetric(entries[len(entries)*9/10].Seconds()*1e3, "entry-p90-ms")
	b.ReportMetric(entries[len(entries)*99/100].Seconds()*1e3, "entry-p99-ms")
	b.ReportMetric(slices.Max(blocks).Seconds(), "block-max-s")
}
