package admission

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/cold"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// collateral sums the penalties of the promises that may still be judged.
type collateral struct {
	reserved      uint256.Int
	beneficiaries cold.Map[common.Address, uint256.Int]
}

func (c *collateral) check(g *config.Genesis, escrow *uint256.Int, p *promise.Promise) refusal.Reason {
	over := func(open uint256.Int, bps uint64) bool {
		var limit uint256.Int
		return open.Mul(open.Add(&open, &p.Penalty), uint256.NewInt(10_000)).Gt(limit.Mul(escrow, uint256.NewInt(bps)))
	}
	if over(c.reserved, 10_000) {
		return refusal.CollateralExhausted
	}
	if open, _ := c.beneficiaries.Get(&p.Beneficiary); over(open, g.BeneficiaryExposureBps) {
		return refusal.ExposureLimit
	}
	return refusal.None
}

func (c *collateral) reserve(p *promise.Promise) { c.add(p, p.Penalty) }

func (c *collateral) release(p *promise.Promise) { c.add(p, *new(uint256.Int).Neg(&p.Penalty)) }

func (c *collateral) add(p *promise.Promise, amount uint256.Int) {
	c.reserved.Add(&c.reserved, &amount)
	open := c.beneficiaries.Open(&p.Beneficiary)
	open.Add(open, &amount)
	if open.IsZero() {
		c.beneficiaries.Delete(&p.Beneficiary)
	}
}
