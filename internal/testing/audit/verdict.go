package audit

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/history"
)

// checkVerdict works out the verdict that a promise was owed, and checks the oracle's verdict against it (G1, G2).
func (a *auditor) checkVerdict(r *history.Request, outcomes []legOutcome) {
	receipt := r.Receipt
	a.Epochs[receipt.Epoch] = true
	height, broken := a.record.verdict(receipt)
	if height == never {
		a.violate(JudgedOnce, "promise %d, with deadline %d, has no verdict", receipt.Sequence, receipt.Deadline)
		return
	}
	if broken == nil {
		a.Own.Honored++
	} else {
		a.checkPayment(r, broken, height)
	}
	var missedLegs []uint64
	var due uint64
	for i, f := range outcomes {
		inTime := f.finalAt <= receipt.Deadline
		if inTime && f.inclusion == unknown {
			a.violate(Evidence, "promise %d cannot be checked without %s block %d",
				receipt.Sequence, a.Genesis.Chains[r.Legs[i].Chain].Name, r.Legs[i].Block)
			return
		}
		if !inTime || f.inclusion == missed {
			missedLegs = append(missedLegs, uint64(i))
		}
		due = max(due, min(f.finalAt, receipt.Deadline))
	}
	switch {
	case broken == nil && missedLegs != nil:
		a.violate(RightVerdict, "promise %d was judged honored, but legs %v missed", receipt.Sequence, missedLegs)
	case broken != nil && !slices.Equal(broken.MissedLegs, missedLegs):
		a.violate(RightVerdict, "promise %d was judged broken for legs %v, but legs %v missed",
			receipt.Sequence, broken.MissedLegs, missedLegs)
	case broken != nil && missedLegs == nil:
		a.violate(RightVerdict, "promise %d was judged broken, but no leg missed", receipt.Sequence)
	case height < due:
		a.violate(RightVerdict,
			"promise %d was judged in settlement block %d, before its outcome was known in block %d",
			receipt.Sequence, height, due)
	}
	if broken != nil && missedLegs != nil {
		a.noteMiss(r, missedLegs, height)
	}
}

// checkPayment checks that a broken verdict is about the client's promise and pays its whole penalty (G1).
func (a *auditor) checkPayment(r *history.Request, broken *history.Broken, height uint64) {
	receipt := r.Receipt
	a.Own.Broken++
	a.Own.Paid.Add(&a.Own.Paid, &broken.Paid)
	if broken.PromiseHash != r.PromiseHash(a.Genesis) {
		a.violate(RightVerdict, "settlement block %d judged another promise %d than the client holds",
			height, receipt.Sequence)
	}
	if broken.Paid != receipt.Penalty || broken.Beneficiary != receipt.Beneficiary {
		a.violate(PaidInFull, "promise %d owed %s to %s, and paid %s to %s",
			receipt.Sequence, receipt.Penalty.Dec(), receipt.Beneficiary, broken.Paid.Dec(), broken.Beneficiary)
	}
}

// noteMiss adds a broken promise to the result's statistics of missed legs and of waits for payment.
func (a *auditor) noteMiss(r *history.Request, missedLegs []uint64, height uint64) {
	block := a.record.summary(height)
	longest := uint64(0)
	for _, i := range missedLegs {
		leg := &r.Legs[i]
		miss := Miss{int(leg.Chain), int(r.Scheduled.Duration() / time.Second)}
		if a.Misses[miss] == 0 || r.Done() < a.FirstReceipt[miss] {
			a.FirstReceipt[miss] = r.Done()
		}
		a.Misses[miss]++
		if block != nil {
			waitMs := uint64(a.At(block.timeMs).Since(a.Seal(leg)).Duration().Milliseconds())
			longest = max(longest, waitMs)
			a.PaidWithin[miss] = max(a.PaidWithin[miss], waitMs)
		}
	}
	if block != nil {
		a.ToPayment[longest]++
	}
}
