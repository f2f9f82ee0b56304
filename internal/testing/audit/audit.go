// Package audit holds a history against everything that Keelhaul promises. It is a pure function of the history,
// and shares no judging code with the nodes: it works each verdict out afresh from receipts and blocks.
//
// Memory is bounded by the number of accounts and by a window of time, plus a bit for each promise. Receipts wait
// until no lower sequence number can still arrive, and are then judged in sequence. Since places on every chain
// rise with the sequence number, blocks and verdicts are each read once, in order, alongside.
//
// Other clients may have used the network, so a sequence number, position or payment that the history does not
// explain is no violation. Missing evidence is one: a run that could not be checked is not clean.
package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// window is how long after a receipt a lower sequence number, or a duplicate, can still reach a client.
	// The last term allows for clocks that differ between load generators.
	window = history.Time((history.Timeout + history.MaxEcho + 3*time.Second) / time.Microsecond)
	stride = window / 4
)

type auditor struct {
	*history.Run
	*Result
	record  *record
	chains  []*chain
	nonces  *nonces
	service service

	waiting []*history.Request           // receipts that are not yet judged
	last    *history.Request             // the receipt judged last
	barred  map[common.Hash]barredTx     // transactions that must not land
	owners  map[common.Address]ownership // of the addresses whose balance was read
}

type barredTx struct {
	since history.Time
	rule  Rule
}

// Check audits h, and consumes its streams, except for Usage.
func Check(h *history.History) *Result {
	a := &auditor{Run: &h.Run, Result: newResult(), barred: map[common.Hash]barredTx{}}
	a.nonces = newNonces(a)
	a.readBalances(h.Balances)
	a.record = newRecord(a, h.Settlement)
	for i, blocks := range h.Blocks {
		a.chains = append(a.chains, newChain(a, i, blocks))
	}
	sightings := slices.Collect(h.Sightings)
	a.service = newService(a, sightings)

	var judgedAt history.Time
	for r := range h.Requests {
		a.service.note(r)
		a.take(r)
		if now := r.Done(); now > judgedAt+stride {
			a.catchUp(now)
			judgedAt = now
		}
	}
	a.judgeWaiting(^history.Time(0))
	for _, c := range a.chains {
		c.advance(^promise.BlockNumber(0))
	}
	a.record.readThrough(^uint64(0))
	a.service.endStretch(a.service.latest)
	a.checkSightings(sightings)
	a.checkLedger(h.Collateral)
	return a.Result
}

// take deals with a request as it ends.
func (a *auditor) take(r *history.Request) {
	switch {
	case r.Outcome == history.Promised:
		a.waiting = append(a.waiting, r)
	case r.Outcome == history.Garbled:
		a.violate(ValidAnswers, "%s: %s", describe(r), r.Problem)
		a.nonces.doubt(r)
	case r.Kind == workload.Duplicate:
		// Being turned away at the door is allowed. Being judged afresh is not.
		if r.Outcome == history.Refused && r.Refusal.Code() != refusal.Overloaded.Code() && r.Refusal.Code() != refusal.Unavailable.Code() {
			a.violate(SamePromise, "%s was promised, and then refused with %s", describe(r), r.Refusal.String())
		}
	case r.Kind == workload.Overspend || r.Kind == workload.Invalid:
		a.bar(r, r.Legs, NoiseRefused)
	case r.Outcome == history.Refused && r.Attempts == 1:
		a.bar(r, r.Legs, RefusalLeavesNoTrace)
	default: // A refusal speaks of its own attempt only, so an earlier one may have been admitted.
		a.nonces.doubt(r)
	}
}

// bar notes legs of r that would violate rule by landing.
func (a *auditor) bar(r *history.Request, legs []history.Leg, rule Rule) {
	for i := range legs {
		a.barred[legs[i].Hash] = barredTx{r.Done(), rule}
	}
}

// catchUp judges what can be judged by now, and forgets what no block that is still to be read can contain.
func (a *auditor) catchUp(now history.Time) {
	a.judgeWaiting(now.Since(window))
	for i, c := range a.chains {
		c.advance(a.Genesis.BlockAt(i, a.StartMs+now.Since(2*window).Duration().Milliseconds()))
	}
	for tx, barred := range a.barred {
		if now.Since(barred.since) > 4*window {
			delete(a.barred, tx)
		}
	}
}

// judgeWaiting judges, in sequence, up to the last receipt that a client held before that time.
func (a *auditor) judgeWaiting(before history.Time) {
	slices.SortFunc(a.waiting, func(x, y *history.Request) int {
		return cmp.Or(cmp.Compare(x.Receipt.Sequence, y.Receipt.Sequence), cmp.Compare(x.Kind, y.Kind))
	})
	ripe := len(a.waiting)
	for ripe > 0 && a.waiting[ripe-1].Done() >= before {
		ripe--
	}
	for _, r := range a.waiting[:ripe] {
		if a.isNext(r) {
			a.judge(r)
			a.last = r
		}
	}
	a.waiting = slices.Delete(a.waiting, 0, ripe)
}

// isNext reports whether r holds a new promise, which follows the last one.
func (a *auditor) isNext(r *history.Request) bool {
	sequence := r.Receipt.Sequence
	repeated := a.last != nil && sequence == a.last.Receipt.Sequence
	switch {
	case repeated && *r.Receipt == *a.last.Receipt && slices.Equal(r.Legs, a.last.Legs):
	case r.Kind == workload.Duplicate:
		a.violate(SamePromise, "%s got promise %d, which is not what the same request got before", describe(r), sequence)
	case repeated:
		a.violate(UniqueSequence, "sequence %d was given to both %s and %s", sequence, describe(a.last), describe(r))
	case a.last != nil && sequence < a.last.Receipt.Sequence:
		a.violate(UniqueSequence, "sequence %d was given out long after %d", sequence, a.last.Receipt.Sequence)
	default:
		return true
	}
	return false
}

// judge follows one promise to its blocks and its verdict.
func (a *auditor) judge(r *history.Request) {
	if a.last != nil && r.Receipt.Epoch < a.last.Receipt.Epoch {
		a.violate(RisingEpochs, "promise %d has epoch %d, after epoch %d", r.Receipt.Sequence, r.Receipt.Epoch, a.last.Receipt.Epoch)
	}
	if r.Kind == workload.Overspend || r.Kind == workload.Invalid {
		a.violate(NoiseRefused, "%s got promise %d", describe(r), r.Receipt.Sequence)
	}
	a.noteOwner(r.Receipt.Beneficiary)
	a.record.readThrough(r.Receipt.Deadline)
	fates := make([]fate, len(r.Legs))
	for i := range r.Legs {
		fates[i] = a.chains[r.Legs[i].Chain].place(r, &r.Legs[i])
		a.nonces.follow(r, &r.Legs[i], fates[i].landing)
	}
	a.checkVerdict(r, fates)
}

func describe(r *history.Request) string {
	return fmt.Sprintf("the %s request of account %d at %.3f s", r.Kind, r.Sender, r.Scheduled.Duration().Seconds())
}
