package finder

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

var must = rulestest.Must

// makeBlocks returns a record in which a quarter of the promises have two legs, and every third is Alice's.
func makeBlocks(t testing.TB, salt byte, count, promisesEach int) (blocks []*record.Block) {
	var parent common.Hash
	for i := range count {
		body := &record.Body{First: promise.Sequence(1 + i*promisesEach), Count: uint64(promisesEach)}
		for j := range body.Count {
			hash := crypto.Keccak256Hash(binary.BigEndian.AppendUint64([]byte{salt}, uint64(body.First)+j))
			p := &promise.Promise{Beneficiary: common.Address(hash[:20]), Legs: []promise.Leg{{TxHash: hash}}}
			if j%3 == 0 {
				p.Beneficiary = rulestest.Alice
			}
			if j%4 == 0 {
				p.Legs = append(p.Legs, promise.Leg{TxHash: crypto.Keccak256Hash(hash[:])})
			}
			body.Statements = wire.AppendStatement(body.Statements, p)
		}
		b, err := record.BuildBlock(uint64(i+1), 0, parent, body)
		must(t, err)
		blocks, parent = append(blocks, b), b.Hash
	}
	return blocks
}

func storeOf(t testing.TB, blocks []*record.Block) *recordstore.Store {
	s, err := recordstore.Open(t.TempDir(), disk.Options{SegmentBytes: 64 << 10})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	for _, b := range blocks {
		must(t, s.Append(b, new(record.BlockVerdicts)))
	}
	return s
}

// openSmall returns an index that is up to date, and has a run for about every second block until it merges them.
func openSmall(t *testing.T, dir string, s *recordstore.Store) *Index {
	x := New(disk.OS, dir, s, slog.New(slog.DiscardHandler))
	x.tableEntries, x.maxRuns = 500, 9
	must(t, x.load())
	update(t, x)
	return x
}

func update(t testing.TB, x *Index) {
	must(t, x.addNewBlocks(context.Background()))
	x.saving.Wait()
	must(t, x.tendRuns(context.Background()))
}

// wantAll checks that each hash and address of the blocks has exactly its places.
func wantAll(t *testing.T, x *Index, blocks []*record.Block) {
	t.Helper()
	want := map[Key][]Place{}
	for _, b := range blocks {
		for p := range b.Promises {
			keys := []Key{OfAddress(p.Beneficiary)}
			for _, leg := range p.Legs {
				keys = append(keys, OfHash(leg.TxHash))
			}
			for _, key := range keys {
				want[key] = slices.Compact(append(want[key], At(b.Number, Part(p.Sequence-b.First)/record.StatementsPerOffset)))
			}
		}
	}
	want[0], want[1<<keyBits-1] = nil, nil
	for key, places := range want {
		got, unsearched, err := x.Find(key, At(blocks[0].Number, 0), blocks[len(blocks)-1].Number, math.MaxInt)
		if err != nil || len(unsearched) > 0 || !slices.Equal(got, places) {
			t.Fatalf("key %x is at %x, not %x; unsearched: %v, %v", key, got, places, unsearched, err)
		}
	}
}

func TestEveryKeyIsFoundThroughMergesRestartsAndPruning(t *testing.T) {
	blocks, dir := makeBlocks(t, 0, 40, 200), t.TempDir()
	s := storeOf(t, blocks)
	x := openSmall(t, dir, s)
	wantAll(t, x, blocks)
	if files, _ := os.ReadDir(dir); len(x.runs) > x.maxRuns || len(files) != len(x.runs) {
		t.Errorf("there are %d runs in %d files", len(x.runs), len(files))
	}
	if got, _, _ := x.Find(OfAddress(rulestest.Alice), At(7, 3), 40, 3); !slices.Equal(got, []Place{At(7, 3), At(8, 0), At(8, 1)}) {
		t.Errorf("a page has the places %x", got)
	}

	must(t, s.Prune(34, 0, 0))
	first, _ := s.Range()
	update(t, x)
	if x.runs[0].Last < first || first == 1 {
		t.Errorf("the run %v outlives block %d", x.runs[0].Span, first-1)
	}
	wantAll(t, openSmall(t, dir, s), blocks[first-1:])
}

