package rpc

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machinetest"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

func TestNobodyIsToldThatAnotherTransactionHasANonceFromBeyondTheIndex(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0), Alice.Pay(1), Bob.Pay(0))
	for number := promise.BlockNumber(1); number <= 300; number++ {
		if number == 200 {
			s.Legs(number, 0, Alice.Pay(2), Alice.Pay(3))
		}
		s.seal()
		s.SettlementStatus(number, number)
	}
	const method = "keelhaul_isLatestPayment"
	other := common.Hash{1}
	Want(t, "with a whole index", call[bool](s, method, Alice.Address, other, "0x0"), false)
	Want(t, "error", s.api.history.Pruned.Migrate(2), nil)
	s.wantRefusal(refusal.Pruned, method, Alice.Address, other, "0x1")
	Want(t, "the nonce of an old latest payment", call[bool](s, method, Bob.Address, other, "0x0"), false)
	for nonce := hexutil.Uint64(2); nonce <= 4; nonce++ {
		Want(t, "a recent nonce", call[bool](s, method, Alice.Address, other, nonce), false)
	}
}

func TestTheHeldNonceCountsLegsThatAreNotShownYet(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	s.Legs(1, 0, Alice.Pay(0), Bob.Pay(0), Alice.Pay(1), Alice.Pay(2))
	Want(t, "after an open block", call[hexutil.Uint64](s, "keelhaul_getHeldNonce", Alice.Address), 3)
	s.seal()
	Want(t, "after a sealed one", call[hexutil.Uint64](s, "keelhaul_getHeldNonce", Bob.Address), 1)
	Want(t, "without a leg", call[hexutil.Uint64](s, "keelhaul_getHeldNonce", common.Address{1}), 0)
}
