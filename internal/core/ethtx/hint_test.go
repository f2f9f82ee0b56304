package ethtx_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/platform/batchcrypto/secp256k1"
)

func TestHintsSaveWorkAndNeverChangeASender(t *testing.T) {
	var raws [][]byte
	for nonce := range uint64(40) {
		raw, _ := txtest.Transfer(1, nonce).MarshalBinary()
		raws = append(raws, raw)
	}
	recoverWith := func(hints []byte) (txs []*ethtx.Tx, confirmed uint64) {
		for i, raw := range raws {
			txs = append(txs, new(ethtx.Tx))
			_ = txs[i].Parse(raw)
			txs[i].Hint = ethtx.HintAt(hints, i)
		}
		errs, before := make([]error, len(txs)), secp256k1.Confirmed()
		ethtx.RecoverAll(txs, errs)
		isWrong := func(tx *ethtx.Tx) bool { return tx.From != txtest.Sender || tx.Hash != crypto.Keccak256Hash(tx.Raw) }
		if err := errors.Join(errs...); err != nil || slices.ContainsFunc(txs, isWrong) {
			t.Fatalf("a sender or a hash is wrong: %v", err)
		}
		return txs, secp256k1.Confirmed() - before
	}
	hints := ethtx.PadHints(nil, len(raws))
	txs, _ := recoverWith(hints)
	cache := new(ethtx.HintCache)
	for _, tx := range txs[10:] {
		cache.Keep([]ethtx.Tx{*tx})
	}
	hasLanes := secp256k1.BackendBatchSizes().Pass > 1
	if _, confirmed := recoverWith(cache.For(raws)); hasLanes && confirmed < 30 {
		t.Errorf("only %d of 30 senders with hints were confirmed", confirmed)
	}
	recoverWith(hints[:20*ethtx.HintBytes+1])
	shifted := slices.Concat(hints[ethtx.HintBytes:], hints[:ethtx.HintBytes])
	if recoverWith(shifted); !bytes.Equal(shifted, hints) {
		t.Error("false hints are not put right, and would reach the chains")
	}
}
