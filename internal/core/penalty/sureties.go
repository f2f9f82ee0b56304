package penalty

import (
	"slices"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// A JudgedLeg is what decides whether the surety of a leg's chain repays a penalty.
type JudgedLeg struct {
	// IsMissed says that the leg was not kept, and IsExcused that the sequencers were not there to deliver it.
	IsMissed, IsExcused bool
	// HasOwnEther says that the leg's chain has brought ether of its own.
	HasOwnEther bool
}

// Bearers returns the indexes of the legs whose chains' sureties repay a promise's penalty. Each repays what those before it
// could not, and the operator bears the rest. A kept promise has none. Ether that a chain has brought may have cost nothing,
// so that chain's surety is a bearer whoever is to blame, and before any whose leg was kept.
func Bearers(legs []JudgedLeg) []int {
	if !slices.ContainsFunc(legs, func(leg JudgedLeg) bool { return leg.IsMissed }) {
		return nil
	}
	return slices.Concat(
		where(legs, isToBlame),
		where(legs, func(leg JudgedLeg) bool { return leg.HasOwnEther && leg.IsMissed }),
		where(legs, func(leg JudgedLeg) bool { return leg.HasOwnEther && !leg.IsMissed }),
	)
}

func isToBlame(leg JudgedLeg) bool { return leg.IsMissed && !leg.IsExcused }

// where returns the indexes of the legs that meet a condition.
func where(legs []JudgedLeg, meets func(JudgedLeg) bool) (indexes []int) {
	for i, leg := range legs {
		if meets(leg) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// A PaidLeg is what decides whether a leg's fee buys a penalty that a surety may have to repay.
type PaidLeg struct {
	ChainID                uint64
	Fee                    uint256.Int
	HasOwnEther, HasSurety bool
}

// IsBetOn reports whether the surety of a leg's chain could repay what another chain's own ether has bought.
func (leg *PaidLeg) IsBetOn(bundle []PaidLeg) bool {
	return leg.HasSurety && slices.ContainsFunc(bundle, leg.discounts)
}

func (leg *PaidLeg) discounts(other PaidLeg) bool {
	return other.HasOwnEther && other.ChainID != leg.ChainID
}

// CountedFees returns the fees that buy a bundle's penalty. Any chain with a surety may be its first bearer, and for that one, the
// ether that other chains have brought counts for nothing.
func CountedFees(bundle []PaidLeg) uint256.Int {
	sumFor := func(bearer *PaidLeg) (sum uint256.Int) {
		for _, leg := range bundle {
			if !bearer.HasSurety || !bearer.discounts(leg) {
				sum = Sum(sum, leg.Fee)
			}
		}
		return sum
	}
	counted := sumFor(new(PaidLeg))
	for i := range bundle {
		counted = Least(counted, sumFor(&bundle[i]))
	}
	return counted
}

// These are part of the record's rules.
const (
	// longestFailoverMs is that of G17.
	longestFailoverMs = 3000
	// leastSilentBlocks allows for the time that a block takes to reach the sequencers' log, and their answer the next block.
	leastSilentBlocks = 3
)

// LongestSilence returns by how many blocks settlement may be ahead of the last one that the sequencers are known to have seen.
// A longer silence is an outage, whose legs are excused.
func LongestSilence(g *genesis.Genesis) uint64 {
	return max(leastSilentBlocks, uint64((longestFailoverMs+g.SettlementBlockMs-1)/g.SettlementBlockMs))
}
