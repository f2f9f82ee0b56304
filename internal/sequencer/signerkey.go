package sequencer

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// SignAs gives the address of the key with which the host signs. From then on the replica serves only while the key is
// an active signer, which means that the operator has added the key at settlement and has not retired it. The receipts
// of any other key bind nobody, or will soon cease to. A replica whose key is not active still replicates the log and
// delivers legs.
func (s *Sequencer) SignAs(address common.Address) { s.key.Set(address) }

// proposeStatusWithoutKey lets a leader without an active key put each new settlement status in the log, and lets the
// book close the final legs. An operator who has retired every key has no leader that serves. But settlement holds a
// withdrawal until a book has seen the announcement, and a chain that has lost its disk needs the book's final accounts.
// The entry has no requests, so it makes no promise.
func (s *Sequencer) proposeStatusWithoutKey() {
	s.warn("not serving: this key is not an active signer; register it with keelhaul collateral add-signer, or replace it",
		"signer", *s.key.Address())
	hasWork := s.settlement.Status().Height > s.book.Height() || s.book.Busy()
	if !hasWork || s.book.Undecided() > 0 || !s.leadership.proposer.MayPropose(s.now) {
		return
	}
	mayLackPromises := !s.hasFirstStatuses() || s.book.OverridePending() || s.witnesses.LacksPromises(s.now)
	if mayLackPromises {
		return
	}
	entry := s.leadership.proposer.NewEntry(s.now)
	entry.Settlement = admission.NewSettlementStatus(s.settlement.Status())
	s.leadership.proposer.ProposeEntry(s.now, entry)
}
