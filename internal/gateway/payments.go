package gateway

import (
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/promise"
)

// A payment is a wallet's request for a promise. A wallet takes each success for one more payment, so a promise that
// another call has won must not look like a success.
type payment struct {
	txHash common.Hash
	// othersThrough is the sequence number up to which every promise for the transaction was won by another call.
	othersThrough promise.Sequence
}

// A paymentTracker decides which call has won a promise. The leader says whether a promise is older than the frame
// that it answers. That settles the question, unless the Forwarder has sent the request before. A paymentTracker may
// be used only on the event loop.
type paymentTracker struct {
	// newest is the highest sequence number that the leader has shown to this gateway.
	newest promise.Sequence
	// underWay counts the payments in the Forwarder, by transaction.
	underWay map[common.Hash]int
}

// begin is called when a payment enters the Forwarder.
func (t *paymentTracker) begin(p *payment) {
	p.othersThrough = t.newest
	if t.underWay[p.txHash] > 0 {
		p.othersThrough = math.MaxUint64 // The call that is ahead of this one gets the promise.
	}
	if t.underWay == nil {
		t.underWay = map[common.Hash]int{}
	}
	t.underWay[p.txHash]++
}

// end is called with every result of the Forwarder.
func (t *paymentTracker) end(r *forwarder.Result[replyTarget]) {
	if len(r.Outcome.Statement) > 0 {
		t.newest = max(t.newest, r.Outcome.Sequence())
	}
	if p := r.Tag.payment; p != nil {
		t.underWay[p.txHash]--
		if t.underWay[p.txHash] == 0 {
			delete(t.underWay, p.txHash)
		}
	}
}

// isAlreadyKnown reports whether a result gives a payment a promise that another call has won.
func isAlreadyKnown(r *forwarder.Result[replyTarget]) bool {
	if r.Tag.payment == nil || !r.Outcome.IsRepeat {
		return false
	}
	return !r.WasResent || r.Outcome.Sequence() <= r.Tag.payment.othersThrough
}
