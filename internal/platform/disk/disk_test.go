package disk

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func must(t interface{ Fatal(...any) }, err error) {
	if err != nil {
		t.Fatal(err)
	}
}

// The log is checked against a model in memory, through every operation, including reopening and damage.
func TestLogMatchesASlice(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		dir, options := outer.TempDir(), Options{SegmentBytes: 100}
		l, err := Open(dir, options)
		must(t, err)
		defer func() { l.Close() }()
		records := map[uint64][]byte{}
		var kept, next uint64 // The log must hold the records kept to next-1.
		within := func() uint64 { return rapid.Uint64Range(kept, next).Draw(t, "number") }
		reopen := func() {
			must(t, l.Close())
			l, err = Open(dir, options)
			must(t, err)
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for _, record := range rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 60), 1, 5).Draw(t, "records") {
					must(t, l.Append(record[:len(record)/2], record[len(record)/2:]))
					records[next] = record
					next++
				}
			},
			"sync":     func(t *rapid.T) { must(t, l.Sync()) },
			"truncate": func(t *rapid.T) { next = within(); must(t, l.TruncateFrom(next)) },
			"prune":    func(t *rapid.T) { kept = within(); must(t, l.Prune(kept)) },
			"reset": func(t *rapid.T) {
				next = rapid.Uint64Range(0, 50).Draw(t, "first")
				kept = next
				must(t, l.Reset(next))
			},
			"reopen": func(*rapid.T) { reopen() },
			"damage": func(t *rapid.T) {
				number := within()
				s, r := l.find(number)
				if s == nil {
					t.Skip()
				}
				b, at := []byte{0}, rapid.Int64Range(r.start, r.end-1).Draw(t, "at")
				s.file.ReadAt(b, at)
				s.file.WriteAt([]byte{b[0] ^ 0x10}, at)
				reopen()
				next = number
			},
			"": func(t *rapid.T) {
				if l.First() > kept || l.Next() != next {
					t.Fatalf("the log has %d to %d; want at most %d to %d", l.First(), l.Next(), kept, next)
				}
				for number := l.First(); number < next; number++ {
					got, err := l.Read(number)
					end := make([]byte, len(got)/2)
					must(t, errors.Join(err, l.ReadAt(number, end, int64(len(got)-len(end)))))
					if !bytes.Equal(got, records[number]) || !bytes.HasSuffix(got, end) {
						t.Fatalf("record %d is %x, ending %x; want %x", number, got, end, records[number])
					}
				}
				if _, err := l.Read(next); !errors.Is(err, ErrNoRecord) {
					t.Fatalf("reading past the end: %v", err)
				}
			},
		})
	})
}

func TestAPartOfARecordIsRightOrRefusedWhenTheDiskGarblesIt(outer *testing.T) {
	rapid.Check(outer, func(t *rapid.T) {
		dir := outer.TempDir()
		l, err := Open(dir, Options{})
		must(t, err)
		record := make([]byte, rapid.IntRange(1, 3*pageBytes+1).Draw(t, "length"))
		rand.Read(record)
		must(t, errors.Join(l.Append([]byte("before")), l.Append([]byte("cut")), l.TruncateFrom(1)))
		must(t, errors.Join(l.Append(record), l.Append([]byte("after"))))
		if rapid.Bool().Draw(t, "reopen") {
			must(t, l.Close())
			l, err = Open(dir, Options{})
			must(t, err)
		}
		defer l.Close()
		at := rapid.IntRange(0, len(record)-1).Draw(t, "at")
		s, r := l.find(1)
		_, err = s.file.WriteAt([]byte{^record[at]}, r.start+headerBytes+int64(at))
		must(t, err)

		from := rapid.IntRange(0, len(record)-1).Draw(t, "from")
		part := make([]byte, rapid.IntRange(1, len(record)-from).Draw(t, "size"))
		err = l.ReadAt(1, part, int64(from))
		near := from/pageBytes <= at/pageBytes && at/pageBytes <= (from+len(part)-1)/pageBytes
		if near != errors.Is(err, ErrCorrupt) {
			t.Fatalf("the part shares a page with the damage: %v; error: %v", near, err)
		}
		readWrongly := err != nil || !bytes.HasPrefix(record[from:], part)
		if !near && readWrongly {
			t.Fatalf("an undamaged part was read wrongly; error: %v", err)
		}
	})
}

func TestFileIsWholeOrRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	content := bytes.Repeat([]byte("keelhaul"), pieceBytes/3)
	read := func() (got []byte, err error) {
		err = ReadFile(path, func(in *bufio.Reader) (err error) {
			got, err = io.ReadAll(in)
			return err
		})
		return got, err
	}
	if _, err := read(); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("a missing file: %v", err)
	}
	must(t, WriteFile(path, func(w io.Writer) error { _, err := w.Write(content); return err }))
	if WriteFile(path, func(w io.Writer) error { w.Write([]byte("half")); return io.ErrShortWrite }) == nil {
		t.Fatal("a failed write was not reported")
	}
	if got, err := read(); err != nil || !bytes.Equal(got, content) {
		t.Fatalf("a failed write changed the file: %v", err)
	}
	whole, err := os.ReadFile(path)
	must(t, err)
	flipped := bytes.Clone(whole)
	flipped[len(whole)/2] ^= 1
	for _, damaged := range [][]byte{flipped, whole[:len(whole)-1], whole[:2], nil} {
		must(t, os.WriteFile(path, damaged, 0o644))
		if got, err := read(); !errors.Is(err, ErrCorrupt) || got != nil {
			t.Fatalf("a damaged file of %d bytes was read: %v", len(damaged), err)
		}
	}
}

func TestAReplacedFileShrinksOnlyIfNobodyElseHasIt(t *testing.T) {
	for name, c := range map[string]struct {
		keep func(path string) error
		size int64
	}{
		"unwanted": {func(string) error { return nil }, freeBytes},
		"linked":   {func(path string) error { return os.Link(path, path+".backup") }, 3 * freeBytes},
		"being read": {func(path string) error {
			f, err := openToRead(OS, path)
			t.Cleanup(func() { f.Close() })
			return err
		}, 3 * freeBytes},
	} {
		path := filepath.Join(t.TempDir(), "file")
		f, err := os.Create(path)
		must(t, errors.Join(err, f.Truncate(3*freeBytes), c.keep(path), os.Remove(path)))
		shrink(OS, osFile{f})
		info, err := f.Stat()
		must(t, errors.Join(err, f.Close()))
		if info.Size() != c.size {
			t.Errorf("%s: %d bytes are left, want %d", name, info.Size(), c.size)
		}
	}
}

func TestARateLimitedWriterWaitsUntilTheLogGrowsOrTheNodeStops(t *testing.T) {
	l, err := Open(t.TempDir(), Options{Urgent: true, SegmentBytes: 1 << 20})
	must(t, err)
	defer l.Close()
	ctx, stop := context.WithCancel(t.Context())
	out, piece := l.RateLimitedWriter(ctx, io.Discard, 1), make([]byte, 2*pieceBytes)
	out.Write(piece)
	for _, release := range []func(){func() { must(t, l.Append(piece[:pieceBytes])) }, stop} {
		written := make(chan struct{})
		go func() {
			out.Write(piece)
			close(written)
		}()
		select {
		case <-written:
			t.Fatal("it did not wait")
		case <-time.After(20 * time.Millisecond):
		}
		release()
		<-written
	}
}

func TestOldBytesInAReusedSegmentAreNoRecord(t *testing.T) {
	dir, options := t.TempDir(), Options{SegmentBytes: 2 * pageBytes}
	l, err := Open(dir, options)
	must(t, err)
	// A client plants a forged record at the offset where the recycled file's first record will end. The forgery has
	// the number that comes next there, and the checksum of the old segment.
	old, planted := l.last(), make([]byte, 2*pageBytes)
	binary.LittleEndian.PutUint32(planted[pageBytes-headerBytes+4:], old.checksum(3, nil))
	before, err := old.file.(osFile).Stat()
	must(t, errors.Join(err, l.Append(planted), l.Append(planted), l.Prune(1)))
	must(t, l.Append(make([]byte, pageBytes-headerBytes)))
	if after, err := l.last().file.(osFile).Stat(); err != nil || !os.SameFile(before, after) {
		t.Fatalf("the pruned segment was not reused: %v", err)
	}
	if used, err := SegmentLength(l.last().file.Name()); used != pageBytes {
		t.Errorf("its records take %d bytes, want %d: %v", used, pageBytes, err)
	}
	must(t, l.Close())
	l, err = Open(dir, options)
	must(t, err)
	defer l.Close()
	if l.First() != 1 || l.Next() != 3 {
		t.Fatalf("the log has %d to %d, want 1 to 3", l.First(), l.Next())
	}
}

