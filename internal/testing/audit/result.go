package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

// A Rule is one property that the audit checks. Its text ends with the numbers of the guarantees in docs/guarantees.md
// that it checks. The message of a violation begins with that text.
type Rule string

// These are the rules of the audit.
const (
	// ValidAnswers checks G7: every receipt verifies offline, and has the right legs, beneficiary and penalty.
	ValidAnswers Rule = "every answer is a refusal or a valid receipt for its request (G7)"
	// SamePromise checks G6: a repeated request gets the promise that it got before.
	SamePromise Rule = "the same request gets the same promise (G6)"
	// UniqueSequence checks G4 for sequence numbers.
	UniqueSequence Rule = "no sequence number is given twice (G4)"
	// UniquePosition checks G4 for positions.
	UniquePosition Rule = "no position is given twice (G4)"
	// PromiseOrder checks G3: a later promise has a later block or position.
	PromiseOrder Rule = "positions on a chain rise with the sequence number (G3)"
	// RisingEpochs checks G4: an epoch that has ended admits no more promises.
	RisingEpochs Rule = "epochs never fall (G4)"
	// Capacity checks G9 for a block's gas and bytes.
	Capacity Rule = "no block is overbooked (G9)"
	// RecipientShare checks G9 for one recipient's share of a block's gas.
	RecipientShare Rule = "no recipient exceeds its share of a block (G9)"
	// NoiseRefused checks G9 for nonces and balances, and that an invalid transaction is never promised or included.
	NoiseRefused Rule = "conflicting, overspending and invalid requests are never promised (G9)"
	// RefusalLeavesNoTrace checks G10: no leg of a request whose only attempt was refused is included.
	RefusalLeavesNoTrace Rule = "a refused request is never included (G10)"
	// NoCarryOver checks G3: a leg is included only at its promised block and position.
	NoCarryOver Rule = "a leg that misses its position is dropped (G3)"
	// ContiguousNonces checks G9 and G3: no nonce is skipped or repeated, and no leg is included after a gap.
	ContiguousNonces Rule = "nonces are contiguous (G3, G9)"
	// NoSurePenalty checks G13: a sender gets no promise that is sure to break because an earlier leg missed.
	NoSurePenalty Rule = "a sender is refused after a missed leg (G13)"
	// JudgedOnce checks G1: every promise gets a verdict, and none gets two.
	JudgedOnce Rule = "every promise is judged exactly once (G1)"
	// RightVerdict checks G1 and G2: a promise is judged broken if and only if one of its legs missed.
	RightVerdict Rule = "verdicts are right (G1, G2)"
	// PaidInFull checks G1: the beneficiary of a broken promise receives the whole penalty, once.
	PaidInFull Rule = "a broken promise is paid in full (G1)"
	// Conservation checks G36: the ledger neither creates nor loses a wei, and reserves no more than the escrow.
	Conservation Rule = "units are conserved (G36)"
	// ChainsConserve checks G51 for simulated chains: their accounts gain exactly what the ledger pays out to them.
	ChainsConserve Rule = "a chain neither makes nor loses ether (G51)"
	// Finality checks G35: blocks build on each other, and the chains agree with the record.
	Finality Rule = "what is final never changes (G35)"
	// OraclesAgree checks G34: all oracles, and both ways of asking one, give the same verdicts.
	OraclesAgree Rule = "oracles agree (G34)"
	// FailoverGap checks G17: a failover delays or refuses requests for at most 3 s. After a stall, G19 allows 1 s.
	FailoverGap Rule = "receipts resume within 3 s while a majority is up, and within 1 s of a stall (G17, G19)"
	// Evidence is no guarantee of its own. It is violated if the history lacks a block, a balance or a sample of the
	// collateral, without which G1 or G36 cannot be checked.
	Evidence Rule = "the history is complete (needed for G1, G36)"
)

// examples is the number of violations of each rule that are described one by one. The rest are only counted.
const examples = 5

// A Result is what an audit found.
type Result struct {
	// Counts has the number of violations of each rule that was violated.
	Counts map[Rule]int
	// Own counts the verdicts on promises that a client of this run holds. All also counts the verdicts on other
	// clients' promises, and on promises whose receipt never arrived.
	Own, All Verdicts
	// Misses counts the missed legs of the run's own promises, by chain and by the second in which they were requested.
	Misses map[Miss]int
	// PaidWithin holds, for each key of Misses, the longest wait in milliseconds from the seal to the payment.
	PaidWithin map[Miss]uint64
	// FirstReceipt holds, for each key of Misses, when a client first held one of those promises' receipts.
	FirstReceipt map[Miss]history.Time
	// ToPayment has, for each wait in milliseconds from a missed seal to its payment, the number of own promises.
	ToPayment map[uint64]int
	// Blocks lists the final blocks that were read, by chain and number.
	Blocks []Fill
	// Epochs holds every epoch that was seen, in a receipt or as a leader's.
	Epochs map[promise.Epoch]bool

	examples []string
}

// Verdicts counts verdicts and what they paid.
type Verdicts struct {
	Honored, Broken uint64
	Paid            uint256.Int
}

// A Miss is a chain, by index, and a second of the run.
type Miss struct{ Chain, Second int }

// Compare orders misses by chain, and then by time.
func (m Miss) Compare(other Miss) int { return cmp.Or(m.Chain-other.Chain, m.Second-other.Second) }

// A Fill says how full a final block was.
type Fill struct {
	Chain   int
	GasUsed uint64
	Asked   history.Time // the mean scheduled time of the run's own legs in the block, or else the block's seal
}

func newResult() *Result {
	return &Result{
		Counts:       map[Rule]int{},
		Misses:       map[Miss]int{},
		PaidWithin:   map[Miss]uint64{},
		FirstReceipt: map[Miss]history.Time{},
		ToPayment:    map[uint64]int{}, Epochs: map[promise.Epoch]bool{},
	}
}

// violate counts a violation of rule, and keeps its description if it is among the rule's first few.
func (r *Result) violate(rule Rule, format string, args ...any) {
	r.Counts[rule]++
	if r.Counts[rule] <= examples {
		r.examples = append(r.examples, fmt.Sprintf("%s: %s", rule, fmt.Sprintf(format, args...)))
	}
}

// Violations describes what was found. It is empty, and not nil, when the audit is clean.
func (r *Result) Violations() []string {
	all := append([]string{}, r.examples...)
	for _, rule := range slices.Sorted(maps.Keys(r.Counts)) {
		if more := r.Counts[rule] - examples; more > 0 {
			all = append(all, fmt.Sprintf("%s: %d more", rule, more))
		}
	}
	return all
}
