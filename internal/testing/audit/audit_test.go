package audit

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// A plantedFault tampers with the promises before the chains see them, with the blocks before they are final, or with
// the finished history. The audit must report a violation of rule, or no violation if rule is empty.
type plantedFault struct {
	name                      string
	rule                      Rule
	promises, blocks, history func(*world)
}

// check builds a world in three steps, applies the fault's edit after each step, and audits the world's history.
func (p plantedFault) check() *Result {
	w := new(world)
	steps := []func(*world){(*world).promise, p.promises, (*world).seal, p.blocks, (*world).settle, p.history}
	for _, step := range steps {
		if step != nil {
			step(w)
		}
	}
	return Check(w.history())
}

func TestAnHonestRunIsCleanAndCounted(t *testing.T) {
	r := plantedFault{}.check()
	if v := r.Violations(); v == nil || len(v) > 0 {
		t.Fatalf("violations: %#v", v)
	}
	want := Verdicts{Honored: promised - 2, Broken: 1, Paid: uint256.Int{penalty}}
	if r.Own != want || r.All.Honored != 2*(promised-1) {
		t.Errorf("own verdicts are %+v, want %+v; all are %+v", r.Own, want, r.All)
	}
	missesMatch := maps.Equal(r.Misses, map[Miss]int{{Chain: 1, Second: 50}: 1})
	if !missesMatch || !maps.Equal(r.ToPayment, map[uint64]int{1000: 1}) || len(r.Epochs) != 3 {
		t.Errorf("misses %v, times to payment %v, epochs %v", r.Misses, r.ToPayment, r.Epochs)
	}
	if at := r.FirstReceipt[Miss{Chain: 1, Second: 50}].Duration(); at.Truncate(time.Second) != 50*time.Second {
		t.Errorf("the broken promise's receipt is dated %v", at)
	}
}

func TestAChainThatMakesEtherIsCaught(t *testing.T) {
	w := new(world)
	w.promise()
	w.seal()
	w.settle()
	h := w.history()
	h.Supplies = []history.Supply{
		{Node: "ferrow", Gain: uint256.NewInt(7), PaidIn: uint256.NewInt(7)},
		{Node: "quay", Gain: uint256.NewInt(8), PaidIn: uint256.NewInt(7)},
	}
	if v := Check(h).Violations(); len(v) != 1 || !strings.HasPrefix(v[0], string(ChainsConserve)) {
		t.Errorf("the violations are %q", v)
	}
}

func TestPlantedViolationsAreCaught(t *testing.T) {
	all := slices.Concat(answerPlants, positionPlants, noncePlants, verdictPlants, recordPlants, servicePlants)
	for _, p := range all {
		t.Run(p.name, func(t *testing.T) {
			r := p.check()
			falseAlarm := p.rule == "" && len(r.Counts) > 0
			overlooked := p.rule != "" && r.Counts[p.rule] == 0
			if falseAlarm || overlooked {
				t.Errorf("want a violation of %q, got:\n%s", p.rule, strings.Join(r.Violations(), "\n"))
			}
		})
	}
}

func TestAFloodOfViolationsIsSummedUp(t *testing.T) {
	r := plantedFault{history: func(w *world) { w.settlement = w.settlement[:2] }}.check()
	if v := r.Violations(); len(v) > 3*(examples+1) || !slices.Contains(v, string(JudgedOnce)+": 1494 more") {
		t.Errorf("violations:\n%s", strings.Join(v, "\n"))
	}
}

// insertTx appends a transaction hash to a block.
func insertTx(w *world, chain, block int, tx common.Hash) {
	w.blocks[chain][block].Hashes = append(w.blocks[chain][block].Hashes, tx)
}

// changeGasLimit gives the first chain one limit up to block 10, and another after it.
func changeGasLimit(w *world, before, after uint64) {
	w.Genesis.Chains[0].Earlier = []genesis.Period{{Last: 10, GasLimit: before}}
	w.Genesis.Chains[0].GasLimit = after
}

