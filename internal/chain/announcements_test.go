package chain

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// newAnnouncedRig returns a lone node whose last status covers only block 1.
func newAnnouncedRig(t *testing.T) *rig {
	r := newPayingRig(t)
	r.runWithAnnouncements(statusInterval, 0)
	return r
}

// hearOfNewRecipient gives the node a status with the news that carol gets the fees from block 2 on.
func (r *rig) hearOfNewRecipient() {
	r.state.latestRules, _ = r.genesis.SetChain(0, r.genesis.Chains[0].GasLimit, carol, 1)
	r.runWithAnnouncements(statusInterval, 0)
}

// postAll makes all sealed blocks durable and copied, and returns those that the node posts.
func (r *rig) postAll() (blocks []protocol.Header) {
	r.synced()
	r.outbox, r.finality.posted = nil, 0
	r.copied("l1", 1, r.sealed())
	_, posts := drain[protocol.PostBlocks](r)
	for _, post := range posts {
		for _, b := range post.Blocks {
			blocks = append(blocks, b.Header)
		}
	}
	return blocks
}

func TestALoneNodeWithoutWhichSettlementGoesOnPaysNoFormerRecipient(t *testing.T) {
	r := newAnnouncedRig(t)
	r.deliver("a", &protocol.Ping{SettlementHeight: 1, Closed: 3})
	r.legs(2, 0, alice.pay(0))
	r.run(3 * slot)
	want(t, "the last closed block", r.state.closed, 3)
	r.hearOfNewRecipient()
	posted := r.postAll()
	want(t, "the recipient of block 1", posted[0].FeeRecipient, alice.address)
	want(t, "the recipient of block 2", posted[1].FeeRecipient, carol)
}

func TestBlocksThatWereSealedWithoutNewsArePostedOnlyOnceConfirmed(t *testing.T) {
	unchanged, changed := newAnnouncedEVMRig(t), newAnnouncedEVMRig(t)
	for _, r := range []*rig{unchanged, changed} {
		r.deliver("a", &protocol.Ping{Closed: 3})
		r.run(3 * slot)
		want(t, "the last block of a node that hears no member", r.sealed(), 3)
		want(t, "the blocks that it posts", len(r.postAll()), 1)
	}
	unchanged.runWithAnnouncements(statusInterval, 0)
	want(t, "the blocks that it posts if nothing has changed", len(unchanged.postAll()), 3)

	changed.hearOfNewRecipient()
	want(t, "the blocks that it posts after a change", len(changed.postAll()), 1)
	for range 2 {
		final := []protocol.ChainFinality{{Final: 1, FinalHash: changed.state.block(1).hash}}
		changed.deliver("l1", &protocol.SettlementStatus{Height: 7, Chains: final})
	}
	want(t, "whether it rebuilds from block 1", changed.target != nil && changed.target.Number == 1, true)
}

// newAnnouncedEVMRig is newAnnouncedRig for a chain that the genesis gives an EVM.
func newAnnouncedEVMRig(t *testing.T) *rig {
	r := newAnnouncedRig(t)
	r.genesis.Chains[0].Engine, r.genesis.Chains[0].GasLimit = genesis.EVM, 100e6
	return r
}

func TestAnEVMChainThatMissedSettlementsLastBlockSealsOnceSettlementSeemsLost(t *testing.T) {
	r := newAnnouncedEVMRig(t)
	for height := range uint64(60) {
		r.deliver("a", &protocol.Ping{SettlementHeight: height + 1, Closed: 3})
		r.run(time.Second)
	}
	want(t, "the last block while settlement goes on", r.sealed(), 1)
	r.run(30 * time.Second)
	want(t, "the last block a grace period after its end", r.sealed(), 3)
}

func TestAnEVMBlockWithLegsIsNotPostedWithAFormerGasLimit(t *testing.T) {
	r := newAnnouncedEVMRig(t)
	r.legs(2, 0, alice.pay(0))
	r.deliver("a", &protocol.Ping{Closed: 2})
	r.run(2 * slot)
	r.state.latestRules, _ = r.genesis.SetChain(0, r.genesis.Chains[0].GasLimit/2, alice.address, 1)
	want(t, "whether block 2 is outdated", r.isOutdated(2), true)
}
