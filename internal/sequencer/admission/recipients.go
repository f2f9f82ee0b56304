package admission

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
	"github.com/keelhaul/keelhaul/promise"
)

// recipientGas is the gas that each recipient has used in a chain's last block. Only a recipient with a large part of the
// block needs the exact figure. So the book keeps upper bounds, which stay in the processor's cache, and sums the legs
// by recipient only once a bound is too high.
type recipientGas struct {
	bounds [64]uint64 // each sums the recipients whose hashes select it

	exact  flatmap.Map[common.Address, uint64]
	most   uint64           // the largest value in exact
	summed promise.Position // the legs before this position are in exact
}

func (r *recipientGas) clear() {
	r.exact.Clear()
	*r = recipientGas{exact: r.exact}
}

// bound returns the sum that includes a recipient's gas.
func (r *recipientGas) bound(recipient *common.Address) *uint64 {
	return &r.bounds[flatmap.Hash(recipient)%uint64(len(r.bounds))]
}

// highestBound is at least the gas of any recipient.
func (r *recipientGas) highestBound() uint64 { return slices.Max(r.bounds[:]) }

// exactRecipientGas brings the exact figures up to date. The chain must have a block.
func (c *chain) exactRecipientGas() *recipientGas {
	r, block := c.recipientGas, c.blocks[len(c.blocks)-1]
	for r.summed < block.legs.count {
		legs := block.legs.run(r.summed, prefetchGroup)
		for i := range legs {
			r.exact.Prefetch(&legs[i].to)
		}
		for i := range legs {
			gas := r.exact.Open(&legs[i].to)
			*gas += legs[i].gas
			r.most = max(r.most, *gas)
		}
		r.summed += promise.Position(len(legs))
	}
	return r
}
