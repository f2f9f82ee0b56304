package settlement

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"github.com/keelhaul/keelhaul/internal/oracle/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/oracle/verdictstore"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// The log gives block 2 while the record still lacks block 1, which a repair then brings. No peer has block 2.
func TestABlockOfTheLogIsKeptUntilTheRecordReachesIt(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.EndBlocksUntil(2)
	network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	store, err := verdictstore.Open(t.Context(), network, "settlement-1", t.TempDir(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	w := newBlockWriter(nil, store, nil, nil)
	for _, number := range []uint64{2, 1} {
		b := g.Blocks[number-1]
		err = errors.Join(err, w.add(&PendingBlock{Number: number, TimeMs: b.TimeMs, Body: b.Body}))
	}
	if err != nil || w.Head().Height == 0 {
		t.Fatalf("block 1 is not stored: %v", err)
	}
	knownbug.Expect(t, 455, func() error {
		if height := w.Head().Height; height < 2 {
			return fmt.Errorf("the record ends at block %d", height)
		}
		return nil
	})
}
