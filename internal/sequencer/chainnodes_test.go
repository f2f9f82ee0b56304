package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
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
				r.followTopology(&config.Topology{Nodes: []config.Node{{Name: "ferrow.standby", Role: config.ChainRole}}})
				for start := r.now; r.now.Sub(start) < length; {
					r.run(timing.HeartbeatInterval)
					for i, n := range c.nodes {
						if r.now.Sub(start) <= n.answersFor {
							id := r.host.lastPing[names[i]]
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
	c.run(timing.SlowHeartbeatInterval)
	for _, r := range c.replicas {
		if heights[r.name] != 1 {
			t.Errorf("the Pings of %s have the height %d", r.name, heights[r.name])
		}
	}
}

// newClusterWithStandby returns a cluster whose first chain has a standby, and each replica's last Ping to that standby.
func newClusterWithStandby(t *testing.T) (*cluster, map[string]*protocol.Ping) {
	c, pings := newCluster(t), map[string]*protocol.Ping{}
	for _, r := range c.replicas {
		r.followTopology(&config.Topology{Nodes: []config.Node{{Name: "ferrow.standby", Role: config.ChainRole}}})
	}
	c.loses = func(sent envelope) bool {
		if ping, isPing := sent.message.(*protocol.Ping); isPing && sent.to == "ferrow.standby" {
			pings[sent.from] = ping
		}
		return sent.to == "ferrow.standby"
	}
	return c, pings
}

func TestALeaderThatWakesFromAPauseCallsNoBlockOfItsSuccessorClosed(t *testing.T) {
	c, pings := newClusterWithStandby(t)
	paused := c.leader()
	paused.dead = true
	c.run(time.Second)
	block := c.propose()
	c.runUntil(c.seal(block).Add(50 * time.Millisecond))
	c.expectLegsIn(block)

	paused.Tick(c.now)
	delete(pings, paused.name)
	c.step()
	if ping := pings[paused.name]; ping.Closed >= block {
		t.Errorf("its Ping closes block %d at %+v, without its successor's leg", ping.Closed, ping.CommitCursor)
	}
}

func TestAnIdleLogClosesEachBlockOfAChainWithAStandbyBeforeItsSeal(t *testing.T) {
	c, pings := newClusterWithStandby(t)
	for block := promise.BlockNumber(2); block < 5; block++ {
		before := c.leader().Replica.Position().Last.Index
		c.runUntil(c.seal(block))
		for _, r := range c.replicas {
			if closed := pings[r.name].Closed; closed != block {
				t.Errorf("at the seal of block %d, %s has closed block %d", block, r.name, closed)
			}
		}
		if entries := c.leader().Replica.Position().Last.Index - before; entries > 2 {
			t.Errorf("block %d took %d entries", block, entries)
		}
	}
}

func TestAReceiptWaitsForBothNodesOfItsChainWhileBothAreLive(t *testing.T) {
	names := []string{"ferrow", "ferrow.standby"}
	for first, second := range []int{1, 0} {
		r := newRig(t)
		r.followTopology(&config.Topology{Nodes: []config.Node{{Name: names[1], Role: config.ChainRole}}})
		r.run(timing.HeartbeatInterval)
		for _, name := range names {
			r.Receive(r.now, name, &protocol.Pong{ID: r.host.lastPing[name], ChainMs: uint64(r.now.UnixMilli())})
		}
		expectWait := func(when string, next promise.Position, want bool) {
			t.Helper()
			r.tracker.Refresh()
			if waits := r.tracker.Delivered(r.now, 0).Compare(protocol.Cursor{Block: 9, Next: next}) < 0; waits != want {
				t.Errorf("%s, the receipt waits: %t", when, waits)
			}
		}
		r.Receive(r.now, names[first], &protocol.LegsAck{Cursor: protocol.Cursor{Block: 9, Next: 2}})
		expectWait("while one node has the leg", 1, true)
		r.Receive(r.now, names[second], &protocol.LegsAck{Cursor: protocol.Cursor{Block: 9, Next: 1}})
		expectWait("once both have it", 1, false)
		expectWait("while one lacks the next leg", 2, true)
		r.run(r.network.Tuning.LagLimit + 3*timing.HeartbeatInterval)
		expectWait("once that node has fallen silent", 2, false)
	}
}

// Guarantees: G22.
func TestALegIsDeliveredOnceItIsSavedByEachNodeThatKeepsUp(t *testing.T) {
	r := newRig(t)
	r.followTopology(&config.Topology{Nodes: []config.Node{{Name: "ferrow.standby", Role: config.ChainRole}}})
	start, end := protocol.Cursor{Block: 9}, protocol.Cursor{Block: 9, Next: 1}
	for _, c := range []struct {
		own, standby protocol.Saved
		want         protocol.Cursor
	}{
		{protocol.Saved{End: start}, protocol.Saved{End: start}, start},
		{protocol.Saved{End: end}, protocol.Saved{End: start, WaitMs: 200}, start},
		{protocol.Saved{End: end}, protocol.Saved{End: start, WaitMs: 400}, end},
		{protocol.Saved{End: start, WaitMs: 400}, protocol.Saved{End: end}, end},
	} {
		r.run(timing.HeartbeatInterval)
		for name, saved := range map[string]*protocol.Saved{"ferrow": &c.own, "ferrow.standby": &c.standby} {
			r.Receive(r.now, name, &protocol.Pong{
				ID: r.host.lastPing[name], ChainMs: uint64(r.now.UnixMilli()), Held: []protocol.Cursor{end}, Saved: saved,
			})
		}
		if r.tracker.Refresh(); r.tracker.Delivered(r.now, 0) != c.want {
			t.Errorf("with %+v, the watermark is %+v", c, r.tracker.Delivered(r.now, 0))
		}
	}
}