func TestAFileIsWrittenOverOnlyIfNobodyElseHasIt(t *testing.T) {
	holds := map[string]func(path string) (*os.File, error){
		"unwanted": os.Open,
		"being read": func(path string) (*os.File, error) {
			f, err := openToRead(OS, path)
			must(t, err)
			return f.(osFile).File, nil
		},
		"linked": func(path string) (*os.File, error) {
			must(t, os.Link(path, filepath.Join(t.TempDir(), "backup")))
			return os.Open(path)
		},
	}
	// Each writer stores text so that the file before the last is the next to be recycled, and returns the newest file.
	l, err := Open(t.TempDir(), Options{SegmentBytes: 1})
	must(t, err)
	defer l.Close()
	path := filepath.Join(t.TempDir(), "file")
	writers := map[string]func(text string) string{
		"log": func(text string) string {
			must(t, errors.Join(l.Append([]byte(text)), l.Prune(l.Next())))
			return l.last().file.Name()
		},
		"file": func(text string) string {
			must(t, WriteFile(path, func(w io.Writer) error { _, err := io.WriteString(w, text); return err }))
			must(t, ReadFile(path, func(*bufio.Reader) error { return nil }))
			return path
		},
	}
	for kind, write := range writers {
		for name, hold := range holds {
			held, err := hold(write("the first"))
			must(t, err)
			write("second")
			write("third")
			content, err := io.ReadAll(held)
			must(t, errors.Join(err, held.Close()))
			if kept := bytes.Contains(content, []byte("the first")); kept == (name == "unwanted") {
				t.Errorf("a %s that is %s was kept: %v", kind, name, kept)
			}
		}
	}
}

func TestALogThatStopsGrowingFreesItsRecycledFiles(t *testing.T) {
	dir := t.TempDir()
	l, err := Open(dir, Options{SegmentBytes: 1})
	must(t, err)
	for range 20 {
		must(t, l.Append([]byte("keel")))
	}
	must(t, errors.Join(l.Prune(18), l.Close()))
	l, err = Open(dir, Options{SegmentBytes: 1})
	must(t, errors.Join(err, l.Prune(19), l.Close()))
	if files, _ := os.ReadDir(dir); len(files) != 4 {
		t.Fatalf("%d files are left, want one segment and three recycled files", len(files))
	}
}

// A backup that is copied over the directory brings back a segment whose file has since been recycled.
func TestASegmentThatComesBackBesideItsRecycledFileIsFreed(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	l, err := Open(dir, Options{SegmentBytes: 1})
	must(t, err)
	must(t, errors.Join(l.Append([]byte("keel")), l.Append([]byte("haul")), l.Sync(), os.CopyFS(backup, os.DirFS(dir))))
	first := filepath.Base(l.segments[0].file.Name())
	must(t, errors.Join(l.Prune(1), l.Close(), os.Rename(filepath.Join(backup, first), filepath.Join(dir, first))))
	l, err = Open(dir, Options{SegmentBytes: 1})
	must(t, err)
	must(t, errors.Join(l.Prune(1), l.FreeRecycled(), l.Close()))
	if files, _ := os.ReadDir(dir); len(files) != 1 {
		t.Fatalf("%d files are left, want one segment", len(files))
	}
}

func TestALogThatDropsMoreThanItHasGrownFreesTheFiles(t *testing.T) {
	dir := t.TempDir()
	l, err := Open(dir, Options{SegmentBytes: 1})
	must(t, err)
	for range 20 {
		must(t, l.Append([]byte("keel")))
	}
	must(t, errors.Join(l.Sync(), l.Close()))
	l, err = Open(dir, Options{SegmentBytes: 1})
	must(t, errors.Join(err, l.Prune(19), l.Close()))
	if files, _ := os.ReadDir(dir); len(files) != 4 {
		t.Fatalf("%d files are left, want one segment and three recycled files", len(files))
	}
}

