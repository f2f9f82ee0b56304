package settlement

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestOnlyAChainThatKeepsPagesLearnsOfTheCashbooksPayouts(t *testing.T) {
	for _, c := range []struct {
		last       page.ID
		keepsPages bool
		payouts    int
	}{{page.ID{}, false, 1}, {page.ID{Height: 1}, false, 0}, {page.ID{Height: 1}, true, 1}} {
		r := newRig()
		r.status.Page = c.last
		r.status.Chains[0].Due = &protocol.DuePayments{Credited: 3, Payouts: make([]protocol.DuePayout, 1)}
		status := r.answerWantStatus(r.now, r.genesis.Chains[0].Name, &protocol.WantSettlementStatus{KeepsPages: c.keepsPages})
		if due := status.Chains[0].Due; len(due.Payouts) != c.payouts || due.Credited != 3 {
			t.Errorf("%+v: the chain is told %+v", c, due)
		}
	}
}

func TestTheLeaderAsksForASnapshotOnlyOncePerPause(t *testing.T) {
	r := newRig()
	r.needsSnapshot = func() bool { return true }
	r.advance(2*snapshotPause*r.blockTime()-time.Second, nil)
	asked := 0
	for _, b := range r.blocks {
		if b.Body.AsksForSnapshot() {
			asked++
		}
	}
	if asked != 2 {
		t.Errorf("%d of %d blocks ask for a snapshot", asked, len(r.blocks))
	}
}
