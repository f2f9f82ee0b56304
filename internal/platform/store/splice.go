package store

import (
	"bytes"
	"slices"
)

// Garbage does not show where it ends, but two disks do not have the same garbage. So the bytes are settled wherever two copies
// agree. In a gap between such stretches one copy is right, most likely one that is right on both sides of it. The right copy
// changes within a gap only where one disk's damage ends just as another's begins.

const (
	// leastAgreement is how many bytes in a row two copies do not share by chance.
	leastAgreement         = 4
	sectorBytes, pageBytes = 512, 4096

	// The search tries the cheapest splices first. It pays for a copy that is wrong beside its gap, for a change of copies
	// within a gap, and for overruling a settled byte.
	strangerCost, cutCost, chanceCost, maxCost = 1, 1, 2, 32

	// Its work is counted in the bytes that it copies or checks, and stepWork for each step. For each set of cuts, it may
	// take as much as maxSplices checks of the record, and at most maxWork.
	stepWork, maxSplices, maxWork = 64, 2048, 128 << 20
)

// A splicer searches for the pieces of damaged copies that make up a record.
type splicer struct {
	copies   [][]byte
	isBlank  [][]bool // for each copy
	matches  func([]byte) bool
	record   []byte
	gaps     []gap
	workLeft int
}

// A gap is a stretch in which no two copies agree.
type gap struct {
	start, end int
	choices    []choice
	cuts       []int // where a sector may end, from the last to the first
}

// A choice is a copy, with the costs of beginning and of ending a gap with it.
type choice struct {
	bytes              []byte
	startCost, endCost int
}

func newSplicer(copies [][]byte, matches func([]byte) bool) *splicer {
	s := &splicer{copies: copies, matches: matches, record: slices.Clone(copies[0])}
	for _, c := range copies {
		s.isBlank = append(s.isBlank, blanks(c))
	}
	return s
}

// splice returns the record that matches, from copies whose damage overlaps, or nil.
func splice(copies [][]byte, matches func([]byte) bool, pageStarts []int) []byte {
	s := newSplicer(copies, matches)
	isSettled := s.settle()
	s.findGaps(isSettled)
	s.doubtEdges()
	for _, edges := range [][]int{pageStarts, s.edgesOfDamage(isSettled)} {
		for _, size := range []int{pageBytes, sectorBytes} {
			if s.setCuts(edges, size); s.search() {
				return s.record
			}
		}
	}
	return nil
}

func (s *splicer) search() bool {
	s.workLeft = min(maxWork, maxSplices*(len(s.record)+stepWork))
	for cost := range maxCost {
		if s.fill(s.gaps, cost) {
			return true
		}
	}
	return false
}

// runs yields the start and the end of each longest stretch below length in which a condition holds.
func runs(length int, holds func(at int) bool) func(func(start, end int) bool) {
	return func(yield func(start, end int) bool) {
		for at := 0; at < length; at++ {
			start := at
			for at < length && holds(at) {
				at++
			}
			if at > start && !yield(start, at) {
				return
			}
		}
	}
}

// blanks marks the bytes of a copy that may be a sector full of one value, which two disks can have in common.
func blanks(c []byte) []bool {
	isBlank := make([]bool, len(c))
	for start, end := 0, 0; start < len(c); start = end {
		for end < len(c) && c[end] == c[start] {
			end++
		}
		for at := start; at < end; at++ {
			isBlank[at] = end-start >= sectorBytes || start == 0 || end == len(c)
		}
	}
	return isBlank
}

// settle writes the bytes on which copies agree into the record, and marks them.
func (s *splicer) settle() (isSettled []bool) {
	isSettled = make([]bool, len(s.record))
	var contested []int
	for i, a := range s.copies {
		for j, b := range s.copies[:i] {
			blankA, blankB := s.isBlank[i], s.isBlank[j]
			for start, end := range runs(len(a), func(at int) bool { return a[at] == b[at] && !blankA[at] && !blankB[at] }) {
				for at := start; at < end && end-start >= leastAgreement; at++ {
					if isSettled[at] && s.record[at] != a[at] {
						contested = append(contested, at)
					}
					s.record[at], isSettled[at] = a[at], true
				}
			}
		}
	}
	for _, at := range contested {
		isSettled[at] = false
	}
	return isSettled
}

