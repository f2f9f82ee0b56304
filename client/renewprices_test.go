//go:build linux

package client

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

func TestARenewalKeepsAPriceAboveTheDefaultLimitIfThatBuysCover(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for _, c := range []struct {
			price, limit uint64
			isKept       bool
		}{{1186e9, 0, true}, {4_761_904_761_905, 0, true}, {1186e9, 5e9, false}, {50_000e9, 0, false}} {
			n := new(tinyNetwork)
			n.refuseWrites(refusal.InsufficientFunds)
			client := clientOf(n.serve(t, nil))
			chain, price := client.Network().Chains[0], new(big.Int).SetUint64(c.price)
			id := new(big.Int).SetUint64(chain.ChainID)
			original := types.MustSignNewTx(key, types.LatestSignerForChainID(id),
				&types.DynamicFeeTx{ChainID: id, To: new(step(7).To), Gas: 21_000, GasTipCap: price, GasFeeCap: price})
			var paid uint64
			options := Options{OnSigned: func(r Request) error { paid = chain.pricePaid(r.Txs[0]).Uint64(); return nil }}
			_, _ = client.Renew(t.Context(), key, []*types.Transaction{original}, options, func(call *Call) { call.MaxGasPrice = c.limit })
			if c.isKept && paid != c.price+1 || !c.isKept && (paid == 0 || paid > 5e9) {
				t.Errorf("%+v: the renewal pays %d", c, paid)
			}
		}
	})
}
