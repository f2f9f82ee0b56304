package main

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

const (
	earlyIsFinal   rule = "an early result is the final one, unless an earlier leg was lost (G60)"
	resultsStream  rule = "the stream has each final result once, and takes back only what has changed (G60)"
	triedSucceeds  rule = "a request with mustSucceed succeeds, unless an earlier leg was lost, or with true was sent at the same time (G61)"
	revertIsTrue   rule = "would_revert is said only of a leg that fails on a promised state (G61)"
	evmLeavesTrace rule = "a refusal on an EVM chain leaves no trace, and a repeat keeps its promise (G6, G10)"
)

// An evmJudge judges one chain of an EVMRecording.
type evmJudge struct {
	*findings
	*EVMChain
	landed map[common.Hash]Location
	// lost has the legs that a receipt or the stream has shown at a place which they have missed.
	lost []Location
	// firstSent and received have, for each count, when the request that made it was first sent, and when it first had its receipt.
	firstSent, received map[int64]time.Time
}

// An earlyReceipt is a receipt with its results.
type earlyReceipt struct {
	Receipt
	Results []*Result
}

func judgeEVM(r *EVMRecording) *findings {
	f := newFindings()
	outcomes := map[string]int{}
	for _, request := range r.Requests {
		for _, call := range request.Calls {
			outcomes[call.outcome()]++
		}
	}
	f.addFigure("%d requests had the answers %v", len(r.Requests), outcomes)
	for _, c := range r.Chains {
		j := &evmJudge{findings: &f, EVMChain: c, landed: map[common.Hash]Location{}, firstSent: map[int64]time.Time{}}
		j.received = map[int64]time.Time{}
		j.index(r.Requests)
		j.checkStream()
		for _, request := range r.Requests {
			j.checkRequest(request)
		}
	}
	for _, needed := range []rule{earlyIsFinal, resultsStream, triedSucceeds, revertIsTrue, evmLeavesTrace} {
		f.expect(completeRecording, f.tested[needed] > 0, "nothing has tested that %s", needed)
	}
	return &f
}

// finalAt returns the final receipt at a place, if that is of the transaction with a hash.
func (j *evmJudge) finalAt(at Location, hash common.Hash) *Result {
	if place, hasLanded := j.landed[hash]; !hasLanded || place != at {
		return nil
	}
	return &j.Blocks[at.BlockNumber-j.First][at.Position]
}

func (j *evmJudge) isRead(block number) bool { return block < j.First+number(len(j.Blocks)) }

func (j *evmJudge) index(requests []*EVMRequest) {
	for i, receipts := range j.Blocks {
		for position, receipt := range receipts {
			j.landed[receipt.TransactionHash] = Location{j.ChainID, j.First + number(i), number(position)}
		}
	}
	note := func(at Location, hash common.Hash) {
		if at.ChainID == j.ChainID && j.isRead(at.BlockNumber) && j.finalAt(at, hash) == nil && !slices.Contains(j.lost, at) {
			j.lost = append(j.lost, at)
		}
	}
	for _, request := range requests {
		for _, call := range request.Calls {
			for _, leg := range receiptOf(&call).Promise.Legs {
				note(leg.Location, leg.TxHash)
			}
		}
		for _, tx := range request.Txs {
			hash := crypto.Keccak256Hash(tx)
			count := j.countIn(j.finalAt(j.landed[hash], hash))
			j.firstSent[count] = request.Calls[0].Sent
			if i := slices.IndexFunc(request.Calls, func(c Call) bool { return c.Result != nil }); i >= 0 {
				j.received[count] = request.Calls[i].Answered
			}
		}
	}
	for _, update := range j.Updates {
		for _, streamed := range update.Results {
			note(streamed.location(j.ChainID), streamed.TxHash)
		}
	}
}

func receiptOf(call *Call) (receipt earlyReceipt) {
	_ = json.Unmarshal(call.Result, &receipt) // A call without a receipt has no legs.
	return receipt
}

func (s *StreamedResult) location(chainID number) Location {
	return Location{chainID, s.BlockNumber, s.Position}
}

func compareLocations(a, b Location) int {
	return cmp.Or(cmp.Compare(a.BlockNumber, b.BlockNumber), cmp.Compare(a.Position, b.Position))
}

// isExcused reports whether a leg before a place was lost, in a block that the stream had not called final by a time.
func (j *evmJudge) isExcused(at Location, by time.Time) bool {
	var final number
	for _, update := range j.Updates {
		if update.Received.Before(by) {
			final = max(final, update.FinalBlock)
		}
	}
	return slices.ContainsFunc(j.lost, func(lost Location) bool { return lost.BlockNumber > final && compareLocations(lost, at) < 0 })
}

func isSameResult(early, final *Result) bool {
	if early == nil || final == nil {
		return false
	}
	named := *early
	named.TransactionHash = final.TransactionHash
	return reflect.DeepEqual(&named, final)
}

// filler is the sender of the transactions that fill void positions, which the stream leaves out.
var filler = common.HexToAddress("0x007919681dE02B090436736c68335d904D9295B2")

