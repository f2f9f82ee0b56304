package store

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func contentOf(number uint64) []byte {
	content := make([]byte, 1+number*977%6000)
	must(rand.NewChaCha8([32]byte{byte(number)}).Read(content))
	return content
}

func openLog(fsys disk.FS) *Log {
	return must(Open("log", disk.Options{FS: fsys, SegmentBytes: 30_000}))
}

// writeLog returns a disk with the records 0 to count-1, which were synced in groups.
func writeLog(count uint64) *memfs.FS {
	fsys := memfs.New()
	l := openLog(fsys)
	for number := range count {
		check(l.Append(contentOf(number)))
		if number%3 == 0 {
			check(l.Sync())
		}
	}
	check(errors.Join(l.Sync(), l.Close()))
	return fsys
}

func peerOf(l *Log) Peer {
	return func(_ context.Context, want Span, read func(*bufio.Reader) error) error {
		var sent bytes.Buffer
		check(l.Send(&sent, want))
		return read(bufio.NewReader(&sent))
	}
}

func repair(l *Log, peers ...Peer) (isExhausted bool) {
	return must(Repair(context.Background(), l.Holes(), peers, func(number uint64, record []byte) error {
		if !bytes.Equal(record, contentOf(number)) {
			return ErrRejected
		}
		return l.Fill(number, record)
	}))
}

// unreadable returns the records that cannot be read, and fails if any other is wrong, or Holes disagrees.
func unreadable(t interface{ Fatalf(string, ...any) }, l *Log) (numbers []uint64) {
	for number := l.First(); number < l.Next(); number++ {
		if record, err := l.Read(number); errors.Is(err, disk.ErrCorrupt) {
			numbers = append(numbers, number)
		} else if !bytes.Equal(record, contentOf(number)) {
			t.Fatalf("record %d is wrong: %v", number, err)
		}
	}
	var named []uint64
	for _, hole := range l.Holes() {
		for number := hole.First; number <= hole.Last; number++ {
			named = append(named, number)
		}
	}
	if !slices.Equal(named, numbers) {
		t.Fatalf("the holes are %v, but %v cannot be read", named, numbers)
	}
	return numbers
}

// invert inverts length bytes of a file, from an offset that is taken modulo the file's size.
func invert(fsys disk.FS, path string, offset, length int64) {
	f := must(fsys.OpenFile(path, os.O_RDWR))
	size := must(f.Size())
	offset %= size
	content := make([]byte, min(length, size-offset))
	must(f.ReadAt(content, offset))
	for i := range content {
		content[i] ^= 0xff
	}
	must(f.WriteAt(content, offset))
	check(errors.Join(f.Sync(), f.Close()))
}

func TestABadByteCostsAtMostOneRecord(t *testing.T) {
	whole := writeLog(40)
	rapid.Check(t, func(t *rapid.T) {
		fsys := whole.Restart()
		path := rapid.SampledFrom(must(disk.ListOn(fsys, "log", ""))).Draw(t, "file")
		invert(fsys, path, rapid.Int64Range(0, 40_000).Draw(t, "offset"), 1)
		l := openLog(fsys)
		defer l.Close()
		if lost := unreadable(t, l); len(lost) > 1 || l.First() != 0 || l.Next() != 40 {
			t.Fatalf("the log has %d to %d, without %v", l.First(), l.Next(), lost)
		}
	})
}

func TestAnyDamageIsRepairedAndStaysSoAfterAPowerCut(t *testing.T) {
	whole := writeLog(40)
	peer := openLog(whole.Restart())
	defer peer.Close()
	rapid.Check(t, func(t *rapid.T) {
		fsys := whole.Restart()
		for range rapid.IntRange(1, 3).Draw(t, "rounds") {
			// The loss of the first file would look like pruning.
			paths := append(must(disk.ListOn(fsys, "log", ".log"))[1:], must(disk.ListOn(fsys, "log/patches", ".log"))...)
			path := rapid.SampledFrom(paths).Draw(t, "file")
			f := must(fsys.OpenFile(path, os.O_RDWR))
			offset := rapid.Int64Range(0, 40_000).Draw(t, "offset")
			switch kind := rapid.IntRange(0, 2).Draw(t, "kind"); {
			case kind == 0 && must(f.Size()) > 0:
				invert(fsys, path, offset, 9000)
			case kind == 1:
				check(f.Truncate(offset))
			default:
				check(fsys.Remove(path))
			}
			check(f.Close())
			l := openLog(fsys)
			unreadable(t, l)
			repair(l, peerOf(peer))
			check(errors.Join(l.Sync(), l.Close()))
			fsys = fsys.PowerCut(0, 0)
		}
		l := openLog(fsys)
		defer l.Close()
		if lost := unreadable(t, l); len(lost) > 0 || l.Next() != 40 {
			t.Fatalf("the log ends before %d, and lacks %v", l.Next(), lost)
		}
	})
}

