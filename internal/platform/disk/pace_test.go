package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A watchedFS wraps the real file system. It counts the pages that are written, adds up sleeps instead of sleeping, and
// lets a test supply the device's response to WriteBack.
type watchedFS struct {
	FS
	writeBack func() error

	mu         sync.Mutex
	slept      time.Duration
	dirtyPages map[int64]bool
	pages      int // pages counts the pages that syncs have written.
}

func newWatchedFS(writeBack func() error) *watchedFS {
	return &watchedFS{FS: OS, writeBack: writeBack, dirtyPages: map[int64]bool{}}
}

func (w *watchedFS) Sleep(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.slept += d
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
	lengths := []int{10, 10, 5000, 4000, 100, 27_000, pageBytes - headerBytes - 3, 0, 3 * pieceBytes, 13_500}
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

// backgroundWriters each write the given number of pieces, and make them durable.
var backgroundWriters = map[string]func(fsys FS, dir string, pieces int) error{
	"log": func(fsys FS, dir string, pieces int) error {
		l, err := Open(dir, Options{FS: fsys})
		if err != nil {
			return err
		}
		return errors.Join(l.Append(make([]byte, pieces*pieceBytes)), l.Sync(), l.Close())
	},
	"file": func(fsys FS, dir string, pieces int) error {
		return WriteFileOn(fsys, filepath.Join(dir, "file"), func(w io.Writer) error {
			_, err := w.Write(make([]byte, pieces*pieceBytes))
			return err
		})
	},
}

func TestBackgroundWritersYieldToASlowDeviceButNotForLong(t *testing.T) {
	const pieces = 20
	for name, write := range backgroundWriters {
		fsys := newWatchedFS(func() error { time.Sleep(2 * slowPiece); return nil })
		must(t, write(fsys, t.TempDir(), pieces))
		if fsys.slept <= pieces*pieceInterval || fsys.slept > defaultMaxSyncDelay+pieces*pieceInterval {
			t.Errorf("the %s slept for %s", name, fsys.slept)
		}
	}
}

// A receipt that waits for its delivery waits for such a log (bug 2742).
func TestALogThatAClientAwaitsDoesNotBackOff(t *testing.T) {
	fsys := newWatchedFS(func() error { time.Sleep(2 * slowPiece); return nil })
	l, err := Open(t.TempDir(), Options{FS: fsys, MaxSyncDelay: time.Hour})
	must(t, err)
	l.NoteAwaited()
	must(t, errors.Join(l.Append(make([]byte, 20*pieceBytes)), l.Sync(), l.Close()))
	if fsys.slept > 0 {
		t.Errorf("it slept for %s", fsys.slept)
	}
}

func TestALogWithALargeBacklogDoesNotBackOff(t *testing.T) {
	const pieces = maxBacklog/pieceBytes + 1
	fsys := newWatchedFS(func() error { time.Sleep(slowPiece + time.Millisecond); return nil })
	must(t, backgroundWriters["log"](fsys, t.TempDir(), pieces))
	if fsys.slept > pieces*pieceInterval {
		t.Errorf("it slept for %s", fsys.slept)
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

// every calls do at the given interval until the deadline. It passes do the times of all the calls that have become due
// since the previous one.
func every(interval time.Duration, deadline time.Time, do func(due []time.Time)) {
	for next := time.Now(); next.Before(deadline); {
		time.Sleep(time.Until(next))
		var due []time.Time
		for ; !next.After(time.Now()); next = next.Add(interval) {
			due = append(due, next)
		}
		do(due)
	}
}

// A slowDevice is a model of a disk that has limited bandwidth, and serves its writers in order of arrival. It makes
// nothing durable.
type slowDevice struct {
	FS
	bytesPerSecond func() float64

	mu     sync.Mutex
	freeAt time.Time
}

// enqueue queues a write of the given size, and returns when the device will have finished that write.
func (d *slowDevice) enqueue(bytes int64) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	busy := max(0, time.Until(d.freeAt)) + time.Duration(float64(bytes)/d.bytesPerSecond()*float64(time.Second))
	d.freeAt = time.Now().Add(busy)
	return d.freeAt
}

func (d *slowDevice) SyncDir(string) error { return nil }

func (d *slowDevice) OpenFile(path string, flags int) (File, error) {
	f, err := OS.OpenFile(path, flags)
	return &slowFile{File: f, device: d}, err
}

type slowFile struct {
	File
	device *slowDevice
	dirty  atomic.Int64
}

func (f *slowFile) Preallocate(int64) {}

func (f *slowFile) WriteAt(p []byte, _ int64) (int, error) {
	f.dirty.Add(int64(len(p)))
	return len(p), nil
}

func (f *slowFile) WriteBack(_, bytes int64) error {
	f.dirty.Add(-bytes)
	time.Sleep(time.Until(f.device.enqueue(bytes)))
	return nil
}

func (f *slowFile) Sync() error {
	time.Sleep(time.Until(f.device.enqueue(f.dirty.Swap(0))))
	return nil
}

// BenchmarkSharedDevice puts on one disk, for 16 s, the load of a whole network at 40,000 requests a second: three
// urgent logs write 27 MB/s each, and twelve background writers 72 MB/s together. The disk's bandwidth is 300 MB/s, but
// lower from 4 s to 12 s. The benchmark reports how long the urgent and the background writes of those seconds waited
// to be durable.
func BenchmarkSharedDevice(b *testing.B) {
	for _, megabytes := range []float64{300, 180, 150, 130} {
		b.Run(fmt.Sprint(megabytes, "MBps"), func(b *testing.B) { shareDevice(b, megabytes*1e6) })
	}
}

func shareDevice(b *testing.B, slowRate float64) {
	start := time.Now()
	isSlow := func(at time.Time) bool { return at.Sub(start) > 4*time.Second && at.Sub(start) < 12*time.Second }
	device := &slowDevice{FS: OS, bytesPerSecond: func() float64 {
		if isSlow(time.Now()) {
			return slowRate
		}
		return 300e6
	}}
	var mu sync.Mutex
	var entries, blocks []time.Duration
	data := make([]byte, 12e6)
	write := func(urgent bool, interval time.Duration, size int, waits *[]time.Duration) {
		l, err := Open(b.TempDir(), Options{FS: device, Urgent: urgent})
		must(b, err)
		defer l.Close()
		every(interval, start.Add(16*time.Second), func(due []time.Time) {
			for range due {
				must(b, l.Append(data[:size]))
			}
			must(b, l.Sync())
			mu.Lock()
			defer mu.Unlock()
			for _, at := range due {
				if isSlow(at) {
					*waits = append(*waits, time.Since(at))
				}
			}
		})
	}
	var writers sync.WaitGroup
	for range 3 {
		writers.Go(func() { write(true, time.Millisecond, 27_000, &entries) })
	}
	for i := range 12 {
		writers.Go(func() {
			time.Sleep(time.Duration(i) * 2 * time.Second / 12)
			write(false, 2*time.Second, len(data), &blocks)
		})
	}
	writers.Wait()
	slices.Sort(entries)
	b.ReportMetric(entries[len(entries)/2].Seconds()*1e3, "entry-p50-ms")
	b.ReportMetric(entries[len(entries)*99/100].Seconds()*1e3, "entry-p99-ms")
	b.ReportMetric(slices.Max(blocks).Seconds(), "block-max-s")
}
