package record

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/promise"
)

// BlockVerdicts holds what the rules decided at the end of one block. It follows from the record, and is no part of it.
type BlockVerdicts struct {
	Digest  common.Hash
	Honored []Span
	Broken  []PromiseOutcome
	// Forgotten holds the verdicts of the tracked promises that the rules stopped remembering in this block.
	Forgotten []Verdict
	// Tracked describes the last promises of Honored: the tracked promises of step 4 in internal/record/README.md,
	// which the rules track by their hashes. The promise log may lack such a promise, or have another one under its
	// sequence number.
	Tracked []PromiseOutcome `rlp:"optional"`
	// Movements lists every change of a balance, once release 3 is in force.
	Movements []Movement `rlp:"optional"`
	// Tree is the block's place in the record's tree, from release 6 on.
	Tree *TreePlace `rlp:"optional,nil"`
}

// HonoredInLog returns Honored without the promises of Tracked, so that each sequence number in the result stands for
// the recorded statement with that number.
func (v *BlockVerdicts) HonoredInLog() []Span {
	spans := slices.Clone(v.Honored)
	for range v.Tracked {
		last := len(spans) - 1
		spans[last].Count--
		if spans[last].Count == 0 {
			spans = spans[:last]
		}
	}
	return spans
}

// A Span is a range of consecutive sequence numbers.
type Span struct {
	First promise.Sequence
	Count uint64
}

// A PromiseOutcome describes one judged promise. Paid and Missed are zero if the promise was honored.
type PromiseOutcome struct {
	Sequence    promise.Sequence
	PromiseHash common.Hash
	Beneficiary common.Address
	Paid        uint256.Int // at the verdict: the penalty, less what became a debt
	Missed      uint16      // bit i stands for leg i
}

// A Verdict is the result of judging one recorded promise, or says that the promise is still pending.
type Verdict struct {
	Sequence    promise.Sequence
	PromiseHash common.Hash
	Penalty     uint256.Int
	JudgedAt    uint64 // the settlement block of the verdict, or 0 while the promise is pending
	Missed      uint16 // bit i stands for leg i; 0 if it is honored
}

// Honor adds a sequence number to Honored, and extends the last span if it can.
func (v *BlockVerdicts) Honor(sequence promise.Sequence) {
	// A span that ends with the highest number must not wrap around to 0.
	n := len(v.Honored) - 1
	extendsLast := n >= 0 && sequence > 0 && v.Honored[n].First+promise.Sequence(v.Honored[n].Count) == sequence
	if extendsLast {
		v.Honored[n].Count++
		return
	}
	v.Honored = append(v.Honored, Span{sequence, 1})
}
