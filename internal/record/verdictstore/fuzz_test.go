package verdictstore_test

import (
	"bufio"
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	. "github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
)

// FuzzCheckpoint also applies blocks to any state that it can restore, since an oracle trusts a member's checkpoint.
func FuzzCheckpoint(f *testing.F) {
	g, _ := storetest.ShortGame(f)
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
	g, chunks := storetest.ShortGame(f)
	for _, rebuild := range []uint64{0, 1} {
		var stream bytes.Buffer
		must(f, record.WriteChunk(&stream, record.Encode(&StreamHeader{Height: g.Height, Rebuild: rebuild})))
		if rebuild > 0 {
			must(f, record.WriteChunk(&stream, g.Checkpoint()))
		}
		f.Add(append(stream.Bytes(), chunks...))
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		store := storetest.OpenStore(t, g, t.TempDir(), 1)
		defer store.Close()
		fuzztest.LimitAllocations(t, stream, func() {
			_, _ = store.Pull(t.Context(), func(_ context.Context, _ uint64, read func(*bufio.Reader) error) error {
				return read(bufio.NewReader(bytes.NewReader(stream)))
			}, time.Minute)
		})
	})
}
