package admission

import (
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// Each chain has a budget, which bounds what one incident on it can cost in penalties, whoever holds them.
//
//   - A penalty counts in full against every chain that its promise names, until that chain's block is final.
//   - Large penalties have a quarter of the budget and ordinary ones the rest, so neither displaces the other.
//   - A penalty that is lost goes on counting. Only time in good health restores the budget.
//   - Large penalties are on sale only while the chain is healthy, and not after a large loss.
//   - Large penalties sell at a limited pace. A watcher may notice trouble a moment before the leader does, and can
//     then buy only what that moment brings on sale.

// largeTurnoverMs is the least time in which a chain sells all its large penalties: about as long as a promise is open.
const largeTurnoverMs = 3000

// budgetLimits are the bounds on all penalties, and the parts of a chain's budget. They follow from the genesis and
// the escrow.
type budgetLimits struct {
	escrow      uint256.Int
	beneficiary uint256.Int // the most that may be open for one

	ordinary, large uint256.Int
	largeBurst      uint256.Int // how much of large may be sold at once
	largePerMs      uint256.Int // and how much more in each millisecond
	largeLoss       uint256.Int // ordinary losses of this sum are a large loss, as is any one large penalty
	refill          uint256.Int // how much of a loss is forgotten in one settlement block of good health
}

func newBudgetLimits(g *genesis.Genesis, escrow *uint256.Int) (l budgetLimits) {
	l.escrow = *escrow
	l.beneficiary.Mul(escrow, uint256.NewInt(g.BeneficiaryExposureBps))
	l.beneficiary.Div(&l.beneficiary, uint256.NewInt(10_000))
	budget := g.ChainBudget(escrow)
	l.large.Div(&budget, uint256.NewInt(4))
	l.ordinary.Sub(&budget, &l.large)
	l.largeBurst.Mul(g.MaxPenalty, uint256.NewInt(25))
	l.largePerMs.Div(&l.large, uint256.NewInt(largeTurnoverMs))
	l.largePerMs.AddUint64(&l.largePerMs, 1)
	l.largeLoss.Div(&budget, uint256.NewInt(100))
	l.refill.Div(&l.ordinary, uint256.NewInt(g.LossMemoryBlocks))
	l.refill.AddUint64(&l.refill, 1)
	return l
}

// An exposure is a sum of penalties, by class.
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
	Open exposure    // the penalties of the promises that have a leg in one of the chain's open blocks
	Lost uint256.Int // ordinary penalties that the chain has lost lately
	// RecentLarge is the sum of the large penalties sold, less what the passing of time has allowed for.
	RecentLarge uint256.Int
	// Cooldown is how many settlement blocks of good health must pass before large penalties are on sale again.
	Cooldown uint64
}

// room returns how much more of each class the chain may sell.
func (b *budget) room(limits *budgetLimits, healthy bool) (room exposure) {
	room.Ordinary = minus(minus(limits.ordinary, &b.Open.Ordinary), &b.Lost)
	if healthy && b.Cooldown == 0 {
		room.Large = least(minus(limits.large, &b.Open.Large), minus(limits.largeBurst, &b.RecentLarge))
	}
	return room
}

func (b *budget) admits(limits *budgetLimits, healthy bool, penalty *exposure) bool {
	room := b.room(limits, healthy && !penalty.Large.IsZero()) // Most penalties need no room among the large ones.
	return !penalty.Ordinary.Gt(&room.Ordinary) && !penalty.Large.Gt(&room.Large)
}

// maxPenalty returns the largest penalty that admits would accept.
func (b *budget) maxPenalty(g *genesis.Genesis, limits *budgetLimits, healthy bool) uint256.Int {
	room := b.room(limits, healthy)
	if room.Large.Gt(g.LargePenalty) && g.MaxPenalty.Gt(g.LargePenalty) {
		return least(room.Large, *g.MaxPenalty)
	}
	return least(room.Ordinary, least(*g.LargePenalty, *g.MaxPenalty))
}

func (b *budget) sell(penalty *exposure) {
	b.Open.add(penalty)
	b.RecentLarge.Add(&b.RecentLarge, &penalty.Large)
}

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

// refill is called for each settlement block that finds the chain healthy.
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

func least(a, b uint256.Int) uint256.Int {
	if b.Lt(&a) {
		return b
	}
	return a
}
