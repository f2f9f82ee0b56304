package machine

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
		r.Now = withMonotonic.Add(r.Now.Sub(withMonotonic) + StatusInterval)
		askedAt := r.Now
		r.proofWanted.Store(true)
		r.requestSettlementStatus(askedAt)
		r.Now = clocktest.Suspend(t, askedAt.Add(lag), step)
		final := []protocol.ChainFinality{{FinalHash: r.state.Block(0).Hash}}
		r.Receive(r.Now, "l1", &protocol.SettlementStatus{Height: 30, Chains: final, ProvenMs: uint64(askedAt.UnixMilli())})
		provenAt := r.finality.provenAt
		if provenAt.IsZero() || provenAt.After(askedAt) || provenAt.UnixMilli() > askedAt.UnixMilli() {
			t.Errorf("after a step of %v, a question of %v is dated %v", step, askedAt, provenAt)
		}
	}
}
