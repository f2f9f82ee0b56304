package client

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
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

func TestAQuoteNamesNoPriceThatItsRequestWouldNotPay(t *testing.T) {
	n := &Network{PenaltyMultiple: 10, MaxPenalty: big.NewInt(1e18)}
	drafts := []draft{{chain: Chain{ChainID: 1}, gas: 21_000, price: big.NewInt(1)}, {chain: Chain{ChainID: 2}, gas: 21_000, price: big.NewInt(1)}}
	n.buyPenalty(drafts, []penalty.PaidLeg{{ChainID: 1, HasOwnEther: true}, {ChainID: 2, HasSurety: true}}, &Options{Penalty: big.NewInt(3e17)})
	knownbug.Expect(t, 4262, func() error {
		if d := drafts[1]; d.price.Uint64() > d.maxGasPrice() {
			return fmt.Errorf("the quote has %s wei a gas, and a request is signed again only up to %d", d.price, d.maxGasPrice())
		}
		return nil
	})
}