// checkStream replays the updates as a subscriber would, and compares what is left with the final blocks.
func (j *evmJudge) checkStream() {
	var kept []StreamedResult
	var final number
	removals := 0
	for _, update := range j.Updates {
		if from := update.RemovedFrom; from != 0 {
			removals++
			j.expect(resultsStream, from > final, "block %d of %s is taken back after block %d was final", from, j.Name, final)
			j.expect(resultsStream, j.isExcused(Location{BlockNumber: from + 1}, update.Received),
				"block %d of %s is taken back, although no leg was lost", from, j.Name)
			kept = slices.DeleteFunc(kept, func(s StreamedResult) bool { return s.BlockNumber >= from })
		}
		for _, streamed := range update.Results {
			isNext := len(kept) == 0 || compareLocations(kept[len(kept)-1].location(0), streamed.location(0)) < 0
			j.expect(resultsStream, isNext && streamed.BlockNumber > final, "%+v comes out of order on %s", streamed, j.Name)
			kept = append(kept, streamed)
		}
		final = max(final, update.FinalBlock)
	}
	kept = slices.DeleteFunc(kept, func(s StreamedResult) bool { return !j.isRead(s.BlockNumber) })
	for _, streamed := range kept {
		receipt := j.finalAt(streamed.location(j.ChainID), streamed.TxHash)
		j.expect(resultsStream, isSameResult(streamed.Result, receipt), "%s has streamed %+v with %+v, and ends with %+v", j.Name, streamed, streamed.Result, receipt)
	}
	legs := len(slices.DeleteFunc(slices.Concat(j.Blocks...), func(r Result) bool { return r.From == filler }))
	j.expect(resultsStream, legs == len(kept) && j.isRead(j.First) && !j.isRead(final+1), "%s has streamed %d of its %d results", j.Name, len(kept), legs)
	j.addFigure("%s has %d results; %d legs were lost, and the stream took results back %d times", j.Name, legs, len(j.lost), removals)
}

func (j *evmJudge) checkRequest(request *EVMRequest) {
	var first *earlyReceipt
	mayBeAdmitted := false
	for _, call := range request.Calls {
		receipt := receiptOf(&call)
		mayBeAdmitted = mayBeAdmitted || call.Refusal == nil || call.outcome() == "outcome_unknown"
		if first != nil && call.isDecided() {
			j.expect(evmLeavesTrace, reflect.DeepEqual(receipt.Promise, first.Promise), "the repeat of %+v got %s", first.Promise, call.outcome())
		} else if call.Result != nil {
			first = &receipt
		}
		for i, leg := range receipt.Promise.Legs {
			final := j.finalAt(leg.Location, leg.TxHash)
			if final == nil {
				continue
			}
			if i < len(receipt.Results) && receipt.Results[i] != nil {
				j.expect(earlyIsFinal, isSameResult(receipt.Results[i], final) || j.isExcused(leg.Location, call.Sent),
					"%+v had %+v, and ends with %+v", leg, receipt.Results[i], final)
			}
			if sent := request.Calls[0].Sent; request.MustSucceed != nil {
				// With true, a leg may be beaten by one that had no receipt yet when it was sent.
				count, _ := j.fatalCount(request, i)
				promised, wasReceived := j.received[count]
				_, wasReached := j.firstSent[count]
				wasRaced := request.MustSucceed == true && count > 0 && wasReached && (!wasReceived || !promised.Before(sent))
				j.expect(triedSucceeds, final.Status == 1 || wasRaced || j.isExcused(leg.Location, sent), "%+v has reverted", leg)
			}
		}
		if call.outcome() == "would_revert" {
			j.checkRevert(request, &call)
		}
	}
	for _, tx := range request.Txs {
		if place, hasLanded := j.landed[crypto.Keccak256Hash(tx)]; !mayBeAdmitted {
			j.expect(evmLeavesTrace, !hasLanded, "a request that was only refused is at %+v", place)
		}
	}
}

// fatalCount returns the lowest count at which a leg reverts, given the request's earlier legs. It is noLimit for a leg that never does, and
// for one of another chain, which isOwn then tells.
func (j *evmJudge) fatalCount(request *EVMRequest, leg int) (count int64, isOwn bool) {
	var earlier int64
	for i, raw := range request.Txs {
		var tx types.Transaction
		isOwn = tx.UnmarshalBinary(raw) == nil && number(tx.ChainId().Uint64()) == j.ChainID
		switch isCall := isOwn && *tx.To() == j.Counter; {
		case i == leg && isCall:
			return common.Hash(tx.Data()).Big().Int64() + 1 - earlier, true
		case i == leg:
			return noLimit, isOwn
		case isCall:
			earlier++
		}
	}
	return noLimit, true
}

// checkRevert checks that the count had passed the limit of the leg that a refusal names.
func (j *evmJudge) checkRevert(request *EVMRequest, call *Call) {
	if count, isOwn := j.fatalCount(request, int(call.Refusal.Data.Leg)); isOwn {
		sent, wasReached := j.firstSent[count]
		isTrue := count <= 0 || wasReached && sent.Before(call.Answered) || j.isExcused(Location{BlockNumber: noLimit}, call.Sent)
		j.expect(revertIsTrue, isTrue && request.MustSucceed != nil, "at %s, %s had not counted to %d", timeOfDay(call.Answered), j.Name, count)
	}
}
