// Package audit checks the history of a run against the guarantees in docs/guarantees.md. The audit is a pure function
// of the history, and shares no judging code with the nodes: it works out each verdict again from receipts and blocks.
//
// Memory is bounded by the number of accounts and by a window of time, plus one bit for each promise. Receipts wait
// until no lower sequence number can still arrive, and are then judged in order of sequence number. Positions on every
// chain rise with the sequence number, so blocks and verdicts are each read once, in step with the receipts.
//
// Other clients may have used the network, so a sequence number, position or payment that the history does not explain
// is no violation. Missing evidence is a violation: a run that could not be checked is not clean.
//
// result.go lists the rules, and audit.go holds the main loop. chain.go checks positions and blocks, nonces.go nonces,
// record.go the settlement blocks, verdict.go verdicts, ledger.go balances and collateral, service.go gaps in service,
// and observations.go what single nodes reported.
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
	// reorderWindow is how long after a receipt a lower sequence number, or a duplicate, can still reach a client. The
	// last term allows for clocks that differ between load generators.
	reorderWindow = history.Time((history.Timeout + history.MaxEcho + 3*time.Second) / time.Microsecond)
	// catchUpInterval is how much of the run's time passes between two calls of catchUp.
	catchUpInterval = reorderWindow / 4
)

// An auditor holds the state of one audit.
type auditor struct {
	*history.Run
	*Result
	record  *record
	chains  []*chain
	nonces  *nonces
	service service

	waiting       []*history.Request                   // receipts that are not yet judged
	last          *history.Request                     // the receipt judged last
	forbidden     map[common.Hash]forbiddenTx          // transactions that must not be included
	beneficiaries map[common.Address]beneficiaryTotals // the addresses whose balance was read
}

// A forbiddenTx holds when a transaction's request ended, and the rule that the transaction's inclusion would violate.
type forbiddenTx struct {
	since history.Time
	rule  Rule
}

// Check audits h, and consumes its streams, except for Usage.
func Check(h *history.History) *Result {
	a := &auditor{Run: &h.Run, Result: newResult(), forbidden: map[common.Hash]forbiddenTx{}}
	a.nonces = newNonces(a)
	a.readBalances(h.Balances)
	a.record = newRecord(a, h.Settlement)
	for i, blocks := range h.Blocks {
		a.chains = append(a.chains, newChain(a, i, blocks))
	}
	observations := slices.Collect(h.Observations)
	a.service = newService(a, observations)

	var judgedAt history.Time
	for r := range h.Requests {
		a.service.note(r)
		a.addRequest(r)
		if now := r.Done(); now > judgedAt+catchUpInterval {
			a.catchUp(now)
			judgedAt = now
		}
	}
	a.judgeWaiting(^history.Time(0))
	for _, c := range a.chains {
		c.advance(^promise.BlockNumber(0))
	}
	a.record.readThrough(^uint64(0))
	a.service.endGap(a.service.latest)
	a.checkObservations(observations)
	a.checkLedger(h.Collateral)
	return a.Result
}

// addRequest checks the answer to a request, and queues a receipt to be judged later.
func (a *auditor) addRequest(r *history.Request) {
	switch {
	case r.Outcome == history.Promised:
		a.waiting = append(a.waiting, r)
	case r.Outcome == history.Garbled:
		a.violate(ValidAnswers, "%s: %s", describe(r), r.Problem)
		a.nonces.noteUnknownOutcome(r)
	case r.Refusal == refusal.BundleRequired && r.Kind != workload.Hijack:
		a.violate(ValidAnswers, "%s is whole, and got bundle_required", describe(r))
	case r.Kind == workload.Duplicate:
		// A duplicate may be refused as overloaded or unavailable, but the book must not decide it again.
		code := r.Refusal.Code()
		neverDecided := code == refusal.Overloaded.Code() || code == refusal.Unavailable.Code()
		if r.Outcome == history.Refused && !neverDecided {
			a.violate(SamePromise, "%s was promised, and then refused with %s", describe(r), r.Refusal.String())
		}
	case r.Kind.MustBeRefused():
		a.forbid(r, r.Legs, NoiseRefused)
	case r.Outcome == history.Refused && r.Attempts == 1:
		a.forbid(r, r.Legs, RefusalLeavesNoTrace)
	default: // A refusal speaks of its own attempt only, so an earlier one may have been admitted.
		a.nonces.noteUnknownOutcome(r)
	}
}

