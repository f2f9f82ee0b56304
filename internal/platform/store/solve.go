package store

import (
	"bytes"
	"cmp"
	"math"
	"slices"
)

// No search can try dozens of sectors that each survive on one disk. But a CRC is linear: taking a sector from another copy flips
// the same bits of it, whatever else is taken. So its 32 bits are 32 equations for those choices.

// maxSwaps is how many choices the equations may settle. The other bits make a false solution less likely.
const maxSwaps = 30

// With more choices than that, the contents must tell. Transactions repeat their fields, and garbage does not. So each sector comes
// from the copy with the commonest bytes, and the equations settle only the closest calls. maxDoubts leaves 16 bits to check that.
const maxDoubts = 16

// A swap takes one stretch of a record from another copy.
type swap struct {
	start int
	bytes []byte
	// lag is by how much its bytes are less likely than those that it replaces.
	lag float64
}

// odds has the logarithm of how often each byte occurs.
type odds [256]float64

func oddsIn(copies [][]byte) *odds {
	var o odds
	for _, c := range copies {
		for _, b := range c {
			o[b]++
		}
	}
	for b := range o {
		o[b] = math.Log1p(o[b])
	}
	return &o
}

func (o *odds) of(piece []byte) (sum float64) {
	for _, b := range piece {
		sum += o[b]
	}
	return sum
}

// Solve is the last resort after Combine. mismatch returns the bits in which a record's CRC differs from the right one. If no
// choice among the copies is right, the result can be a record that only has the right CRC.
func Solve(copies [][]byte, mismatch func([]byte) uint32, pageStarts ...int) []byte {
	s := newSplicer(copies, nil)
	isSettled := s.settle()
	for _, start := range pageStarts {
		unsettleRims(isSettled, start)
	}
	s.findGaps(isSettled)
	o := oddsIn(copies)
	for _, guesses := range []bool{false, true} {
		for _, edges := range [][]int{pageStarts, s.edgesOfDamage(isSettled)} {
			for _, size := range []int{pageBytes, sectorBytes} {
				s.setCuts(edges, size)
				record, swaps := s.swaps(o)
				if !guesses && len(copies) > 2 && applyMeeting(record, swaps, mismatch) {
					return record
				}
				if guesses != (len(swaps) > maxSwaps) {
					continue
				}
				if guesses {
					slices.SortStableFunc(swaps, func(a, b swap) int { return cmp.Compare(a.lag, b.lag) })
					swaps = swaps[:maxDoubts]
				}
				if applySolution(record, swaps, mismatch) {
					return record
				}
			}
		}
	}
	return nil
}

// unsettleRims doubts the agreement that reaches only a few bytes into a sector. Two garbled ones may begin or end alike by chance.
func unsettleRims(isSettled []bool, pageStart int) {
	for edge := pageStart % sectorBytes; edge < len(isSettled); edge += sectorBytes {
		if end := edge + leastAgreement; end <= len(isSettled) && !isSettled[end-1] {
			clear(isSettled[edge:end])
		}
		if start := edge - leastAgreement; start >= 0 && !isSettled[start] {
			clear(isSettled[start:edge])
		}
	}
}

// swaps returns a record with the likeliest choice for each sector of each gap, and all other choices.
func (s *splicer) swaps(o *odds) (record []byte, swaps []swap) {
	record = slices.Clone(s.record)
	for _, g := range s.gaps {
		end := g.end
		for _, start := range append(g.cuts, g.start) {
			var distinct [][]byte
			for _, c := range g.choices {
				if piece := c.bytes[start:end]; !slices.ContainsFunc(distinct, func(other []byte) bool { return bytes.Equal(other, piece) }) {
					distinct = append(distinct, piece)
				}
			}
			slices.SortStableFunc(distinct, func(a, b []byte) int { return cmp.Compare(o.of(b), o.of(a)) })
			copy(record[start:], distinct[0])
			for _, piece := range distinct[1:] {
				swaps = append(swaps, swap{start, piece, o.of(distinct[0]) - o.of(piece)})
			}
			end = start
		}
	}
	return record, swaps
}

// applySolution makes those swaps that give the record the right CRC, and reports whether there are such.
func applySolution(record []byte, swaps []swap, mismatch func([]byte) uint32) bool {
	// A row says which bits of the CRC a set of swaps flips. No row has the lowest such bit of an earlier one.
	type row struct{ flips, swaps uint32 }
	var rows []row
	reduce := func(r row) row {
		for _, earlier := range rows {
			if r.flips&earlier.flips&-earlier.flips != 0 {
				r = row{r.flips ^ earlier.flips, r.swaps ^ earlier.swaps}
			}
		}
		return r
	}
	wrong := mismatch(record)
	for i, s := range swaps {
		if r := reduce(row{s.mismatchIn(record, mismatch) ^ wrong, 1 << i}); r.flips != 0 {
			rows = append(rows, r)
		}
	}
	solution := reduce(row{flips: wrong})
	for i, s := range swaps {
		if solution.swaps>>i&1 != 0 {
			copy(record[s.start:], s.bytes)
		}
	}
	return mismatch(record) == 0 // That also rules out two swaps of one sector.
}

// mismatchIn returns the mismatch that a record would have after the swap.
func (s swap) mismatchIn(record []byte, mismatch func([]byte) uint32) uint32 {
	before := slices.Clone(record[s.start:][:len(s.bytes)])
	defer copy(record[s.start:], before)
	copy(record[s.start:], s.bytes)
	return mismatch(record)
}

// A page has few sectors, but many copies make more swaps of it than the equations settle well. They waste bits, since they do not know that
// a sector takes only one swap. maxWays bounds the ways to choose, so that few of them have the right CRC by chance.
const maxWays = 1 << 30

// applyMeeting is applySolution for many swaps of few sectors. It lists the ways to choose for each half of the sectors, and looks for
// two that together flip the wrong bits.
func applyMeeting(record []byte, swaps []swap, mismatch func([]byte) uint32) bool {
	var sectors [][]swap
	for i, s := range swaps {
		if i == 0 || s.start != swaps[i-1].start {
			sectors = append(sectors, nil)
		}
		sectors[len(sectors)-1] = append(sectors[len(sectors)-1], s)
	}
	all, half := 1, 0
	for _, sector := range sectors {
		if all *= len(sector) + 1; all > maxWays {
			return false
		}
	}
	for count := 1; count*count < all; half++ {
		count *= len(sectors[half]) + 1
	}
	wrong := mismatch(record)
	// flipsOf returns the bits that each way flips. A way's index has a digit for each sector, from the lowest on, with 0 for no swap.
	flipsOf := func(sectors [][]swap) []uint32 {
		ways := []uint32{0}
		for _, sector := range sectors {
			earlier := ways
			for _, s := range sector {
				flips := s.mismatchIn(record, mismatch) ^ wrong
				for _, way := range earlier {
					ways = append(ways, way^flips)
				}
			}
		}
		return ways
	}
	first, wayOf := flipsOf(sectors[:half]), map[uint32]int{}
	for way, flips := range flipsOf(sectors[half:]) {
		wayOf[flips] = way * len(first)
	}
	for way, flips := range first {
		if rest, isMet := wayOf[flips^wrong]; isMet {
			way += rest
			for _, sector := range sectors {
				if digit := way % (len(sector) + 1); digit > 0 {
					copy(record[sector[0].start:], sector[digit-1].bytes)
				}
				way /= len(sector) + 1
			}
			return true
		}
	}
	return false
}
