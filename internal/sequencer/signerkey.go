package sequencer

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// A signerKey knows whether the key with which the host signs is active at settlement.
type signerKey struct {
	settlement *settlementView
	address    *common.Address // nil before SignAs
}

// SignAs gives the address of the key with which the host signs. From then on the replica serves only while the key is
// an active signer, which means that the operator has added the key at settlement and has not retired it. The receipts
// of any other key bind nobody, or will soon cease to. A replica whose key is not active still replicates the log and
// delivers legs.
func (s *Sequencer) SignAs(address common.Address) { *s.key = signerKey{s.settlement, &address} }

// isInactive reports whether the settlement status is known, and this replica's key is not among its active
// signers.
func (key *signerKey) isInactive() bool {
	return key.address != nil && key.settlement.status != nil && !slices.Contains(key.settlement.status.Signers, *key.address)
}

// proposeStatusWithoutKey lets a leader without an active key put each new settlement status in the log, and lets the
// book close the final legs. An operator who has retired every key has no leader that serves. But settlement holds a
// withdrawal until a book has seen the announcement, and a chain that has lost its disk needs the book's final accounts.
// The entry has no requests, so it makes no promise.
func (s *Sequencer) proposeStatusWithoutKey() {
	s.warn("not serving: this key is not an active signer; register it with keelhaul collateral add-signer, or replace it",
		"signer", *s.key.address)
	hasWork := s.settlement.status.Height > s.keeper.book.Height || s.keeper.book.Busy()
	if !hasWork || s.keeper.undecided() > 0 || !s.leadership.proposer.mayPropose() {
		return
	}
	mayLackPromises := !s.hasFirstStatuses() || s.keeper.overridePending() || s.witnesses.lacksPromises()
	if mayLackPromises {
		return
	}
	entry := s.leadership.proposer.newEntry()
	entry.Settlement = admission.NewSettlementStatus(s.settlement.status)
	s.leadership.proposer.proposeEntry(entry)
}
