package admission

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// maxLegsAfterTrial is how many legs the book looks at for one chain of a trial. If more have come since, the trial is outdated.
const maxLegsAfterTrial = 256

// checkTrial refuses a request that check has planned, if its protocol.Trial has failed or no longer holds. With Contended, the
// decision's Number is the block that the legs would have got on that chain. No request has a trial before Rules11.
func (b *Book) checkTrial(r *protocol.Request) Decision {
	if r.Trial.HasFailed {
		return Decision{Refusal: refusal.WouldRevert}
	}
	for _, tried := range r.Trial.Chains {
		leg := slices.IndexFunc(r.Txs, func(tx ethtx.Tx) bool { return tx.ChainID == tried.ChainID })
		if leg < 0 {
			return Decision{Refusal: refusal.Malformed}
		}
		planned := &b.plan.legs[leg]
		if planned.block != tried.Block || !b.chains[planned.chain].isUndisturbedAfter(tried.After, r) {
			return Decision{Refusal: refusal.Contended, Chain: uint8(planned.chain), Number: uint64(planned.block)}
		}
	}
	return Decision{}
}

// isUndisturbedAfter reports whether the chain has all legs before a cursor, and none after it that a request's trial watches.
func (c *chain) isUndisturbedAfter(cursor protocol.Cursor, r *protocol.Request) bool {
	if first := c.block(cursor.Block); cursor.Block <= c.Final || cursor.Next > 0 && (first == nil || first.legs.count < cursor.Next) {
		return false
	}
	if r.Trial.Watches == protocol.WatchNone {
		return true
	}
	later := 0
	for _, b := range c.blocks {
		position := cursor.Next
		if b.Number > cursor.Block {
			position = 0
		}
		for ; b.Number >= cursor.Block && position < b.legs.count; position++ {
			to := b.legs.at(position).to
			isWatched := slices.ContainsFunc(r.Txs, func(tx ethtx.Tx) bool { return tx.ChainID == c.ChainID && tx.To == to })
			if later++; isWatched || r.Trial.Watches == protocol.WatchAll || later > maxLegsAfterTrial {
				return false
			}
		}
	}
	return true
}
