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

// A Rule is one thing that Keelhaul promises.
type Rule string

// The rules. A violation's text begins with its rule.
const (
	ValidAnswers         Rule = "every answer is a refusal or a valid receipt for its request"
	SamePromise          Rule = "the same request gets the same promise"
	UniqueSequence       Rule = "no sequence number is given twice"
	UniquePosition       Rule = "no position is given twice"
	PromiseOrder         Rule = "places on a chain rise with the sequence number"
	RisingEpochs         Rule = "epochs never fall"
	Capacity             Rule = "no block is overbooked"
	RecipientShare       Rule = "no recipient exceeds its share of a block"
	NoiseRefused         Rule = "conflicting, overspending and invalid requests are never promised"
	RefusalLeavesNoTrace Rule = "a refused request never lands"
	NoCarryOver          Rule = "a leg that misses its place is dropped"
	ContiguousNonces     Rule = "nonces are contiguous"
	NoSurePenalty        Rule = "a sender is refused behind a missed leg"
	JudgedOnce           Rule = "every promise is judged exactly once"
	RightVerdict         Rule = "verdicts are right"
	PaidInFull           Rule = "a broken promise is paid in full"
	Conservation         Rule = "units are conserved"
	Finality             Rule = "what is final never changes"
	OraclesAgree         Rule = "oracles agree"
	FailoverGap          Rule = "receipts resume within 3 s while a majority is up"
	Evidence             Rule = "the history is complete"
)

// examples is how many violations of one rule are spelled out.
const examples = 5

// A Result is what an audit found.
type Result struct {
	// Counts has the number of violations of each rule that was violated.
	Counts map[Rule]int
	// Own counts the verdicts on promises that a client of this run holds; All adds those of other clients, and
	// those whose receipt never arrived.
	Own, All Verdicts
	// Misses groups the own broken promises by the second in which they were asked for and the chain that they missed.
	Misses map[Miss]int
	// PaidWithin has, for each of those groups, the longest wait in milliseconds from the seal to the payment.
	PaidWithin map[Miss]uint64
	// FirstReceipt has, for each of those groups, when a client first held one of its receipts.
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
	Asked   history.Time // the mean scheduled time of the run's own legs in it, or else its seal
}

func newResult() *Result {
	return &Result{
		Counts: map[Rule]int{}, Misses: map[Miss]int{}, PaidWithin: map[Miss]uint64{}, FirstReceipt: map[Miss]history.Time{},
		ToPayment: map[uint64]int{}, Epochs: map[promise.Epoch]bool{},
	}
}

func (r *Result) violate(rule Rule, format string, args ...any) {
	if r.Counts[rule]++; r.Counts[rule] <= examples {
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