var answerPlants = []plantedFault{
	{name: "a forged receipt", rule: ValidAnswers, history: func(w *world) { w.promises[7].Outcome = history.Garbled }},
	{name: "a chain that does not add up its accounts", rule: ChainsConserve, history: func(w *world) {
		w.SuppliesError = "unavailable"
	}},
	{name: "a duplicate with a new sequence", rule: SamePromise, history: func(w *world) {
		w.duplicate.Receipt.Sequence += 11
	}},
	{name: "a duplicate with a new position", rule: SamePromise, history: func(w *world) {
		w.duplicate.Legs[0].Position++
	}},
	{name: "a duplicate with a new epoch", rule: SamePromise, history: func(w *world) { w.duplicate.Receipt.Epoch++ }},
	{name: "a duplicate judged afresh", rule: SamePromise, history: func(w *world) {
		w.duplicate.Outcome, w.duplicate.Refusal = history.Refused, refusal.NonceTooLow
	}},
	{name: "a hijack admitted", rule: NoiseRefused, history: func(w *world) { w.promises[9].Kind = workload.Hijack }},
	{name: "a whole bundle called split", rule: ValidAnswers, history: func(w *world) { w.noise.Refusal = refusal.BundleRequired }},
	{name: "a duplicate turned away", history: func(w *world) {
		w.duplicate.Outcome, w.duplicate.Refusal = history.Refused, refusal.Overloaded
	}},
	{name: "a sequence given twice", rule: UniqueSequence, promises: func(w *world) {
		w.promises[8].Receipt.Sequence -= 2
	}},
	{name: "a sequence given again much later", rule: UniqueSequence, history: func(w *world) {
		w.promises[1400].Receipt.Sequence = 3
	}},
	{name: "a falling epoch", rule: RisingEpochs, promises: func(w *world) { w.promises[900].Receipt.Epoch-- }},
	{name: "a promised overspend", rule: NoiseRefused, promises: func(w *world) {
		w.promises[9].Kind = workload.Overspend
	}},
	{name: "a promised invalid request", rule: NoiseRefused, promises: func(w *world) {
		w.promises[9].Kind = workload.Invalid
	}},
	{name: "a promised conflict", rule: NoiseRefused, promises: func(w *world) {
		w.promises[1499].Kind = workload.Conflict
		w.promises[1499].Legs[0].Nonce--
	}},
	{name: "a conflict with a leg that missed", promises: func(w *world) {
		w.promises[brokenIndex+100].Kind = workload.Conflict
	}},
	{name: "noise that is included", rule: NoiseRefused, blocks: func(w *world) { insertTx(w, 0, 12, w.noise.Legs[0].Hash) }},
	{name: "a refused request that is included", rule: RefusalLeavesNoTrace, blocks: func(w *world) {
		insertTx(w, 0, 18, w.refused.Legs[0].Hash)
	}},
	{name: "a refused resend that is included", blocks: func(w *world) {
		w.refused.Attempts = 2
		insertTx(w, 0, 12, w.refused.Legs[0].Hash)
	}},
}

var positionPlants = []plantedFault{
	{name: "a position given twice", rule: UniquePosition, promises: func(w *world) {
		w.promises[9].Legs[0].Position--
	}},
	{name: "a position taken by another transaction", rule: UniquePosition, blocks: func(w *world) {
		w.blocks[0][5].Hashes[3] = hashOf("stranger")
	}},
	{name: "positions swapped", rule: PromiseOrder, promises: func(w *world) {
		w.promises[8].Legs[0].Position++
		w.promises[9].Legs[0].Position--
	}},
	{name: "a closed block reopened", rule: PromiseOrder, promises: func(w *world) {
		leg := &w.promises[21].Legs[0]
		leg.Block, leg.Position = leg.Block-1, 20
	}},
	{name: "too much gas promised", rule: Capacity, history: func(w *world) {
		w.promises[9].Legs[0].Gas = gasLimit - 19*30_000 + 1
	}},
	{name: "gas promised to the limit", promises: func(w *world) { w.promises[9].Legs[0].Gas = gasLimit - 19*30_000 }},
	{name: "too much gas used", rule: Capacity, blocks: func(w *world) {
		w.blocks[1][lastBlock].Header.GasUsed = gasLimit + 1
	}},
	{name: "too much gas promised under a lowered limit", rule: Capacity, promises: func(w *world) {
		changeGasLimit(w, 2*gasLimit, gasLimit)
		w.promises[229].Legs[0].Gas = gasLimit / 2
	}},
	{name: "a full block promised just before the limit was lowered", promises: func(w *world) {
		changeGasLimit(w, 2*gasLimit, gasLimit)
		w.promises[189].Legs[0].Gas = gasLimit / 2
	}},
	{name: "too much gas promised before the limit was raised", rule: Capacity, promises: func(w *world) {
		changeGasLimit(w, gasLimit, 2*gasLimit)
		w.promises[9].Legs[0].Gas = gasLimit / 2
	}},
	{name: "too much gas used under a lowered limit", rule: Capacity,
		promises: func(w *world) { changeGasLimit(w, 2*gasLimit, gasLimit) },
		blocks:   func(w *world) { w.blocks[0][lastBlock].Header.GasUsed = gasLimit + 1 },
	},
	{name: "too many bytes", rule: Capacity, promises: func(w *world) {
		w.promises[9].Legs[0].Bytes = gasLimit/100 - 19*200 + 1
	}},
	{name: "one recipient takes a block", rule: RecipientShare, promises: func(w *world) {
		for _, r := range w.promises[:17] {
			r.Legs[0].Recipient = 0
		}
	}},
	{name: "a missed leg carried over", rule: NoCarryOver, blocks: func(w *world) {
		insertTx(w, 1, brokenIndex/20+3, hashOf(brokenIndex, 1))
	}},
}

