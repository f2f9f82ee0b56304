package admission

import (
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// lastBlockFor returns the last block of a chain that a request's MaxBlocksAhead allows. It counts from the request's
// arrival at its gateway, or from the opening of the last of its first acceptable blocks if that is later.
func (b *Book) lastBlockFor(r *protocol.Request, chain int) promise.BlockNumber {
	c := b.chains[chain]
	first := c.First
	if r.ClosedUntilMs != 0 {
		first = min(first, b.genesis.BlockAt(chain, int64(r.ClosedUntilMs))+1)
	}
	if b.Rules >= Rules10 && r.NamesFirstBlock() {
		first = max(first, b.genesis.BlockAt(chain, b.opensAtMs(r))+1)
	}
	return first + c.blocksAhead(r, b.Rules) - 1
}

// opensAtMs returns the time up to which seals must have closed before all of a request's first blocks are open.
func (b *Book) opensAtMs(r *protocol.Request) (ms int64) {
	for _, blocks := range r.Blocks {
		if chain := b.indexOf(blocks.ChainID); chain >= 0 && blocks.Min > 0 {
			ms = max(ms, b.genesis.SealMs(chain, min(blocks.Min-1, b.chains[chain].First+protocol.MaxInclusions)))
		}
	}
	return ms
}

// expiresBeforeOpening reports whether a request's limits may end before all its first blocks open. A quote names such
// blocks if a leg does not fit its chain's open block.
func (b *Book) expiresBeforeOpening(r *protocol.Request) bool {
	return b.Rules >= Rules10 && r.EndOfLimits(b.genesis) <= uint64(b.opensAtMs(r))
}
