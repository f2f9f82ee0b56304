package admission

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
	"github.com/keelhaul/keelhaul/promise"
)

// collateral sums the penalties of the promises that may still be judged.
type collateral struct {
	reserved uint256.Int
	// beneficiaries divides reserved by beneficiary. No beneficiary can reach its limit before all together do, so this
	// large table is nil until then, and again once reserved has long been below half of that limit.
	beneficiaries *flatmap.Map[common.Address, uint256.Int]
	// neededAtMs is the book's ClockMs when the table was last filled, or reserved was last above half of the limit.
	neededAtMs uint64
}

// keepBeneficiariesMs is how long the table outlasts its need. To fill it stops the book for 25 ms at full load, which a client
// could otherwise cause every few seconds.
const keepBeneficiariesMs = 10 * 60_000

// checkCollateral refuses a promise whose penalty would exceed the escrow, or the limit for one beneficiary.
func (b *Book) checkCollateral(p *promise.Promise) refusal.Reason {
	var sum uint256.Int
	if sum.Add(&b.collateral.reserved, &p.Penalty).Gt(&b.limits.escrow) {
		return refusal.CollateralExhausted
	}
	if open := b.reservedFor(p); sum.Add(&open, &p.Penalty).Gt(&b.limits.beneficiary) {
		return refusal.ExposureLimit
	}
	return refusal.None
}

// backedPenalty returns as much of a promise's penalty as checkCollateral would accept.
func (b *Book) backedPenalty(p *promise.Promise) uint256.Int {
	open := b.reservedFor(p)
	return least(p.Penalty, least(minus(b.limits.escrow, &b.collateral.reserved), minus(b.limits.beneficiary, &open)))
}

// reservedFor returns the open penalties of a promise's beneficiary. It returns those of all beneficiaries instead, if
// even they leave room for the promise within the limit for one.
func (b *Book) reservedFor(p *promise.Promise) uint256.Int {
	var sum uint256.Int
	if !sum.Add(&b.collateral.reserved, &p.Penalty).Gt(&b.limits.beneficiary) {
		return b.collateral.reserved
	}
	open, _ := b.reservedByBeneficiary().Get(&p.Beneficiary)
	return open
}

// reservedByBeneficiary returns collateral.beneficiaries, and fills it from the open promises if it is nil.
func (b *Book) reservedByBeneficiary() *flatmap.Map[common.Address, uint256.Int] {
	if b.collateral.beneficiaries == nil {
		sums := collateral{beneficiaries: new(flatmap.Map[common.Address, uint256.Int])}
		for _, batch := range b.batches {
			for i := range batch.Count() {
				if b.openLegs.of(batch, i) != nil {
					beneficiary, penalty := batch.reservation(i)
					sums.reserve(&beneficiary, &penalty)
				}
			}
		}
		b.collateral.beneficiaries, b.collateral.neededAtMs = sums.beneficiaries, b.ClockMs
	}
	return b.collateral.beneficiaries
}

// forgetBeneficiaries drops the sums by beneficiary, if they are unlikely to be needed soon.
func (c *collateral) forgetBeneficiaries(limits *budgetLimits, clockMs uint64) {
	if !c.reserved.Lt(new(uint256.Int).Rsh(&limits.beneficiary, 1)) {
		c.neededAtMs = clockMs
	} else if clockMs-c.neededAtMs >= keepBeneficiariesMs {
		c.beneficiaries = nil
	}
}

// release undoes reserve, by adding the penalty's negative modulo 2^256.
func (c *collateral) release(beneficiary *common.Address, penalty *uint256.Int) {
	c.reserve(beneficiary, new(uint256.Int).Neg(penalty))
}

func (c *collateral) reserve(beneficiary *common.Address, penalty *uint256.Int) {
	c.reserved.Add(&c.reserved, penalty)
	if c.beneficiaries == nil {
		return
	}
	open := c.beneficiaries.Open(beneficiary)
	open.Add(open, penalty)
	if open.IsZero() {
		c.beneficiaries.Delete(beneficiary)
	}
}
