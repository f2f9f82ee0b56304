package admission

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

func TestABundleFillsTheGapOfAWaitingTransaction(t *testing.T) {
	w := newWalletRig(t)
	w.send(w.call(nonce(1)), w.call(nonce(2)), w.call(nonce(0), spend{chain: quay, from: 2}))
	w.expect("5.1 5.2 5.0")
	w = newWalletRig(t)
	w.send(w.call(nonce(0)), w.call(nonce(2)), w.call(nonce(1), spend{chain: quay, from: 2}))
	w.expect("5.0 5.2 5.1")
}

func TestWaitingTransactionsWithOneNonceKeepTheirOrder(t *testing.T) {
	w := newWalletRig(t)
	w.send(w.call(nonce(1)))
	for i := range 49 {
		later := w.call(rival(1))
		later.Salt = common.Hash{byte(i)}
		w.send(later)
	}
	w.send(w.call(nonce(0)))
	w.pass(0)
	w.expect("5.1 " + strings.Repeat("nonce_too_low ", 49) + "5.0")
}
