package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

// newOldCluster returns a cluster under the rules of a release, until *inForce names a later one.
func newOldCluster(t *testing.T, founded genesis.Release) (c *cluster, inForce *genesis.Release) {
	c, inForce = newClusterWith(t, func(g *genesis.Genesis) { g.Release = founded }, "a", "b", "c"), new(founded)
	c.loses = func(sent envelope) bool {
		if status, isStatus := sent.message.(*protocol.SettlementStatus); isStatus && *inForce > founded {
			status.Release, status.Height = *inForce, 2
		}
		return false
	}
	return c, inForce
}

func TestNothingIsAdmittedUnderTheRulesOfAReleaseBefore5(t *testing.T) {
	for founded := genesis.Release(0); founded <= genesis.LatestRelease; founded++ {
		c, inForce := newOldCluster(t, founded)
		nonce := uint64(0)
		expect := func(when string, needsUpgrade bool) {
			t.Helper()
			c.proposeOn(0, nonce)
			c.run(100 * time.Millisecond)
			if got := c.lastDecision(); (got.Refusal == refusal.Unavailable) != needsUpgrade || (got.Batch == nil) != needsUpgrade {
				t.Errorf("%s under release %d, a request gets %+v", when, founded, got)
			} else if !needsUpgrade {
				nonce++
			}
			if health := c.leader().chainHealth(0); health.NeedsUpgrade != needsUpgrade || health.Accepting == needsUpgrade {
				t.Errorf("%s under release %d, the chain is shown as %+v", when, founded, health)
			}
			c.inFlight = nil
			c.leader().sendGatewayHeartbeats()
			if got := c.inFlight[0].message.(*protocol.Heartbeat).NeedsUpgrade; got != needsUpgrade {
				t.Errorf("%s under release %d, the gateways are told of an upgrade: %t", when, founded, got)
			}
		}
		expect("at the start", founded < genesis.Release5)
		*inForce = genesis.LatestRelease
		c.run(2 * timing.SlowHeartbeatInterval)
		expect("after the upgrade of a network that began", false)
	}
}

func TestALateEntryOfOldRulesAdmitsNothingThoughAnEntryOfNewRulesPlacesItAnew(t *testing.T) {
	c, inForce := newOldCluster(t, genesis.Release4)
	c.stalled = true
	open := c.propose()
	*inForce = genesis.LatestRelease
	c.runUntil(c.seal(open))
	c.stalled = false
	c.run(recoveryTime)
	if got := c.lastDecision(); got.Refusal != refusal.Unavailable || c.leader().counters.placedAnew == 0 {
		t.Errorf("the request gets %+v, after %d entries that place others anew", got, c.leader().counters.placedAnew)
	}
}
