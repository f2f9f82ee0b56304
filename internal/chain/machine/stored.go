package machine

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// These methods are for those who keep a State on a disk, or put it together from stopped disks.

// IsLost reports whether the state could not be restored, and must be rebuilt.
func (s *State) IsLost() bool { return s.needsRebuild }

// Promises returns the latest basis and the highest sequence number that the state has been given.
func (s *State) Promises() (protocol.Basis, promise.Sequence) { return s.basis, s.sequence }

// SealMs returns when a block is due, with the gaps that the state knows.
func (s *State) SealMs(number promise.BlockNumber) int64 { return s.genesis.SealMs(s.chain, number) }

// FirstRecords returns the first log record since the last rebuild, and the first that the blocks in memory need.
func (s *State) FirstRecords() (sinceRebuild, needed uint64) { return s.rebuilt, s.sealed[0].resume }

// EndRebuild makes a fetched state continue at a log record, with the promises that the target must keep.
func (s *State) EndRebuild(target RebuildTarget, firstRecord uint64) {
	s.sequence, s.basis = max(s.sequence, target.Sequence), s.basis.Max(target.Basis)
	s.rebuilt, s.Head().resume = firstRecord, firstRecord
}

// EndedWith returns the state of a chain that has left with that block. It has no accounts.
func EndedWith(g *genesis.Genesis, chain int, last protocol.Header) *State {
	return stateAt(g, chain, last, accounts.New(g.FundingOf(chain)), 0)
}

// FromHead returns a state that begins with the last sealed block. It shares the accounts, which must be that block's.
func (s *State) FromHead() *State {
	from := stateAt(s.genesis, s.chain, s.Head().Header, s.accounts, 0)
	from.basis, from.sequence, from.latest.pages = s.basis, s.sequence, s.latest.pages
	return from
}

// BackToCheckpoint returns the state at the final block of a restored state, which is of no use afterwards.
func (s *State) BackToCheckpoint() *State {
	for _, b := range slices.Concat(s.sealed[1:], s.unsealed) {
		for _, t := range slices.Concat(b.transfers...) {
			s.accounts.Undo(t.From, t.To, widen(t.debit), widen(t.value))
		}
	}
	return stateAt(s.genesis, s.chain, s.sealed[0].Header, s.accounts, 0)
}

// ExpectPayments makes a state that no settlement status reaches share the fees of the blocks that it seals.
func (s *State) ExpectPayments() { s.due = new(protocol.DuePayments) }

// ReplayOpenLegs gives the state the legs that follow its final block: first those in log records, and then the received
// ones. It returns the log records of all.
func (s *State) ReplayOpenLegs(records [][]byte, received []*protocol.Legs) ([][]byte, error) {
	for _, encoded := range records {
		record, err := blockstore.Decode(encoded)
		if err == nil {
			err = s.replay(0, &record, true)
		}
		if err != nil {
			return nil, err
		}
	}
	s.measureDigests()
	all := recordList(records)
	for _, legs := range received {
		s.AcceptReceived(legs, &all)
	}
	return all, nil
}

// HasUnsealedLegs reports whether any block after the last sealed one holds legs.
func (s *State) HasUnsealedLegs() bool { return len(s.unsealed) > 0 }

// SealAsFinal seals the next block of a simulated chain, makes it final, and returns its seal record. recorded has the
// payments of the blocks that the record shows.
func (s *State) SealAsFinal(recorded map[promise.BlockNumber]genesis.EncodedPayments) (seal []byte) {
	b := s.nextBlock()
	if payments, isFinal := recorded[b.Header.Number]; isFinal {
		b.Header.Payments = payments
	}
	s.complete(b, nil)
	s.sealBlock(b, func(record []byte) uint64 {
		seal = record
		return 0
	})
	s.Finalize(s.final + 1)
	return seal
}

// A recordList collects log records.
type recordList [][]byte

func (l *recordList) Append(record []byte) uint64 {
	*l = append(*l, slices.Clone(record))
	return 0
}
