package secp256k1

import (
	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/holiman/uint256"
)

// sumBits is how many bits the digits of a gridScalar from onGrid take, in base 8 or 16.
const sumBits = 132

// A bucketSum adds up multiples of many points, by Pippenger's method, in three steps:
//  1. It writes each scalar in digits. For each digit, it puts the point, times the digit's unit, into the bucket for that place
//     and entry. It adds up each bucket.
//  2. It writes each entry in base 2, whose digits are units. For each of those, it puts the bucket's sum, times that unit, into
//     the list for that bit. It adds up each list.
//  3. It doubles and adds from the top bit down, with a part of the bits in each lane.
//
// The formulas cannot add a point to itself or to its negation, and know no point at infinity. So wherever either would
// occur, the sum takes in a filler, which is a known multiple of G.
type bucketSum struct {
	given, turned, total, above jacobian
	scale                       scale

	radix *radix
	// binary has the digits in base 2 of each entry of radix.
	binary  [][]digit
	buckets [][]term
	bits    [sumBits + Lanes][]term
	// ofFillers is the multiple of G that the fillers add to the sum, as a plain number.
	ofFillers fr.Element
	fillers   int

	adder pairAdder
	pairs [][2]term
	// points is memory of which the first usedPoints are taken.
	points     []*[pointsPerBlock]point
	usedPoints int
}

const pointsPerBlock = 256

var binaryEntries = map[*radix][][]digit{base8: inBinary(base8), base16: inBinary(base16)}

// inBinary writes each entry of r with r.width digits, of which as few as possible are units, and the others zero.
func inBinary(r *radix) (all [][]digit) {
	var write func(n gridNumber, length uint, units int) ([]digit, bool)
	choices := append(timesUnits(gridNumber{1, 0}), digit{isZero: true})
	write = func(n gridNumber, length uint, units int) ([]digit, bool) {
		if length == 0 || units == 0 {
			return nil, n == gridNumber{}
		}
		for _, d := range choices {
			if a, b := n.a-d.a, n.b-d.b; (a|b)&1 == 0 {
				if higher, ok := write(gridNumber{a / 2, b / 2}, length-1, units-d.norm()); ok {
					return append([]digit{d}, higher...), true
				}
			}
		}
		return nil, false
	}
	for _, entry := range r.entries {
		for units := 1; units <= int(r.width); units++ {
			if digits, ok := write(entry, r.width, units); ok {
				all = append(all, digits)
				break
			}
		}
	}
	return all
}

// start begins a sum with no terms.
func (s *bucketSum) start(r *radix) {
	s.radix, s.binary, s.ofFillers, s.usedPoints = r, binaryEntries[r], fr.Element{}, 0
	s.buckets = resized(s.buckets, sumBits/int(r.width)*len(r.entries))
	for _, lists := range [][][]term{s.buckets, s.bits[:]} {
		for i := range lists {
			lists[i] = lists[i][:0]
		}
	}
}

func (s *bucketSum) newPoint() *point {
	if s.usedPoints == len(s.points)*pointsPerBlock {
		s.points = append(s.points, new([pointsPerBlock]point))
	}
	p := &s.points[s.usedPoints/pointsPerBlock][s.usedPoints%pointsPerBlock]
	s.usedPoints++
	return p
}

// A star holds the coordinates of a point times each unit.
type star struct {
	x [3]*uint64
	y [2]*uint64
}

func (s *star) times(d *digit) term { return term{x: s.x[d.turns], y: s.y[d.sign]} }

// starsOfGiven returns the star of each lane of s.given.
func (s *bucketSum) starsOfGiven() (stars [Lanes]star) {
	mul(&s.given.z, &s.given.x, &beta)
	mul(&s.turned.x, &s.given.z, &beta)
	subtract(&s.turned.y, 0, &s.given.y, 1, &s.given.y)
	var firsts, seconds [Lanes]*point
	for lane := range lanesInUse() {
		p, q := s.newPoint(), s.newPoint()
		firsts[lane], seconds[lane] = p, q
		stars[lane] = star{x: [3]*uint64{&p.x[0], &p.z[0], &q.x[0]}, y: [2]*uint64{&p.y[0], &q.y[0]}}
	}
	s.given.store(&firsts)
	s.turned.store(&seconds)
	return stars
}

// addGiven adds each scalar times its lane of s.given to the sum. It reports false if the digits of a scalar take more than
// that many bits.
func (s *bucketSum) addGiven(scalars []gridScalar, bits int) bool {
	stars := s.starsOfGiven()
	var memory [sumBits]digit
	digits, entries := memory[:bits/int(s.radix.width)], len(s.radix.entries)
	for lane := range scalars {
		if !s.radix.write(digits, &scalars[lane]) {
			return false
		}
		for place := range digits {
			if d := &digits[place]; !d.isZero {
				bucket := &s.buckets[place*entries+int(d.entry)]
				*bucket = append(*bucket, stars[lane].times(d))
			}
		}
	}
	return true
}

