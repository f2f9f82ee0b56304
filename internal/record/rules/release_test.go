package rules_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func TestAReleaseStartsOnlyInABlockThatStopsTheReleaseBefore(t *testing.T) {
	config := rulestest.SmallGenesis()
	config.Release = 0
	g := rulestest.NewGame(t, config, t.TempDir())
	for _, step := range []struct {
		name                       string
		asked                      uint64
		mayStart, want             genesis.Release
		blockVersion, stateVersion byte
	}{
		{"a leader of release 1 wrote the block", 2, 0, genesis.Release1, 3, 3},
		{"the release is unknown", 258, genesis.Release2, genesis.Release1, 4, 3},
		{"all is in order", 2, genesis.Release2, genesis.Release2, 4, 4},
		{"there is no way back", 1, genesis.Release2, genesis.Release2, 4, 4},
		{"a leader of release 2 wrote the block", 3, 0, genesis.Release2, 3, 4},
		{"the next is in order", 3, genesis.Release3, genesis.Release3, 5, 5},
		{"a leader of release 3 wrote the block", 4, 0, genesis.Release3, 3, 5},
		{"release 4 is in order", 4, genesis.Release4, genesis.Release4, 6, 6},
		{"a leader of release 4 wrote the block", 5, 0, genesis.Release4, 3, 6},
		{"the last is in order", 5, genesis.Release5, genesis.Release5, 7, 7},
	} {
		g.Body.MayStart = step.mayStart
		g.EndBlock(g.OperatorTxOf(record.StartRelease, step.asked, common.Address{}))
		checkpoint, block := g.Checkpoint(), g.Blocks[len(g.Blocks)-1]
		restored, err := rules.Restore(config, checkpoint)
		rulestest.Must(t, err)
		got := restored.SettlementStatus().Release
		if got != step.want || block.Bytes[0] != step.blockVersion || checkpoint[0] != step.stateVersion {
			t.Fatalf("%s: release %d, versions %d and %d; want %+v", step.name, got, block.Bytes[0], checkpoint[0], step)
		}
	}
}