// behindTheGap replaces promise i with one for the broken promise's sender. Its only leg is on chain 1, and has the
// nonce after that of the missed leg.
func behindTheGap(w *world, i int) {
	r := w.promises[i]
	leg := w.promises[brokenIndex].Legs[1]
	leg.Nonce = leg.Nonce + 1
	leg.Hash = hashOf("behind")
	leg.Block = r.Legs[0].Block
	leg.Position = 5
	w.promises[i] = &history.Request{
		Scheduled: r.Scheduled,
		Attempts:  1,
		Outcome:   history.Promised,
		Legs:      []history.Leg{leg},
		Receipt:   r.Receipt,
	}
	r.Receipt.Beneficiary = w.promises[brokenIndex].Receipt.Beneficiary
	for later := i + senders; later < promised; later += senders {
		w.promises[later].Legs[0].Nonce--
	}
	w.dropped[leg.Hash] = true
}

var noncePlants = []plantedFault{
	{name: "a nonce skipped", rule: ContiguousNonces, promises: func(w *world) { w.promises[1499].Legs[0].Nonce++ }},
	{name: "a nonce repeated", rule: ContiguousNonces, promises: func(w *world) { w.promises[1499].Legs[0].Nonce-- }},
	{name: "a leg that is included behind a gap", rule: ContiguousNonces, promises: func(w *world) {
		behindTheGap(w, brokenIndex+19)
		delete(w.dropped, hashOf("behind"))
	}},
	{name: "a leg promised before the gap was known", promises: func(w *world) { behindTheGap(w, brokenIndex+19) }},
	{name: "a leg promised after the gap was known", rule: NoSurePenalty, promises: func(w *world) {
		behindTheGap(w, brokenIndex+59)
	}},
}

// finalAt moves the finality of chain 1's last full block, whose promises have their deadline at 2*lastBlock+28.
func finalAt(w *world, height int) {
	from := w.settlement[2*lastBlock-1]
	to := w.settlement[height]
	to.Final = append(to.Final, from.Final[1])
	from.Final = from.Final[:1]
	last := w.settlement[min(height, 2*lastBlock+28)]
	last.Honored = from.Honored
	from.Honored = nil
}

var verdictPlants = []plantedFault{
	{name: "no verdict", rule: JudgedOnce, history: func(w *world) { w.removeVerdict(40) }},
	{name: "a verdict repeated much later", rule: JudgedOnce, history: func(w *world) {
		w.settlement[140].Broken = []history.Broken{*w.payment()}
	}},
	{name: "a verdict after the deadline", history: func(w *world) {
		w.settlement[90].Honored = []history.Range{w.removeVerdict(40)}
	}},
	{name: "a verdict before finality", rule: RightVerdict, history: func(w *world) {
		w.settlement[8].Honored = []history.Range{w.removeVerdict(40)}
	}},
	{name: "a miss judged honored", rule: RightVerdict, history: func(w *world) {
		at := w.judgedIn(w.promises[brokenIndex])
		at.Honored = append(at.Honored, history.Range{First: w.payment().Sequence, Count: 1})
		at.Broken = nil
	}},
	{name: "a kept promise judged broken", rule: RightVerdict, history: func(w *world) {
		r := w.promises[40]
		w.judgedIn(r).Broken = []history.Broken{{
			Sequence:    w.removeVerdict(40).First,
			PromiseHash: r.PromiseHash(w.Genesis),
			Beneficiary: r.Receipt.Beneficiary,
			Paid:        r.Receipt.Penalty,
		}}
	}},
	{name: "a block final at the deadline", history: func(w *world) { finalAt(w, 2*lastBlock+28) }},
	{name: "a block final too late", rule: RightVerdict, history: func(w *world) { finalAt(w, 2*lastBlock+29) }},
	{name: "the wrong leg blamed", rule: RightVerdict, history: func(w *world) {
		w.payment().MissedLegs = []uint64{0}
	}},
	{name: "another promise judged", rule: RightVerdict, history: func(w *world) { w.payment().PromiseHash[0]++ }},
	{name: "a short payment", rule: PaidInFull, history: func(w *world) {
		w.payment().Paid[0]--
		w.balances[0].Paid[0]--
	}},
	{name: "the wrong beneficiary paid", rule: PaidInFull, history: func(w *world) {
		w.payment().Beneficiary = w.balances[1].Address
		w.balances[0].Paid, w.balances[1].Paid = w.balances[1].Paid, w.balances[0].Paid
	}},
	{name: "a payment never credited", rule: PaidInFull, history: func(w *world) { w.balances[0].Paid.Clear() }},
	{name: "a payment credited twice", rule: PaidInFull, history: func(w *world) { w.balances[0].Paid[0] *= 2 }},
}

