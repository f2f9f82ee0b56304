package main

import (
	"encoding/json"
	"math/big"
	"slices"
	"time"
)

// checkAnswers verifies each receipt of a request, and holds every later answer against the first.
func (t *trial) checkAnswers(s *story) {
	for _, call := range s.calls {
		if call.Method != askPromise && call.Method != askReceipt {
			continue
		}
		remembered := call.Answered.Sub(s.sent) < memory
		if call.outcome() != "receipt" {
			denied := call.Result != nil || call.Refusal != nil && !call.Refusal.passing()
			if s.receipt != nil && call.Sent.After(s.held) && remembered {
				t.expect(samePromise, !denied, "request %d, promised at %s, got %s from %s at %s", s.index, clock(s.held), call.outcome(), call.Method, clock(call.Answered))
			}
			continue
		}
		r := new(Receipt)
		if err := json.Unmarshal(call.Result, r); !t.expect(validReceipts, err == nil, "request %d: %v", s.index, err) {
			continue
		}
		hash, err := t.Network.verify(r)
		if !t.expect(validReceipts, err == nil && t.fits(r, s), "request %d got %s: %v", s.index, call.Result, err) {
			continue
		}
		if s.receipt == nil {
			s.receipt, s.hash, s.held = r, hash, call.Answered
		} else if remembered {
			same := hash == s.hash && r.Batch == s.receipt.Batch && slices.Equal(r.Proof, s.receipt.Proof)
			t.expect(samePromise, same, "request %d got %+v and then %+v", s.index, s.receipt, r)
		}
	}
}

func (t *trial) fits(r *Receipt, s *story) bool {
	p, penalty, last := &r.Promise, new(big.Int), map[number]Place{}
	if p.RequestID != s.id || p.Beneficiary != s.sender || len(p.Legs) != len(s.txs) {
		return false
	}
	for i, leg := range p.Legs {
		before, again := last[leg.ChainID]
		before.Position++
		if leg.TxHash != s.txs[i].Hash() || leg.ChainID != s.account(i).chainID || again && leg.Place != before {
			return false
		}
		last[leg.ChainID] = leg.Place
		penalty.Add(penalty, t.fee(s.txs[i]))
	}
	if penalty.Mul(penalty, t.Network.PenaltyMultiple.ToInt()).Cmp(t.Network.MaxPenalty.ToInt()) > 0 {
		penalty = t.Network.MaxPenalty.ToInt()
	}
	return penalty.Cmp(p.Penalty.ToInt()) == 0
}

func (t *trial) checkOrder() {
	last, owners := map[number]Place{}, map[Place]int{}
	var lastSent time.Time
	for i, s := range t.promised {
		p := &s.receipt.Promise
		if i > 0 {
			before := t.promised[i-1].receipt
			t.expect(givenOnce, before.Promise.Sequence != p.Sequence, "sequence number %d", p.Sequence)
			t.expect(promiseOrder, before.Batch.Epoch <= s.receipt.Batch.Epoch, "the epoch falls at promise %d", p.Sequence)
		}
		t.expect(promiseOrder, !s.held.Before(lastSent), "promise %d was held before an earlier one was asked for", p.Sequence)
		if s.sent.After(lastSent) {
			lastSent = s.sent
		}
		for _, leg := range p.Legs {
			owner, taken := owners[leg.Place]
			t.expect(givenOnce, !taken, "requests %d and %d have %v", owner, s.index, leg.Place)
			before := last[leg.ChainID]
			rises := leg.BlockNumber > before.BlockNumber || leg.BlockNumber == before.BlockNumber && leg.Position > before.Position
			t.expect(promiseOrder, rises, "promise %d has %v after %v", p.Sequence, leg.Place, before)
			last[leg.ChainID], owners[leg.Place] = leg.Place, s.index
		}
	}
}

// checkGaps counts new promises only: a repeat does not show that the network can promise.
func (t *trial) checkGaps() {
	const notable, allowed = 250 * time.Millisecond, 3 * time.Second
	times := []time.Time{t.Start, t.End}
	for _, s := range t.promised {
		if s.held.Before(t.End) {
			times = append(times, s.held)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	long := 0
	for i, from := range times[:len(times)-1] {
		gap := times[i+1].Sub(from)
		if gap > notable {
			t.figure("%s: no new promise for %d ms", clock(from), gap.Milliseconds())
		}
		if gap > allowed {
			long++
		}
	}
	t.expect(shortGaps, long <= t.Outages, "%d gaps were longer, with %d outages", long, t.Outages)
}

// checkNonces bounds each nonce that a node has named. A leg that landed counts from when its receipt was held, and
// no leg counts before it was sent, or if it was refused.
func (t *trial) checkNonces() {
	type leg struct {
		*story
		next   number
		landed bool
	}
	legs := map[account][]leg{}
	for _, s := range t.stories {
		for i, tx := range s.txs {
			_, landed := t.landed[tx.Hash()]
			legs[s.account(i)] = append(legs[s.account(i)], leg{s, number(tx.Nonce() + 1), landed})
		}
	}
	for _, s := range t.stories {
		for _, call := range s.calls {
			a, named, ok := nonceIn(s, call)
			if !ok {
				continue
			}
			var least, most number
			for _, l := range legs[a] {
				if l.landed && l.receipt != nil && l.held.Before(call.Sent) {
					least = max(least, l.next)
				}
				if l.inDoubt && l.sent.Before(call.Answered) || l.story == s && call.Method == askPromise && l.next == named {
					most = max(most, l.next) // A refusal also counts the earlier legs of its own bundle.
				}
			}
			t.expect(pendingNonce, least <= named && named <= most, "%s named nonce %d for %v at %s, not %d to %d", call.Method, named, a, clock(call.Answered), least, most)
		}
	}
}

func nonceIn(s *story, call Call) (a account, nonce number, ok bool) {
	if call.Refusal != nil {
		d := call.Refusal.Data
		return account{s.sender, d.ChainID}, d.ExpectedNonce, d.Reason == "nonce_too_low" || d.Reason == "nonce_too_high"
	}
	ok = call.Method == askNonce && json.Unmarshal(call.Result, &nonce) == nil
	return s.account(0), nonce, ok
}
