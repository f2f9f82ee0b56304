package machine

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestABlockIsPostedOnlyOnceMostKeepersHaveThatBlock(t *testing.T) {
	r := newReadyRig(t)
	r.keepers = newKeepers(Members)
	posted := func() (blocks int) {
		r.Run(Tick)
		_, posts := Drain[protocol.PostBlocks](r)
		for _, post := range posts {
			blocks += len(post.Blocks)
		}
		return blocks
	}
	r.seal()
	r.seal()
	Want(t, "posted with one copy", posted(), 0)
	r.Copied("a", 1, 2)
	Want(t, "posted on the word of a node that is no keeper", posted(), 0)
	r.deliver("l2", &protocol.Copied{First: 1, Last: 2, Hash: common.Hash{1}})
	Want(t, "posted with a copy of other blocks", posted(), 0)
	r.Copied("l2", 2, 2)
	Want(t, "posted with a copy that lacks the first block", posted(), 0)
	r.Copied("l3", 1, 1)
	Want(t, "posted with two copies of the first block", posted(), 1)
	r.SettlementStatus(0, 1)
	Want(t, "posted with two copies of the second block", posted(), 1)
}

func TestAChainStopsOnceSettlementIsProvedToHaveGoneBack(t *testing.T) {
	r := newReadyRig(t)
	r.seal()
	r.seal()
	r.SettlementStatus(2, 2)
	old := &protocol.SettlementStatus{Chains: []protocol.ChainFinality{{Final: 1, FinalHash: r.state.Block(1).Hash}}}
	old.ProvenMs = uint64(r.Now.UnixMilli())
	r.deliver("l1", old)
	r.Run(StatusInterval)
	r.deliver("l1", old)
	Want(t, "a stale status stops the chain", r.Failure != nil || !r.Ready(), false)
	old.ProvenMs = uint64(r.Now.UnixMilli())
	r.deliver("l1", old)
	Want(t, "failure", r.Failure, ErrFork)
	r.SettlementStatus(2, 2)
	Want(t, "the state is in use", r.State() != nil, false)
}

func TestAChainStopsIfSettlementHasAnotherFinalBlock(t *testing.T) {
	r := newReadyRig(t)
	r.seal()
	r.SettlementStatus(1, 1)
	r.SettlementStatusWithHash(1, common.Hash{1}, 1)
	Want(t, "failure", r.Failure, ErrFork)
	Want(t, "a rebuild has begun", r.target != nil, false)
}
