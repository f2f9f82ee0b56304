package machine

import (
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestANodeThatIsCutOffDoubtsItselfAlsoAfterItsTwinIsRemoved(t *testing.T) {
	r := newTwinRig(t)
	r.runWithSettlement(2*time.Second, protocol.Cursor{})
	Want(t, "may trail while it hears settlement", r.mayTrailUnawares(r.Now), false)
	r.Run(20 * time.Second)
	r.AdvanceProofs(r.Now)
	r.FindTwin(new(config.Topology), "ferrow")
	r.AdvanceProofs(r.Now)
	Want(t, "may trail after the removal", r.mayTrailUnawares(r.Now), true)

	r.Run(time.Second)
	final := []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}}
	r.deliver("l1", &protocol.SettlementStatus{Height: 30, Chains: final, ProvenMs: uint64(r.Now.UnixMilli())})
	r.AdvanceProofs(r.Now)
	Want(t, "needs proofs once settlement has answered", r.twin.mayBeAhead.Load(), false)
}

func TestANodeLearnsFromSettlementThatAStandbyMayBeAheadOfIt(t *testing.T) {
	r := newReadyRig(t)
	r.deliver("l1", &protocol.SettlementStatus{HearsTwin: true, Chains: []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}}})
	r.AdvanceProofs(r.Now)
	Want(t, "whether its reads need a proof", r.twin.mayBeAhead.Load(), true)
}
