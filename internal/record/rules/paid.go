package rules

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/record"
)

// A paidList has the verdict of each promise and split of this network that was paid under release 6. It is a part of the
// cashbook, so whoever has a payment also knows what it was for. A predecessor's promises are in OldPayments.
type paidList struct {
	verdicts []record.Verdict // only ever appended to
	index    map[common.Hash]int
}

func newPaidList(verdicts []record.Verdict) (l paidList) {
	l.index = make(map[common.Hash]int, len(verdicts))
	for _, v := range verdicts {
		l.add(v)
	}
	return l
}

func (l *paidList) add(v record.Verdict) {
	l.index[v.PromiseHash], l.verdicts = len(l.verdicts), append(l.verdicts, v)
}

// startPaidList begins the list, with the earlier payments that the state still knows.
func (s *State) startPaidList() {
	s.PaidFrom = s.Height + 1
	for _, t := range s.Tracked {
		if t.Issuer == thisNetwork && t.Verdict.Missed != 0 {
			s.notePaid(t.Verdict)
		}
	}
	if s.Splits != nil {
		for _, p := range s.Splits.Paid {
			s.notePaid(p.verdict())
		}
	}
}

// notePaid lists the payment of one of this network's promises or splits.
func (s *State) notePaid(v record.Verdict) {
	if s.PaidFrom > 0 {
		s.paid.add(v)
	}
}

// PaidSince returns the first block whose payments PaidVerdict knows all, or 0 before release 6.
func (s *State) PaidSince() uint64 { return s.PaidFrom }

// PaidVerdict returns the verdict of a promise that is known to be paid. A split goes by its ID.
func (s *State) PaidVerdict(hash common.Hash) (v record.Verdict, isPaid bool) {
	if i, isListed := s.paid.index[hash]; isListed {
		return s.paid.verdicts[i], true
	}
	v = s.oldVerdicts[hash]
	return v, v.Missed != 0
}

// PaidInAll returns what a judged promise has been paid by now. Beside its outcome's payment, that counts the splits of its legs,
// what a predecessor's lost blocks have paid, and the repayments of its debt.
func (s *State) PaidInAll(o *record.PromiseOutcome) uint256.Int {
	v, isListed := s.PaidVerdict(o.PromiseHash)
	if o.Missed == 0 || !isListed {
		return o.Paid
	}
	return above(v.Penalty, s.Ledger.Owed(o.PromiseHash))
}

func (p *paidSplit) verdict() record.Verdict {
	return record.Verdict{PromiseHash: p.ID, Penalty: p.Penalty, JudgedAt: p.Height, Missed: p.Missed}
}
