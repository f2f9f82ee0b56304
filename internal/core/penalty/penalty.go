// Package penalty says what a promise owes, and who bears it. The book, the record's rules and the Go client all ask it, so
// that none can grant what another calls too little. promise/testdata/penalties.json holds the TypeScript client to the same
// answers. All amounts are in wei, and no input makes one overflow.
//
//   - penalty.go has what fees buy, and the least and the most that a request gets.
//   - sureties.go says who repays a penalty.
//   - release6.go has the rules that differ until release 7 is in force.
package penalty

import (
	"math/bits"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// Rates are a network's rules for penalties. They are the genesis' PenaltyMultiple, MaxPenalty and LargePenalty.
type Rates struct {
	Multiple   uint64
	Max, Large uint256.Int
}

// RatesOf returns the rates of a network.
func RatesOf(g *genesis.Genesis) Rates {
	return Rates{Multiple: g.PenaltyMultiple, Max: *g.MaxPenalty, Large: *g.LargePenalty}
}

// Terms are what a request says of its penalty. Their zero value takes what the fees buy.
type Terms struct {
	// Cap is the request's penalty, or zero. Min is its minPenalty, or else Cap.
	Cap, Min uint256.Int
}

// limit lowers an amount to the most that the terms want.
func (t *Terms) limit(amount uint256.Int) uint256.Int {
	if t.Cap.IsZero() {
		return amount
	}
	return Least(amount, Most(t.Cap, t.Min))
}

// Fee returns what that much gas costs at a price.
func Fee(gas uint64, price uint256.Int) uint256.Int { return times(price, gas) }

// Bought returns the penalty that fees buy.
func (r *Rates) Bought(fees uint256.Int) uint256.Int { return Least(times(fees, r.Multiple), r.Max) }

// PriceToBuy returns the lowest price at which that much gas, which is above zero, buys a penalty.
func (r *Rates) PriceToBuy(penalty uint256.Int, gas uint64) uint256.Int {
	perWei := times(uint256.Int{gas}, r.Multiple)
	price := Sum(penalty, *new(uint256.Int).SubUint64(&perWei, 1)) // This rounds up.
	return *price.Div(&price, &perWei)
}

// Full returns the penalty of a request whose legs pay those fees, if enough is on sale. No promise has a higher one. It is
// below the terms' Min if the request must be refused.
func (r *Rates) Full(fees uint256.Int, t *Terms) uint256.Int { return t.limit(r.Bought(fees)) }

// Floor returns the lowest penalty that an honest promise has, if its legs would pay baseFees at the base fee. The fees of
// only some of the legs give a lower bound. A higher fee never raises the floor, and so never gets a request refused.
func (r *Rates) Floor(baseFees uint256.Int, t *Terms) uint256.Int {
	return Most(t.Min, Least(r.Full(baseFees, t), r.Large))
}

// OfSplit returns what it costs to include a bound leg, which pays that fee, without its bundle or on other terms.
func (r *Rates) OfSplit(fee uint256.Int, t *Terms) uint256.Int {
	return Least(Most(t.Min, r.Full(fee, t)), r.Max)
}

// OfLostSplit is OfSplit for a leg whose honest promise an override has lost. Only the receipt says what that promise owes, so
// this is the least that it can be, and a claim of the receipt pays the rest.
func (r *Rates) OfLostSplit(baseFee uint256.Int, t *Terms) uint256.Int {
	return Least(r.Floor(baseFee, t), r.Max)
}

// Sum adds, and saturates.
func Sum(a, b uint256.Int) uint256.Int {
	if _, overflows := a.AddOverflow(&a, &b); overflows {
		a.SetAllOne()
	}
	return a
}

// times multiplies, and saturates.
func times(amount uint256.Int, factor uint64) uint256.Int {
	if amount.IsUint64() { // The book asks this for every request, and the general product is several times slower.
		high, low := bits.Mul64(amount.Uint64(), factor)
		return uint256.Int{low, high}
	}
	if _, overflows := amount.MulOverflow(&amount, &uint256.Int{factor}); overflows {
		amount.SetAllOne()
	}
	return amount
}

// Least returns the lesser of two amounts.
func Least(a, b uint256.Int) uint256.Int {
	if b.Lt(&a) {
		return b
	}
	return a
}

// Most returns the greater of two amounts.
func Most(a, b uint256.Int) uint256.Int {
	if b.Gt(&a) {
		return b
	}
	return a
}
