package rules

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// Inclusions tell the sequencers what the final blocks did. No rule reads them. A chain is trusted for its credits, so
// from release 3 on they are bounded here, before they reach any message or the log that all chains share.

const (
	// maxKeptCreditBytes bounds the credits in one chain's inclusions. Those of 2,000 token transfers take 60 kB.
	maxKeptCreditBytes = 1 << 20
	// maxCreditedBits bounds the sum of all credits that the book ever gets for one chain, so that no balance there
	// overflows. An EVM chain could refund a million ether a second for a million years.
	maxCreditedBits = 125
)

// addInclusion keeps the inclusion of a chain's newest final block, unless that has neither positions nor credits.
func (a *blockApplier) addInclusion(t *chainTip, r *record.Rollup, credits evm.Credits) {
	if a.Transit != nil && !t.countCredits(credits) {
		credits = nil
	}
	if r.Count() == 0 && (len(credits) == 0 || a.Transit == nil) {
		return
	}
	inclusion := protocol.Inclusion{Block: r.Header.Number, End: promise.Position(r.Count()), FinalAt: a.Height, Credits: credits}
	for position := range inclusion.End {
		if r.At(position) == (common.Hash{}) {
			inclusion.Voids = append(inclusion.Voids, position)
		}
	}
	t.makeRoomFor(&inclusion)
	t.Inclusions = append(t.Inclusions, inclusion)
	if a.Transit != nil {
		t.dropOldCredits()
	}
}

// countCredits adds credits to Credited, unless they would take it beyond its bound.
func (t *chainTip) countCredits(credits evm.Credits) (ok bool) {
	sum := t.Credited
	for _, amount := range credits.All {
		sum.Add(&sum, &amount)
	}
	if sum.BitLen() > maxCreditedBits {
		return false
	}
	t.Credited = sum
	return true
}

// makeRoomFor drops the oldest inclusion of the next one's kind, if there are protocol.MaxInclusions. The two kinds are
// counted apart: the sequencers bound the blocks with positions that they have yet to hear of, but payouts go on without them.
func (t *chainTip) makeRoomFor(next *protocol.Inclusion) {
	oldest, count := 0, 0
	for i, in := range slices.Backward(t.Inclusions) {
		if (in.End == 0) == (next.End == 0) {
			oldest, count = i, count+1
		}
	}
	if count < protocol.MaxInclusions {
		return
	}
	if next.End == 0 {
		t.CreditsAfter = max(t.CreditsAfter, t.Inclusions[oldest].Block)
	}
	t.Inclusions = slices.Delete(t.Inclusions, oldest, oldest+1)
}

// dropOldCredits keeps only as many of the newest credits as maxKeptCreditBytes allows.
func (t *chainTip) dropOldCredits() {
	size := 0
	for i := range slices.Backward(t.Inclusions) {
		in := &t.Inclusions[i]
		if size += len(in.Credits); size > maxKeptCreditBytes && len(in.Credits) > 0 {
			in.Credits, t.CreditsAfter = nil, max(t.CreditsAfter, in.Block)
		}
	}
}
