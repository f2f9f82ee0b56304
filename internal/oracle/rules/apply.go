package rules

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/promise"
)

// slashShare is one over the part of the genesis bond that one pair of conflicting batches costs.
const slashShare = 100

// CheckNextBlock reports why b cannot be the next block, if it cannot.
func (s *State) CheckNextBlock(b *record.Block) error {
	if b.Number != s.Height+1 || b.ParentHash != s.Hash {
		return fmt.Errorf("block %d with parent %s does not follow block %d, %s", b.Number, b.ParentHash, s.Height, s.Hash)
	}
	if b.First <= s.Recorded {
		return fmt.Errorf("block %d repeats sequence number %d", b.Number, b.First)
	}
	added := make([]uint64, len(s.Chains))
	for i := range b.Rollups {
		header := &b.Rollups[i].Header
		chain := s.genesis.ChainByID(header.ChainID)
		if chain < 0 || header.Number != s.Chains[chain].Final.Header.Number+promise.BlockNumber(added[chain])+1 {
			return fmt.Errorf("block %d holds block %d of chain %d out of turn", b.Number, header.Number, header.ChainID)
		}
		added[chain]++
	}
	return nil
}

// ApplyBlock advances the state by b. The history holds the blocks before b, at least to the horizon, and is not asked
// about later ones. If it fails to answer, the state is spoilt and must be restored from a checkpoint.
func (s *State) ApplyBlock(b *record.Block, history History) (*record.BlockVerdicts, error) {
	if err := s.CheckNextBlock(b); err != nil {
		return nil, err
	}
	s.Height, s.Hash, s.Recorded = b.Number, b.Hash, b.First+promise.Sequence(b.Count)-1
	f := &fold{court: court{State: s, history: history, block: b, now: b.Number}}
	f.takeRollups(b)
	f.takeStatements(b)
	for _, encoded := range b.Actions {
		f.takeAction(encoded)
	}
	f.judgeLog()
	f.judgeTracked()
	f.slash()
	s.Ledger.Withdraw(s.Height)
	if f.err != nil {
		return nil, fmt.Errorf("judge block %d: %w", b.Number, f.err)
	}
	r := &f.ruling
	s.Digest = crypto.Keccak256Hash(record.Encode([]any{s.Digest, b.Hash, r.Honored, r.Broken, s.Ledger.TakeEntries(), &s.Ledger.Totals}))
	r.Digest = s.Digest
	return r, nil
}

// A fold is the work on one block.
type fold struct {
	court
	ruling record.BlockVerdicts
}

func (f *fold) takeRollups(b *record.Block) {
	for _, r := range b.Rollups {
		t := &f.Chains[f.genesis.ChainByID(r.Header.ChainID)]
		if t.Final = r; r.Count() == 0 {
			continue
		}
		landing := protocol.Inclusion{Block: r.Header.Number, End: promise.Position(r.Count())}
		for position := range landing.End {
			if r.At(position) == (common.Hash{}) {
				landing.Voids = append(landing.Voids, position)
			}
		}
		t.Inclusions = append(t.Inclusions[max(0, len(t.Inclusions)+1-protocol.MaxInclusions):], landing)
	}
}

// takeStatements opens the block's promises. Hashing one costs more than all the rest of judging it, so that is
// done only where a claim may have come first.
func (f *fold) takeStatements(b *record.Block) {
	claimed := map[promise.Sequence]bool{}
	for _, t := range f.Tracked {
		claimed[t.Promise.Sequence] = true
	}
	f.Open = slices.Grow(f.Open, len(b.Statements)*9/8)
	for p, encoded := range b.Promises {
		if claimed[p.Sequence] {
			if t := f.tracked[p.Hash()]; t != nil {
				f.back(t)
				continue
			}
		}
		if f.expiry(p.Deadline) > f.Height+f.horizon {
			f.track(p, true)
			continue
		}
		f.Pending++
		var reserved uint64
		if f.Ledger.Open(liability(p), true) {
			reserved = 1
		}
		f.Open = append(wire.AppendUint(wire.AppendUint(f.Open, uint64(p.Sequence)), reserved), encoded...)
	}
}

