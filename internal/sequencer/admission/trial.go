package admission

import (
	"bytes"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// The book looks at this many legs and bytes for one chain of a trial. If more have come since, the trial is outdated.
const maxLegsAfterTrial, maxBytesAfterTrial = 256, 32 << 10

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
		if planned.block != tried.Block || !b.chains[planned.chain].isUndisturbedSince(&tried, r) {
			return Decision{Refusal: refusal.Contended, Chain: uint8(planned.chain), Number: uint64(planned.block)}
		}
	}
	return Decision{}
}

// isUndisturbedSince reports whether the chain has all legs that a request was tried after, and no later one that its trial watches.
func (c *chain) isUndisturbedSince(tried *protocol.TriedChain, r *protocol.Request) bool {
	cursor, watches := tried.After, r.Trial.Watches
	if first := c.block(cursor.Block); cursor.Block <= c.Final || cursor.Next > 0 && (first == nil || first.legs.count < cursor.Next) {
		return false
	}
	var legs, searched int
	isWatched := func(l *leg) bool {
		isRecipient := func(tx ethtx.Tx) bool { return tx.ChainID == c.ChainID && tx.To == l.to }
		if legs++; watches == protocol.WatchAll || legs > maxLegsAfterTrial || slices.ContainsFunc(r.Txs, isRecipient) {
			return true
		}
		if watches != protocol.WatchContracts || len(tried.Contracts) == 0 {
			return false
		}
		isNamed := func(contract common.Address) bool { return bytes.Contains(l.raw, contract[:]) }
		searched += len(l.raw)
		return searched > maxBytesAfterTrial || slices.ContainsFunc(tried.Contracts, isNamed)
	}
	for _, b := range c.blocks {
		position := cursor.Next
		if b.Number > cursor.Block {
			position = 0
		}
		for ; watches != protocol.WatchNone && b.Number >= cursor.Block && position < b.legs.count; position++ {
			if isWatched(b.legs.at(position)) {
				return false
			}
		}
	}
	return true
}

// outdate refuses a request that check has planned, because it has waited since its trial.
func (b *Book) outdate(r *protocol.Request) Decision {
	leg := slices.IndexFunc(b.plan.legs[:len(r.Txs)], func(l plannedLeg) bool { return b.chains[l.chain].IsEVM() })
	planned := &b.plan.legs[max(leg, 0)]
	return Decision{Refusal: refusal.Contended, Chain: uint8(planned.chain), Number: uint64(planned.block)}
}
