package verdictstore_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	. "github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
)

// sourceOf returns a Source that reads a Store's record stream, and passes the bytes through corrupt.
func sourceOf(f *Store, corrupt func([]byte) []byte) Source {
	return func(_ context.Context, from uint64, read func(*bufio.Reader) error) error {
		var stream bytes.Buffer
		if err := f.WriteStream(&stream, from, true); err != nil {
			return err
		}
		return read(bufio.NewReader(bytes.NewReader(corrupt(stream.Bytes()))))
	}
}

func intact(b []byte) []byte    { return b }
func truncated(b []byte) []byte { return b[:len(b)/2] }

func flipped(b []byte) []byte {
	b[len(b)/2] ^= 1
	return b
}

func TestAnyDiskCatchesUpWithAPrunedMember(t *testing.T) {
	t.Parallel()
	g, memberDir := storetest.BulkyGame(t), t.TempDir()
	storetest.Fill(t, g, memberDir, 1, g.Height)
	member := storetest.OpenStore(t, g, memberDir, 1)
	defer member.Close()
	if first, _ := member.Blocks().Range(); first < 40 || member.Head().Digest != g.Digest {
		t.Fatalf("the member starts at block %d, and ends at %d", first, member.Head().Height)
	}
	for name, prepare := range map[string]func(dir string){
		"empty":  func(string) {},
		"old":    func(dir string) { storetest.Fill(t, g, dir, 1, 10) },
		"recent": func(dir string) { storetest.Fill(t, g, dir, 1, 120) },
		"damaged blocks": func(dir string) {
			storetest.Fill(t, g, dir, 1, g.Height)
			storetest.CorruptFile(t, filepath.Join(dir, RecordDir, "*.log"))
		},
		"damaged checkpoint": func(dir string) {
			storetest.Fill(t, g, dir, 1, g.Height)
			storetest.CorruptFile(t, filepath.Join(dir, CheckpointsDir, "state", "*.log"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			prepare(dir)
			f := storetest.OpenStore(t, g, dir, 1)
			for _, corrupt := range []func([]byte) []byte{flipped, truncated} {
				_, err := f.Pull(t.Context(), sourceOf(member, corrupt), time.Minute)
				h := f.Head()
				wrongDigest := h.Height > 0 && h.Digest != g.Verdicts[h.Height-1].Digest
				if err == nil || errors.Is(err, ErrFatal) || wrongDigest {
					t.Fatalf("a corrupt stream gave %v, and left it at block %d", err, h.Height)
				}
			}
			_, err := f.Pull(t.Context(), sourceOf(member, intact), time.Minute)
			must(t, errors.Join(err, f.Close()))
			f = storetest.OpenStore(t, g, dir, 1)
			defer f.Close()
			wantState(t, f, g)
		})
	}
}

func TestVerdictsGoOnWhileACheckpointWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	g, dir := storetest.BulkyGame(t), t.TempDir()
	f := storetest.OpenStore(t, g, dir, 1)
	must(t, f.Add(g.Blocks[0]))
	release := f.DelayNextSave()
	for _, b := range g.Blocks[1 : 2*CheckpointEvery] {
		must(t, f.Add(b))
	}
	must(t, os.RemoveAll(filepath.Join(dir, CheckpointsDir)))
	if release(); f.Close() == nil {
		t.Error("a checkpoint cannot be written without its directory, but the error was lost")
	}
}

// payMany breaks a promise to each of that many beneficiaries, in blocks of under 256 KiB.
func payMany(g *rulestest.Game, count int) {
	for i := range count {
		p := g.Promise(1, 1, g.Leg(rulestest.Ferrow, g.Headers[rulestest.Ferrow].Number+1, 0, 1))
		p.Beneficiary = common.BigToAddress(big.NewInt(int64(i)))
		if g.AddStatement(p); i%2000 == 0 {
			g.EndBlock()
		}
	}
	g.EndBlock()
}

func TestALargeLedgerIsNotWrittenAgainForAFewSmallBlocks(t *testing.T) {
	t.Parallel()
	g, dir := rulestest.SmallGame(t), t.TempDir()
	payMany(g, 90_000)
	paidAt := g.Height
	g.EndBlocksUntil(paidAt + 20*CheckpointEvery)
	f, saved := storetest.OpenStore(t, g, dir, 1), map[uint64]bool{}
	for _, b := range g.Blocks {
		must(t, errors.Join(f.Add(b), f.AwaitSave()))
		if f.SavedAt() > paidAt {
			saved[f.SavedAt()] = true
		}
	}
	must(t, f.Close())
	if len(saved) < 1 || len(saved) > 6 {
		t.Errorf("a state of %d bytes was saved at the blocks %v", len(g.Checkpoint()), slices.Sorted(maps.Keys(saved)))
	}
	f = storetest.OpenStore(t, g, dir, 1)
	defer f.Close()
	wantState(t, f, g)
}

var must = rulestest.Must
