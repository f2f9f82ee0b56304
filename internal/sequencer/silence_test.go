package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Every sequencer goes back by one promise, to a network.toml that lacks the promise's chain. Their anchors are lost, or go
// back too while half of the chains are silent.
func TestAnOldFileHidesNoChainThatHasRun(t *testing.T) {
	for anchors, silent := range map[anchorFate][]string{anchorsAreLost: {"ferrow"}, anchorsGoBack: halfOfTheChains} {
		for _, hasFinalBlock := range []bool{false, true} {
			c, restore := loseSecondPromise(t)
			c.network.Nodes = slices.DeleteFunc(c.network.Nodes, func(n config.Node) bool { return n.Name == "ferrow" })
			restore(anchors)
			c.loses = func(e envelope) bool {
				if status, isStatus := e.message.(*protocol.SettlementStatus); isStatus && hasFinalBlock {
					status.Chains[0].Final = 1
				}
				return slices.Contains(silent, e.to)
			}
			if c.run(4 * time.Second); c.serves() {
				t.Errorf("the anchors %s, and a promise of the unlisted chain is forgotten", anchors)
			}
		}
	}
}