// Guarantees: G54.
func TestADamagedRunIsNeverTakenForAnAbsence(t *testing.T) {
	blocks := makeBlocks(t, 0, 9, 200)
	for name, damage := range map[string]func(path string) error{
		"removed":   os.Remove,
		"truncated": func(path string) error { return os.Truncate(path, 100) },
		"zeroed":    func(path string) error { return os.WriteFile(path, make([]byte, 1<<16), 0o644) },
	} {
		x := openSmall(t, t.TempDir(), storeOf(t, blocks))
		damaged := x.runs[1]
		must(t, damage(damaged.path))
		_, unsearched, err := x.Find(OfAddress(rulestest.Alice), At(1, 0), 9, math.MaxInt)
		if err != nil || !slices.Equal(unsearched, []store.Span{damaged.Span}) {
			t.Errorf("%s: unsearched are %v, not %v: %v", name, unsearched, damaged.Span, err)
		}
		update(t, x)
		wantAll(t, x, blocks)
	}
}

// badSectorFS cannot read one file.
type badSectorFS struct {
	disk.FS
	path string
}

type unreadableFile struct{ disk.File }

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (fsys *badSectorFS) OpenFile(path string, flags int) (disk.File, error) {
	f, err := fsys.FS.OpenFile(path, flags)
	if path == fsys.path {
		return unreadableFile{f}, err
	}
	return f, err
}

// Guarantees: G24.
func TestARunWithAnUnreadableSectorIsBuiltAgain(t *testing.T) {
	blocks := makeBlocks(t, 0, 9, 200)
	x := openSmall(t, t.TempDir(), storeOf(t, blocks))
	damaged := x.runs[1]
	x.fsys = &badSectorFS{x.fsys, damaged.path}
	_, unsearched, err := x.Find(OfAddress(rulestest.Alice), At(1, 0), 9, math.MaxInt)
	if err != nil || !slices.Equal(unsearched, []store.Span{damaged.Span}) {
		t.Errorf("unsearched are %v, not %v: %v", unsearched, damaged.Span, err)
	}
	x.fsys = disk.OS // A new file lies in other sectors.
	if update(t, x); slices.Contains(x.runs, damaged) {
		t.Error("the run is still in use")
	}
	wantAll(t, x, blocks)
}

func TestTheIndexOfAnotherRecordIsBuiltAgain(t *testing.T) {
	dir := t.TempDir()
	openSmall(t, dir, storeOf(t, makeBlocks(t, 0, 12, 200)))
	other := makeBlocks(t, 1, 9, 200)
	wantAll(t, openSmall(t, dir, storeOf(t, other)), other)
}

func TestAHoleIsNamedUntilItIsRepaired(t *testing.T) {
	blocks := makeBlocks(t, 0, 12, 200)
	s := storeOf(t, slices.Concat(blocks[:3], blocks[7:]))
	x := openSmall(t, t.TempDir(), s)
	wantAll(t, x, blocks[7:])
	if _, unsearched, _ := x.Find(0, At(1, 0), 13, 1); !slices.Equal(unsearched, []store.Span{{First: 4, Last: 7}, {First: 13, Last: 13}}) {
		t.Errorf("unsearched are %v", unsearched)
	}
	for _, b := range blocks[3:7] {
		must(t, s.Append(b, new(record.BlockVerdicts)))
	}
	update(t, x)
	wantAll(t, x, blocks)
}

// BenchmarkIndex indexes ten seconds of 100,000 promises a second, and then looks hashes up in that index.
func BenchmarkIndex(b *testing.B) {
	const seconds, rate = 10, 100_000
	s := storeOf(b, makeBlocks(b, 0, seconds, rate))
	var x *Index
	dir := b.TempDir()
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			x = New(disk.OS, filepath.Join(dir, Dir), s, slog.Default())
			update(b, x)
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*seconds*rate), "ns/promise")
	})
	b.Run("find", func(b *testing.B) {
		for key := Key(1); b.Loop(); key = (key*0x5deece66d + 11) % (1 << keyBits) {
			_, _, err := x.Find(key, At(1, 0), seconds, 1)
			must(b, err)
		}
		b.ReportMetric(float64(len(x.runs)), "runs")
	})
}
