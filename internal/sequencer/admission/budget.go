package admission

import (
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/penalty"
)

// Each chain has a budget for penalties. The budget bounds what one incident, such as a crash or a halt that makes the
// chain miss its legs, can cost the operator, whoever the beneficiaries are.
//
//   - A penalty counts in full against every chain that its promise names, until that chain's block is final.
//   - Large penalties have a quarter of the budget and ordinary ones the rest, so neither displaces the other.
//   - A penalty that is lost goes on counting. Only time in good health restores the budget.
//   - Large penalties are on sale only while the chain is healthy, and not after a large loss.
//   - Large penalties sell at a limited rate. An attacker who notices trouble a moment before the leader does can
//     buy only what comes on sale in that moment.

// largeTurnoverMs is the shortest time in which a chain can sell its whole budget for large penalties. It is about as
// long as a promise stays open.
const largeTurnoverMs = 3000

const (
	// largeShareDivisor gives large penalties a quarter of a chain's budget.
	largeShareDivisor = 4
	// largeBurstPenalties is how many penalties of the maximum size a chain may sell at once.
	largeBurstPenalties = 25
	// largeLossDivisor makes ordinary losses of a hundredth of the budget count as a large loss.
	largeLossDivisor = 100
	// basisPoints is the whole of a share that the genesis gives in basis points.
	basisPoints = 10_000
)

// budgetLimits are the bounds on all penalties, and the parts of a chain's budget. They follow from the genesis and
// the escrow.
type budgetLimits struct {
	rates       penalty.Rates
	escrow      uint256.Int
	beneficiary uint256.Int // the limit on one beneficiary's open penalties

	ordinary, large uint256.Int // the two parts of each chain's budget
	largeBurst      uint256.Int // how much of large may be sold at once
	largePerMs      uint256.Int // how much of largeBurst is restored in each millisecond
	largeLoss       uint256.Int // ordinary losses of this sum are a large loss, as is any one large penalty
	refill          uint256.Int // how much of a loss is forgotten in one settlement block of good health
}

func newBudgetLimits(g *genesis.Genesis, escrow *uint256.Int) (l budgetLimits) {
	l.rates, l.escrow = penalty.RatesOf(g), *escrow
	l.beneficiary.Mul(escrow, uint256.NewInt(g.BeneficiaryExposureBps))
	l.beneficiary.Div(&l.beneficiary, uint256.NewInt(basisPoints))
	budget := g.ChainBudget(escrow)
	l.large.Div(&budget, uint256.NewInt(largeShareDivisor))
	l.ordinary.Sub(&budget, &l.large)
	l.largeBurst.Mul(g.MaxPenalty, uint256.NewInt(largeBurstPenalties))
	l.largePerMs.Div(&l.large, uint256.NewInt(largeTurnoverMs))
	l.largePerMs.AddUint64(&l.largePerMs, 1) // Adding 1 wei keeps a small budget's rate above zero.
	l.largeLoss.Div(&budget, uint256.NewInt(largeLossDivisor))
	l.refill.Div(&l.ordinary, uint256.NewInt(g.LossMemoryBlocks))
	l.refill.AddUint64(&l.refill, 1) // Adding 1 wei makes up for the division's rounding down.
	return l
}

// An exposure is a sum of penalties that the operator may have to pay, split into ordinary and large ones.
type exposure struct{ Ordinary, Large uint256.Int }

func exposureOf(g *genesis.Genesis, penalty *uint256.Int) exposure {
	if penalty.Gt(g.LargePenalty) {
		return exposure{Large: *penalty}
	}
	return exposure{Ordinary: *penalty}
}

func (e *exposure) add(other *exposure) {
	e.Ordinary.Add(&e.Ordinary, &other.Ordinary)
	e.Large.Add(&e.Large, &other.Large)
}

func (e *exposure) subtract(other *exposure) {
	e.Ordinary.Sub(&e.Ordinary, &other.Ordinary)
	e.Large.Sub(&e.Large, &other.Large)
}

