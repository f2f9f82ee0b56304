package verdictstore

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
)

// shortGame returns a game that ends with promises open, claimed and in conflict, and its blocks as chunks.
func shortGame(f *testing.F) (g *rulestest.Game, chunks []byte) {
	g = rulestest.NewGame(f, rulestest.SmallGenesis(), f.TempDir())
	logged := g.AddStatement(g.Promise(10, 4, g.Leg(rulestest.Ferrow, 2, 0, 1)))
	hidden := g.Promise(5000, 2, g.Leg(rulestest.Ferrow, 2, 0, 2))
	g.Seal(rulestest.Ferrow, 1, 0)
	g.EndBlock(g.ConflictOf(logged, hidden))
	g.EndBlock(g.OperatorTxOf(record.Withdraw, 5, rulestest.Alice))
	var out bytes.Buffer
	for _, b := range g.Blocks {
		must(f, record.WriteChunk(&out, b.Bytes))
	}
	return g, out.Bytes()
}

// FuzzCheckpoint also applies blocks to any state that it can restore, since an oracle trusts a member's checkpoint.
func FuzzCheckpoint(f *testing.F) {
	g, _ := shortGame(f)
	f.Add(g.Checkpoint())
	f.Fuzz(func(t *testing.T, image []byte) {
		fuzztest.LimitAllocations(t, image, func() {
			s, err := rules.Restore(g.Config, image)
			for i := 0; err == nil && i < 4; i++ {
				var b *record.Block
				if b, err = record.BuildBlock(s.Height+1, 1, s.Hash, &record.Body{First: s.Recorded + 1}); err == nil {
					_, err = s.ApplyBlock(b, g.Store)
					s.SettlementStatus()
				}
			}
		})
	})
}

func FuzzRecordStream(f *testing.F) {
	g, chunks := shortGame(f)
	for _, rebuild := range []uint64{0, 1} {
		var stream bytes.Buffer
		must(f, record.WriteChunk(&stream, record.Encode(&StreamHeader{Height: g.Height, Rebuild: rebuild})))
		if rebuild > 0 {
			must(f, record.WriteChunk(&stream, g.Checkpoint()))
		}
		f.Add(append(stream.Bytes(), chunks...))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		store := openStore(t, g, t.TempDir(), 1)
		defer store.Close()
		fuzztest.LimitAllocations(t, stream, func() {
			_, _ = store.Pull(t.Context(), func(_ context.Context, _ uint64, read func(*bufio.Reader) error) error {
				return read(bufio.NewReader(bytes.NewReader(stream)))
			}, time.Minute)
		})
	})
}

// FuzzArchive gives its file a good checksum, as a forger would.
func FuzzArchive(f *testing.F) {
	g, chunks := shortGame(f)
	f.Add(chunks)
	f.Fuzz(func(t *testing.T, content []byte) {
		dir := t.TempDir()
		must(t, disk.WriteFile(filepath.Join(dir, "000000000001-000000000002.blocks"), func(w io.Writer) error {
			_, err := w.Write(content)
			return err
		}))
		fuzztest.LimitAllocations(t, content, func() {
			state, _, err := Replay{
				Genesis:  g.Config,
				DataDirs: nil,
				Archive:  dir,
				To:       math.MaxUint64,
			}.Run(
				t.Context(),
			)
			if bytes.Equal(content, chunks) && (err != nil || state.Digest != g.Digest) {
				t.Fatalf("the intact archive gives %v", err)
			}
		})
	})
}
