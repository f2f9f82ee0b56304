package rules

import (
	"cmp"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/promise"
)

// History looks things up in the blocks that a node retains. For anything older it returns refusal.Pruned.
type History interface {
	// Statement returns the promise log's entry with that sequence number, and the block that holds it; or nil.
	Statement(sequence promise.Sequence) (p *promise.Promise, recordedAt uint64, err error)
	// Position returns what a final rollup block holds at a position, or the zero hash, and the block that holds it.
	Position(chainID uint64, block promise.BlockNumber, position promise.Position) (hash common.Hash, finalAt uint64, err error)
	// Retired returns a verdict that a Ruling retired.
	Retired(promiseHash common.Hash) (record.Verdict, bool)
}

// A court weighs evidence as it stood at the end of one settlement block.
type court struct {
	*State
	history History
	block   *record.Block // the block being folded, if any, which history does not hold yet
	now     uint64
	pruned  bool  // some evidence was no longer retained, which is harmless only beyond the horizon
	err     error // the first failure of history
}

// due reports whether a recorded promise is judged by the end of the state's last block.
func (s *State) due(deadline uint64, legs []promise.Leg) bool {
	return s.Height >= deadline || !slices.ContainsFunc(legs, func(leg promise.Leg) bool { return !s.final(&leg) })
}

func (s *State) final(leg *promise.Leg) bool {
	chain := s.genesis.ChainByID(leg.ChainID)
	return chain >= 0 && leg.BlockNumber <= s.Chains[chain].Final.Header.Number
}

// missed returns a bit for each leg that is not at its position in a block that was final by the deadline.
func (c *court) missed(p *promise.Promise) (legs uint16) {
	for i := range p.Legs {
		hash, finalAt := c.position(&p.Legs[i])
		if hash != p.Legs[i].TxHash || hash == (common.Hash{}) || finalAt > min(p.Deadline, c.now) || finalAt+c.horizon < c.now {
			legs |= 1 << i
		}
	}
	return legs
}

func (c *court) position(leg *promise.Leg) (hash common.Hash, finalAt uint64) {
	if leg.BlockNumber == 0 || !c.final(leg) {
		return hash, 0
	}
	if c.block != nil {
		for i := range c.block.Rollups {
			if r := &c.block.Rollups[i]; r.Header.ChainID == leg.ChainID && r.Header.Number == leg.BlockNumber {
				return r.At(leg.Position), c.block.Number
			}
		}
	}
	hash, finalAt, err := c.history.Position(leg.ChainID, leg.BlockNumber, leg.Position)
	c.note(err)
	return hash, finalAt
}

// knows reports whether a promise is in the record. It may say no of one that can no longer be claimed.
func (c *court) knows(p *promise.Promise) bool {
	hash := p.Hash()
	if c.tracked[hash] != nil {
		return true
	}
	if p.Sequence > c.Recorded {
		return false
	}
	if c.block != nil && p.Sequence >= c.block.First {
		logged := c.block.Statement(p.Sequence)
		return logged != nil && logged.Hash() == hash
	}
	logged, recordedAt, err := c.history.Statement(p.Sequence)
	c.note(err)
	return logged != nil && recordedAt+c.horizon >= c.now && logged.Hash() == hash
}

func (c *court) note(err error) {
	switch {
	case err == nil:
	case errors.Is(err, refusal.Pruned):
		c.pruned = true
	default:
		c.err = cmp.Or(c.err, err)
	}
}

// Verdict returns the fate of a promise, or nil if it is not in the record. The state keeps nothing of an ordinary
// promise once it is judged, so the verdict is reached again from the same evidence.
func (s *State) Verdict(sequence promise.Sequence, hash common.Hash, history History) (*record.Verdict, error) {
	if t := s.tracked[hash]; t != nil && t.Promise.Sequence == sequence {
		verdict := t.Verdict
		return &verdict, nil
	}
	if verdict, ok := history.Retired(hash); ok && verdict.Sequence == sequence {
		return &verdict, nil
	}
	p, recordedAt, err := history.Statement(sequence)
	if p == nil || p.Hash() != hash {
		return nil, err
	}
	verdict := &record.Verdict{Sequence: sequence, PromiseHash: hash, Penalty: liability(p)}
	if !s.due(p.Deadline, p.Legs) {
		return verdict, nil
	}
	c := court{State: s, history: history, now: recordedAt}
	for i := range p.Legs {
		_, finalAt := c.position(&p.Legs[i])
		if !s.final(&p.Legs[i]) {
			finalAt = p.Deadline
		}
		c.now = max(c.now, min(finalAt, p.Deadline))
	}
	verdict.JudgedAt, verdict.Missed = c.now, c.missed(p)
	if c.pruned {
		return nil, refusal.Pruned
	}
	return verdict, c.err
}
