package rules

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/penalty"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// This file keeps a surety from repaying the legs that the sequencers were not there to deliver: see "What a surety repays" in
// ../transit/README.md. A chain's own word would not do, since its team could deny any leg. But no team can keep the sequencers from
// settlement, which writes in each block how recently their log has moved (record.Complete).

// deliveryMs is how long the sequencers must outlive a statement for its legs to count as delivered. They promise nothing
// to a chain that takes a third of that. It is part of the rules.
const deliveryMs = 1000

// outageState is what the State keeps of the sequencers' outages while some chain has a surety, from release 6 on.
type outageState struct {
	// Heard is the last block that the sequencers are known to have seen, or the one in which this state began.
	Heard uint64
	// Recent has the outages of the look-back, oldest first.
	Recent []outage
}

// An outage is a range of settlement blocks whose statements may have legs that were never delivered.
type outage struct{ First, Last uint64 }

// blocksIn returns how many settlement blocks a time takes, rounded up.
func blocksIn(g *genesis.Genesis, ms int64) uint64 {
	return uint64((ms + g.SettlementBlockMs - 1) / g.SettlementBlockMs)
}

// noteOutage begins step 2.
func (a *blockApplier) noteOutage() {
	if a.Outages == nil {
		hasSurety := func(c *transit.Chain) bool { return c.Surety != nil }
		if a.Release() < genesis.Release6 || !slices.ContainsFunc(a.Transit.Chains, hasSurety) {
			return
		}
		a.Outages = &outageState{Heard: a.Height}
	}
	s := a.Outages
	s.Heard = max(s.Heard, min(a.block.CompleteAt(), a.Height))
	s.Recent = slices.DeleteFunc(s.Recent, func(o outage) bool { return o.Last+a.lookback < a.Height })
	if a.Height-s.Heard <= penalty.LongestSilence(a.genesis) {
		return
	}
	// The block that ends the silence may bring the last statements from before it.
	o := outage{First: s.Heard + 1 - min(s.Heard, blocksIn(a.genesis, deliveryMs)), Last: a.Height + 1}
	if n := len(s.Recent) - 1; n >= 0 && s.Recent[n].Last >= o.First {
		s.Recent[n].Last = o.Last
	} else {
		s.Recent = append(s.Recent, o)
	}
}

// wasStatedInOutage reports whether the statements passed a leg's position during an outage, or just before one.
func (a *blockApplier) wasStatedInOutage(chain int, leg *promise.Leg) bool {
	if a.Outages == nil || len(a.Outages.Recent) == 0 {
		return false
	}
	statedAt := a.Height // Step 2 has not added this block's span yet.
	if a.Splits != nil && chain < len(a.Splits.Chains) {
		if span := a.Splits.Chains[chain].spanOf(leg); span != nil {
			statedAt = span.Height
		}
	}
	return slices.ContainsFunc(a.Outages.Recent, func(o outage) bool { return o.First <= statedAt && statedAt <= o.Last })
}
