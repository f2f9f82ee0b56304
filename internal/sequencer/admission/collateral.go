package admission

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
	"github.com/keelhaul/keelhaul/promise"
)

// collateral sums the penalties of the promises that may still be judged, in total and by beneficiary.
type collateral struct {
	reserved      uint256.Int
	beneficiaries flatmap.Map[common.Address, uint256.Int]
}

// check refuses a promise whose penalty would exceed the escrow, or the limit for one beneficiary.
func (c *collateral) check(limits *budgetLimits, p *promise.Promise) refusal.Reason {
	var sum uint256.Int
	sum.Add(&c.reserved, &p.Penalty)
	if sum.Gt(&limits.escrow) {
		return refusal.CollateralExhausted
	}
	open, _ := c.beneficiaries.Get(&p.Beneficiary)
	sum.Add(&open, &p.Penalty)
	if sum.Gt(&limits.beneficiary) {
		return refusal.ExposureLimit
	}
	return refusal.None
}

// available returns the largest penalty that check would accept for a beneficiary.
func (c *collateral) available(limits *budgetLimits, beneficiary *common.Address) uint256.Int {
	open, _ := c.beneficiaries.Get(beneficiary)
	return least(minus(limits.escrow, &c.reserved), minus(limits.beneficiary, &open))
}

// release undoes reserve, by adding the penalty's negative modulo 2^256.
func (c *collateral) release(beneficiary *common.Address, penalty *uint256.Int) {
	c.reserve(beneficiary, new(uint256.Int).Neg(penalty))
}

func (c *collateral) reserve(beneficiary *common.Address, penalty *uint256.Int) {
	c.reserved.Add(&c.reserved, penalty)
	open := c.beneficiaries.Open(beneficiary)
	open.Add(open, penalty)
	if open.IsZero() {
		c.beneficiaries.Delete(beneficiary)
	}
}
