package chain

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

func TestNobodyIsToldThatAnotherTransactionHasANonceFromBeyondTheIndex(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(1, 0, alice.pay(0), alice.pay(1), bob.pay(0))
	for number := promise.BlockNumber(1); number <= 300; number++ {
		if number == 200 {
			s.legs(number, 0, alice.pay(2), alice.pay(3))
		}
		s.seal()
		s.settlementStatus(number, number)
	}
	const method = "keelhaul_isLatestPayment"
	other := common.Hash{1}
	want(t, "with a whole index", call[bool](s, method, alice.address, other, "0x0"), false)
	want(t, "error", s.api.history.pruned.Migrate(2), nil)
	s.wantRefusal(refusal.Pruned, method, alice.address, other, "0x1")
	want(t, "the nonce of an old latest payment", call[bool](s, method, bob.address, other, "0x0"), false)
	for nonce := hexutil.Uint64(2); nonce <= 4; nonce++ {
		want(t, "a recent nonce", call[bool](s, method, alice.address, other, nonce), false)
	}
}

func TestTheHeldNonceCountsLegsThatAreNotShownYet(t *testing.T) {
	s := serve(t, newReadyRig(t))
	s.legs(1, 0, alice.pay(0), bob.pay(0), alice.pay(1), alice.pay(2))
	want(t, "after an open block", call[hexutil.Uint64](s, "keelhaul_getHeldNonce", alice.address), 3)
	s.seal()
	want(t, "after a sealed one", call[hexutil.Uint64](s, "keelhaul_getHeldNonce", bob.address), 1)
	want(t, "without a leg", call[hexutil.Uint64](s, "keelhaul_getHeldNonce", common.Address{1}), 0)
}
