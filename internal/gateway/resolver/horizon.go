package resolver

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// A chain's index of pruned blocks has a horizon, beyond which the chain takes a final transaction for one that it never had. An
// archive of the record may reach further.

// wholeIndexTTL is for how long a chain's word holds that its index has dropped no block.
const wholeIndexTTL = 5 * time.Second

// CheckBeyondIndex takes a transaction for which its chain has no receipt. It returns refusal.Pruned if the record shows that the
// transaction is in a block beyond the chain's index, and otherwise nil.
func (r *Resolver) CheckBeyondIndex(ctx context.Context, chainID uint64, hash common.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, 3*sourceTimeout)
	defer cancel()
	c := r.chain(chainID)
	if !c.hasHorizon(ctx) {
		return nil
	}
	if block, _ := c.legBlock(ctx, hash); block > 0 { // Most polls are for a leg of an open block.
		return nil
	}
	options := api.FindOptions{MayBeBehind: true}
	s, err := r.searchRecord(ctx, hash, options)
	if err != nil {
		return nil
	}
	if s = r.searchOlder(ctx, hash, options, s); s.Promise == nil {
		return nil
	}
	i := s.indexOf(hash)
	leg := &s.Promise.Legs[i]
	if leg.ChainID != chainID || s.recordedFate(i) != Landed || c.checkKnowsFrom(ctx, leg.BlockNumber) != errBeyondIndex {
		return nil
	}
	return refusal.Pruned.Because("block %d has the transaction", leg.BlockNumber)
}

// hasHorizon reports whether the chain says that its index lacks some block.
func (c chain) hasHorizon(ctx context.Context) bool {
	if saidAt, hasSaid := c.wholeIndexes.Load(c.index); hasSaid && time.Since(saidAt.(time.Time)) < wholeIndexTTL {
		return false
	}
	var isWhole bool
	if c.read(ctx, &isWhole, "keelhaul_isIndexedFrom", hexutil.Uint64(1)) != nil {
		return false
	}
	if isWhole {
		c.wholeIndexes.Store(c.index, time.Now())
	}
	return !isWhole
}
