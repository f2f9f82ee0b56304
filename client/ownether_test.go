package client

import (
	"math/big"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/penalty"
)

// Guarantees: G49.
func TestAQuoteCountsNoOwnEtherBesideAnotherChainsSurety(t *testing.T) {
	n := &Network{PenaltyMultiple: 10, MaxPenalty: big.NewInt(1e18)}
	for wanted, price := range map[int64]int64{0: 2, 10 * 21_000 * 50: 50} {
		drafts := []draft{{chain: Chain{ChainID: 1}, gas: 21_000, price: big.NewInt(1)}, {chain: Chain{ChainID: 2}, gas: 21_000, price: big.NewInt(2)}}
		o := &Options{Binding: BindNever}
		if wanted > 0 {
			o.Penalty = big.NewInt(wanted)
		}
		got := n.buyPenalty(drafts, []penalty.PaidLeg{{ChainID: 1, HasOwnEther: true}, {ChainID: 2, HasSurety: true}}, o)
		if got.Int64() != 10*21_000*price || drafts[1].price.Int64() != price {
			t.Errorf("for a penalty of %d wei, the quote has %s at %s wei a gas", wanted, got, drafts[1].price)
		}
	}
}
