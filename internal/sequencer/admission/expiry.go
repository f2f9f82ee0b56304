package admission

import (
	"math"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// The refusal Expired is final: once the book has given it, it admits no copy of the request. For a last block that
// holds because a chain's First never decreases. For a time it holds because of ExpiredMs, whatever the clock of a
// later leader shows. Any one clock can keep a request from being admitted, but only by a refusal that may pass.

// boundTime sets the bounds on an entry's time of day. That is the leader's, but lies between the seals that the chains'
// own clocks have passed and have yet to reach. So a leader's wrong clock is wrong by seconds at most, and cannot push
// ExpiredMs far into the future.
func (b *Book) boundTime() {
	earliest, latest := int64(math.MaxInt64), int64(0)
	for i, c := range b.chains {
		if c.window.First > 0 {
			earliest = min(earliest, b.genesis.SealMs(i, c.window.Due))
		}
		latest = max(latest, b.genesis.SealMs(i, c.First))
	}
	if earliest == math.MaxInt64 {
		earliest = 0
	}
	b.earliestMs, b.latestMs = uint64(earliest), uint64(latest)
}

func (b *Book) timeHasPassed(r *protocol.Request) bool {
	return r.ExpiresAtMs != 0 && (r.ExpiresAtMs < b.timeMs || r.ExpiresAtMs <= b.ExpiredMs)
}

// mayHaveExpired reports whether any clock has passed a request's time: the leader's, its gateway's, or that of one of its
// chains. That clock may be the wrong one, so the request is neither admitted nor refused for good.
func (b *Book) mayHaveExpired(e *Entry, r *protocol.Request) bool {
	if r.ExpiresAtMs == 0 {
		return false
	}
	if b.Rules < Rules11 {
		return b.mayHaveExpiredBeforeRules11(e, r)
	}
	return r.ExpiryAtLeaderMs() < e.TimeMs || slices.ContainsFunc(e.ClockLeads, func(lead ClockLead) bool {
		isOnItsChain := func(tx ethtx.Tx) bool { return b.indexOf(tx.ChainID) == int(lead.Chain) }
		return r.ExpiresAtMs < e.TimeMs+lead.Ms && slices.ContainsFunc(r.Txs, isOnItsChain)
	})
}

// hasExpired reports whether a request's time, or the cut-off of one of its last blocks, has passed.
func (b *Book) hasExpired(r *protocol.Request) bool {
	return b.timeHasPassed(r) || slices.ContainsFunc(r.Blocks, func(blocks protocol.BlockRange) bool {
		index := b.indexOf(blocks.ChainID)
		return index >= 0 && blocks.Max != 0 && blocks.Max < b.chains[index].First
	})
}

// HasExpiryIn reports whether an entry may admit a request whose expiry some clock has reached while the leader's went from
// fromMs to toMs. leads are those of the entry that gives it its block windows.
func (b *Book) HasExpiryIn(e *Entry, fromMs, toMs uint64, leads ...ClockLead) bool {
	expiries := b.parsed(e).sortedExpiries()
	isReached := func(lead ClockLead) bool {
		isIn := func(ms uint64) bool { return max(fromMs+lead.Ms, 1) <= ms && ms < toMs+lead.Ms }
		if i, _ := slices.BinarySearch(expiries, fromMs+lead.Ms); i < len(expiries) && isIn(expiries[i]) {
			return true
		}
		return slices.ContainsFunc(b.waiting.all, func(w *waiter) bool {
			return isIn(w.request.ExpiresAtMs) || isIn(w.request.ExpiryAtLeaderMs())
		})
	}
	return isReached(ClockLead{}) || slices.ContainsFunc(leads, isReached)
}

// isTooFarOff reports whether one of a request's first blocks is further ahead than a request may wait.
func (b *Book) isTooFarOff(r *protocol.Request) bool { return b.chainTooFarOff(r) >= 0 }

// chainTooFarOff returns the index of the chain of such a block, or -1.
func (b *Book) chainTooFarOff(r *protocol.Request) int {
	for _, blocks := range r.Blocks {
		if index := b.indexOf(blocks.ChainID); index >= 0 {
			if tail, _ := b.chains[index].tail(); blocks.Min > max(tail, b.lastAwaitable(index)) {
				return index
			}
		}
	}
	return -1
}

// lastAwaitable returns the last block of a chain that opens within protocol.MaxSlotsAwaited.
func (b *Book) lastAwaitable(chain int) promise.BlockNumber {
	g := b.genesis
	last := b.chains[chain].First + g.BlocksIn(chain, protocol.MaxSlotsAwaited)
	if g.Slot(chain) > g.SlotMs { // Not even one whole slot may fit, but the rest of the present one may.
		last = max(last, g.BlockAt(chain, int64(b.timeMs)+protocol.MaxSlotsAwaited*g.SlotMs)+1)
	}
	return last
}

// refuseExpired refuses a request that has expired. Expired also says that no copy was admitted before, and the archive
// may have forgotten one. So that reason is given only if all the request's nonces are known to be free.
func (b *Book) refuseExpired(r *protocol.Request) Decision {
	if b.timeHasPassed(r) {
		b.ExpiredMs = max(b.ExpiredMs, r.ExpiresAtMs)
	}
	if taken := b.checkNoncesAreFree(r); taken.Refusal != refusal.None {
		return taken
	}
	return Decision{Refusal: refusal.Expired}
}

// checkNoncesAreFree returns a refusal if one of a request's nonces is spent or promised, or may be.
func (b *Book) checkNoncesAreFree(r *protocol.Request) Decision {
	for i := range r.Txs {
		tx, index := &r.Txs[i], b.indexOf(r.Txs[i].ChainID)
		if index < 0 || b.chains[index].Dropped {
			return Decision{Refusal: refusal.UnknownChain, Chain: uint8(max(index, 0))}
		}
		if !b.chains[index].hasTrueAccounts() {
			return Decision{Refusal: refusal.ChainLagging, Chain: uint8(index)}
		}
		if next := b.chains[index].nextNonce(tx.From); tx.Nonce < next {
			return Decision{Refusal: refusal.NonceTooLow, Chain: uint8(index), Leg: uint8(i), Number: next}
		}
	}
	return Decision{}
}

// noncesOf tells a gateway whether a refusal may hide a payment. No promise depends on it.
func (b *Book) noncesOf(r *protocol.Request) protocol.Nonces {
	nonces := protocol.NoncesFree
	for i := range r.Txs {
		switch tx, index := &r.Txs[i], b.indexOf(r.Txs[i].ChainID); {
		case index < 0: // No transaction of that chain has ever been admitted.
		case !b.chains[index].hasTrueAccounts():
			if nonces == protocol.NoncesFree {
				nonces = protocol.NoncesUnknown
			}
		case tx.Nonce >= b.chains[index].nextNonce(tx.From):
		case b.chains[index].isRecovering(tx.From):
			return protocol.NoncesUnsettled
		default:
			nonces = protocol.NoncesTaken
		}
	}
	return nonces
}
