package store

import (
	"bytes"
	"slices"
)

// No search can try dozens of sectors that each survive on one disk. But a CRC is linear: taking a sector from another copy flips
// the same bits of it, whatever else is taken. So its 32 bits are 32 equations for those choices.

// maxSwaps is how many choices the equations may settle. The other bits make a false solution less likely.
const maxSwaps = 30

// A swap takes one stretch of a record from another copy.
type swap struct {
	start int
	bytes []byte
}

// Solve is the last resort after Combine. mismatch returns the bits in which a record's CRC differs from the right one. If no
// choice among the copies is right, the result can be a record that only has the right CRC.
func Solve(copies [][]byte, mismatch func([]byte) uint32, pageStarts ...int) []byte {
	s := newSplicer(copies, nil)
	isSettled := s.settle()
	s.findGaps(isSettled)
	for _, edges := range [][]int{pageStarts, s.edgesOfDamage(isSettled)} {
		for _, size := range []int{pageBytes, sectorBytes} {
			s.setCuts(edges, size)
			if record, swaps := s.swaps(); len(swaps) <= maxSwaps && applySolution(record, swaps, mismatch) {
				return record
			}
		}
	}
	return nil
}

// swaps returns a record with the first choice for each sector of each gap, and all other choices.
func (s *splicer) swaps() (record []byte, swaps []swap) {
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
			copy(record[start:], distinct[0])
			for _, piece := range distinct[1:] {
				swaps = append(swaps, swap{start, piece})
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
