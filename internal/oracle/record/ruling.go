package record

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/promise"
)

// A BlockVerdicts is what the oracle decided at the end of one block. It follows from the record and is no part of it.
type BlockVerdicts struct {
	Digest  common.Hash
	Honored []Span
	Broken  []PromiseOutcome
	Retired []Verdict // of the promises whose hashes the oracle stopped remembering
	// Tracked describes the last promises of Honored, which the promise log may lack. None of them missed a leg.
	Tracked []PromiseOutcome `rlp:"optional"`
}

// HonoredInLog returns Honored without Tracked, so that each sequence number stands for the promise log's entry.
func (r *BlockVerdicts) HonoredInLog() []Span {
	spans := slices.Clone(r.Honored)
	for range r.Tracked {
		last := len(spans) - 1
		if spans[last].Count--; spans[last].Count == 0 {
			spans = spans[:last]
		}
	}
	return spans
}

// A Span is a run of sequence numbers.
type Span struct {
	First promise.Sequence
	Count uint64
}

// A PromiseOutcome is a broken promise. Ruling.Tracked borrows it for honored ones, with Paid and Missed zero.
type PromiseOutcome struct {
	Sequence    promise.Sequence
	PromiseHash common.Hash
	Beneficiary common.Address
	Paid        uint256.Int // at the verdict: the penalty, less what became a debt
	Missed      uint16      // bit i stands for leg i
}

// A Verdict is the fate of one recorded promise.
type Verdict struct {
	Sequence    promise.Sequence
	PromiseHash common.Hash
	Penalty     uint256.Int
	JudgedAt    uint64 // 0 while it is pending
	Missed      uint16 // bit i stands for leg i; 0 if it is honored
}

// Honor adds a sequence number to Honored.
func (r *BlockVerdicts) Honor(sequence promise.Sequence) {
	if n := len(r.Honored) - 1; n >= 0 && sequence > 0 && r.Honored[n].First+promise.Sequence(r.Honored[n].Count) == sequence {
		r.Honored[n].Count++
		return
	}
	r.Honored = append(r.Honored, Span{sequence, 1})
}
