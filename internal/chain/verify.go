package chain

import (
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Verified is a Legs message with the costly part done, away from the event loop.
type Verified struct {
	*protocol.Legs
	*verification // nil if the work is still to do
}

// A verification is the result of checking some legs. Its memory is used again and again.
type verification struct {
	txs []verifiedTx // one for each leg

	checked []*ethtx.Tx // those that reached the check of their signatures
	errs    []error
}

var verifications = sync.Pool{New: func() any { return new(verification) }}

type verifiedTx struct {
	ethtx.Tx
	valid bool // by every rule that needs no state
}

func verify(raws [][]byte, rules *genesis.Chain) *verification {
	v := verifications.Get().(*verification)
	v.txs = slices.Grow(v.txs[:0], len(raws))[:len(raws)]
	v.checked = v.checked[:0]
	for i := range v.txs {
		tx := &v.txs[i]
		tx.valid = tx.Parse(raws[i]) == nil && tx.ChainID == rules.ChainID && tx.Check(rules.BaseFee) == nil
		if tx.valid {
			v.checked = append(v.checked, &tx.Tx)
		}
	}
	v.errs = slices.Grow(v.errs[:0], len(v.checked))[:len(v.checked)]
	ethtx.RecoverInParallel(v.checked, v.errs)
	errs := v.errs
	for i := range v.txs {
		if v.txs[i].valid {
			v.txs[i].valid, errs = errs[0] == nil, errs[1:]
		}
	}
	return v
}

// from returns the legs from that index on, which it verifies if that is still to do.
func (v *Verified) from(first int, rules *genesis.Chain) []verifiedTx {
	if v.verification == nil {
		return verify(v.Txs[first:], rules).txs
	}
	return v.txs[first:]
}

// release lets the next message have the memory of this one's verification.
func (v *Verified) release() {
	if v.verification != nil {
		clear(v.txs) // so that the bodies can be freed
		verifications.Put(v.verification)
		v.verification = nil
	}
}
