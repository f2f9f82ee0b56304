package rules

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// History looks things up in the blocks that a node retains. For anything older, its methods return refusal.Pruned.
type History interface {
	// Statement returns the recorded promise with that sequence number, or nil, and the settlement block that holds it.
	Statement(sequence promise.Sequence) (p *promise.Promise, recordedAt uint64, err error)
	// Position returns the hash at a position of a final rollup block, and the settlement block in which that block
	// became final. The hash is zero if the position is void or past the end.
	Position(
		chainID uint64,
		block promise.BlockNumber,
		position promise.Position,
	) (hash common.Hash, finalAt uint64, err error)
	// Block returns a block of the look-back.
	Block(number uint64) (*record.Block, error)
	// Forgotten returns the verdict of a tracked promise that the State has forgotten (BlockVerdicts.Forgotten).
	Forgotten(promiseHash common.Hash) (record.Verdict, bool)
}

// evidence is all that the rules may consult: the State, the earlier blocks in history, and the block that is being
// applied. Its methods answer questions about the record as it stood at the end of one settlement block.
type evidence struct {
	*State
	history History
	// block is the block that is being applied, which history does not hold yet. It is nil in a query.
	block *record.Block
	// now is the number of the settlement block at which the questions are asked.
	now uint64
	// foreseesRelease7 has the rules of release 7 answer, although they are not in force yet.
	foreseesRelease7 bool
	// skipCosts has the results of costOf.
	skipCosts map[*skip]*uint256.Int
	// pruned is set if a lookup needed a pruned block. That is harmless only for a block beyond the look-back.
	pruned bool
	// err is the first failure of history, other than refusal.Pruned.
	err error
}

// due reports whether a promise is due (step 4) in the state's last block: its deadline has come, or all its legs'
// blocks are final.
func (s *State) due(deadline uint64, legs []promise.Leg) bool {
	return s.Height >= deadline || !slices.ContainsFunc(legs, func(leg promise.Leg) bool { return !s.final(&leg) })
}

// final reports whether the block of a leg is final. A block of an unknown chain never is.
func (s *State) final(leg *promise.Leg) bool {
	chain := s.genesis.ChainByID(leg.ChainID)
	return chain >= 0 && leg.BlockNumber <= s.Chains[chain].Final.Header.Number
}

// awaiting returns the block of a leg if that block is final and awaits statements, and otherwise nil.
func (s *State) awaiting(leg *promise.Leg) *finalRollup {
	chain := s.genesis.ChainByID(leg.ChainID)
	if chain < 0 {
		return nil
	}
	blocks := s.Chains[chain].Awaiting
	i, found := slices.BinarySearchFunc(blocks, leg.BlockNumber, func(r finalRollup, n promise.BlockNumber) int {
		return cmp.Compare(r.Rollup.Header.Number, n)
	})
	if !found {
		return nil
	}
	return &blocks[i]
}

// missed returns a bit for each leg that is not kept, as step 4 defines it. Bit i stands for leg i.
func (e *evidence) missed(p *promise.Promise) (legs uint16) {
	for i := range p.Legs {
		hash, finalAt := e.position(&p.Legs[i])
		stillCounts := finalAt+e.lookback >= e.now || e.awaiting(&p.Legs[i]) != nil
		if !isKept(&p.Legs[i], hash, finalAt, min(p.Deadline, e.now)) || !stillCounts {
			legs |= 1 << i
		}
	}
	return legs
}

// isKept reports whether a leg is kept by the hash at its position, in a block that became final at finalAt.
func isKept(leg *promise.Leg, hash common.Hash, finalAt, deadline uint64) bool {
	return hash == leg.TxHash && hash != (common.Hash{}) && finalAt <= deadline
}

