//go:build linux

package client

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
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

// originalWithFees returns a transfer on a client's first chain.
func originalWithFees(c *Client, tip, feeCap int64) []*types.Transaction {
	id := new(big.Int).SetUint64(c.Network().Chains[0].ChainID)
	return []*types.Transaction{types.MustSignNewTx(key, types.LatestSignerForChainID(id),
		&types.DynamicFeeTx{ChainID: id, To: new(step(7).To), Gas: 21_000, GasTipCap: big.NewInt(tip), GasFeeCap: big.NewInt(feeCap)})}
}

func TestARenewalBuysTheHigherPenaltyThatItNames(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		n.refuseWrites(refusal.InsufficientFunds)
		client := clientOf(n.serve(t, nil))
		const price = 2400e9
		penalty := new(big.Int).Mul(big.NewInt(price*21_000), new(big.Int).SetUint64(client.Network().PenaltyMultiple))
		got, _ := client.Replace(t.Context(), key, originalWithFees(client, 1186e9, 1186e9), Options{Penalty: penalty})
		if paid := client.Network().Chains[0].pricePaid(got.Txs[0]); paid.Uint64() != price {
			t.Errorf("the renewal pays %d", paid)
		}
	})
}

func TestAFeeCapThatTheBalanceDoesNotCoverIsGivenUp(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		n.refuseWrites(refusal.InsufficientFunds)
		client := clientOf(n.serve(t, nil))
		chain, original := client.Network().Chains[0], originalWithFees(client, 50e9, 1e18)
		cancelled, _ := client.Cancel(t.Context(), key, original, 0)
		if txs := cancelled.Txs; len(txs) != 2 || txs[0].GasFeeCap().Uint64() <= 1e18 || txs[1].GasFeeCap().Uint64() > 5e9 {
			t.Errorf("the last of %d cancellations has the fee cap %d", len(txs), txs[len(txs)-1].GasFeeCap())
		}
		renewed, _ := client.Replace(t.Context(), key, original, Options{})
		last, price := renewed.Txs[len(renewed.Txs)-1], chain.pricePaid(original[0]).Uint64()+1
		if len(renewed.Txs) != 2 || chain.pricePaid(last).Uint64() != price || last.GasFeeCap().Uint64() > price+feeChoices {
			t.Errorf("the last of %d renewals pays %d, with the fee cap %d", len(renewed.Txs), chain.pricePaid(last), last.GasFeeCap())
		}
	})
}

func TestATransferOfAWholeBalanceIsRenewedAtItsOwnPrice(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		n.refuseWrites(refusal.InsufficientFunds)
		client := clientOf(n.serve(t, nil))
		original := originalWithFees(client, 50e9, 50e9)
		renewed, _ := client.Replace(t.Context(), key, original, Options{})
		if len(renewed.Txs) == 0 {
			t.Fatal("nothing was signed")
		}
		knownbug.Expect(t, 5159, func() error {
			if last := renewed.Txs[len(renewed.Txs)-1]; last.GasFeeCapCmp(original[0]) > 0 {
				return fmt.Errorf("the last renewal needs %d wei for each gas, more than its original", last.GasFeeCap())
			}
			return nil
		})
	})
}
