package admission

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// This file answers queries. A client acts on the answer, so where the book has reason to doubt one, it gives a refusal
// that passes with the doubt. No promise depends on anything here.

// answerReceiptQuery leaves the answer to the archive, unless the request waits. "No receipt", or that of a broken
// promise, would then make its sender pay again.
func (b *Book) answerReceiptQuery(r *protocol.Request) Decision {
	mayBePromised := func(w *waiter) bool { return (r.AnySalt || w.request.ID == r.ID) && !b.hasLostANonce(&w.request) }
	switch {
	case !slices.ContainsFunc(b.waiting.byID[r.ID], mayBePromised):
		return b.orEarlierPromise(r, Decision{})
	case r.AnySalt:
		return Decision{Refusal: refusal.Unavailable}
	}
	return b.orEarlierPromise(r, Decision{Refusal: refusal.Unavailable, earlierSinceMs: b.rememberedThroughAWait()})
}

// object refuses a request to whose terms a sender has not consented. If the same legs wait under other terms, that reason would
// hide that they may yet be promised. It changes only the reason, and so no promise depends on it.
func (b *Book) object(r *protocol.Request) Decision {
	if slices.ContainsFunc(b.waiting.byID[r.ID], func(w *waiter) bool { return w.request.ID == r.ID }) {
		return Decision{Refusal: refusal.Unavailable}
	}
	return Decision{Refusal: r.Objection, Leg: r.ObjectingLeg}
}

// hasLostANonce reports whether a leg that is not in doubt has taken one of a request's nonces.
func (b *Book) hasLostANonce(r *protocol.Request) bool {
	for i := range r.Txs {
		tx, c := &r.Txs[i], b.chainOf(r, i)
		if tx.Nonce < c.nextNonce(tx.From) && !c.isRecovering(tx.From) {
			return true
		}
	}
	return false
}

// answerAccountQuery gives a pending nonce or balance, unless that counts a leg which may have missed its block. The
// chain and the oracles tell clients of a miss before the book has closed the leg.
func (b *Book) answerAccountQuery(r *protocol.Request) Decision {
	if int(r.Chain) >= len(b.chains) {
		return Decision{Refusal: refusal.UnknownChain}
	}
	switch c := b.chains[r.Chain]; {
	case c.Dropped:
		return Decision{Refusal: refusal.UnknownChain, Chain: r.Chain}
	case !c.hasTrueAccounts():
		return Decision{Refusal: refusal.Unavailable}
	case c.isRecovering(r.Sender):
		return Decision{Refusal: refusal.SenderRecovering, Chain: r.Chain, Number: c.nextNonce(r.Sender), FinalNonce: c.accounts.Get(r.Sender).Nonce}
	case r.Kind == protocol.KindNonce:
		return Decision{Chain: r.Chain, Number: c.nextNonce(r.Sender), FinalNonce: c.accounts.Get(r.Sender).Nonce}
	case c.hasDoubtfulCredit(r.Sender):
		return Decision{Refusal: refusal.Unavailable}
	default:
		return Decision{Chain: r.Chain, Amount: c.pendingBalance(r.Sender)}
	}
}
