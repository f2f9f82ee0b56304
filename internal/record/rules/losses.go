package rules

import (
	"maps"
	"slices"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// This file opens the claim window again for the promises that a predecessor has lost or undone. Their holders had no cause to
// claim them in time.

// addLosses names the sequence numbers that have no statement, and the blocks that may be undone.
func (b *bequest) addLosses() {
	for _, k := range b.openSkips() {
		b.estate.Unstated = append(b.estate.Unstated, k.Numbers)
		b.estate.Skipped = append(b.estate.Skipped, record.SkippedSpan{Numbers: k.Numbers, FirstDeadline: k.FirstDeadline})
	}
	recorded := max(b.Recorded, b.remains.Recorded)
	b.estate.Unstated = append(b.estate.Unstated, record.Span{First: recorded + 1, Count: uint64(record.MaxSequence - recorded)})
	b.estate.IntactAt = b.remains.IntactAt
	for chain, c := range b.remains.Chains {
		b.estate.Chains[chain].FirstUnproven = max(c.Shared, c.Proven) + 1
	}
}

// addPayments adds the verdict of each promise that is known to be paid, so that no claim gets it again.
func (b *bequest) addPayments() {
	verdicts := b.broken
	for _, v := range slices.Concat(b.result.Verdicts, b.paid.verdicts) {
		verdicts[v.PromiseHash] = v
	}
	b.result.Verdicts = slices.SortedFunc(maps.Values(verdicts), func(x, y record.Verdict) int { return x.PromiseHash.Cmp(y.PromiseHash) })
	// The cashbook may be later than the state that had these as open.
	b.result.Open = slices.DeleteFunc(b.result.Open, func(p promise.Promise) bool { return verdicts[p.Hash()].Missed != 0 })
}

// findOlderRollups adds to each chain's runs the blocks from before the look-back in which an inherited promise has a leg. The
// kept legs of an undone bundle would otherwise count as missed.
func (b *bequest) findOlderRollups(first uint64, runs [][]record.HashRun) error {
	wanted := map[promise.Leg]bool{}
	for _, p := range b.result.Open {
		for _, leg := range p.Legs {
			if chain := b.genesis.ChainByID(leg.ChainID); chain >= 0 && leg.BlockNumber <= b.remains.Chains[chain].Shared && b.awaiting(&leg) == nil {
				wanted[promise.Leg{ChainID: leg.ChainID, BlockNumber: leg.BlockNumber}] = true
			}
		}
	}
	for number := first; number < b.OldestNeeded() && len(wanted) > 0; number++ {
		block, _, err := b.remains.Read(number)
		if err != nil {
			return err
		} else if block == nil {
			continue
		}
		for _, r := range block.Rollups {
			if wanted[promise.Leg{ChainID: r.Header.ChainID, BlockNumber: r.Header.Number}] {
				chain := b.genesis.ChainByID(r.Header.ChainID)
				runs[chain] = append(runs[chain], runOf(&r))
			}
		}
	}
	return nil
}

// wasSkipped reports whether an override still held a promise's window open when its network ended, whichever key signed it.
func (s *State) wasSkipped(by issuer, p *promise.Promise) bool {
	return slices.ContainsFunc(s.estates[by-1].Skipped, func(k record.SkippedSpan) bool {
		return k.Numbers.Has(p.Sequence) && p.Deadline >= k.FirstDeadline
	})
}

// wasUnstated reports whether a predecessor has lost a promise's statement.
func (s *State) wasUnstated(by issuer, p *promise.Promise) bool {
	return slices.ContainsFunc(s.estates[by-1].Unstated, func(numbers record.Span) bool { return numbers.Has(p.Sequence) })
}

// wasUndone reports whether a predecessor has lost, or may have lost, the final block of one of a promise's legs.
func (s *State) wasUndone(by issuer, p *promise.Promise) bool {
	estate := &s.estates[by-1]
	return p.Deadline > estate.IntactAt && slices.ContainsFunc(p.Legs, func(leg promise.Leg) bool {
		c := s.evidenceOf(estate, &leg)
		if c != nil && c.FirstUnproven > 0 {
			return leg.BlockNumber >= c.FirstUnproven
		}
		return c != nil && c.Head < leg.BlockNumber && leg.BlockNumber <= c.LastUndone
	})
}
