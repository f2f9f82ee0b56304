package sequencer

import (
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// orders is what the operator has set in motion, as far as it concerns one reign.
type orders struct {
	pauses      []admission.Pause                      // to propose
	unconfirmed []func()                               // one for each pause, proposed or not
	overridden  bool                                   // the override has been proposed
	fetched     [genesis.MaxChains]promise.BlockNumber // the block for which the accounts have been asked
	adoptions   []admission.AccountsChunk              // to propose
}

// Pause stops new promises on a chain, or lets them resume. Open ones are delivered as ever. It calls done once
// the order is committed, and never if this replica is deposed first.
func (s *Sequencer) Pause(p admission.Pause, done func()) error {
	if !s.Serving() {
		return errors.New("this replica does not lead; try again")
	}
	if int(p.Chain) >= len(s.chains) {
		return fmt.Errorf("there is no chain %d; use this network's genesis", p.Chain)
	}
	r := s.serving
	r.pauses, r.unconfirmed = append(r.pauses, p), append(r.unconfirmed, done)
	return nil
}

func (o *orders) confirm(count int) {
	for _, done := range o.unconfirmed[:count] {
		done()
	}
	o.unconfirmed = o.unconfirmed[count:]
}

// The upper bits of a term are its era: the Unix time of the last override, or 0. Elections only count in the lower
// ones. What was lost cannot say how far it got, but counted from the date, terms and sequence numbers are beyond
// anything that elections and promises could have reached, also after an earlier override.
const eraShift = 20

// Override is an operator's decision to go on from the disks that are left, even if promises are lost. It ends the
// wait for trusted replicas and the wait for witnesses. Lost promises still bind, and are paid if they break.
// Every replica must be given the same time of decision.
//
// Nothing is left armed. A leader that owes its place to this replica's vote has a term of the new era, and that
// alone makes it begin with an admission.Override, whether or not the operator reached it.
func (s *Sequencer) Override(decided time.Time) error {
	era := uint64(decided.Unix())
	if era < s.Replica.Term()>>eraShift {
		return errors.New("the last override was dated later than this one; set the clock right")
	}
	s.logger.Warn("an operator has overridden the wait for lost disks")
	s.Replica.Override(era << eraShift)
	return nil
}

// overriding reports whether an override has been decided that the book has yet to see.
func (s *Sequencer) overriding() bool {
	return s.Replica.Term()>>eraShift > uint64(s.book.OverriddenIn>>eraShift)
}

func (s *Sequencer) planOverride(gates []admission.BlockWindow) *admission.Override {
	g, tuning := s.network.Genesis, s.network.Tuning
	o := &admission.Override{NextSequence: promise.Sequence(max(s.Replica.Term(), uint64(max(s.witness, s.book.NextSequence)+1<<32)))}
	for i, gate := range gates {
		due := max(gate.Due, g.BlockAt(i, s.now.UnixMilli()))
		o.Closed = append(o.Closed, due+promise.BlockNumber((tuning.Cutoff+tuning.LagLimit+maxLead).Milliseconds()/g.SlotMs)+2+genesis.MaxBlocksAhead)
	}
	return o
}

func (s *Sequencer) fetchAccounts() {
	for chain := range s.chains {
		if block, wanted := s.book.AccountsWanted(chain); wanted && s.serving.fetched[chain] != block {
			s.serving.fetched[chain] = block
			s.host.FetchAccounts(chain, block)
		}
	}
}

// Adopt takes the result of Host.FetchAccounts. With no pieces, the fetch failed and is tried again.
func (s *Sequencer) Adopt(chain int, block promise.BlockNumber, pieces [][]byte) {
	r := s.serving
	if r == nil || r.fetched[chain] != block {
		return
	}
	if len(pieces) == 0 {
		r.fetched[chain] = 0
	}
	for i, piece := range pieces {
		r.adoptions = append(r.adoptions, admission.AccountsChunk{Chain: uint8(chain), First: i == 0, Last: i == len(pieces)-1, Accounts: piece})
	}
}