// After a crash, a segment from before a Reset would be mistaken for the log, and every record that was synced since
// the Reset would be dropped.
func TestAResetLeavesNothingOfAPruneUnderWay(t *testing.T) {
	const segments = 500
	dir := t.TempDir()
	l, err := Open(dir, Options{SegmentBytes: 1})
	must(t, err)
	defer l.Close()
	for range segments {
		must(t, l.Append(nil))
	}
	pruned := make(chan error)
	go func() { pruned <- l.Prune(segments) }()
	for l.First() == 0 {
		runtime.Gosched()
	}
	must(t, l.Reset(2*segments))
	left, err := filepath.Glob(filepath.Join(dir, "*.log"))
	must(t, errors.Join(err, <-pruned))
	if len(left) != 1 {
		t.Fatalf("%d segments were left, want the new one alone", len(left))
	}
}

// An archive that is interrupted may leave a read-only file.
func TestAFileMayBeReplacedByShorterOnesEvenIfItIsReadOnly(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(path, nil, 0o444))
	for size := 4; size > 0; size-- {
		must(t, WriteFile(path, func(w io.Writer) error { _, err := w.Write(make([]byte, size)); return err }))
		must(t, ReadFile(path, func(in *bufio.Reader) error { _, err := in.Discard(size); return err }))
	}
}

func TestOnlyTheNewestSegmentsStayInThePageCache(t *testing.T) {
	cached := func(f *os.File) bool {
		page, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
		must(t, err)
		defer unix.Munmap(page)
		var resident byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE,
			uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&resident)))
		if errno != 0 {
			t.Skip("this system does not say what is cached:", errno)
		}
		return resident&1 == 1
	}
	l, err := Open(t.TempDir(), Options{SegmentBytes: pieceBytes})
	must(t, err)
	defer l.Close()
	record := bytes.Repeat([]byte{7}, pieceBytes)
	for range cachedSegments + 1 {
		must(t, errors.Join(l.Append(record), l.Sync()))
	}
	oldest, probe := l.segments[0].file.(osFile).File, l.last().file.(osFile).File
	must(t, unix.Fadvise(int(probe.Fd()), 0, 0, unix.FADV_DONTNEED))
	if cached(probe) {
		t.Skip("this file system keeps everything in memory")
	}
	for deadline := time.Now().Add(time.Minute); cached(oldest); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the oldest segment is still cached")
		}
	}
	l.flushing.Lock()
	l.uncacheOne()
	if l.segments[1].uncached.Load() {
		t.Error("one of the newest segments was dropped")
	}
	l.flushing.Unlock()
	if got, err := l.Read(0); err != nil || !bytes.Equal(got, record) {
		t.Errorf("its record came back changed; error: %v", err)
	}
}

func TestALogIsFoundAgainInADirectoryWithAnyName(t *testing.T) {
	for _, name := range []string{"a[1]", `a\b`, "a["} {
		dir := filepath.Join(t.TempDir(), name)
		for want := range uint64(2) {
			l, err := Open(dir, Options{})
			must(t, err)
			if l.Next() != want {
				t.Errorf("the log in %s has %d records, want %d", name, l.Next(), want)
			}
			must(t, errors.Join(l.Append([]byte("record")), l.Sync(), l.Close()))
		}
	}
}

func TestALogWithSmallerSegmentsKeepsNoneOfItsLargeFiles(t *testing.T) {
	dir := t.TempDir()
	write := func(segmentBytes int64) {
		l, err := Open(dir, Options{SegmentBytes: segmentBytes})
		must(t, err)
		for range 200 {
			must(t, l.Append(make([]byte, 64<<10)))
			must(t, l.Prune(l.Next()))
		}
		must(t, l.Close())
	}
	write(4 << 20)
	write(256 << 10)
	files, err := os.ReadDir(dir)
	must(t, err)
	for _, file := range files {
		if info, err := file.Info(); err != nil || info.Size() > 1<<20 {
			t.Errorf("%s is still large; error: %v", file.Name(), err)
		}
	}
}

func TestWrittenBytesCountsWhatWasWritten(t *testing.T) {
	f, err := OS.OpenFile(filepath.Join(t.TempDir(), "file"), os.O_RDWR|os.O_CREATE)
	must(t, err)
	defer f.Close()
	before := WrittenBytes()
	_, err = f.WriteAt(make([]byte, 100), 1<<20)
	must(t, err)
	if counted := WrittenBytes() - before; counted != 100 {
		t.Fatalf("a write of 100 bytes counts as %d", counted)
	}
}
