package rules

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
)

// Release returns the release that is in force.
func (s *State) Release() genesis.Release {
	for i := range slices.Backward(s.OperatorTxs) {
		if tx := &s.OperatorTxs[i]; tx.Kind == record.StartRelease {
			return max(genesis.Release(tx.Amount.Uint64()), s.genesis.FirstRelease()) // A successor may begin at a later one.
		}
	}
	return s.genesis.FirstRelease()
}

// checkStartRelease returns a refusal unless tx names the next release, and that can start.
func (s *State) checkStartRelease(tx *record.OperatorTx) error {
	if next := s.Release() + 1; next > genesis.LatestRelease || tx.Amount.CmpUint64(uint64(next)) != 0 {
		return refusal.Malformed.Because("release %s cannot start: release %d is in force, and this node runs release %d",
			tx.Amount.Dec(), s.Release(), genesis.LatestRelease)
	}
	return s.checkEndOfRelease3()
}
