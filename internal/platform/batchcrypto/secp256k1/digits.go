package secp256k1

import "github.com/holiman/uint256"

// Since λ² + λ + 1 is 0, the numbers a + b·λ form a hexagonal grid in the plane, and its six units ±1, ±λ and ±λ² multiply a
// point almost for free. This file writes a scalar in base 8, with such numbers as digits. One addition then covers three bits
// of both a and b, and eleven multiples of a point, times the units, give all 63 digits that are not zero.

const (
	// widthR is how many doublings lie between two digits.
	widthR = 3
	// digitsR is enough for a number from reduce, which is at most 3.5·8^42 from zero.
	digitsR = 43
)

// A gridNumber is a + b·λ.
type gridNumber struct{ a, b int8 }

// multiplesOfR are the factors of the entries in the table of R. Each is the one before it plus a unit.
var multiplesOfR = [...]gridNumber{{1, 0}, {2, 1}, {2, 0}, {3, 1}, {3, 2}, {3, 3}, {4, 4}, {4, 3}, {5, 3}, {4, 2}, {4, 1}}

// A digit is multiplesOfR[entry] times λ^turns, negated if sign is 1. Or else it is zero.
type digit struct {
	gridNumber
	entry, turns, sign uint8
	isZero             bool
}

// digitsByRemainder has a digit for each a and b modulo 8.
var digitsByRemainder = func() (all [1 << widthR][1 << widthR]digit) {
	all[0][0].isZero = true
	for entry, n := range multiplesOfR {
		for turns := range uint8(3) {
			for sign := range uint8(2) {
				all[n.a&7][n.b&7] = digit{gridNumber: n, entry: uint8(entry), turns: turns, sign: sign}
				n = gridNumber{-n.a, -n.b}
			}
			n = gridNumber{-n.b, n.a - n.b} // This multiplies it by λ.
		}
	}
	return all
}()

// digits holds the scalar of R for each lane, lowest digit first.
type digits [digitsR][Lanes]digit

// set stores k in one lane. It reports whether the digits add up to k, which no k is known to fail.
func (all *digits) set(lane int, k uint256.Int) (isExact bool) {
	c1, c2 := quotients(&k)
	a, b := reduce(&k, &c1, &c2)
	// The top digit gets all bits that are left, with the sign. Each rest is what the digits so far lack, in units of the next.
	const top = (digitsR-1)*widthR - 64
	topA, topB := int64(a[1]>>top|a[2]<<(64-top)), int64(b[1]>>top|b[2]<<(64-top))
	lowA, highA, lowB, highB := a[0], a[1], b[0], b[1]
	var restA, restB int64
	for i := range digitsR - 1 {
		restA, restB = all[i][lane].take(restA+int64(lowA&7), restB+int64(lowB&7))
		lowA, highA = lowA>>widthR|highA<<(64-widthR), highA>>widthR
		lowB, highB = lowB>>widthR|highB<<(64-widthR), highB>>widthR
	}
	restA, restB = all[digitsR-1][lane].take(restA+topA, restB+topB)
	return restA == 0 && restB == 0
}

// take sets d to the lowest digit of a + b·λ, and returns the number that the higher digits make.
func (d *digit) take(a, b int64) (restA, restB int64) {
	found := &digitsByRemainder[a&7][b&7]
	*d = *found
	return (a - int64(found.a)) >> widthR, (b - int64(found.b)) >> widthR
}
