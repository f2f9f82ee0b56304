package admission

import (
	"testing"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

func TestNoClientMakesTheBookSumAllPromisesAgainAndAgain(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) { g.Escrow, g.BeneficiaryExposureBps = uint256.NewInt(4*plainPenalty), 5000 })
	r.promised(spend{from: 1}, spend{from: 1, nonce: 1})
	r.refused(refusal.ExposureLimit, r.request(spend{from: 1, nonce: 2}))
	sums := r.collateral.beneficiaries
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 2})
	r.finalize(ferrow, protocol.Inclusion{Block: 6})
	if sums == nil || !r.collateral.reserved.IsZero() || r.collateral.beneficiaries != sums {
		t.Fatalf("with %v reserved, the sums by beneficiary are %p, and were %p", &r.collateral.reserved, r.collateral.beneficiaries, sums)
	}
	r.apply(Entry{ElapsedMs: keepBeneficiariesMs})
	if r.finalize(ferrow, protocol.Inclusion{Block: 7}); r.collateral.beneficiaries != nil {
		t.Error("the book keeps the sums for ever")
	}
}
