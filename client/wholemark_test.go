//go:build linux

package client

import (
	"errors"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

func legWithFeeCap(from common.Address, nonce uint64, feeCap int64) UnsignedLeg {
	return UnsignedLeg{from, &types.DynamicFeeTx{
		ChainID: common.Big1, Nonce: nonce, To: &common.Address{1}, Value: seven, Gas: 21_000, GasFeeCap: big.NewInt(8*feeChoices + feeCap),
	}}
}

// Guarantees: G48.
func TestTheSidesOfTwoSwapsDoNotPassForAWholeBundle(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var own []*types.Transaction
		for nonce, feeCap := range []int64{wholeMark - 5, 5} {
			swap := []UnsignedLeg{legWithFeeCap(crypto.PubkeyToAddress(key.PublicKey), uint64(nonce), feeCap), legWithFeeCap(common.Address{2}, 0, 9)}
			if _, err := Bind(swap, Options{}); err != nil {
				t.Fatal(err)
			}
			own = append(own, types.MustSignNewTx(key, types.LatestSignerForChainID(common.Big1), swap[0].Tx))
		}
		n := new(tinyNetwork)
		if _, err := clientOf(n.serve(t, nil)).Replace(t.Context(), key, own, Options{}); !errors.Is(err, ErrMalformed) || len(n.asked) > 0 {
			t.Errorf("%d transactions are sent, and the call ends in %v", len(n.asked), err)
		}
	})
}

func TestNoPartOfOneSideOfASwapMayPassForAWholeBundle(t *testing.T) {
	own, other := common.Address{1}, common.Address{2}
	swap := []UnsignedLeg{legWithFeeCap(own, 0, wholeMark-5), legWithFeeCap(own, 0, 7), legWithFeeCap(own, 1, 5), legWithFeeCap(other, 0, 9)}
	if _, err := Bind(swap, Options{}); !errors.Is(err, ErrMalformed) {
		t.Errorf("the swap is bound, with the error %v", err)
	}
}

func TestALegWithAGasPriceBearsNoMark(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		list, signer := boundTo(common.Hash{1}, types.DynamicFeeTx{}).AccessList, types.LatestSignerForChainID(common.Big1)
		first := boundTo(common.Hash{1}, *legWithFeeCap(common.Address{}, 0, wholeMark-10).Tx)
		second := &types.AccessListTx{
			ChainID: common.Big1, Nonce: 1, To: first.To, Value: seven, Gas: first.Gas, GasPrice: big.NewInt(8*feeChoices + 5), AccessList: list,
		}
		n, own := new(tinyNetwork), []*types.Transaction{types.MustSignNewTx(key, signer, first), types.MustSignNewTx(key, signer, second)}
		if _, err := clientOf(n.serve(t, nil)).Replace(t.Context(), key, own, Options{}); !errors.Is(err, ErrMalformed) || len(n.asked) > 0 {
			t.Errorf("%d transactions are sent, and the call ends in %v", len(n.asked), err)
		}
	})
}
