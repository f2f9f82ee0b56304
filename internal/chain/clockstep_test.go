package chain

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/testing/clocktest"
)

func TestAProofIsNoNewerThanItsQuestionWhateverTheClockDoes(t *testing.T) {
	const lag = 2 * time.Second
	for _, step := range []time.Duration{0, -lag, time.Minute} {
		r := newTwinRig(t)
		withMonotonic := time.Now()
		r.now = withMonotonic.Add(r.now.Sub(withMonotonic) + statusInterval)
		askedAt := r.now
		r.proofWanted.Store(true)
		r.requestSettlementStatus(askedAt)
		r.now = clocktest.Suspend(t, askedAt.Add(lag), step)
		final := []protocol.ChainFinality{{FinalHash: r.state.block(0).hash}}
		r.Receive(r.now, "l1", &protocol.SettlementStatus{Height: 30, Chains: final, ProvenMs: uint64(askedAt.UnixMilli())})
		provenAt := r.finality.provenAt
		if provenAt.IsZero() || provenAt.After(askedAt) || provenAt.UnixMilli() > askedAt.UnixMilli() {
			t.Errorf("after a step of %v, a question of %v is dated %v", step, askedAt, provenAt)
		}
	}
}
