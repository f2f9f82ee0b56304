package sequencer

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// handOverInterval keeps replicas that all lack a listed key from holding one election after another.
const handOverInterval = time.Second

// SignAs gives the address of the key with which the host signs. From then on the replica serves only while settlement
// lists the address as an active signer, because the receipts would otherwise bind nobody. A replica that is not listed
// still replicates the log and delivers legs.
func (s *Sequencer) SignAs(address common.Address) { s.signer = &address }

// unregistered reports whether the settlement status is known, and does not list this replica's key.
func (s *Sequencer) unregistered() bool {
	return s.signer != nil && s.settlement != nil && !slices.Contains(s.settlement.Signers, *s.signer)
}

// handOverIfUnregistered makes a leader without a listed key hand over to the next member that can take over. The
// leadership thus goes round the members until it reaches one with a listed key, if there is one.
func (s *Sequencer) handOverIfUnregistered() {
	if !s.Replica.Leading() || !s.unregistered() || s.now.Sub(s.lastHandOver) < handOverInterval {
		return
	}
	s.lastHandOver = s.now
	s.logger.Warn("not serving: this key is not an active signer; register it with keelhaul collateral add-signer, or replace it",
		"signer", *s.signer)
	members := s.Replica.Members
	self := slices.Index(members, s.Replica.Self)
	for i := 1; i < len(members); i++ {
		if err := s.Replica.HandOver(members[(self+i)%len(members)]); err == nil {
			return
		}
	}
}
