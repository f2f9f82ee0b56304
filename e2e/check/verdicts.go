package main

import (
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// A ruling is one mention of a promise in the oracles' lists. It has no breach if the promise was honored.
type ruling struct {
	block  number
	breach *Breach
}

func (t *trial) checkVerdicts() {
	lists := longest(t, oraclesAgree, t.Verdicts)
	rulings, broken := t.rulings(lists), map[string]map[string]int{}
	for _, s := range t.promised {
		p := &s.receipt.Promise
		due, missed := t.dueAndMissed(s)
		found := rulings[p.Sequence]
		if !t.expect(keptOrPaid, len(found) == 1 && found[0].block == due, "promise %d was due at block %d, and has the verdicts %v", p.Sequence, due, found) {
			continue
		}
		b := found[0].breach
		right := b == nil && missed == nil || b != nil && missed != nil && slices.Equal(b.MissedLegs, missed)
		if t.expect(keptOrPaid, right, "promise %d missed the legs %v, and its breach is %+v", p.Sequence, missed, b) && b != nil {
			t.expect(paidOnce, b.PromiseHash == s.hash && b.Beneficiary == s.sender && b.Paid.ToInt().Cmp(p.Penalty.ToInt()) == 0, "%+v was paid as %+v", p, b)
			second := clock(s.held.Truncate(time.Second))
			if broken[second] == nil {
				broken[second] = map[string]int{}
			}
			broken[second][t.chains[p.Legs[missed[0]].ChainID].Name]++
		}
		t.checkBinding(s, missed)
		t.checkQueries(s, missed)
	}
	for _, second := range slices.Sorted(maps.Keys(broken)) {
		t.figure("%s: promises of this second that broke, by the first chain missed: %v", second, broken[second])
	}
	t.figure("%d promises", len(t.promised))
	t.checkLedger(lists)
}

// rulings finds the mentions of the clients' sequence numbers.
func (t *trial) rulings(lists []Verdicts) map[number][]ruling {
	found := map[number][]ruling{}
	sequence := func(i int) number { return t.promised[i].receipt.Promise.Sequence }
	for _, v := range lists {
		for _, span := range v.Honored {
			i := sort.Search(len(t.promised), func(i int) bool { return sequence(i) >= span[0] })
			for ; i < len(t.promised) && sequence(i) < span[0]+span[1]; i++ {
				found[sequence(i)] = append(found[sequence(i)], ruling{v.SettlementBlock, nil})
			}
		}
		for _, b := range v.Broken {
			found[b.Sequence] = append(found[b.Sequence], ruling{v.SettlementBlock, &b})
		}
	}
	return found
}

// dueAndMissed works out a verdict from the blocks alone.
func (t *trial) dueAndMissed(s *story) (due number, missed []number) {
	p := &s.receipt.Promise
	for i, leg := range p.Legs {
		final, read := t.final[Place{leg.ChainID, leg.BlockNumber, 0}]
		if !read || final > p.Deadline {
			final, read = p.Deadline, false
		}
		if due = max(due, final); !read || t.landed[leg.TxHash] != leg.Place {
			missed = append(missed, number(i))
		}
	}
	i := sort.Search(len(t.history), func(i int) bool { return t.history[i].FirstSequence+t.history[i].StatementCount > p.Sequence })
	if t.expect(keptOrPaid, i < len(t.history), "promise %d was never recorded", p.Sequence) {
		due = max(due, t.history[i].Number)
	}
	return due, missed
}

// checkQueries needs a verdict by the promise's hash, which shows that the record holds this very promise.
func (t *trial) checkQueries(s *story, missed []number) {
	status, paid, reached := "honored", new(big.Int), false
	if missed != nil {
		status, paid = "broken", s.receipt.Promise.Penalty.ToInt()
	}
	for _, call := range s.calls {
		var v Verdict
		if call.Method == askVerdict && json.Unmarshal(call.Result, &v) == nil && v.reached() {
			reached = true
			t.expect(keptOrPaid, v.Status == status && v.Paid.ToInt().Cmp(paid) == 0 && slices.Equal(v.MissedLegs, missed), "request %d is %s, but %s says %s", s.index, status, call.URL, call.Result)
		}
	}
	t.expect(keptOrPaid, reached, "no oracle gave a verdict on the hash of promise %d", s.receipt.Promise.Sequence)
}

// checkLedger covers all clients' promises. It assumes that nobody moves collateral or reports a conflict.
func (t *trial) checkLedger(lists []Verdicts) {
	owed, paidBy, paid, count := sums[common.Address]{}, map[number]*big.Int{}, new(big.Int), 0
	for _, v := range lists {
		for _, b := range v.Broken {
			owed.add(b.Beneficiary, b.Paid.ToInt())
			paid = new(big.Int).Add(paid, b.Paid.ToInt())
		}
		paidBy[v.SettlementBlock], count = paid, count+len(v.Broken)
	}
	t.figure("%d promises of all clients broke, and %v wei were paid", count, paid)
	t.expect(evidence, len(t.Payments) > 0 && len(t.Collateral) > 0, "the ledger was not read")
	for _, p := range t.Payments {
		t.expect(paidOnce, owed.equal(p.Address, p.Paid.ToInt()), "%+v, but the breaches come to %v", p, owed[p.Address])
	}
	var units *big.Int
	for _, c := range t.Collateral {
		if paidBy[c.SettlementBlock] == nil {
			continue
		}
		total := new(big.Int).Add(c.Escrow.ToInt(), c.Bond.ToInt())
		if total.Add(total, c.Burned.ToInt()).Add(total, paidBy[c.SettlementBlock]); units == nil {
			units = total
		}
		backed := c.Reserved.ToInt().Cmp(c.Escrow.ToInt()) <= 0 && c.Debt.ToInt().Sign() == 0 && c.Unbacked.ToInt().Sign() == 0
		t.expect(conserved, backed && total.Cmp(units) == 0, "%+v and the payments come to %v, and at first to %v", c, total, units)
	}
}