// A budget is what one chain has used of its limits.
type budget struct {
	// Open sums the penalties of the promises that have a leg in a block which the book has not finished closing.
	Open exposure
	// Lost sums the ordinary penalties that the chain has lost recently.
	Lost uint256.Int
	// RecentLarge sums the large penalties sold, and drains by largePerMs in each millisecond.
	RecentLarge uint256.Int
	// Cooldown is how many settlement blocks of good health must pass before large penalties are on sale again.
	Cooldown uint64
	Surety   surety `rlp:"optional"`
}

// available returns how much more of ordinary and of large penalties the chain may sell.
func (b *budget) available(limits *budgetLimits, healthy bool) (available exposure) {
	available.Ordinary = minus(minus(limits.ordinary, &b.Open.Ordinary), &b.Lost)
	if healthy && b.Cooldown == 0 {
		available.Large = least(minus(limits.large, &b.Open.Large), minus(limits.largeBurst, &b.RecentLarge))
	}
	if b.Surety.IsPledged {
		b.Surety.limit(&available, &b.Open)
	}
	return available
}

// admits reports whether the chain may sell a penalty.
func (b *budget) admits(limits *budgetLimits, healthy bool, penalty *exposure) bool {
	if penalty.Large.IsZero() && !b.Surety.IsPledged { // Most penalties are ordinary, and need less arithmetic.
		var used uint256.Int
		used.Add(&b.Open.Ordinary, &b.Lost)
		return !used.Add(&used, &penalty.Ordinary).Gt(&limits.ordinary) || penalty.Ordinary.IsZero()
	}
	left := b.available(limits, healthy)
	return !penalty.Ordinary.Gt(&left.Ordinary) && !penalty.Large.Gt(&left.Large)
}

// maxPenalty returns the largest penalty that admits would accept.
func (b *budget) maxPenalty(g *genesis.Genesis, limits *budgetLimits, healthy bool) uint256.Int {
	left := b.available(limits, healthy)
	if left.Large.Gt(g.LargePenalty) && g.MaxPenalty.Gt(g.LargePenalty) {
		return least(left.Large, *g.MaxPenalty)
	}
	return least(left.Ordinary, least(*g.LargePenalty, *g.MaxPenalty))
}

// sell counts a new promise's penalty against the budget.
func (b *budget) sell(penalty *exposure) {
	b.Open.add(penalty)
	b.RecentLarge.Add(&b.RecentLarge, &penalty.Large)
}

// passTime drains RecentLarge, which puts more large penalties on sale.
func (b *budget) passTime(limits *budgetLimits, elapsedMs uint64) {
	b.RecentLarge = minus(b.RecentLarge, new(uint256.Int).Mul(&limits.largePerMs, uint256.NewInt(elapsedMs)))
}

// lose counts penalties that the chain has made the operator pay.
func (b *budget) lose(g *genesis.Genesis, limits *budgetLimits, lost *exposure) {
	b.Lost.Add(&b.Lost, &lost.Ordinary)
	if !lost.Large.IsZero() || !b.Lost.Lt(&limits.largeLoss) {
		b.Cooldown = g.LossMemoryBlocks
	}
}

// refill forgets a part of the chain's losses. It is called for each settlement block that finds the chain healthy.
func (b *budget) refill(limits *budgetLimits) {
	b.Lost = minus(b.Lost, &limits.refill)
	if b.Cooldown > 0 {
		b.Cooldown--
	}
}

// minus returns a - b, or zero if b is larger.
func minus(a uint256.Int, b *uint256.Int) (difference uint256.Int) {
	if a.Gt(b) {
		difference.Sub(&a, b)
	}
	return difference
}

func least(a, b uint256.Int) uint256.Int { return penalty.Least(a, b) }
func most(a, b uint256.Int) uint256.Int  { return penalty.Most(a, b) }
