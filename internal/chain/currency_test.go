package chain

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestANodeThatIsCutOffDoubtsItselfAlsoAfterItsTwinIsRemoved(t *testing.T) {
	r := newTwinRig(t)
	r.runWithSettlement(2*time.Second, protocol.Cursor{})
	want(t, "may trail while it hears settlement", r.mayTrailUnawares(r.now), false)
	r.run(20 * time.Second)
	r.advanceProofs(r.now)
	r.findTwin(new(config.Topology), "ferrow")
	r.advanceProofs(r.now)
	want(t, "may trail after the removal", r.mayTrailUnawares(r.now), true)

	r.run(time.Second)
	final := []protocol.ChainFinality{{FinalHash: r.state.block(0).hash}}
	r.deliver("l1", &protocol.SettlementStatus{Height: 30, Chains: final, ProvenMs: uint64(r.now.UnixMilli())})
	r.advanceProofs(r.now)
	want(t, "needs proofs once settlement has answered", r.twin.mayBeAhead.Load(), false)
}
