package verdictstore_test

import (
	"log/slog"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	. "github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
)

// Guarantees: G37, G42.
func TestAnOracleKeepsItsBlocksWhileItsDiskHasRoom(t *testing.T) {
	t.Parallel()
	g := storetest.BulkyGame(t)
	for name, c := range map[string]struct {
		role              config.Role
		percent           uint8
		freeGiB, laterGiB uint64
		prunes            bool
	}{
		"an oracle with room":         {config.Oracle, 75, 101, 101, false},
		"an oracle whose disk fills":  {config.Oracle, 75, 101, 99, true},
		"an oracle near the alert":    {config.Oracle, 100, 15, 15, true},
		"an oracle without the share": {config.Oracle, 0, 300, 300, true},
		"a member":                    {config.Settlement, 75, 300, 300, true},
	} {
		tuning := config.DefaultTuning()
		tuning.RetainMiB, tuning.OracleDiskPercent = 1, c.percent
		network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: tuning, Nodes: []config.Node{{Name: "n", Role: c.role}}}}
		store, err := Open(t.Context(), network, "n", t.TempDir(), slog.New(slog.DiscardHandler))
		must(t, err)
		store.PretendSpace(&c.freeGiB)
		for i, b := range g.Blocks {
			if i == len(g.Blocks)-2*CheckpointEvery {
				must(t, store.AwaitSave())
				c.freeGiB = c.laterGiB
			}
			must(t, store.Add(b))
		}
		must(t, store.AwaitSave())
		if first, _ := store.Blocks().Range(); (first > 1) != c.prunes {
			t.Errorf("%s begins with block %d", name, first)
		}
		must(t, store.Close())
	}
}
