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
	reserved      uint256.Int
	beneficiaries flatmap.Map[common.Address, uint256.Int]
}

func (c *collateral) check(limits *budgetLimits, p *promise.Promise) refusal.Reason {
	var sum uint256.Int
	if sum.Add(&c.reserved, &p.Penalty).Gt(&limits.escrow) {
		return refusal.CollateralExhausted
	}
	open, _ := c.beneficiaries.Get(&p.Beneficiary)
	if sum.Add(&open, &p.Penalty).Gt(&limits.beneficiary) {
		return refusal.ExposureLimit
	}
	return refusal.None
}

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
