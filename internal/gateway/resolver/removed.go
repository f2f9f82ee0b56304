package resolver

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
)

// hasLeft reports whether the chain has been removed from the network. It then has no node to ask, and takes no leg any more.
func (c chain) hasLeft() bool { return c.index >= 0 && c.rules.Chains[c.index].HasLeft() }

// fateAfterRemoval returns the fate of the transaction of leg i of a broken promise, if that leg's chain has left. Only the record
// can tell, and what it does not is Forgotten.
func (r *Resolver) fateAfterRemoval(ctx context.Context, sought common.Hash, s *Search, i int) Fate {
	hash, fate := s.Promise.Legs[i].TxHash, s.recordedFate(i)
	if fate != Landed && hash != sought { // The search has ruled out a newer promise only for that one.
		newest, err := r.newestPromise(ctx, hash, api.FindOptions{})
		if err != nil {
			return Unknown
		}
		if fate = Forgotten; newest.Promise != nil {
			fate = newest.recordedFate(newest.indexOf(hash))
		}
	}
	if fate == Unknown || fate == Absent && r.mayHaveLostPromises() {
		return Forgotten
	}
	return fate
}
