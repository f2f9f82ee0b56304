package main

import (
	"encoding/json"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
)

// checkAnswers verifies each receipt for a request (G7), and checks every later answer against the first receipt (G6).
// It stores that first receipt in the request's history.
func (j *judge) checkAnswers(h *requestHistory) {
	for _, call := range h.calls {
		if !call.asksForReceipt() {
			continue
		}
		isInRepeatWindow := call.Answered.Sub(h.sent) < repeatWindow
		if call.outcome() != outcomeReceipt {
			// A null result or a lasting refusal denies that the promise exists. Silence and temporary refusals do not.
			if h.receipt != nil && call.Sent.After(h.received) && isInRepeatWindow {
				j.expect(samePromise, !call.isDecided(), "request %d, promised at %s, got %s from %s at %s",
					h.index, timeOfDay(h.received), call.outcome(), call.Method, timeOfDay(call.Answered))
			}
			continue
		}
		r := new(Receipt)
		err := json.Unmarshal(call.Result, r)
		j.expect(validReceipts, err == nil, "request %d: %v", h.index, err)
		if err != nil {
			continue
		}
		hash, err := j.Network.verify(r)
		isValid := err == nil && j.matchesRequest(r, h) && (call.BundleHash == nil || *call.BundleHash == h.id)
		j.expect(validReceipts, isValid, "request %d got %s: %v", h.index, call.Result, err)
		if !isValid {
			continue
		}
		if h.delivered.IsZero() && call.Method == methodPromise && j.Requests[h.index].WaitFor == "delivered" {
			h.delivered = call.Answered
		}
		if h.receipt == nil {
			h.receipt = r
			h.promiseHash = hash
			h.received = call.Answered
		} else if isInRepeatWindow {
			isSame := hash == h.promiseHash && r.Batch == h.receipt.Batch && slices.Equal(r.Proof, h.receipt.Proof)
			j.expect(samePromise, isSame, "request %d got %+v and then %+v", h.index, h.receipt, r)
		}
	}
}

// matchesRequest reports whether a receipt promises exactly the request's transactions, to its beneficiary, with the
// penalty that it names or the formula gives. A bundle's legs on one chain must have consecutive positions in one block.
func (j *judge) matchesRequest(r *Receipt, h *requestHistory) bool {
	p := &r.Promise
	if p.RequestID != h.id || p.Beneficiary != j.beneficiary(h) || len(p.Legs) != len(h.txs) {
		return false
	}
	fees := new(big.Int)
	lastOnChain := map[number]Location{}
	for i, leg := range p.Legs {
		if leg.TxHash != h.txs[i].Hash() || leg.ChainID != h.account(i).chainID {
			return false
		}
		next, hasEarlierLeg := lastOnChain[leg.ChainID]
		next.Position++
		if hasEarlierLeg && leg.Location != next {
			return false
		}
		lastOnChain[leg.ChainID] = leg.Location
		fees.Add(fees, j.fee(h.txs[i]))
	}
	penalty := new(big.Int).Mul(fees, j.Network.PenaltyMultiple.ToInt())
	if penalty.Cmp(j.Network.MaxPenalty.ToInt()) > 0 {
		penalty = j.Network.MaxPenalty.ToInt()
	}
	if named := j.Requests[h.index].Penalty; named != 0 {
		penalty = new(big.Int).SetUint64(uint64(named))
	}
	return penalty.Cmp(p.Penalty.ToInt()) == 0
}

// checkOrder goes through the promises by sequence number. No number and no position may repeat, and epochs may not
// fall (G4). Positions on each chain must rise (G3). No receipt may arrive before a request with a lower sequence
// number was first sent.
func (j *judge) checkOrder() {
	lastOnChain := map[number]Location{}
	owners := map[Location]int{} // The value is the index of a request.
	var lastSent time.Time
	for i, h := range j.promised {
		p := &h.receipt.Promise
		if i > 0 {
			previous := j.promised[i-1].receipt
			j.expect(givenOnce, previous.Promise.Sequence != p.Sequence, "sequence number %d", p.Sequence)
			j.expect(promiseOrder, previous.Batch.Epoch <= h.receipt.Batch.Epoch,
				"the epoch falls at promise %d", p.Sequence)
		}
		j.expect(promiseOrder, !h.received.Before(lastSent),
			"promise %d was received before an earlier one was requested", p.Sequence)
		if h.sent.After(lastSent) {
			lastSent = h.sent
		}
		for _, leg := range p.Legs {
			owner, isTaken := owners[leg.Location]
			j.expect(givenOnce, !isTaken, "requests %d and %d have %v", owner, h.index, leg.Location)
			last := lastOnChain[leg.ChainID]
			isInLaterBlock := leg.BlockNumber > last.BlockNumber
			isLaterInBlock := leg.BlockNumber == last.BlockNumber && leg.Position > last.Position
			j.expect(promiseOrder, isInLaterBlock || isLaterInBlock,
				"promise %d has %v after %v", p.Sequence, leg.Location, last)
			lastOnChain[leg.ChainID] = leg.Location
			owners[leg.Location] = h.index
		}
	}
}

