package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestANodeThatIsCutOffFromSettlementKeepsNoChainOpenByItself(t *testing.T) {
	type node struct {
		answersFor time.Duration
		isCutOff   bool
	}
	const length = time.Second
	well, cutOff, silent, unheard := node{length, false}, node{length, true}, node{length / 10, false}, node{}
	for name, c := range map[string]struct {
		nodes [2]node
		open  bool
	}{
		"one is cut off":                        {[2]node{cutOff, well}, true},
		"one is silent":                         {[2]node{silent, well}, true},
		"both are cut off, and get the legs":    {[2]node{cutOff, cutOff}, true},
		"one is cut off, and the other silent":  {[2]node{cutOff, silent}, false},
		"one is cut off, and the other unheard": {[2]node{cutOff, unheard}, false},
	} {
		t.Run(name, func(t *testing.T) {
			for _, names := range [][2]string{{"ferrow", "ferrow.standby"}, {"ferrow.standby", "ferrow"}} {
				r := newRig(t)
				r.chains.setNodes(&config.Topology{Nodes: []config.Node{{Name: "ferrow.standby", Role: config.ChainRole}}})
				for start := r.now; r.now.Sub(start) < length; {
					r.run(heartbeatInterval)
					for i, n := range c.nodes {
						if r.now.Sub(start) <= n.answersFor {
							id := r.chains.link(names[i]).nextPing - 1
							r.Receive(r.now, names[i], &protocol.Pong{ID: id, ChainMs: uint64(r.now.UnixMilli()), CutOff: n.isCutOff})
						}
					}
				}
				r.expectWindow(t, "if the first is "+names[0], c.open, c.open)
			}
		})
	}
}

func TestEveryReplicaTellsTheChainsSettlementsHeight(t *testing.T) {
	c := newCluster(t)
	heights := map[string]uint64{}
	c.loses = func(sent envelope) bool {
		if ping, isPing := sent.message.(*protocol.Ping); isPing {
			heights[sent.from] = ping.SettlementHeight
		}
		return false
	}
	c.run(slowHeartbeatInterval)
	for _, r := range c.replicas {
		if heights[r.name] != 1 {
			t.Errorf("the Pings of %s have the height %d", r.name, heights[r.name])
		}
	}
}
