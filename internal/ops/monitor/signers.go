package monitor

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// signers returns the key with which a sequencer signs, and the one for its next start.
func (s *nodeStatus) signers() []common.Address {
	if s.StoredSigner == nil {
		return []common.Address{s.Signer}
	}
	return []common.Address{s.Signer, *s.StoredSigner}
}

// Signers returns the keys of each sequencer that answers, by its name.
func (m *Monitor) Signers(ctx context.Context) map[string][]common.Address {
	signers := map[string][]common.Address{}
	for _, s := range m.statuses(ctx, m.network.Of(config.Sequencer)) {
		if s != nil {
			signers[s.Name] = s.signers()
		}
	}
	return signers
}

// checkSigners reports each key that can bind the collateral, and that none of the count sequencers has.
func (o *Overview) checkSigners(sequencers []*nodeStatus, count int) {
	var owned, active []common.Address
	for _, s := range sequencers {
		if owned = append(owned, s.signers()...); s.Name == o.Leader {
			active = s.ActiveSigners
		}
	}
	for _, signer := range active {
		if len(sequencers) == count && !slices.Contains(owned, signer) {
			o.report("no sequencer has the active signer %s; ship its key, or run keelhaul collateral retire-signer", signer)
		}
	}
}
