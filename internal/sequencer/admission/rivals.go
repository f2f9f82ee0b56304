package admission

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Requests that use the same nonce are rivals, and at most one of them is admitted. A sender cancels or replaces a waiting
// request with a rival that offers a higher fee, as on Ethereum. That rival stands in no line, and the waiting request yields
// to it. Nothing is evicted: the loser is refused only once its nonce is taken, so no copy can undo that refusal, and if the
// rival is refused, the waiting request goes on.
//
// A request that lacks funds, and only waits to hear whether a contract has sent some, is passed by a rival with any fee. Ethereum
// would have refused it at once, and a sender that has used its nonce again does not count on it.

// maxRivals is with how many of a nonce's waiting requests a request is compared. It bounds the work of a flood of rivals.
const maxRivals = 16

// A turn is how a request stands to the waiting requests that arrived before it.
type turn uint8

const (
	unhindered turn = iota
	behind          // one of them is in one of its lines
	ahead           // it passes one of them, and so waits only for the nonces before its own
)

// turnOf returns the turn of a request that has the place ref in the log.
func (b *Book) turnOf(r *protocol.Request, ref txRef) turn {
	if !r.MayWait || len(b.waiting.all) == 0 {
		return unhindered
	}
	for i := 0; i < len(r.Txs) && b.Rules >= Rules11; i++ {
		rivals := b.waiting.byNonce[nonceOf(&r.Txs[i])]
		earlier := rivals[:min(rivals.search(ref), maxRivals)]
		if slices.ContainsFunc(earlier, func(w *waiter) bool { return w.isPassedBy(&r.Txs[i]) }) {
			return ahead
		}
	}
	if b.waiting.holdsUp(r, ref) {
		return behind
	}
	return unhindered
}

// isPassedBy reports whether a later transaction with one of a waiter's nonces goes ahead of it.
func (w *waiter) isPassedBy(tx *ethtx.Tx) bool {
	own := w.legWithNonceOf(tx)
	return tx.Outbids(own) || w.Cause.State == forCredits && tx.Hash != own.Hash
}

// isOutbid reports whether a later request waits that outbids w.
func (b *Book) isOutbid(w *waiter) bool {
	for i := 0; i < len(w.request.Txs) && b.Rules >= Rules11; i++ {
		tx := &w.request.Txs[i]
		rivals := b.waiting.byNonce[nonceOf(tx)]
		later := rivals[max(rivals.search(w.ref())+1, len(rivals)-maxRivals):]
		if slices.ContainsFunc(later, func(rival *waiter) bool { return rival != w && rival.legWithNonceOf(tx).Outbids(tx) }) {
			return true
		}
	}
	return false
}

// legWithNonceOf returns the leg by which a waiter is a rival of tx.
func (w *waiter) legWithNonceOf(tx *ethtx.Tx) *ethtx.Tx {
	i := 0
	for nonceOf(&w.request.Txs[i]) != nonceOf(tx) {
		i++
	}
	return &w.request.Txs[i]
}

// wakeRivals makes the waiters ready whose nonce a leg has taken, so that they are answered by the same entry.
func (b *Book) wakeRivals(tx *ethtx.Tx) {
	if b.Rules < Rules11 || len(b.waiting.all) == 0 {
		return
	}
	for _, w := range b.waiting.byNonce[nonceOf(tx)] {
		b.waiting.set(w, cause{State: ready})
	}
}
