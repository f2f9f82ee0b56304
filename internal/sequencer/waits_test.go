package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// submitWith gives the leader its first frame, which has a transfer on the first chain with the options of r.
func (c *cluster) submitWith(r protocol.Request) {
	tx := c.transfer(0, 0)
	r.Txs, r.MaxBlocksAhead, r.MayWait = []ethtx.Tx{tx}, max(r.MaxBlocksAhead, 1), true
	leader := c.leader()
	leader.Receive(c.now, "gateway", &protocol.Submit{
		Incarnation: 1, Session: 1, Epoch: promise.Epoch(leader.Replica.Term()), Requests: protocol.AppendRequest(nil, &r),
	})
	c.frames++
	leader.Flush(c.now)
}

func (c *cluster) lastDecision() (decision admission.Decision) {
	for _, o := range c.outputs {
		if o.reply != nil {
			decision = o.reply.Decisions.List[0]
		}
	}
	return decision
}

func (r *replica) hasProposedReview() bool {
	entry, err := admission.DecodeEntry(storage.ProposalOf(r.log[len(r.log)-1].Data))
	return err == nil && entry.ReviewsWaiting
}

// openNextBlock runs the cluster until a block of the first chain has just opened.
func (c *cluster) openNextBlock() promise.BlockNumber {
	closing := c.leader().window(0).First
	c.runUntil(c.seal(closing).Add(-300 * time.Millisecond))
	return closing + 1
}

func TestARequestThatExpiresInAShortStallIsNotAdmitted(t *testing.T) {
	c := newCluster(t)
	c.openNextBlock()
	c.stalled = true
	c.submitWith(protocol.Request{ExpiresAtMs: uint64(c.now.UnixMilli() + 200)})
	c.run(500 * time.Millisecond)
	c.stalled = false
	c.run(recoveryTime)
	if got := c.lastDecision(); got.Refusal != refusal.Expired {
		t.Errorf("got %+v", got)
	}
}

func TestASlowLeaderAdmitsNothingThatHasExpiredByTheChainsClocks(t *testing.T) {
	for expiresInMs, want := range map[int64]refusal.Reason{300: refusal.Unavailable, 700: refusal.None} {
		c := newCluster(t)
		c.loses = func(sent envelope) bool {
			if pong, isPong := sent.message.(*protocol.Pong); isPong {
				pong.ChainMs += 500
			}
			return false
		}
		c.runUntil(c.seal(c.leader().window(0).First + 1).Add(200 * time.Millisecond))
		c.submitWith(protocol.Request{ExpiresAtMs: uint64(c.now.UnixMilli() + expiresInMs)})
		c.run(recoveryTime)
		if got := c.lastDecision(); got.Refusal != want || (got.Batch != nil) != (want == refusal.None) {
			t.Errorf("a request that expires in %d ms got %+v", expiresInMs, got)
		}
	}
}

func TestAWaitThatEndsInAStallGetsNoBlockThatHasClosedSince(t *testing.T) {
	c := newCluster(t)
	first := c.openNextBlock() + 1
	c.submitWith(protocol.Request{MaxBlocksAhead: 2, Blocks: []protocol.BlockRange{{ChainID: c.network.Genesis.Chains[0].ChainID, Min: first}}})
	// The stall begins once the entry that would end the wait has been proposed.
	for leader := c.leader(); !c.stalled; c.step() {
		c.stalled = leader.proposedAt.Equal(c.now) && leader.window(0).First == first && leader.hasProposedReview()
	}
	c.runUntil(c.seal(first))
	c.stalled = false
	c.run(recoveryTime)
	if c.lastDecision().Batch == nil {
		t.Fatalf("got %+v", c.lastDecision())
	}
	c.expectLegsIn(first + 1)
}
