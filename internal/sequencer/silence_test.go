package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// servesWithAnOldFile takes every sequencer back by one promise, to a network.toml that lacks the promise's chain.
func servesWithAnOldFile(t *testing.T, gatewayKnows, hasFinalBlock bool) bool {
	c := newCluster(t)
	c.propose()
	c.run(200 * time.Millisecond)
	anchor := c.leader().witnesses.Anchor()
	var backups []replica
	for _, r := range c.replicas {
		backups = append(backups, replica{hardState: r.hardState, log: slices.Clone(r.log)})
	}
	c.propose()
	c.run(100 * time.Millisecond)
	c.network.Nodes = slices.DeleteFunc(c.network.Nodes, func(n config.Node) bool { return n.Name == "ferrow" })
	for i, r := range c.replicas {
		r.hardState, r.log = backups[i].hardState, backups[i].log
		c.start(r)
		r.witnesses.ResumeAnchor(anchor)
	}
	if c.inFlight = nil; !gatewayKnows {
		c.restartGateway()
	}
	c.loses = func(e envelope) bool {
		if status, isStatus := e.message.(*protocol.SettlementStatus); isStatus && hasFinalBlock {
			status.Chains[0].Final = 1
		}
		return e.to == "ferrow"
	}
	c.run(4 * time.Second)
	return c.serves()
}

func TestAnOldFileHidesNoChainThatHasRun(t *testing.T) {
	if servesWithAnOldFile(t, true, false) || servesWithAnOldFile(t, false, true) || servesWithAnOldFile(t, false, false) {
		t.Error("a promise of the unlisted chain is forgotten")
	}
}

func TestAGatewayThatStartedWhileASequencerWasDownVouchesForTheLog(t *testing.T) {
	c := newCluster(t)
	c.replicas[slices.IndexFunc(c.replicas, func(r *replica) bool { return !r.Serving() })].dead = true
	c.propose()
	c.run(100 * time.Millisecond)
	c.restartGateway()
	c.run(500 * time.Millisecond)
	for _, r := range c.replicas {
		c.start(r)
	}
	c.inFlight = nil
	c.loses = func(e envelope) bool { return e.to == "quay" }
	if c.run(timing.SilentChainWait + 2*time.Second); !c.serves() {
		t.Error("one silent chain keeps the sequencers down")
	}
}
