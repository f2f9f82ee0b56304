package sequencer

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// SignAs gives the address of the key with which the host signs. From then on the replica serves only while the key is
// an active signer, which means that the operator has added the key at settlement and has not retired it. The receipts
// of any other key bind nobody, or will soon cease to. A replica whose key is not active still replicates the log and
// delivers legs.
func (s *Sequencer) SignAs(address common.Address) { s.signer = &address }

// signerInactive reports whether the settlement status is known, and this replica's key is not among its active
// signers.
func (s *Sequencer) signerInactive() bool {
	return s.signer != nil && s.settlement != nil && !slices.Contains(s.settlement.Signers, *s.signer)
}

// handOverIfSignerInactive makes a leader without an active key hand over to a replica that can take over. A
// replica can take over only if its own key is active.
func (s *Sequencer) handOverIfSignerInactive() {
	if !s.Replica.Leading() || !s.signerInactive() || s.now.Sub(s.lastHandOver) < handOverInterval {
		return
	}
	s.warn("not serving: this key is not an active signer; register it with keelhaul collateral add-signer, or replace it",
		"signer", *s.signer)
	everyPeer := make([]int, len(s.peers))
	for peer := range everyPeer {
		everyPeer[peer] = peer
	}
	s.handOverToOneOf(everyPeer, "this key is not an active signer")
}

// proposeStatusWithoutKey lets a leader without an active key put each new settlement status in the log, and lets the
// book close the final legs. An operator who has retired every key has no leader that serves. But settlement holds a
// withdrawal until a book has seen the announcement, and a chain that has lost its disk needs the book's final accounts.
// The entry has no requests, so it makes no promise.
func (s *Sequencer) proposeStatusWithoutKey() {
	if !s.signerInactive() || (s.settlement.Height <= s.book.Height && !s.book.Busy()) {
		return
	}
	isIdleLeader := s.leadership != nil && s.serving == nil && s.undecided() == 0 && !s.stopping
	if !isIdleLeader || !s.mayPropose() {
		return
	}
	mayLackPromises := !s.hasFirstStatuses() || s.overridePending() || s.lacksPromises()
	if mayLackPromises {
		return
	}
	entry := s.newEntry()
	entry.Settlement = s.settlement.ForBook()
	s.proposeEntry(entry)
}
