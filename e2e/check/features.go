package main

import (
	"context"
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

// This file sends and judges withdrawals (G51), replacements (G10, G12), and questions about open promises (G54).

var (
	depositVault   = common.HexToAddress("0x4b65656c6861756c000000000000000000000002")
	withdrawalData = []byte("withdraw")
)

const withdrawalGas = 21_320

// A BlockRange is an item of a request's blocks.
type BlockRange struct {
	ChainID number `json:"chainId"`
	Min     number `json:"min"`
}

// A Replacement names two requests with the same nonces. Waiting asks for a later block, and Higher offers a higher fee.
type Replacement struct{ Waiting, Higher int }

// isPublic reports whether the senders have only the ether that they were given.
func (r *recorder) isPublic() bool { return len(r.fundedKeys) > 0 }

// makeWithdrawal turns a transfer into a withdrawal, whose payout can pay for some gas.
func (s *sender) makeWithdrawal(tx *types.DynamicFeeTx) {
	tx.To, tx.Data, tx.Gas = &depositVault, withdrawalData, withdrawalGas
	tx.Value.Add(tx.Value, big.NewInt(params.Ether/1000))
	s.isPaid.Store(true)
}

// signReplacement sends a request that waits for a later block, and returns one that replaces it.
func (s *sender) signReplacement(ctx context.Context, chains []Chain) signedRequest {
	const blocksAhead = 3
	c := chains[0]
	sealed := (number(time.Now().UnixMilli()) - s.genesisTimeMs - c.OffsetMs) / c.SlotMs
	waiting := s.add(s.compose(Request{Blocks: []BlockRange{{c.ChainID, sealed + blocksAhead}}}, chains))
	s.sendInBackground(ctx, waiting, s.gateway+rand.N(2))
	sleep(ctx, 50*time.Millisecond)
	s.extraFee = params.GWei
	higher := s.sign(chains)
	s.extraFee = 0
	s.locked(func() {
		s.recording.Replacements = append(s.recording.Replacements, Replacement{waiting.index, higher.index})
	})
	return higher
}

// checkReplacements checks that a request which has lost its nonces to an honored one is told so, and gets no promise.
func (j *judge) checkReplacements() {
	replaced := 0
	for _, r := range j.Replacements {
		waiting, higher := j.requests[r.Waiting], j.requests[r.Higher]
		if waiting.receipt != nil {
			least := j.Requests[r.Waiting].Blocks[0].Min
			j.expect(replacedOnce, waiting.receipt.Promise.Legs[0].BlockNumber >= least && higher.verdict != "honored",
				"request %d for block %d has %+v, and its replacement is %q", r.Waiting, least, waiting.receipt.Promise, higher.verdict)
		}
		if waiting.verdict == "honored" {
			j.expect(replacedOnce, higher.receipt == nil, "request %d was honored, and its replacement has a promise", r.Waiting)
		}
		for _, call := range waiting.calls {
			if call.Method == methodPromise && call.isDecided() && higher.verdict == "honored" && call.Answered.After(higher.sent) {
				replaced++
				j.expect(replacedOnce, call.outcome() == "nonce_too_low" || call.Answered.Before(higher.received),
					"request %d was replaced at %s, and got %s", r.Waiting, timeOfDay(higher.received), call.outcome())
			}
		}
	}
	if len(j.Replacements) > 0 {
		j.expect(replacedOnce, replaced > 0, "none of %d waiting requests was replaced", len(j.Replacements))
		j.addFigure("%d of %d waiting requests were replaced", replaced, len(j.Replacements))
	}
}

// A withdrawal is an amount that the ledger must credit in a settlement block.
type withdrawal struct {
	settlementBlock number
	amount          *big.Int
}

// findWithdrawals works out when each withdrawal is due: once its block is final, and its promise is in the record.
// Every reading of the ledger is then checked against that.
func (j *judge) findWithdrawals() {
	j.withdrawals = map[common.Address][]withdrawal{}
	for _, h := range j.promised {
		for _, tx := range h.txs {
			if at, isIncluded := j.included[tx.Hash()]; isIncluded && *tx.To() == depositVault {
				recorded, _ := j.recordedIn(h.receipt.Promise.Sequence) // checkVerdicts requires that it is.
				due := max(recorded, j.finalizedIn[blockID{at.ChainID, at.BlockNumber}])
				j.withdrawals[h.sender] = append(j.withdrawals[h.sender], withdrawal{due, tx.Value()})
			}
		}
	}
}

// checkOpenPromises checks that a list of open promises has each earlier receipt of its sender, unless a settlement
// block had judged that by the answer. It may have nothing that differs from a receipt, and must be in order.
func (j *judge) checkOpenPromises() {
	bySender, hashes := map[common.Address][]*requestHistory{}, map[common.Hash]common.Hash{}
	for _, h := range j.promised {
		bySender[h.sender], hashes[h.id] = append(bySender[h.sender], h), h.promiseHash
	}
	for _, asking := range j.requests {
		for _, call := range asking.calls {
			if call.Method != methodOpen || !call.isDecided() {
				continue
			}
			var page struct{ Receipts []Receipt }
			err := json.Unmarshal(call.Result, &page)
			j.expect(openPromises, err == nil, "the open promises of %s got %s: %v", asking.sender, call.outcome(), err)
			var listed []number
			for _, r := range page.Receipts {
				hash, err := j.Network.verify(&r)
				held, isHeld := hashes[r.Promise.RequestID]
				isNext := len(listed) == 0 || r.Promise.Sequence > listed[len(listed)-1]
				j.expect(openPromises, err == nil && isNext && (!isHeld || held == hash), "%+v is listed after %v: %v", r.Promise, listed, err)
				listed = append(listed, r.Promise.Sequence)
			}
			for _, h := range bySender[asking.sender] {
				isOpen := h.received.Before(call.Sent) && !j.wasMadeBy(h.due, call.Answered)
				if isOpen {
					j.expect(openPromises, slices.Contains(listed, h.receipt.Promise.Sequence), "promise %d was open at %s, and %s listed %v",
						h.receipt.Promise.Sequence, timeOfDay(call.Answered), call.URL, listed)
				}
			}
		}
	}
}

// wasMadeBy reports whether the recording has a settlement block, with a time that is no later than t.
func (j *judge) wasMadeBy(block number, t time.Time) bool {
	if len(j.settlementBlocks) == 0 {
		return false
	}
	i := block - j.settlementBlocks[0].Number
	return i < number(len(j.settlementBlocks)) && int64(j.settlementBlocks[i].TimeMs) <= t.UnixMilli()
}
