package machine

import (
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// newAnnouncedRig returns a lone node whose last status covers only block 1.
func newAnnouncedRig(t *testing.T) *rig {
	r := newPayingRig(t)
	r.runWithAnnouncements(StatusInterval, 0)
	return r
}

// hearOfNewRecipient gives the node a status with the news that carol gets the fees from block 2 on.
func (r *rig) hearOfNewRecipient() {
	r.state.latestRules, _ = r.Genesis.SetChain(0, r.Genesis.Chains[0].GasLimit, Carol, 1)
	r.runWithAnnouncements(StatusInterval, 0)
}

// postAll makes all sealed blocks durable and copied, and returns those that the node posts.
func (r *rig) postAll() (blocks []protocol.Header) {
	r.Synced()
	r.Outbox, r.finality.posted = nil, 0
	r.Copied("l1", 1, r.sealed())
	_, posts := Drain[protocol.PostBlocks](r)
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
	r.Legs(2, 0, Alice.Pay(0))
	r.Run(3 * Slot)
	Want(t, "the last closed block", r.state.closed, 3)
	r.hearOfNewRecipient()
	posted := r.postAll()
	Want(t, "the recipient of block 1", posted[0].FeeRecipient, Alice.Address)
	Want(t, "the recipient of block 2", posted[1].FeeRecipient, Carol)
}

func TestBlocksThatWereSealedWithoutNewsArePostedOnlyOnceConfirmed(t *testing.T) {
	unchanged, changed := newAnnouncedEVMRig(t), newAnnouncedEVMRig(t)
	for _, r := range []*rig{unchanged, changed} {
		r.deliver("a", &protocol.Ping{Closed: 3})
		r.Run(3 * Slot)
		Want(t, "the last block of a node that hears no member", r.sealed(), 3)
		Want(t, "the blocks that it posts", len(r.postAll()), 1)
	}
	unchanged.runWithAnnouncements(StatusInterval, 0)
	Want(t, "the blocks that it posts if nothing has changed", len(unchanged.postAll()), 3)

	changed.hearOfNewRecipient()
	Want(t, "the blocks that it posts after a change", len(changed.postAll()), 1)
	for range 2 {
		final := []protocol.ChainFinality{{Final: 1, FinalHash: changed.state.Block(1).Hash}}
		changed.deliver("l1", &protocol.SettlementStatus{Height: 7, Chains: final})
	}
	Want(t, "whether it rebuilds from block 1", changed.target != nil && changed.target.Number == 1, true)
}

// newAnnouncedEVMRig is newAnnouncedRig for a chain that the genesis gives an EVM.
func newAnnouncedEVMRig(t *testing.T) *rig {
	r := newAnnouncedRig(t)
	r.Genesis.Chains[0].Engine, r.Genesis.Chains[0].GasLimit = genesis.EVM, 100e6
	return r
}

func TestAnEVMChainThatMissedSettlementsLastBlockSealsOnceSettlementSeemsLost(t *testing.T) {
	r := newAnnouncedEVMRig(t)
	for height := range uint64(60) {
		r.deliver("a", &protocol.Ping{SettlementHeight: height + 1, Closed: 3})
		r.Run(time.Second)
	}
	Want(t, "the last block while settlement goes on", r.sealed(), 1)
	r.Run(30 * time.Second)
	Want(t, "the last block a grace period after its end", r.sealed(), 3)
}

func TestAnEVMBlockWithLegsIsNotPostedWithAFormerGasLimit(t *testing.T) {
	r := newAnnouncedEVMRig(t)
	r.Legs(2, 0, Alice.Pay(0))
	r.deliver("a", &protocol.Ping{Closed: 2})
	r.Run(2 * Slot)
	r.state.latestRules, _ = r.Genesis.SetChain(0, r.Genesis.Chains[0].GasLimit/2, Alice.Address, 1)
	Want(t, "whether block 2 is outdated", r.isOutdated(2), true)
}

// Guarantees: G51.
func TestAnEVMBlockIsNotPostedWithTheFeesOfAFormerOperator(t *testing.T) {
	r := newAnnouncedEVMRig(t)
	r.Legs(2, 0, Alice.Pay(0))
	r.deliver("a", &protocol.Ping{Closed: 2})
	r.Run(2 * Slot)
	for fromMs, isOutdated := range map[int64]bool{r.Genesis.SealMs(0, 1): true, r.Genesis.SealMs(0, 3): false} {
		r.state.latestRules = r.Genesis.SetOperator(genesis.OperatorChange{Address: Carol, FeesFromMs: fromMs})
		Want(t, "whether block 2 is outdated", r.isOutdated(2), isOutdated)
	}
}
