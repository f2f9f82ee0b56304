package verdictstore

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/promise"
)

// WithState calls read with the state, whose blocks can all be read. No block is added until read returns.
func (s *Store) WithState(read func(*rules.State) error) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.state == nil {
		return refusal.Unavailable.Because("this node is repairing its record")
	}
	return read(s.state)
}

// Check is rules.State.Check, for the state that WithState gives.
func (s *Store) Check(state *rules.State, a *record.Action) (done bool, err error) {
	return state.Check(a, historyFor(state, s.blocks))
}

// Verdict is rules.State.Verdict, for the state that WithState gives.
//
// The verdict of a tracked promise is stored with a later block, and so may lie in a hole. With such a hole, Verdict
// does not call a promise unknown, and gives only a verdict that tracking cannot have changed.
func (s *Store) Verdict(state *rules.State, sequence promise.Sequence, hash common.Hash) (*record.Verdict, error) {
	return s.VerdictThrough(s.blocks, state, sequence, hash)
}

// VerdictThrough is Verdict with another reader of the Store's blocks, such as a recordstore.Scan.
func (s *Store) VerdictThrough(
	blocks rules.History, state *rules.State, sequence promise.Sequence, hash common.Hash,
) (*record.Verdict, error) {
	verdict, err := state.Verdict(sequence, hash, blocks)
	if err != nil || sequence > state.Recorded || s.blocks.CheckForgotten(0) == nil {
		return verdict, err
	}
	p, recordedAt, err := s.blocks.Statement(sequence)
	_, isForgotten := s.blocks.Forgotten(hash)
	if verdict != nil && (isForgotten || p == nil || p.Hash() != hash || s.isPlain(p, recordedAt, verdict.JudgedAt)) {
		return verdict, nil
	}
	if p == nil { // The state forgets no promise before the statements have passed its number.
		recordedAt = s.blocks.SkippedAt(sequence)
	}
	if err := cmp.Or(err, s.blocks.CheckForgotten(recordedAt)); err != nil {
		return nil, err
	}
	return verdict, nil
}

// isPlain reports whether a promise has the same verdict, tracked or not: it was not due before its statement, and none
// of its legs had left the look-back when it was judged.
func (s *Store) isPlain(p *promise.Promise, recordedAt, judgedAt uint64) bool {
	wasDueBefore := judgedAt == recordedAt
	for _, leg := range p.Legs {
		_, finalAt, err := s.blocks.Position(leg.ChainID, leg.BlockNumber, leg.Position)
		if err == nil && finalAt+rules.LookbackBlocks(s.genesis) < judgedAt {
			return false
		}
		if min(finalAt, p.Deadline) >= recordedAt {
			wasDueBefore = false
		}
	}
	return !wasDueBefore
}
