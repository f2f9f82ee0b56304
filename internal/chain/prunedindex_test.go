package chain

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

func TestThePrunedIndexFindsItsNewestTransactionsWithinItsBound(t *testing.T) {
	const blockCount, perBlock, remembered = 100, 300, 40
	hashAt := func(block promise.BlockNumber, position int) common.Hash {
		return hashOf(fmt.Append(nil, block, position))
	}
	s := serve(t, newRig(t))
	for number := promise.BlockNumber(1); number <= blockCount; number++ {
		run := blockstore.Run{Start: protocol.Cursor{Block: number}}
		for position := range perBlock {
			run.Legs = append(run.Legs, blockstore.Leg{Hash: hashAt(number, position)})
		}
		s.records = append(s.records, run.AppendTo(nil), blockstore.EncodeSeal(&protocol.Header{Number: number}, perBlock))
	}
	s.copyRecords()
	dir := t.TempDir()
	x, err := openPrunedIndex(dir, 0)
	want(t, "error", err, nil)
	x.maxBytes = remembered * perBlock * entryBytes
	want(t, "error", x.cover(s.api.history.blocks, blockCount+1, blockCount+1), nil)
	for _, hash := range []common.Hash{hashAt(blockCount/2, 0), hashAt(blockCount, perBlock), {}, common.MaxHash} {
		_, found, err := x.find(hash)
		want(t, "a hash that is beyond the bound, or in no block, is found", found || err != nil, false)
	}

	want(t, "error", x.log.Close(), nil)
	x, err = openPrunedIndex(dir, 0)
	want(t, "error", err, nil)
	defer x.log.Close()
	for number := promise.BlockNumber(blockCount); number > blockCount-remembered; number-- {
		for position := range perBlock {
			block, _, err := x.find(hashAt(number, position))
			want(t, "error", err, nil)
			want(t, "block", block, number)
		}
	}
}

func TestAPrunedTransactionIsNeverDenied(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(90)
		r.checkpoint()
		r.wantPayments(40)
		want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
		want(t, "the first payment is called pruned", errors.Is(r.readPayment(1), refusal.Pruned), true)
		_, found, err := r.disk.history.find(hashOf(bob.pay(0)))
		want(t, "a transaction that never landed is found", found || err != nil, false)
	})
}

func TestASendersLatestPaymentOutlivesItsBlockAndTheChainsDisk(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(1)
		r.legs(2, 0, bob.pay(0), bob.pay(1), paymentOf(2))
		r.seal()
		r.grow(90)
		r.legs(r.sealed()+1, 0, user(3).pay(0), bob.pay(2)) // These are lost before they are final.
		r.checkpoint()
		r.loseChain()
		r.sealCopied(user(4).pay(0)) // Its row follows one that is unused now, and that no checkpoint holds.
		r.state.finalize(r.sealed())
		r.checkpoint()
		r.loseChain()
		for name, c := range map[string]struct {
			from     wallet
			nonce    uint64
			isLatest bool
		}{
			"an earlier payment": {bob, 0, false}, "the latest": {bob, 1, true}, "a lost one": {bob, 2, false},
			"a lost first one": {user(3), 0, false}, "a new sender's": {user(4), 0, true},
		} {
			want(t, name, r.state.isLatestPayment(c.from.address, hashOf(c.from.pay(c.nonce))), c.isLatest)
		}
	})
}