func (f *fold) track(p *promise.Promise, reserve bool) {
	t := &tracked{Promise: *p, Verdict: record.Verdict{Sequence: p.Sequence, PromiseHash: p.Hash(), Penalty: liability(p)}}
	t.Promise.Legs = slices.Clone(p.Legs)
	f.Pending++
	t.Reserved = f.Ledger.Open(t.Verdict.Penalty, reserve)
	f.Tracked, f.tracked[t.Verdict.PromiseHash] = append(f.Tracked, t), t
}

// back gives a claimed promise the reserve that its statement earns it.
func (f *fold) back(t *tracked) {
	if t.Verdict.JudgedAt == 0 {
		f.Ledger.Close(t.Verdict.Penalty, t.Reserved)
		t.Reserved = f.Ledger.Open(t.Verdict.Penalty, true)
	}
}

func (f *fold) judgeLog() {
	var p promise.Promise
	still := f.Open[:0] // It is written behind what has been read.
	for in := (wire.Reader{Rest: f.Open}); in.More(); {
		before := in.Rest
		sequence, reserved := promise.Sequence(in.Uint()), in.Uint() == 1
		if in.Statement(&p, sequence); f.due(p.Deadline, p.Legs) {
			f.judge(&p, reserved)
		} else {
			still = append(still, before[:len(before)-len(in.Rest)]...)
		}
	}
	f.Open = still
}

// judgeTracked also forgets a promise once neither a claim nor its statement can bring it back.
func (f *fold) judgeTracked() {
	f.Tracked = slices.DeleteFunc(f.Tracked, func(t *tracked) bool {
		p := &t.Promise
		if t.Verdict.JudgedAt == 0 && f.due(p.Deadline, p.Legs) {
			t.Verdict.JudgedAt, t.Verdict.Missed = f.Height, f.judge(p, t.Reserved)
			if t.Verdict.Missed == 0 {
				f.ruling.Tracked = append(f.ruling.Tracked, record.PromiseOutcome{Sequence: p.Sequence, PromiseHash: t.Verdict.PromiseHash, Beneficiary: p.Beneficiary})
			}
		}
		if f.Height < f.expiry(p.Deadline) || f.Recorded < p.Sequence {
			return false
		}
		delete(f.tracked, t.Verdict.PromiseHash)
		f.ruling.Retired = append(f.ruling.Retired, t.Verdict)
		return true
	})
}

func (f *fold) judge(p *promise.Promise, reserved bool) (missed uint16) {
	f.Pending--
	f.Ledger.Close(liability(p), reserved)
	if missed = f.missed(p); missed == 0 {
		f.Honored++
		f.ruling.Honor(p.Sequence)
		return 0
	}
	hash := p.Hash()
	paid := f.Ledger.Pay(hash, p.Beneficiary, liability(p))
	f.Broken++
	f.Paid.Add(&f.Paid, &paid)
	f.ruling.Broken = append(f.ruling.Broken, record.PromiseOutcome{Sequence: p.Sequence, PromiseHash: hash, Beneficiary: p.Beneficiary, Paid: paid, Missed: missed})
	return missed
}

// slash punishes the conflicts whose victims have been judged. A deadline that never comes does not put it off.
func (f *fold) slash() {
	f.Slashes = slices.DeleteFunc(f.Slashes, func(s slash) bool {
		if f.Height < s.Latest && slices.ContainsFunc(s.Victims[:], func(v victim) bool { return !f.due(v.Deadline, v.Legs) }) {
			return false
		}
		f.Ledger.Slash(*new(uint256.Int).Div(f.genesis.Bond, uint256.NewInt(slashShare)), s.Reporter)
		return true
	})
}
