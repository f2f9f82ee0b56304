package main

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"math/big"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// A listedVerdict is one mention of a promise in the oracles' block verdicts.
type listedVerdict struct {
	settlementBlock number
	broken          *BrokenPromise // is nil if the promise was honored
}

// checkVerdicts checks that the oracles agree (G34). It then works out each promise's verdict from the blocks alone,
// and checks that the oracles gave that verdict once, in the right settlement block, and paid the whole penalty (G1,
// G2).
func (j *judge) checkVerdicts() {
	blocks := checkPrefixes(j, oraclesAgree, j.Verdicts)
	listed := j.verdictsBySequence(blocks)
	brokenBySecond := map[string]map[string]int{} // The keys are a time of day and a chain's name.
	for _, h := range j.promised {
		p := &h.receipt.Promise
		due, missed := j.expectedVerdict(h)
		h.verdict, h.due = "honored", due
		if missed != nil {
			h.verdict = "broken"
		}
		found := listed[p.Sequence]
		isListedWhenDue := len(found) == 1 && found[0].settlementBlock == due
		j.expect(rightVerdicts, isListedWhenDue,
			"promise %d was due at block %d, and has the verdicts %v", p.Sequence, due, found)
		if !isListedWhenDue {
			continue
		}
		broken := found[0].broken
		isRightlyHonored := broken == nil && missed == nil
		isRightlyBroken := broken != nil && missed != nil && slices.Equal(broken.MissedLegs, missed)
		j.expect(rightVerdicts, isRightlyHonored || isRightlyBroken,
			"promise %d missed the legs %v, and the oracles list it as %+v", p.Sequence, missed, broken)
		if isRightlyBroken {
			isPaidToHolder := broken.PromiseHash == h.promiseHash && broken.Beneficiary == j.beneficiary(h)
			isPaidInFull := broken.Paid.ToInt().Cmp(p.Penalty.ToInt()) == 0
			j.expect(paidOnce, isPaidToHolder && isPaidInFull, "%+v was paid as %+v", p, broken)

			second := timeOfDay(h.received.Truncate(time.Second))
			if brokenBySecond[second] == nil {
				brokenBySecond[second] = map[string]int{}
			}
			firstMissed := p.Legs[missed[0]]
			brokenBySecond[second][j.chains[firstMissed.ChainID].Name]++
		}
		j.checkSequencerFaults(h, missed)
		j.checkVerdictQueries(h, missed)
	}
	for _, second := range slices.Sorted(maps.Keys(brokenBySecond)) {
		j.addFigure("%s: promises of this second that broke, by the first chain missed: %v",
			second, brokenBySecond[second])
	}
	j.addFigure("%d promises", len(j.promised))
	j.checkLedger(blocks)
}

// verdictsBySequence finds every mention of the recorder's promises in the block verdicts, by sequence number. The
// result also holds the broken promises of other clients.
func (j *judge) verdictsBySequence(blocks []BlockVerdicts) map[number][]listedVerdict {
	found := map[number][]listedVerdict{}
	sequence := func(i int) number { return j.promised[i].receipt.Promise.Sequence }
	for _, block := range blocks {
		for _, span := range block.Honored {
			first, count := span[0], span[1]
			start := sort.Search(len(j.promised), func(i int) bool { return sequence(i) >= first })
			for i := start; i < len(j.promised) && sequence(i) < first+count; i++ {
				found[sequence(i)] = append(found[sequence(i)], listedVerdict{block.SettlementBlock, nil})
			}
		}
		for _, broken := range block.Broken {
			found[broken.Sequence] = append(found[broken.Sequence], listedVerdict{block.SettlementBlock, &broken})
		}
	}
	return found
}

// expectedVerdict returns the settlement block in which a promise must be judged, and the indexes of its missed legs.
// A leg is decided when its block becomes final, or else at the deadline. The promise is due when every leg is decided
// and its statement is in the record.
func (j *judge) expectedVerdict(h *requestHistory) (due number, missed []number) {
	p := &h.receipt.Promise
	for i, leg := range p.Legs {
		finalizedIn, isFinal := j.finalizedIn[blockID{leg.ChainID, leg.BlockNumber}]
		isFinalInTime := isFinal && finalizedIn <= p.Deadline
		if isFinalInTime {
			due = max(due, finalizedIn)
		} else {
			due = max(due, p.Deadline)
		}
		if !isFinalInTime || j.included[leg.TxHash] != leg.Location {
			missed = append(missed, number(i))
		}
	}
	recorded, isInRecord := j.recordedIn(p.Sequence)
	j.expect(rightVerdicts, isInRecord, "promise %d is not in the record", p.Sequence)
	return max(due, recorded), missed
}

