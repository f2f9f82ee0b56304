package admission

import (
	"math"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// Ether that a chain has brought may have cost nothing. So from Rules12 on, it buys no penalty that another chain's surety would
// repay. The floor stays, since clients and the record's rules hold every receipt to it. The legs on that other chain must pay for it.

// betLegs returns the planned legs, without their fees, if a surety could repay what another chain's own ether buys. Otherwise it
// returns nil.
func (b *Book) betLegs(txs []ethtx.Tx) []penalty.PaidLeg {
	hasOwnEther := false
	for i := 0; len(txs) > 1 && b.Rules >= Rules12 && i < len(txs); i++ {
		hasOwnEther = hasOwnEther || b.chains[b.plan.legs[i].chain].HasBroughtState()
	}
	if !hasOwnEther {
		return nil
	}
	legs := make([]penalty.PaidLeg, len(txs))
	for i := range txs {
		c := b.chains[b.plan.legs[i].chain]
		legs[i] = penalty.PaidLeg{ChainID: c.ChainID, HasOwnEther: c.HasBroughtState(), HasSurety: c.Budget.Surety.IsPledged}
	}
	for i := range legs {
		if legs[i].IsBetOn(legs) {
			return legs
		}
	}
	return nil
}

// priceBets raises the planned prices on each chain that is bet on, until its legs alone buy a penalty. legs is from betLegs.
func (b *Book) priceBets(txs []ethtx.Tx, legs []penalty.PaidLeg, toBuy uint256.Int) {
	for i := range legs {
		if !legs[i].IsBetOn(legs) {
			continue
		}
		planned := &b.plan.legs[i]
		var gas uint64
		for j := range txs {
			if txs[j].ChainID == txs[i].ChainID {
				gas += txs[j].PaidGas(b.chains[planned.chain].Chain)
			}
		}
		price := least(b.limits.rates.PriceToBuy(toBuy, gas), uint256.Int{math.MaxUint64})
		planned.minPrice = max(planned.minPrice, price.Uint64())
	}
}

// discountOwnEther plans the prices and the penalty of a request that bets on a surety.
func (b *Book) discountOwnEther(r *protocol.Request) {
	legs := b.betLegs(r.Txs)
	if legs == nil {
		return
	}
	floor, p := b.floorOf(r), &b.plan.promise
	if p.Penalty == r.Penalty { // The fees were meant to buy just that, so the client learns what it costs.
		b.priceBets(r.Txs, legs, p.Penalty)
	} else {
		b.priceBets(r.Txs, legs, floor)
	}
	for i := range legs {
		legs[i].Fee = r.Txs[i].Fee(b.chains[b.plan.legs[i].chain].Chain)
	}
	p.Penalty = least(p.Penalty, most(floor, b.limits.rates.Bought(penalty.CountedFees(legs))))
}