// finish returns the sum, with its fillers, in lane 0. It returns nil, or a failed lane, if an addition has failed.
func (s *bucketSum) finish() *jacobian {
	entries, width := len(s.radix.entries), int(s.radix.width)
	if !s.addUp(s.buckets, func(i int) (gridNumber, int) { return s.radix.entries[i%entries], i / entries * width }) {
		return nil
	}
	s.spreadBuckets()
	if !s.addUp(s.bits[:], func(bit int) (gridNumber, int) { return gridNumber{1, 0}, bit }) {
		return nil
	}
	return s.addBits()
}

// addUp leaves in each list that has any terms only their sum. All lists go through a round of additions together, so that those
// share their inversions. weight returns the factor of a list in the whole sum, as a number and a shift.
func (s *bucketSum) addUp(lists [][]term, weight func(list int) (gridNumber, int)) bool {
	// Each round halves a list, unless it takes in fillers. Those differ, so they do not cause others.
	const maxRounds = 32
	for range maxRounds {
		s.pairs = s.pairs[:0]
		for i, list := range lists {
			if len(list) < 2 {
				continue
			}
			sums := list[:0]
			for len(list) >= 2 {
				first, second := list[0], list[1]
				list = list[2:]
				if *first.x == *second.x {
					list = lists[i][len(lists[i])-len(list)-1:] // The second waits for the next pair.
					for second = first; *first.x == *second.x; {
						second = s.nextFiller()
					}
					s.countFiller(weight(i))
				}
				if first.home == nil {
					first.home = s.newPoint()
				}
				s.pairs = append(s.pairs, [2]term{first, second})
				sums = append(sums, term{&first.home.x[0], &first.home.y[0], first.home})
			}
			lists[i] = append(sums, list...)
		}
		if len(s.pairs) == 0 {
			return true
		}
		if !s.adder.addAll(s.pairs) {
			break
		}
	}
	return false
}

// nextFiller returns (2·s.fillers + 1)·G, for a new s.fillers.
func (s *bucketSum) nextFiller() term {
	table := &tablesOfG()[0]
	s.fillers = (s.fillers + 1) % len(table)
	return term{x: &table[s.fillers].x[0], y: &table[s.fillers].y[0][0]}
}

// countFiller records that the sum has the last filler times factor·2^shift.
func (s *bucketSum) countFiller(factor gridNumber, shift int) {
	var a, b fr.Element
	multiple := int64(2*s.fillers + 1)
	a.SetInt64(multiple*int64(factor.a)).Add(&a, b.SetInt64(multiple*int64(factor.b)).Mul(&b, &lambdaElement))
	power := fr.Element(*new(uint256.Int).Lsh(&uint256.Int{1}, uint(shift)))
	s.ofFillers.Add(&s.ofFillers, power.Mul(&power, &a))
}

// spreadBuckets puts the sum of each bucket into the lists of its entry's bits.
func (s *bucketSum) spreadBuckets() {
	entries, width := len(s.radix.entries), int(s.radix.width)
	var memory [Lanes]int
	for next := 0; next < len(s.buckets); {
		group := memory[:0]
		for ; next < len(s.buckets) && len(group) < lanesInUse(); next++ {
			if len(s.buckets[next]) > 0 {
				group = append(group, next)
			}
		}
		if len(group) == 0 {
			return
		}
		s.given.gatherTerms(func(lane int) term { return s.buckets[group[min(lane, len(group)-1)]][0] })
		stars := s.starsOfGiven()
		for lane, bucket := range group {
			for i, d := range s.binary[bucket%entries] {
				if list := &s.bits[bucket/entries*width+i]; !d.isZero {
					*list = append(*list, stars[lane].times(&d))
				}
			}
		}
	}
}

func (p *affine) gatherTerms(of func(lane int) term) {
	var xs, ys [Lanes]*uint64
	for lane := range lanesInUse() {
		t := of(lane)
		xs[lane], ys[lane] = t.x, t.y
	}
	p.x.gather(&xs, limbsStride)
	p.y.gather(&ys, limbsStride)
}

// addBits returns, in lane 0, the sum of each list's one term times 2^bit.
func (s *bucketSum) addBits() *jacobian {
	perLane := (sumBits-1)/lanesInUse() + 1
	for i := perLane - 1; i >= 0; i-- {
		s.given.gatherTerms(func(lane int) term {
			bit := lane*perLane + i
			if len(s.bits[bit]) > 0 {
				return s.bits[bit][0]
			}
			filler := s.nextFiller()
			s.countFiller(gridNumber{1, 0}, bit)
			return filler
		})
		if i == perLane-1 {
			s.total.set(&s.given.affine)
		} else {
			s.total.double()
			s.total.add(&s.given.affine)
		}
	}
	for distance := 1; distance < lanesInUse(); distance *= 2 {
		s.above.setToLanesAbove(&s.total, distance)
		s.above.doubleTimes(uint(distance * perLane))
		s.total.addJacobian(&s.above, &s.scale)
	}
	return &s.total
}