// recordedIn returns the settlement block that has a promise's statement.
func (j *judge) recordedIn(sequence number) (_ number, isInRecord bool) {
	i := sort.Search(len(j.settlementBlocks), func(i int) bool {
		return j.settlementBlocks[i].FirstSequence+j.settlementBlocks[i].StatementCount > sequence
	})
	if i == len(j.settlementBlocks) {
		return 0, false
	}
	return j.settlementBlocks[i].Number, true
}

// checkVerdictQueries checks the answers of keelhaul_getVerdict, and requires at least one final answer. That method
// takes the promise's hash, so its answer shows that the record holds this very promise under the sequence number.
func (j *judge) checkVerdictQueries(h *requestHistory, missed []number) {
	wantPaid := new(big.Int)
	if missed != nil {
		wantPaid = h.receipt.Promise.Penalty.ToInt()
	}
	hasFinalAnswer := false
	for _, call := range h.calls {
		if call.Method != methodVerdict {
			continue
		}
		var v Verdict
		if err := json.Unmarshal(call.Result, &v); err != nil || !v.isFinal() {
			continue
		}
		hasFinalAnswer = true
		isRight := v.Status == h.verdict && v.Paid.ToInt().Cmp(wantPaid) == 0 && slices.Equal(v.MissedLegs, missed)
		j.expect(rightVerdicts, isRight,
			"request %d is %s, but %s answered %s", h.index, h.verdict, call.URL, call.Result)
	}
	j.expect(rightVerdicts, hasFinalAnswer,
		"no oracle gave a verdict on the hash of promise %d", h.receipt.Promise.Sequence)
}

// creditsUpTo returns the sum of the penalties that were listed for an address, and of its withdrawals, up to a settlement block.
func (j *judge) creditsUpTo(address common.Address, block number) *big.Int {
	sum := new(big.Int)
	for _, v := range j.penalties[address] {
		if v.settlementBlock <= block {
			sum.Add(sum, v.broken.Paid.ToInt())
		}
	}
	for _, w := range j.withdrawals[address] {
		if w.settlementBlock <= block {
			sum.Add(sum, w.amount)
		}
	}
	return sum
}

// checkLedger checks each sender's balance against the penalties that were listed for it (G1). It also checks that the
// escrow, the bond, the burned amount and all clients' penalties keep the same total, and that the escrow covers what
// is reserved (G36). It assumes that nobody moves collateral or reports a conflict during the run.
func (j *judge) checkLedger(blocks []BlockVerdicts) {
	j.penalties = map[common.Address][]listedVerdict{}
	paidUpTo := map[number]*big.Int{} // holds the sum of all penalties up to each settlement block
	paid := new(big.Int)
	brokenCount := 0
	for _, block := range blocks {
		for _, broken := range block.Broken {
			verdict := listedVerdict{block.SettlementBlock, &broken}
			j.penalties[broken.Beneficiary] = append(j.penalties[broken.Beneficiary], verdict)
			paid = new(big.Int).Add(paid, broken.Paid.ToInt())
		}
		paidUpTo[block.SettlementBlock] = paid
		brokenCount += len(block.Broken)
	}
	j.addFigure("%d promises of all clients broke, and %v wei were paid", brokenCount, paid)
	j.expect(completeRecording, len(j.Payments) > 0 && len(j.Collateral) > 0, "the ledger was not read")
	paidOut := map[common.Address]*big.Int{} // checkLedgerAccounts compares these last readings with the credits.
	for _, ledger := range j.Ledger {
		paidOut[ledger.Address] = ledger.PaidOut.ToInt()
	}
	for _, p := range j.Payments {
		owed := j.creditsUpTo(p.Address, math.MaxUint64)
		owed.Sub(owed, cmp.Or(paidOut[p.Address], common.Big0))
		j.expect(paidOnce, owed.Cmp(p.Paid.ToInt()) == 0, "%+v, but the credits less the payouts come to %v", p, owed)
		if withdrawals := j.withdrawals[p.Address]; len(withdrawals) > 0 {
			j.expect(withdrawnOnce, owed.Cmp(p.Paid.ToInt()) == 0, "%+v after %d withdrawals", p, len(withdrawals))
		}
	}
	var firstTotal *big.Int
	for _, c := range j.Collateral {
		if paidUpTo[c.SettlementBlock] == nil {
			continue // The recording ended before the verdicts of this block were read.
		}
		total := new(big.Int).Add(c.Escrow.ToInt(), c.Bond.ToInt())
		total.Add(total, c.Burned.ToInt())
		total.Add(total, paidUpTo[c.SettlementBlock])
		if firstTotal == nil {
			firstTotal = total
		}
		isCovered := c.Reserved.ToInt().Cmp(c.Escrow.ToInt()) <= 0
		owesNothing := c.Debt.ToInt().Sign() == 0 && c.Unbacked.ToInt().Sign() == 0
		j.expect(conserved, isCovered && owesNothing && total.Cmp(firstTotal) == 0,
			"%+v and the payments come to %v, and at first to %v", c, total, firstTotal)
	}
}
