package prunedindex

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

const perBlock = 300

func hashAt(block promise.BlockNumber, position int) common.Hash {
	return sha256.Sum256(fmt.Append(nil, block, position))
}

func tableFor(first, end promise.BlockNumber) *table {
	t := &table{Span: Span{first, end}}
	for block := first; block < end; block++ {
		for position := range perBlock {
			t.entries = append(t.entries, entry{HashPrefix(hashAt(block, position)), block})
		}
	}
	return t
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// use opens an index for the time of one function.
func use(t *testing.T, dir string, f func(*Index)) {
	x, err := Open(disk.OS, dir, 0)
	must(t, err)
	f(x)
	must(t, x.Close())
}

// expect checks that an index finds all transactions of a span, and which gaps it has before that span's end.
func expect(t *testing.T, x *Index, known Span, gaps ...Span) {
	t.Helper()
	for block := known.First; block < known.End; block++ {
		for position := range perBlock {
			if got, _, err := x.Find(hashAt(block, position), known.End); got != block {
				t.Fatalf("a transaction of block %d is found in %d: %v", block, got, err)
			}
		}
	}
	for _, hash := range []common.Hash{hashAt(known.First-1, 0), {}, common.MaxHash} {
		if block, got, err := x.Find(hash, known.End); block != 0 || err != nil || !slices.Equal(got, gaps) {
			t.Fatalf("%s is found in block %d, with the gaps %v: %v", hash, block, got, err)
		}
	}
}

// fillBeyondBound leaves in dir an index that has dropped the blocks before 61, and has those up to 100.
func fillBeyondBound(t *testing.T, dir string) {
	use(t, dir, func(x *Index) {
		x.maxBytes = 40 * perBlock * entryBytes
		for first := promise.BlockNumber(1); first < 100; first += 5 {
			must(t, x.add(tableFor(first, first+5)))
		}
		expect(t, x, Span{61, 101})
	})
}

func TestThePrunedIndexFindsItsNewestTransactionsWithinItsBound(t *testing.T) {
	dir := t.TempDir()
	fillBeyondBound(t, dir)
	must(t, os.RemoveAll(filepath.Join(dir, logDir)))
	use(t, dir, func(x *Index) { expect(t, x, Span{101, 101}, Span{61, 101}) })
}

func TestAnIndexIsPiecedTogetherFromDisksUpToABlock(t *testing.T) {
	dirs := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	use(t, dirs[0], func(x *Index) { must(t, x.add(tableFor(8, 30))) })
	use(t, dirs[2], func(x *Index) { must(t, x.add(tableFor(3, 10))) })
	dir := t.TempDir()
	disks := []StoppedDisk{{disk.OS, dirs[0], 99}, {disk.OS, dirs[1], 99}, {disk.OS, dirs[2], 99}}
	use(t, dir, func(x *Index) { must(t, x.FillFromDisks(disks, 20)) })
	use(t, dir, func(x *Index) {
		expect(t, x, Span{3, 20}, Span{1, 3})
		if block, _, _ := x.Find(hashAt(20, 0), 20); block != 0 || x.IsNew() {
			t.Errorf("a later transaction is found in block %d", block)
		}
	})
}

func TestAnIndexOfRelease4OpensWhole(t *testing.T) {
	dir := t.TempDir()
	for name, spans := range map[string][]Span{twinLogDir: {{5, 8}, {8, 12}}, logDir: {{10, 15}, {15, 20}}} {
		log, err := disk.Open(filepath.Join(dir, name), disk.Options{SegmentBytes: minBytes / fullTables, KeepHoles: true})
		must(t, err)
		for _, s := range spans {
			stored := tableFor(s.First, s.End).encode()
			binary.BigEndian.PutUint32(stored[8:], uint32(s.End-s.First)*perBlock)
			must(t, log.Append(stored[:len(stored)-entryBytes]))
		}
		must(t, errors.Join(log.Sync(), log.Close()))
	}
	use(t, dir, func(x *Index) { must(t, x.Migrate(18)) })
	use(t, dir, func(x *Index) { expect(t, x, Span{5, 20}) })
}
