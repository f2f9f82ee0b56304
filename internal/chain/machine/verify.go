package machine

import (
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// VerifiedLegs is a Legs message together with the result of its verification. Verification is costly, so a real node
// does it off the event loop.
type VerifiedLegs struct {
	*protocol.Legs
	*verification // nil if the legs have not been verified yet
}

// A verification is the result of checking the legs of one message. Verifications are reused through a pool.
type verification struct {
	txs []verifiedTx // one for each leg

	checked []*ethtx.Tx // the legs that passed the other checks, and so had their signatures checked
	errs    []error     // the result of the signature check for each of checked
}

var verifications = sync.Pool{New: func() any { return new(verification) }}

// A verifiedTx is a parsed leg and the result of its verification.
type verifiedTx struct {
	ethtx.Tx
	valid bool // whether the leg passes every rule that needs no state
}

// leastVerifiedShare is the fewest legs that get a core of their own. No receipt waits for their verification, which is
// cheapest for many at once.
const leastVerifiedShare = 256

// VerifyLegs verifies a message. Any goroutine may call it.
func VerifyLegs(legs *protocol.Legs, rules *genesis.Chain) *VerifiedLegs {
	return &VerifiedLegs{legs, verify(legs.Txs, legs.Hints, rules)}
}

// verify parses and checks raw transactions, and recovers their senders in parallel.
func verify(raws [][]byte, hints []byte, rules *genesis.Chain) *verification {
	v := verifications.Get().(*verification)
	v.txs = slices.Grow(v.txs[:0], len(raws))[:len(raws)]
	v.checked = v.checked[:0]
	for i := range v.txs {
		tx := &v.txs[i]
		tx.valid = tx.Parse(raws[i]) == nil && tx.ChainID == rules.ChainID && tx.CheckFor(rules) == nil
		if tx.valid {
			tx.Hint = ethtx.HintAt(hints, i)
			v.checked = append(v.checked, &tx.Tx)
		}
	}
	v.errs = slices.Grow(v.errs[:0], len(v.checked))[:len(v.checked)]
	ethtx.RecoverInShares(v.checked, v.errs, leastVerifiedShare)
	errs := v.errs
	for i := range v.txs {
		if v.txs[i].valid {
			v.txs[i].valid = errs[0] == nil
			errs = errs[1:]
		}
	}
	return v
}

// txsFrom returns the message's legs from index first on. It verifies them now if the message is not verified yet.
func (v *VerifiedLegs) txsFrom(first int, rules *genesis.Chain) []verifiedTx {
	if v.verification == nil {
		return verify(v.Txs[first:], nil, rules).txs
	}
	return v.txs[first:]
}

// release returns the verification to the pool. The results of txsFrom must not be used afterwards.
func (v *VerifiedLegs) release() {
	if v.verification != nil {
		clear(v.txs) // This lets the garbage collector free the transaction bodies.
		verifications.Put(v.verification)
		v.verification = nil
	}
}