// forbid records legs of r whose inclusion would violate rule.
func (a *auditor) forbid(r *history.Request, legs []history.Leg, rule Rule) {
	for i := range legs {
		a.forbidden[legs[i].Hash] = forbiddenTx{r.Done(), rule}
	}
}

// catchUp judges the receipts that are older than reorderWindow, and finishes the blocks that are older than two such
// windows. After four windows it forgets a forbidden transaction, which no unread block can then contain.
func (a *auditor) catchUp(now history.Time) {
	a.judgeWaiting(now.Since(reorderWindow))
	for i, c := range a.chains {
		c.advance(a.Genesis.BlockAt(i, a.StartMs+now.Since(2*reorderWindow).Duration().Milliseconds()))
	}
	for tx, forbidden := range a.forbidden {
		if now.Since(forbidden.since) > 4*reorderWindow {
			delete(a.forbidden, tx)
		}
	}
}

// judgeWaiting judges the waiting receipts in order of sequence number, up to the last one that a client held before
// the given time.
func (a *auditor) judgeWaiting(before history.Time) {
	slices.SortFunc(a.waiting, func(x, y *history.Request) int {
		return cmp.Or(cmp.Compare(x.Receipt.Sequence, y.Receipt.Sequence), cmp.Compare(x.Kind, y.Kind))
	})
	ready := len(a.waiting)
	for ready > 0 && a.waiting[ready-1].Done() >= before {
		ready--
	}
	for _, r := range a.waiting[:ready] {
		if a.isNext(r) {
			a.judge(r)
			a.last = r
		}
	}
	a.waiting = slices.Delete(a.waiting, 0, ready)
}

// isNext reports whether r holds a new promise that follows the last one judged. It checks G4 and G6.
func (a *auditor) isNext(r *history.Request) bool {
	sequence := r.Receipt.Sequence
	repeated := a.last != nil && sequence == a.last.Receipt.Sequence
	switch {
	case repeated && *r.Receipt == *a.last.Receipt && slices.Equal(r.Legs, a.last.Legs):
	// The same request got the same promise again, which has been judged already.
	case r.Kind == workload.Duplicate:
		a.violate(SamePromise, "%s got promise %d, which is not what the same request got before",
			describe(r), sequence)
	case repeated:
		a.violate(UniqueSequence, "sequence %d was given to both %s and %s", sequence, describe(a.last), describe(r))
	case a.last != nil && sequence < a.last.Receipt.Sequence:
		a.violate(UniqueSequence, "sequence %d was given out long after %d", sequence, a.last.Receipt.Sequence)
	default:
		return true
	}
	return false
}

// judge checks one promise against its blocks and its verdict.
func (a *auditor) judge(r *history.Request) {
	if a.last != nil && r.Receipt.Epoch < a.last.Receipt.Epoch {
		a.violate(RisingEpochs, "promise %d has epoch %d, after epoch %d",
			r.Receipt.Sequence, r.Receipt.Epoch, a.last.Receipt.Epoch)
	}
	if r.Kind.MustBeRefused() {
		a.violate(NoiseRefused, "%s got promise %d", describe(r), r.Receipt.Sequence)
	}
	a.noteOwnAccount(r.Receipt.Beneficiary)
	a.record.readThrough(r.Receipt.Deadline)
	outcomes := make([]legOutcome, len(r.Legs))
	for i := range r.Legs {
		outcomes[i] = a.chains[r.Legs[i].Chain].checkPosition(r, &r.Legs[i])
		a.nonces.checkLeg(r, &r.Legs[i], outcomes[i].inclusion)
	}
	a.checkVerdict(r, outcomes)
}

func describe(r *history.Request) string {
	return fmt.Sprintf("the %s request of account %d at %.3f s", r.Kind, r.Sender, r.Scheduled.Duration().Seconds())
}