func TestALogWithoutAnIndexKeepsTheRecordsBeyondDamage(t *testing.T) {
	fsys := writeLog(40)
	for _, path := range must(disk.ListOn(fsys, "log", ".index")) {
		check(fsys.Remove(path))
	}
	invert(fsys, must(disk.ListOn(fsys, "log", ".log"))[1], 100, 1)
	check(fsys.SyncDir("log"))
	keepsThem := func(fsys *memfs.FS) {
		l := openLog(fsys)
		defer l.Close()
		if lost := unreadable(t, l); len(lost) != 1 || l.Next() != 40 {
			t.Fatalf("the log ends before %d, and lacks %v", l.Next(), lost)
		}
	}
	fsys.Observe(func() { keepsThem(fsys.Restart()); keepsThem(fsys.PowerCut(0.5, 1)) })
	keepsThem(fsys)
}

func TestDamageThatAReadFindsIsRepairedOnlyWithTheRightRecord(t *testing.T) {
	fsys := writeLog(10)
	l, honest, liar := openLog(fsys), openLog(writeLog(10)), openLog(memfs.New())
	check(liar.Append([]byte("forged")))
	invert(fsys, must(disk.ListOn(fsys, "log", ".log"))[0], 8, 1)
	if lost := unreadable(t, l); !slices.Equal(lost, []uint64{0}) {
		t.Fatalf("the log lacks %v", lost)
	}
	down := func(context.Context, Span, func(*bufio.Reader) error) error { return io.ErrUnexpectedEOF }
	if repair(l, peerOf(liar), down) || !repair(l, peerOf(liar)) || len(l.Holes()) != 1 {
		t.Fatal("a repair is exhausted exactly if every peer has answered in vain")
	}
	if repair(l, peerOf(liar), down, peerOf(honest)) || len(unreadable(t, l)) > 0 {
		t.Fatal("the hole is still there")
	}
}

func TestPruningFreesSkippedRecordsThatWereFilledIn(t *testing.T) {
	fsys := writeLog(5)
	l := openLog(fsys)
	check(errors.Join(l.SkipTo(30), l.Append(contentOf(30)), l.Close()))
	l = openLog(fsys)
	if holes := l.Holes(); !slices.Equal(holes, []Span{{First: 5, Last: 29}}) {
		t.Fatalf("the holes are %v", holes)
	}
	repair(l, peerOf(openLog(writeLog(30))))
	if first := l.FirstWithin(20_000); first <= 5 {
		t.Errorf("20,000 bytes reach back to record %d, so the patches do not count", first)
	}
	check(l.Prune(30))
	if _, err := l.Read(29); !errors.Is(err, disk.ErrNoRecord) || l.patches.Size() > 0 {
		t.Errorf("a pruned record gives %v, and the patches take %d bytes", err, l.patches.Size())
	}
}

func load(fsys disk.FS, readOnly bool) (state []byte, err error) {
	c := must(OpenCheckpoints("checkpoints", "old", disk.Options{FS: fsys, ReadOnly: readOnly}))
	defer c.Close()
	err = c.Load(func(in *bufio.Reader) (err error) {
		state, err = io.ReadAll(in)
		return err
	})
	return state, err
}

func TestAPowerCutLeavesTheNewCheckpointOrTheOneBefore(t *testing.T) {
	fsys := memfs.New()
	writer := func(state []byte) func(io.Writer) error {
		return func(w io.Writer) error { _, err := w.Write(state); return err }
	}
	before := []byte("of the previous release")
	check(disk.WriteFileOn(fsys, "old", writer(before)))
	c := must(OpenCheckpoints("checkpoints", "old", disk.Options{FS: fsys, SegmentBytes: 5000}))
	defer c.Close()
	var seed uint64
	for at := uint64(1); at < 8; at++ {
		state := contentOf(at)
		fsys.Observe(func() {
			seed++
			found, err := load(fsys.PowerCut(0.5, seed), seed%2 == 0)
			if !bytes.Equal(found, before) && !bytes.Equal(found, state) {
				t.Fatalf("during save %d, a power cut leaves %d bytes: %v", at, len(found), err)
			}
		})
		check(c.Save(at, writer(state)))
		if before = state; c.At() != at || c.Size() != int64(len(state)) {
			t.Fatalf("the checkpoint is at %d, with %d bytes", c.At(), c.Size())
		}
	}
	fsys.Observe(nil)
	for _, path := range must(disk.ListOn(fsys, "checkpoints/state", ".log")) {
		invert(fsys, path, 0, 1<<20)
	}
	if _, err := load(fsys, false); !errors.Is(err, ErrNoCheckpoint) {
		t.Errorf("a damaged checkpoint gives %v", err)
	}
}
