package sequencer

import (
	"math"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

func TestEntriesCarryFewWindowsAndMissNoCutoff(t *testing.T) {
	c := newCluster(t)
	c.run(100 * time.Millisecond)
	chooser := c.leader().windows
	var cache chains.WindowCache
	cache.Update(c.now, chooser, 0)
	updates, changes := 0, 0
	for end := c.seal(c.network.Genesis.BlockAt(0, c.now.UnixMilli()) + 2); c.now.Before(end); c.step() {
		updates, changes = updates+1, changes+len(cache.Update(c.now, chooser, 0))
		for chain := range cache.Windows() {
			if fresh, kept := chooser.BlockWindow(c.now, chain, 0), cache.Windows()[chain]; fresh.First != kept.First || fresh.Due != kept.Due {
				t.Fatalf("chain %d has the window %+v, and should have %+v", chain, kept, fresh)
			}
		}
	}
	if all := updates * len(cache.Windows()); changes == 0 || changes > all/20 {
		t.Errorf("%d of %d windows were logged", changes, all)
	}
}

// Guarantees: G26.
func TestAChainThatLiesPutsNothingLargeOrLastingIntoTheLog(t *testing.T) {
	for name, lie := range map[string]func(*protocol.Pong){
		"held legs":            func(m *protocol.Pong) { m.Held = make([]protocol.Cursor, 100_000) },
		"the highest seal":     func(m *protocol.Pong) { m.Sealed = math.MaxUint64 },
		"a clock a year ahead": func(m *protocol.Pong) { m.ChainMs += 365 * 24 * 3_600_000 },
	} {
		c := newCluster(t)
		leader := c.leader()
		c.loses = func(e envelope) bool {
			if m, isPong := e.message.(*protocol.Pong); isPong && e.from == "almsgate" {
				lie(m)
			}
			return false
		}
		c.run(500 * time.Millisecond)
		c.propose()
		c.run(100 * time.Millisecond)
		window := leader.window(1)
		if window.First != 0 || len(window.Held) > 0 || leader.book.FirstOpen(1) > leader.settlement.LastOpenable(1)+1 {
			t.Errorf("%s: the window is %+v, and the first open block %d", name, window, leader.book.FirstOpen(1))
		}
		if leader.book.NextSequence() != 2 {
			t.Errorf("%s: another chain got no promise", name)
		}
	}
}

func TestAFollowerPingsAnIdleChainLessOften(t *testing.T) {
	c := newCluster(t)
	c.propose()
	c.run(100 * time.Millisecond)
	follower, pings := c.follower(), map[string]int{}
	c.loses = func(e envelope) bool {
		if isA[*protocol.Ping](e) && e.from == follower.name {
			pings[e.to]++
		}
		return false
	}
	for range 500 {
		c.step()
		if delay := follower.chains.OwnStatus(c.now, 3).DelayMs; delay > timing.Millis(2*clusterStep) {
			t.Fatalf("the idle chain has a delay of %d ms", delay)
		}
	}
	if busy, idle := pings["ferrow"], pings["quay"]; idle == 0 || idle > busy/chains.IdlePingRounds+1 {
		t.Errorf("the chain with a leg got %d pings, and an idle one %d", busy, idle)
	}
}