// notableGap is the length above which a gap is listed in the findings. It is below every limit on gaps.
const notableGap = 250 * time.Millisecond

// checkGaps allows one gap of more than 3 s for each outage (G17). Only new promises end a gap, because the answer to a
// repeated request does not show that the network can promise.
func (j *judge) checkGaps() {
	const allowedGap = failoverGapMs * time.Millisecond
	times := []time.Time{j.Start, j.End}
	for _, h := range j.promised {
		if h.received.Before(j.End) {
			times = append(times, h.received)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	tooLong := 0
	for i, start := range times[:len(times)-1] {
		length := times[i+1].Sub(start)
		if length > notableGap {
			j.gaps = append(j.gaps, gap{start, length})
			j.addFigure("%s: no new promise for %d ms", timeOfDay(start), length.Milliseconds())
		}
		if length > allowedGap {
			tooLong++
		}
	}
	j.expect(shortGaps, tooLong <= j.Outages, "%d gaps were longer, with %d outages", tooLong, j.Outages)
}

// checkNonces checks each next nonce that a node reported against two bounds (G11). The nonce must count every included
// leg whose receipt had arrived before the question. It must count no leg that had not been sent yet, or was refused.
func (j *judge) checkNonces() {
	type leg struct {
		request    *requestHistory
		nextNonce  number // is the account's next nonce if this leg counts
		isIncluded bool
	}
	legs := map[account][]leg{}
	for _, h := range j.requests {
		for i, tx := range h.txs {
			_, isIncluded := j.included[tx.Hash()]
			legs[h.account(i)] = append(legs[h.account(i)], leg{h, number(tx.Nonce() + 1), isIncluded})
		}
	}
	for _, h := range j.requests {
		for _, call := range h.calls {
			if call.Refusal != nil && call.Refusal.isAboutNonce() && call.Refusal.Data.ExpectedNonce == nil {
				j.expect(pendingNonce, j.mayNotKnowNonce(h, call),
					"request %d got %s without a nonce at %s, in a calm network", h.index, call.outcome(), timeOfDay(call.Answered))
			}
			a, reported, ok := reportedNonce(h, call)
			if !ok {
				continue
			}
			var least, most number
			for _, l := range legs[a] {
				if l.isIncluded && l.request.receipt != nil && l.request.received.Before(call.Sent) {
					least = max(least, l.nextNonce)
				}
				if l.request.mayBeAdmitted && l.request.sent.Before(call.Answered) {
					most = max(most, l.nextNonce)
				}
			}
			j.expect(pendingNonce, least <= reported && reported <= most,
				"%s reported nonce %d for %v at %s, not %d to %d",
				call.Method, reported, a, timeOfDay(call.Answered), least, most)
		}
	}
}

// mayNotKnowNonce reports whether the recording shows a cause for a refusal without a nonce (G11): a gap or an undecided
// request around the call, or an earlier leg of its sender that has missed, or that lands only after its deadline and the call.
func (j *judge) mayNotKnowNonce(h *requestHistory, call Call) bool {
	const margin = failoverGapMs * time.Millisecond
	isAround := func(from, until time.Time) bool {
		return from.Before(call.Answered.Add(margin)) && until.After(call.Sent.Add(-margin))
	}
	hasMissed := func(earlier *requestHistory) bool {
		return earlier.sender == h.sender && earlier.sent.Before(call.Answered) && slices.ContainsFunc(earlier.txs, func(tx *types.Transaction) bool {
			at, isIncluded := j.included[tx.Hash()]
			final := j.finalizedIn[blockID{at.ChainID, at.BlockNumber}]
			isOverdue := final > earlier.receipt.Promise.Deadline && !j.wasMadeBy(final, call.Sent.Add(-margin))
			return !isIncluded || isOverdue
		})
	}
	return slices.ContainsFunc(j.gaps, func(g gap) bool { return isAround(g.start, g.start.Add(g.length)) }) ||
		slices.ContainsFunc(j.Calls, func(c Call) bool { return c.Method == methodPromise && !c.isDecided() && isAround(c.Sent, c.Answered) }) ||
		slices.ContainsFunc(j.promised, hasMissed)
}

// reportedNonce returns the next nonce that a call's answer states, if the answer is a pending nonce or a refusal for a
// wrong nonce.
func reportedNonce(h *requestHistory, call Call) (a account, nonce number, ok bool) {
	if call.Refusal != nil {
		data := call.Refusal.Data
		if data.ExpectedNonce == nil {
			return account{}, 0, false
		}
		return account{h.sender, data.ChainID}, *data.ExpectedNonce, call.Refusal.isAboutNonce()
	}
	if call.Method != methodNonce {
		return account{}, 0, false
	}
	err := json.Unmarshal(call.Result, &nonce)
	return h.account(0), nonce, err == nil
}
