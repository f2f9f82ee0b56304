package protocol

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
)

// PenaltyTerms returns what the request says of its penalty.
func (r *Request) PenaltyTerms() penalty.Terms {
	return penalty.Terms{Cap: r.Penalty, Min: r.MinPenalty}
}

// IsMisjudgedByRelease6 reports whether that release's rules would pay the request's promise as a split, although it is kept.
func (r *Request) IsMisjudgedByRelease6(g *genesis.Genesis) bool {
	if !r.TakesAnyPenalty || r.Penalty.IsZero() {
		return false
	}
	rates, terms := penalty.RatesOf(g), r.PenaltyTerms()
	return slices.ContainsFunc(r.Txs, func(tx ethtx.Tx) bool {
		chain := g.ChainByID(tx.ChainID)
		return chain >= 0 && tx.IsBound() && r.Penalty.Lt(new(rates.FloorBeforeRelease7(tx.BaseFee(&g.Chains[chain]), &terms)))
	})
}

// WithoutMisjudgedTerms returns a well-formed frame in which no request IsMisjudgedByRelease6. Each such request loses its
// minPenalty, so its legs are no longer bound to its terms, and a book of either release refuses it with BundleRequired.
func WithoutMisjudgedTerms(g *genesis.Genesis, frame []byte) (changed []byte) {
	var r Request
	for in := (wire.Reader{Rest: frame}); in.More(); {
		before := in.Rest
		if ReadRequest(&in, &r); r.IsMisjudgedByRelease6(g) {
			r.TakesAnyPenalty = false
			changed = AppendRequest(changed, &r)
		} else {
			changed = append(changed, before[:len(before)-len(in.Rest)]...)
		}
	}
	return changed
}

// AwaitsRelease7 reports whether only WithoutMisjudgedTerms can have got the request the refusal BundleRequired.
func (r *Request) AwaitsRelease7(g *genesis.Genesis) bool {
	asSent := []Request{*r}
	checkConsent(asSent)
	return asSent[0].Objection == refusal.None && r.IsMisjudgedByRelease6(g)
}
