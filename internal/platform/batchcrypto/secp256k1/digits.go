package secp256k1

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/holiman/uint256"
)

// Since λ² + λ + 1 is 0, the numbers a + b·λ form a hexagonal grid in the plane, and its six units ±1, ±λ and ±λ² multiply a
// point almost for free. This file writes scalars with such numbers as digits. In base 8, one addition then covers three bits
// of both a and b, and eleven multiples of a point, times the units, give all 63 digits that are not zero.

// A gridNumber is a + b·λ.
type gridNumber struct{ a, b int8 }

// norm returns the square of the distance from zero.
func (n gridNumber) norm() int { return int(n.a)*int(n.a) - int(n.a)*int(n.b) + int(n.b)*int(n.b) }

// A digit is one of its radix's entries times λ^turns, negated if sign is 1. Or else it is zero.
type digit struct {
	gridNumber
	entry, turns, sign uint8
	isZero             bool
}

// A radix has the digits for the base 2^width.
type radix struct {
	width   uint
	entries []gridNumber
	// byRemainder has a digit for each a and b modulo the base.
	byRemainder []digit
}

// multiplesOfR are the entries of base 8, in an order in which each is the one before it plus a unit.
var multiplesOfR = [...]gridNumber{{1, 0}, {2, 1}, {2, 0}, {3, 1}, {3, 2}, {3, 3}, {4, 4}, {4, 3}, {5, 3}, {4, 2}, {4, 1}}

var base8, base16 = newRadix(3, multiplesOfR[:]), newRadix(4, nearestFirst(16))

// nearestFirst lists a sixth of the grid, of which the units make the rest, up to a bound on a.
func nearestFirst(bound int8) (all []gridNumber) {
	for a := range bound {
		for b := range a {
			all = append(all, gridNumber{a, b})
		}
	}
	slices.SortStableFunc(all, func(m, n gridNumber) int { return cmp.Compare(m.norm(), n.norm()) })
	return all
}

// newRadix makes an entry of each candidate whose remainder has no digit yet.
func newRadix(width uint, candidates []gridNumber) *radix {
	r := &radix{width: width, byRemainder: make([]digit, 1<<(2*width))}
	r.byRemainder[0].isZero = true
	for _, n := range candidates {
		if *r.digitOf(n) != (digit{}) {
			continue
		}
		r.entries = append(r.entries, n)
		for _, d := range timesUnits(n) {
			d.entry = uint8(len(r.entries) - 1)
			*r.digitOf(d.gridNumber) = d
		}
	}
	return r
}

func timesUnits(n gridNumber) (all []digit) {
	for turns := range uint8(3) {
		all = append(all, digit{gridNumber: n, turns: turns}, digit{gridNumber: gridNumber{-n.a, -n.b}, turns: turns, sign: 1})
		n = gridNumber{-n.b, n.a - n.b} // This multiplies it by λ.
	}
	return all
}

func (r *radix) digitOf(n gridNumber) *digit {
	width, mask := r.width&7, uint8(1)<<(r.width&7)-1
	return &r.byRemainder[(uint8(n.a)&mask)<<width|uint8(n.b)&mask]
}

// A gridScalar is a + b·λ, with a and b in two's complement. Only their lowest 192 bits count.
type gridScalar struct{ a, b uint256.Int }

// onGrid returns a gridScalar that is k modulo n. It is at most 0.87·2^128 from zero.
func onGrid(k uint256.Int) (s gridScalar) {
	c1, c2 := quotients(&k)
	s.a, s.b = reduce(&k, &c1, &c2)
	return s
}

// write fills into with the digits of k, the lowest first, and reports whether those were enough.
func (r *radix) write(into []digit, k *gridScalar) (isExact bool) {
	a, b := wide{k.a[0], k.a[1], k.a[2]}, wide{k.b[0], k.b[1], k.b[2]}
	for i := range into {
		d := r.digitOf(gridNumber{int8(a.low), int8(b.low)})
		into[i], a, b = *d, a.without(d.a, r.width), b.without(d.b, r.width)
	}
	return a == wide{} && b == wide{}
}

// A wide is a number in two's complement.
type wide struct{ low, middle, high uint64 }

// without returns (w − lowest) / 2^width.
func (w wide) without(lowest int8, width uint) wide {
	extension := uint64(lowest >> 7)
	low, borrow := bits.Sub64(w.low, uint64(lowest), 0)
	middle, borrow := bits.Sub64(w.middle, extension, borrow)
	high, _ := bits.Sub64(w.high, extension, borrow)
	down, up := width&63, -width&63
	return wide{low>>down | middle<<up, middle>>down | high<<up, uint64(int64(high) >> down)}
}
