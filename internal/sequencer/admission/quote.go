package admission

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// answerQuote gives the blocks and the lowest prices at which a request's drafts would be admitted now, or the refusal
// that they would get at any price. It asks the rules that Book.check asks, but knows of no sender or beneficiary.
func (b *Book) answerQuote(e *Entry, r *protocol.Request) Decision {
	if e.Stale || b.isTooFarAhead() {
		return Decision{Refusal: refusal.Unavailable}
	}
	draft := &protocol.Request{Txs: r.Drafts}
	if refused := b.findChains(draft); refused.Refusal != refusal.None {
		return refused
	}
	quote := &protocol.Quote{MaxPenalty: *b.genesis.MaxPenalty}
	for i := range draft.Txs {
		if refused := b.findBlock(draft, i); refused.Refusal != refusal.None {
			return refused
		}
	}
	betLegs := b.betLegs(draft.Txs)
	if betLegs != nil {
		b.priceBets(draft.Txs, betLegs, most(r.Penalty, b.floorOf(draft)))
	}
	// fees are what the prices cost, and gas is what each further wei of all prices would add.
	var fees uint256.Int
	var gas uint64
	for i := range draft.Txs {
		planned := &b.plan.legs[i]
		c, price := b.chains[planned.chain], uint256.NewInt(planned.minPrice)
		leg := protocol.QuotedLeg{Block: planned.block}
		// These are the cases of addsAccount. A draft does not show whether its leg will have value.
		switch tx, ofAccount := &draft.Txs[i], c.accountPrice(e); {
		case !e.AccountsFull:
		case c.mayPayStrangers(tx) && !e.AdmitsCalls:
			if ofAccount == 0 {
				return Decision{Refusal: refusal.AccountLimit, Chain: uint8(planned.chain)}
			}
			price.SetUint64(max(planned.minPrice, ofAccount))
		case !c.accounts.Has(tx.To):
			leg.AccountPrice, leg.RefusesValue = ofAccount, ofAccount == 0
		}
		leg.GasPrice = *price
		quote.Legs = append(quote.Legs, leg)
		quote.MaxPenalty = least(quote.MaxPenalty, b.maxPenalty(planned.chain, c.window.Healthy))
		fee := penalty.Fee(draft.Txs[i].PaidGas(c.Chain), *price)
		fees, gas = penalty.Sum(fees, fee), gas+draft.Txs[i].PaidGas(c.Chain)
		if betLegs != nil {
			betLegs[i].Fee = fee
			quote.Legs[i].HasOwnEther, quote.Legs[i].HasSurety = betLegs[i].HasOwnEther, betLegs[i].HasSurety
		}
	}
	rates := &b.limits.rates
	if betLegs != nil {
		fees = penalty.CountedFees(betLegs)
	}
	bought := rates.Bought(fees)
	if r.Penalty.Gt(b.genesis.MaxPenalty) {
		return Decision{Refusal: refusal.PenaltyTooLow}
	}
	p := &b.plan.promise
	p.Beneficiary, p.Penalty = common.Address{}, r.Penalty
	if r.Penalty.IsZero() {
		p.Penalty = bought
		b.lowerPenalty(draft)
	}
	if refused := b.checkPenalty(len(draft.Txs)); refused.Refusal != refusal.None {
		return refused
	}
	quote.Penalty = p.Penalty
	raise := rates.PriceToBuy(minus(r.Penalty, &bought), gas)
	for i := range quote.Legs {
		quote.Legs[i].GasPrice.Add(&quote.Legs[i].GasPrice, &raise)
	}
	return Decision{Quote: quote}
}
