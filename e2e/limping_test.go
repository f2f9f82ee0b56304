package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// awaitSlowFollower waits until a sequencer has left the lead to another, and says that it is slow in the given way.
func awaitSlowFollower(t *testing.T, network *harness.Network, name, how string) {
	t.Helper()
	nodes := network.Nodes()
	node := nodes[slices.IndexFunc(nodes, func(n devnet.Node) bool { return n.Name == name })]
	harness.Eventually(t, name+" makes way", func() error {
		status, err := node.Status(t.Context())
		return expect(err == nil && !status.Leader && strings.Contains(status.Slow, how), "its status is %+v: %v", status, err)
	})
}

// Guarantees: G58.
func TestASlowLeaderMakesWayAndAPromiseOutlivesAPowerCut(t *testing.T) {
	t.Parallel()
	network := harness.Start(t, devnet.Options{Zones: true})
	g := connect(t, network.Gateway(0))
	a := g.newAccount()
	for how, fault := range map[string]devnet.Fault{
		"a round trip": {Do: "distance", Target: "leader", Ms: 160},
		"its disk":     {Do: "fsync", Target: "leader", Ms: 150},
	} {
		slow, undo := inject(t, network, fault)
		awaitSlowFollower(t, network, slow[0], how)
		g.awaitAnswer(t, bundle(a.nextTx(ferrow)), noRefusal)
		undo()
	}

	last := bundle(g.newAccount().nextTx(quay))
	before := g.awaitAnswer(t, last, noRefusal)
	cut, restore := inject(t, network, devnet.Fault{Do: "power", Target: "zone-1, zone-2,zone-3"})
	equal(t, "the number of nodes in the three zones", len(cut), len(network.Nodes()))
	restore()
	awaitReady(t, network.Nodes())
	equal(t, "the promise after the power cut", g.awaitAnswer(t, last, noRefusal).Promise.Hash(), before.Promise.Hash())
	log, err := os.ReadFile(devnet.LogFile(network.Dir, "sequencer-1"))
	check(t, err)
	check(t, expect(strings.Contains(string(log), `msg="power cut"`), "the sequencer was merely killed"))
}
