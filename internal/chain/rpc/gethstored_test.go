package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

// emptyLogs returns init code that emits that many logs.
func emptyLogs(count int) string {
	return fmt.Sprintf("61%04x", count) + "5b5f5fa0" + "60019003" + "80600357"
}

func (r *gethReadsRig) hashesIn(number string) []common.Hash {
	var block struct{ Transactions []common.Hash }
	Want(r.T, "error", r.geth.Call(r.T.Context(), &block, "eth_getBlockByNumber", number, false), nil)
	return block.Transactions
}

func TestStoredReadsGiveWhatTheLibraryGives(t *testing.T) {
	r := newGethReadsRig(t)
	r.sealCreations(emptyLogs(3), "fe", "", emptyLogs(10_000), emptyLogs(2))
	r.Legs(2, 0, r.creation(r.nonce+1, ""), r.creation(r.nonce, "5f5fa0")) // The first is void, and so gets a filler.
	r.Seal()
	var questions []question
	for _, number := range []string{"0x0", "0x1", "0x2"} {
		questions = append(questions, ask("eth_getBlockByNumber", number, true), ask("eth_getBlockByNumber", number, false),
			ask("eth_getBlockReceipts", number), ask("eth_getBlockTransactionCountByNumber", number), ask("eth_getUncleCountByBlockNumber", number),
			ask("eth_getTransactionByBlockNumberAndIndex", number, "0x1"), ask("eth_getHeaderByNumber", number))
		for _, tx := range r.hashesIn(number) {
			questions = append(questions, ask("eth_getTransactionReceipt", tx), ask("eth_getTransactionByHash", tx), ask("eth_getRawTransactionByHash", tx))
		}
	}
	Want(t, "how many questions there are", len(questions), 3*7+7*3)
	for _, q := range questions {
		var stock json.RawMessage
		Want(t, "error", r.geth.Call(t.Context(), &stock, q.method, q.params...), nil)
		if text, err := r.answer(t.Context(), q); err != nil || text != string(stock) {
			t.Errorf("%v gives %.300s and %v, in place of %.300s", q, text, err, stock)
		}
	}
}

// takeAll takes every turn of a queue, until release is called.
func takeAll(t *testing.T, turns *fairqueue.Queue) (release func()) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	var taken []*fairqueue.Permit
	for permit, err := turns.Take(ended); err == nil; permit, err = turns.Take(ended) {
		taken = append(taken, permit)
	}
	return func() {
		for _, permit := range taken {
			permit.Release()
		}
	}
}

// Guarantees: G42, G44.
func TestEachReadOfReceiptsTakesATurnByItsSize(t *testing.T) {
	r := newGethReadsRig(t)
	r.sealCreations(emptyLogs(1), emptyLogs(10_000))
	r.sealCreations(slices.Repeat([]string{emptyLogs(40_000)}, 10)...)
	txs := r.hashesIn("0x1")
	small, large := ask("eth_getTransactionReceipt", txs[0]), ask("eth_getTransactionReceipt", txs[1])
	wantWaiting := func(q question) {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		if text, err := r.answer(ctx, q); err == nil {
			t.Errorf("%v gives %.80s without a turn", q, text)
		}
	}
	release := takeAll(t, r.api.geth.stored)
	for _, q := range []question{small, ask("eth_getTransactionByHash", txs[0]), ask("eth_getBlockByNumber", "0x1", true), ask("eth_getBlockReceipts", "0x1")} {
		wantWaiting(q)
	}
	unknown, err := r.answer(t.Context(), ask("eth_getTransactionReceipt", common.Hash{1}))
	Want(t, "a poll for an unknown receipt", fmt.Sprint(unknown, err), "null<nil>")
	release()

	release = takeAll(t, r.api.geth.bulky)
	wantWaiting(large)
	_, err = r.answer(t.Context(), small)
	Want(t, "the error of a small receipt", err, nil)
	_, err = r.answer(t.Context(), ask("eth_getBlockReceipts", "0x2"))
	Want(t, "whether 400,000 logs are refused before any work", errors.Is(err, refusal.TooLarge), true)
	release()
	var receipt types.Receipt
	Want(t, "error", r.call(&receipt, large.method, txs[1]), nil)
	Want(t, "the logs of the large receipt", len(receipt.Logs), 10_000)
}