var recordPlants = []plantedFault{
	{name: "units from nowhere", rule: Conservation, history: func(w *world) {
		w.collateral[1].Escrow = w.collateral[0].Escrow
	}},
	{name: "more reserved than there is", rule: Conservation, history: func(w *world) {
		w.collateral[1].Reserved = w.collateral[0].Escrow
	}},
	{name: "a block's content changed", rule: Finality, history: func(w *world) { insertTx(w, 0, 9, hashOf("late")) }},
	{name: "a chain that forked", rule: Finality, blocks: func(w *world) {
		w.blocks[0][9].Header.ParentHash = hashOf("fork")
	}},
	{name: "a chain at odds with settlement", rule: Finality, history: func(w *world) {
		w.settlement[9].Final[0].Hash[0]++
	}},
	{name: "a block final twice", rule: Finality, history: func(w *world) {
		w.settlement[10].Final = w.settlement[9].Final
	}},
	{name: "a final block that changed later", rule: Finality, history: func(w *world) { w.observations[1].Hash[0]++ }},
	{name: "settlement forked", rule: Finality, history: func(w *world) { w.settlement[9].ParentHash[0]++ }},
	{name: "an oracle with another digest", rule: OraclesAgree, history: func(w *world) {
		w.observations[0].Hash[0]++
	}},
	{name: "a lookup with another verdict", rule: OraclesAgree, history: func(w *world) {
		w.judgedIn(w.promises[brokenIndex]).Lookups[0].Status = "honored"
	}},
	{name: "a block not collected", rule: Evidence, history: func(w *world) {
		w.blocks[0] = slices.Delete(w.blocks[0], 9, 10)
	}},
	{name: "balances not read", rule: Evidence, history: func(w *world) { w.balances = nil }},
	{name: "collateral not read", rule: Evidence, history: func(w *world) { w.collateral = nil }},
}

// outage stalls service from 70 s to 78 s, and reports the majority as down from second from to second to.
func outage(w *world, from, to history.Time) {
	w.stall(700, 8*second)
	for ; from <= to; from++ {
		w.observations = append(w.observations, &history.Observation{Subject: history.Outage, At: from * second})
	}
}

// diskStall is like outage, but reports that the sequencers' disks were stalled.
func diskStall(w *world, from, to history.Time) {
	before := len(w.observations)
	outage(w, from, to)
	for _, observation := range w.observations[before:] {
		observation.Subject = history.Stall
	}
}

// refuseInGap holds the receipts up for 5 s, and has a valid request refused in the middle of that time.
func refuseInGap(w *world, reason refusal.Reason) {
	w.stall(700, 5*second)
	w.refused.Scheduled, w.refused.Refusal = w.promises[700].Scheduled+5*second/2, reason
}

var servicePlants = []plantedFault{
	{name: "a short gap", history: func(w *world) { w.stall(700, 29*second/10) }},
	{name: "a long gap", rule: FailoverGap, history: func(w *world) { w.stall(700, 31*second/10) }},
	{name: "a long gap without a majority", history: func(w *world) { outage(w, 71, 76) }},
	{name: "a long gap once the majority is back", rule: FailoverGap, history: func(w *world) { outage(w, 71, 74) }},
	{name: "a long gap before the majority is lost", rule: FailoverGap, history: func(w *world) { outage(w, 74, 77) }},
	{name: "a long gap with full blocks", history: func(w *world) { refuseInGap(w, refusal.BlockFull) }},
	{name: "a long gap with full account tables", rule: FailoverGap, history: func(w *world) {
		refuseInGap(w, refusal.AccountLimit)
	}},
	{name: "a second's gap after a stall", history: func(w *world) { diskStall(w, 71, 77) }},
	{name: "a longer gap after a stall", rule: FailoverGap, history: func(w *world) { diskStall(w, 71, 76) }},
	{name: "service that never resumes", rule: FailoverGap, history: func(w *world) {
		for i := 1450; i < promised; i++ {
			w.hidden[i] = true
		}
	}},
}
