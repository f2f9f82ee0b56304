package penalty

import (
	"cmp"
	"slices"

	"github.com/holiman/uint256"
)

// This file is frozen. Records that were written before release 7 must replay to their digests.

// FloorBeforeRelease7 is what the record took for Floor. It overlooks the terms' Cap, and so can exceed an honest penalty.
func (r *Rates) FloorBeforeRelease7(baseFee uint256.Int, t *Terms) uint256.Int {
	return cmp.Or(t.Min, Least(r.Bought(baseFee), r.Large))
}

// OfSplitBeforeRelease7 is what the record took for OfSplit and OfLostSplit. It pays the terms' Cap, whatever the fee buys.
func (r *Rates) OfSplitBeforeRelease7(fee uint256.Int, t *Terms) uint256.Int {
	return Least(cmp.Or(t.Cap, Most(t.Min, r.Bought(fee))), r.Max)
}

// BearersBeforeRelease7 is what the record took for Bearers. The chains with their own ether follow the order of the legs, which the
// buyer chooses, and also bear a promise that was kept.
func BearersBeforeRelease7(legs []JudgedLeg) []int {
	return slices.Concat(where(legs, isToBlame), where(legs, func(leg JudgedLeg) bool { return leg.HasOwnEther }))
}
