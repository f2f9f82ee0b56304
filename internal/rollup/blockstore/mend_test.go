package blockstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// randomBlock returns the log records of a block with several runs of one size.
func randomBlock(g *genesis.Genesis, random *rand.ChaCha8, number promise.BlockNumber) (id ID, records [][]byte) {
	var hashes []common.Hash
	for position := range promise.Position(4) {
		raw := make([]byte, 16<<10)
		_, _ = random.Read(raw)
		hashes = append(hashes, crypto.Keccak256Hash(raw))
		run := Run{Start: protocol.Cursor{Block: number, Next: position}, Legs: []Leg{{Hash: hashes[position], Raw: raw}}}
		records = append(records, run.AppendTo(nil))
	}
	header := protocol.Header{Number: number, TxRoot: protocol.TxRoot(hashes)}
	return ID{number, header.Hash(g)}, append(records, EncodeSeal(&header, 4))
}

// damagedStore writes records to a side log, lets harm change its file, and then starts and prunes as a keeper does.
func damagedStore(t *testing.T, g *genesis.Genesis, records [][]byte, harm func(file []byte)) *Store {
	dir := t.TempDir()
	log, err := disk.Open(filepath.Join(dir, "1"), LogOptions(8<<20))
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range records {
		err = errors.Join(err, log.Append(record))
	}
	err = errors.Join(err, log.Sync(), log.Close())
	paths, _ := filepath.Glob(filepath.Join(dir, "1", "*.log"))
	file, readErr := os.ReadFile(paths[0])
	harm(file)
	s := New(g, dir, LogOptions(8<<20))
	t.Cleanup(func() { s.Close() })
	if err := errors.Join(err, readErr, os.WriteFile(paths[0], file, 0o600), s.Load(), s.Prune(1)); err != nil {
		t.Fatal(err)
	}
	return s
}

// Guarantees: G23.
func TestABlockIsMendedIfEachOfItsBytesIsOnSomeDisk(t *testing.T) {
	g, random := genesis.Default(time.UnixMilli(1_800_000_000_000)), rand.NewChaCha8([32]byte{})
	_, before := randomBlock(g, random, 1)
	id, records := randomBlock(g, random, 2)
	_, rival := randomBlock(g, random, 2)
	_, after := randomBlock(g, random, 3)
	layouts := [][][]byte{
		records,
		{before[3], records[0], before[4], records[1], records[2], after[0], records[3], after[1], records[4], after[2]},
		append(append(rival[:5:5], records...), after...),
	}
	type harm struct{ record, offset, zeros int } // without zeros, one bit flips
	for name, c := range map[string]struct {
		harms  [3][]harm
		isLost bool
	}{
		"other records":          {harms: [3][]harm{{{0, 100, 0}}, {{2, 100, 0}}, {{4, 20, 0}}}},
		"other bits of a run":    {harms: [3][]harm{{{1, 100, 0}}, {{1, 5000, 0}}, {{1, 9000, 0}}}},
		"other bits of the seal": {harms: [3][]harm{{{4, 0, 0}}, {{4, 8, 0}}, {{4, 30, 0}}}},
		"other sectors":          {harms: [3][]harm{{{0, 0, 4096}}, {{0, 3000, 4096}}, {{0, 8000, 4096}}}},
		"two of the headers":     {harms: [3][]harm{{{2, -8, 4096}}, {{2, -3, 0}}, {{2, 8000, 4096}}}},
		"two runs on every disk": {harms: [3][]harm{{{1, 9, 0}, {2, 500, 0}}, {{1, 700, 0}, {2, 0, 0}}, {{1, 3000, 0}, {2, 90, 0}}}},
		"halves of equal runs": {harms: [3][]harm{
			{{1, 8000, len(records[1]) + 8}}, {{0, 8000, len(records[0]) - 8000}, {1, 0, 8000}, {2, 8000, 8000}}, {{1, 0, 8000}, {2, 8000, 8000}},
		}},
		"one copy is gone":        {harms: [3][]harm{{{1, 100, 0}}, {{1, 5000, 0}}, {{0, 99, 0}, {1, -8, len(records[1]) + 8}}}},
		"the same bit everywhere": {harms: [3][]harm{{{1, 100, 0}}, {{1, 100, 0}}, {{1, 100, 0}}}, isLost: true},
	} {
		var s *Store
		var disks []Remains
		for i, layout := range layouts {
			s = damagedStore(t, g, layout, func(file []byte) {
				for _, h := range c.harms[i] {
					at := bytes.Index(file, records[h.record]) + h.offset
					file[at] ^= 4
					clear(file[at:][:h.zeros])
				}
			})
			if disks = append(disks, s.RemainsOf(id.Number)); s.Find(id) != nil {
				t.Fatalf("%s: disk %d has the block", name, i)
			}
		}
		if mended := s.Mend(id, disks); (mended == nil) != c.isLost || mended != nil && !reflect.DeepEqual(mended, records) {
			t.Errorf("%s: mending gives %d records, and not the right ones", name, len(mended))
		}
	}
}

// Members' logs may be alike to the byte. No two copies of a record then agree anywhere, if they take turns in losing its sectors.
//
// Guarantees: G23.
func TestABlockIsMendedIfTwoDisksGarbleEveryOtherSector(t *testing.T) {
	const sector = 4096
	g, random := genesis.Default(time.UnixMilli(1_800_000_000_000)), rand.NewChaCha8([32]byte{})
	id, records := randomBlock(g, random, 2)
	var s *Store
	var disks []Remains
	for turn := range 2 {
		s = damagedStore(t, g, records, func(file []byte) {
			start := bytes.Index(file, records[1])
			for at := (start/sector + turn) * sector; at < start+len(records[1]); at += 2 * sector {
				_, _ = random.Read(file[max(at, start):min(at+sector, start+len(records[1]))])
			}
		})
		disks = append(disks, s.RemainsOf(id.Number))
	}
	if mended := s.Mend(id, disks); !reflect.DeepEqual(mended, records) {
		t.Errorf("mending gives %d records, and not the right ones", len(mended))
	}
}

// The choices among the copies are too many for a search.
//
// Guarantees: G23.
func TestABlockIsMendedIfDozensOfItsSectorsEachSurviveOnce(t *testing.T) {
	for _, sectors := range []int{24, 31} {
		checkMendsSectorsThatSurviveOnce(t, sectors)
	}
}

func checkMendsSectorsThatSurviveOnce(t *testing.T, sectors int) {
	const sector = 512
	g, source := genesis.Default(time.UnixMilli(1_800_000_000_000)), rand.NewChaCha8([32]byte{})
	id, records := randomBlock(g, source, 2)
	losers := source.Uint64() // Each bit says which disk loses a sector.
	var s *Store
	var disks []Remains
	for turn := range uint64(2) {
		s = damagedStore(t, g, records, func(file []byte) {
			first := bytes.Index(file, records[1])/sector + 1
			for i := range sectors {
				if losers>>i&1 == turn {
					_, _ = source.Read(file[(first+i)*sector:][:sector])
				}
			}
		})
		disks = append(disks, s.RemainsOf(id.Number))
	}
	if mended := s.Mend(id, disks); !reflect.DeepEqual(mended, records) {
		t.Errorf("mending gives %d records, and not the right ones", len(mended))
	}
}
