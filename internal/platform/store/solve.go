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
	s.findGaps(isSettled)
	o := oddsIn(copies)
	for _, guesses := range []bool{false, true} {
		for _, edges := range [][]int{pageStarts, s.edgesOfDamage(isSettled)} {
			for _, size := range []int{pageBytes, sectorBytes} {
				s.setCuts(edges, size)
				record, swaps := s.swaps(o)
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
		before := slices.Clone(record[s.start:][:len(s.bytes)])
		copy(record[s.start:], s.bytes)
		if r := reduce(row{mismatch(record) ^ wrong, 1 << i}); r.flips != 0 {
			rows = append(rows, r)
		}
		copy(record[s.start:], before)
	}
	solution := reduce(row{flips: wrong})
	for i, s := range swaps {
		if solution.swaps>>i&1 != 0 {
			copy(record[s.start:], s.bytes)
		}
	}
	return mismatch(record) == 0 // That also rules out two swaps of one sector.
}
