package recovery

import (
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/settlement"
)

// editTopology changes the world's network.toml.
func (w *world) editTopology(change func(*config.Network)) {
	network := w.network()
	change(network)
	text, err := network.TopologyText(network)
	w.must(err)
	w.must(writeFile(w.fs, w.path(configDir, config.TopologyFile), text))
}

func TestASuccessorContinuesAChainWhoseAdditionIsLostIfAnythingDescribesIt(t *testing.T) {
	for _, isDescribed := range []bool{true, false} {
		w := newWorld(t, members...)
		w.putRecord(height, "oracle")
		w.putFerrow(height)
		w.AddSkerry()
		w.editTopology(func(n *config.Network) {
			n.Nodes = append(n.Nodes, config.Node{Name: "skerry", Role: config.ChainRole, HTTP: "host:1", Peer: "host:2"})
		})
		if isDescribed {
			w.must((&settlement.Founding{Genesis: w.Config, End: w.State}).Write(w.fs, w.claim(members[0])))
		}
		plan := w.plan(Choices{End: height})
		if plan.Outcome != Successor || strings.Contains(plan.String(), "ALL of skerry") == isDescribed {
			t.Errorf("with a log that describes the chain: %t\n%s", isDescribed, plan)
		}
		w.must(w.recover(Choices{Successor: true, LoseChainBlocks: true}))
		next := w.network()
		if _, hasNode := next.Node("skerry"); hasNode != isDescribed || (next.Genesis.ChainByName("skerry") >= 0) != isDescribed {
			t.Errorf("the successor has the chains %+v, and the nodes %v", next.Genesis.Chains, next.Nodes)
		}
	}
}

func TestARecoveryNeedsNoDiskOfAChainThatHasLeft(t *testing.T) {
	for _, wantsSuccessor := range []bool{false, true} {
		w := newWorld(t, members...)
		w.Body.Actions = [][]byte{record.Complete(height + 1)}
		w.EndBlock(w.ChainTxOf(record.RemoveChain, &record.ChainTerms{Name: "ferrow"}))
		w.states = append(w.states, w.Checkpoint())
		w.editTopology(func(n *config.Network) {
			n.Nodes = slices.DeleteFunc(n.Nodes, func(node config.Node) bool { return node.Name == "ferrow" })
			n.Revoked = []string{"ferrow"}
		})
		w.putRecord(height+1, members...)
		w.putAnchorsAt(height+1, members...)
		w.must(w.recover(Choices{Successor: wantsSuccessor}))
		if g := w.network().Genesis; wantsSuccessor && (!g.Chains[0].HasLeft() || g.Succession.Heads[0].Number != height) {
			t.Errorf("the successor has %+v, which ends with %+v", g.Chains[0], g.Succession.Heads[0])
		}
	}
}
