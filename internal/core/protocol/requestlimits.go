package protocol

import (
	"cmp"
	"math"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

// ClockToleranceMs is the lead up to which one clock counts as agreeing with another.
const ClockToleranceMs = 20

// ExpiryAtLeaderMs returns the time on the leader's clock at which that clock or the gateway's reaches ExpiresAtMs.
func (r *Request) ExpiryAtLeaderMs() uint64 {
	return r.ExpiresAtMs - min(r.GatewayLeadMs, r.ExpiresAtMs)
}

// EndOfLimits returns a time after which no copy of the request is admitted, or math.MaxUint64 if it has no limits.
func (r *Request) EndOfLimits(g *genesis.Genesis) uint64 {
	endMs := min(cmp.Or(min(r.ExpiresAtMs, math.MaxInt64), math.MaxUint64), sealOfLast(g, r.Txs[0].ChainID, r.LastBlock))
	for _, blocks := range r.Blocks {
		endMs = min(endMs, sealOfLast(g, blocks.ChainID, blocks.Max))
	}
	return endMs
}

func sealOfLast(g *genesis.Genesis, chainID uint64, last promise.BlockNumber) uint64 {
	const farOff = 1 << 40 // The time of such a block would overflow.
	if last == 0 || last >= farOff || g.ChainByID(chainID) < 0 {
		return math.MaxUint64
	}
	return uint64(g.SealMs(g.ChainByID(chainID), last))
}

// NearItsEndMs returns the time one grace period before EndOfLimits, or 0 if the request has no limits. Nearly every
// request with limits is first sent after that time, and the record reaches back to it when they end.
func (r *Request) NearItsEndMs(g *genesis.Genesis) uint64 {
	endMs := r.EndOfLimits(g)
	if endMs == math.MaxUint64 {
		return 0
	}
	return endMs - min(endMs, g.GraceBlocks*uint64(g.SettlementBlockMs))
}