func (s *splicer) findGaps(isSettled []bool) {
	for start, end := range runs(len(s.record), func(at int) bool { return !isSettled[at] }) {
		if last := len(s.gaps) - 1; last >= 0 && start-s.gaps[last].end < leastAgreement {
			s.gaps[last].end = end
		} else {
			s.gaps = append(s.gaps, gap{start: start, end: end})
		}
	}
	for i := range s.gaps {
		s.addChoices(&s.gaps[i])
	}
}

func (s *splicer) doubtEdges() {
	settled := slices.Clone(s.record)
	for _, g := range slices.Clone(s.gaps) {
		s.doubt(settled, g.start-1)
		s.doubt(settled, g.end)
	}
}

// doubt makes a gap of a settled byte beside a gap, since two garbled sectors may begin or end with the same byte.
func (s *splicer) doubt(settled []byte, at int) {
	if at < 0 || at == len(settled) {
		return
	}
	g := gap{start: at, end: at + 1, choices: []choice{{bytes: settled}}}
	for _, c := range s.copies {
		if !slices.ContainsFunc(g.choices, func(other choice) bool { return other.bytes[at] == c[at] }) {
			g.choices = append(g.choices, choice{bytes: c, startCost: chanceCost})
		}
	}
	if len(g.choices) > 1 {
		s.gaps = append(s.gaps, g)
	}
}

func (s *splicer) addChoices(g *gap) {
	costBeside := func(c []byte, start, end int) int {
		if start, end = max(start, 0), min(end, len(c)); bytes.Equal(c[start:end], s.record[start:end]) {
			return 0
		}
		return strangerCost
	}
	for _, c := range s.copies {
		next := choice{c, costBeside(c, g.start-leastAgreement, g.start), costBeside(c, g.end, g.end+leastAgreement)}
		i := slices.IndexFunc(g.choices, func(other choice) bool { return bytes.Equal(other.bytes[g.start:g.end], c[g.start:g.end]) })
		if i < 0 {
			g.choices = append(g.choices, next)
			continue
		}
		same := &g.choices[i]
		same.startCost, same.endCost = min(same.startCost, next.startCost), min(same.endCost, next.endCost)
	}
}

// edgesOfDamage returns the places where a sector seems to begin or end: those at which a copy leaves or joins the settled bytes.
func (s *splicer) edgesOfDamage(isSettled []bool) (edges []int) {
	for i, c := range s.copies {
		for start, end := range runs(len(c), func(at int) bool { return isSettled[at] && !s.isBlank[i][at] && c[at] == s.record[at] }) {
			if end-start >= leastAgreement {
				edges = append(edges, start, end)
			}
		}
	}
	return slices.DeleteFunc(edges, func(at int) bool { return at == 0 || at == len(s.record) })
}

// setCuts gives each gap the places that lie whole sectors of some size from an edge.
func (s *splicer) setCuts(edges []int, size int) {
	var isCut [pageBytes]bool
	for _, edge := range edges {
		isCut[edge%size] = true
	}
	for i := range s.gaps {
		g := &s.gaps[i]
		g.cuts = nil
		for at := g.end - 1; at > g.start; at-- {
			if isCut[at%size] {
				g.cuts = append(g.cuts, at)
			}
		}
	}
}

// fill tries the ways to fill some gaps that have just this cost, and reports whether the record matches.
func (s *splicer) fill(gaps []gap, cost int) bool {
	if len(gaps) == 0 {
		return cost == 0 && s.spend(len(s.record)) && s.matches(s.record)
	}
	for i, c := range gaps[0].choices {
		if s.follow(gaps, i, gaps[0].start, cost-c.startCost) {
			return true
		}
	}
	return false
}

// follow is fill for a first gap that is filled up to some place, and goes on with one of its choices.
func (s *splicer) follow(gaps []gap, chosen, from, cost int) bool {
	g := &gaps[0]
	if cost < 0 || !s.spend(g.end-from) {
		return false
	}
	copy(s.record[from:g.end], g.choices[chosen].bytes[from:])
	if rest := cost - g.choices[chosen].endCost; rest >= 0 && s.fill(gaps[1:], rest) {
		return true
	}
	for _, at := range g.cuts { // A change overwrites all that follows it, so the last place comes first.
		if at <= from || cost < cutCost || s.workLeft <= 0 {
			break
		}
		for other := range g.choices {
			if other != chosen && s.follow(gaps, other, at, cost-cutCost) {
				return true
			}
		}
	}
	return false
}

func (s *splicer) spend(work int) bool {
	s.workLeft -= work + stepWork
	return s.workLeft > 0
}