// position returns the hash at a leg's promised position, and the settlement block in which the leg's block became
// final. Both are zero if that block is not final, is pruned, or is the empty block 0.
func (e *evidence) position(leg *promise.Leg) (hash common.Hash, finalAt uint64) {
	if leg.BlockNumber == 0 || !e.final(leg) {
		return hash, 0
	}
	if r := e.awaiting(leg); r != nil {
		return r.Rollup.At(leg.Position), r.FinalAt
	}
	if e.block != nil {
		for i := range e.block.Rollups {
			if r := &e.block.Rollups[i]; r.Header.ChainID == leg.ChainID && r.Header.Number == leg.BlockNumber {
				return r.At(leg.Position), e.block.Number
			}
		}
	}
	hash, finalAt, err := e.history.Position(leg.ChainID, leg.BlockNumber, leg.Position)
	e.noteError(err)
	return hash, finalAt
}

// isRecorded reports whether a promise is in the record, through its statement or a claim. It searches only as far as
// the paragraph after step 7 requires, so it may return false for a promise that can no longer be claimed.
func (e *evidence) isRecorded(p *promise.Promise) bool {
	hash := p.Hash()
	if _, isPaid := e.PaidVerdict(hash); isPaid || e.tracked[hash] != nil {
		return true
	}
	if p.Sequence > e.Recorded {
		return false
	}
	if e.block != nil && p.Sequence >= e.block.First {
		logged := e.block.Statement(p.Sequence)
		return logged != nil && logged.Hash() == hash
	}
	logged, recordedAt, err := e.history.Statement(p.Sequence)
	e.noteError(err)
	return logged != nil && recordedAt+e.lookback >= e.now && logged.Hash() == hash
}

// noteError keeps an error of history in pruned or err, which the caller of the rules checks once at the end.
func (e *evidence) noteError(err error) {
	switch {
	case err == nil:
	case errors.Is(err, refusal.Pruned):
		e.pruned = true
	default:
		e.err = cmp.Or(e.err, err)
	}
}

// Tracks reports whether the state remembers a promise by its hash, as it does after a claim.
func (s *State) Tracks(hash common.Hash) bool { return s.tracked[hash] != nil }

// Verdict returns the verdict of a promise, which may be pending, or nil if the promise is not in the record. It serves
// keelhaul_getVerdict ("Reading the record"). The State keeps nothing of an untracked promise once judged, so
// Verdict repeats step 4 on the same evidence.
func (s *State) Verdict(sequence promise.Sequence, hash common.Hash, history History) (*record.Verdict, error) {
	if t := s.tracked[hash]; t != nil && t.Promise.Sequence == sequence {
		verdict := t.Verdict
		return &verdict, nil
	}
	if verdict, ok := s.PaidVerdict(hash); ok && verdict.Sequence == sequence {
		return &verdict, nil
	}
	if verdict, ok := history.Forgotten(hash); ok && verdict.Sequence == sequence {
		return &verdict, nil
	}
	if verdict := s.oldVerdict(sequence, hash); verdict != nil {
		return verdict, nil
	}
	if succession := s.genesis.Succession; succession != nil && sequence < succession.FirstSequence {
		// A lost block may have judged it. Clients of every release claim their receipt after this reason.
		return nil, refusal.Pruned.Saying("this network has inherited no verdict on its predecessor's promise %d; claim the receipt", sequence)
	}
	p, recordedAt, err := history.Statement(sequence)
	if p == nil || p.Hash() != hash {
		return nil, err
	}
	verdict := &record.Verdict{Sequence: sequence, PromiseHash: hash, Penalty: cappedPenalty(p)}
	if !s.due(p.Deadline, p.Legs) {
		return verdict, nil
	}
	// Find the block in which the promise was judged: the first one, from its statement on, in which it was due.
	e := evidence{State: s, history: history, now: recordedAt}
	for i := range p.Legs {
		_, finalAt := e.position(&p.Legs[i])
		if !s.final(&p.Legs[i]) {
			finalAt = p.Deadline
		}
		e.now = max(e.now, min(finalAt, p.Deadline))
	}
	verdict.JudgedAt = e.now
	verdict.Missed = e.missed(p)
	if e.pruned {
		return nil, refusal.Pruned
	}
	return verdict, e.err
}
