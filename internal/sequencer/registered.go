package sequencer

import (
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// SignAs names the key with which the host signs. From then on the replica serves only while that is an active
// signer, since its receipts would otherwise bind nobody. It still replicates and delivers.
func (s *Sequencer) SignAs(address common.Address) { s.signer = &address }

func (s *Sequencer) unregistered() bool {
	return s.signer != nil && s.view != nil && !slices.Contains(s.view.Signers, *s.signer)
}

// stepAside passes leadership round the ring, so that it reaches a replica with a registered key if there is one.
// The pause keeps replicas that all lack one from holding elections without rest.
func (s *Sequencer) stepAside() {
	if !s.Replica.Leading() || !s.unregistered() || s.now.Sub(s.lastStepped) < time.Second {
		return
	}
	s.lastStepped = s.now
	s.logger.Warn("not serving: this key is not an active signer; register it with keelhaul collateral add-signer, or replace it", "signer", *s.signer)
	members := s.Replica.Members
	self := slices.Index(members, s.Replica.Self)
	for i := 1; i < len(members) && s.Replica.HandOver(members[(self+i)%len(members)]) != nil; i++ {
	}
}
