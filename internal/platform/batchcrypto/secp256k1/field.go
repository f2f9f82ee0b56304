package secp256k1

import (
	"github.com/holiman/uint256"
)

// An element is one number modulo p in each lane in use. It has five limbs in radix 2^52, indexed by limb and then by
// lane. Limbs 0 to 3 are below 2^52, and limb 4 is below 2^48 + 2^8, so the number is below 2p. Every operation takes
// any such element and returns another, as the comments in the assembly prove, so the formulas need not track bounds.
type element [5][Lanes]uint64

// limbs are one lane of an element.
type limbs [5]uint64

var (
	prime = uint256.MustFromHex("0xfffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f")

	one        = broadcast(uint256.NewInt(1))
	minusSeven = broadcast(new(uint256.Int).SubUint64(prime, 7))
)

// broadcast returns the element that has n in every lane.
func broadcast(n *uint256.Int) (z element) {
	for lane := range Lanes {
		z.set(lane, n)
	}
	return z
}

func (z *element) limbs(lane int) limbs {
	return limbs{z[0][lane], z[1][lane], z[2][lane], z[3][lane], z[4][lane]}
}

func (z *element) setLimbs(lane int, l *limbs) {
	z[0][lane], z[1][lane], z[2][lane], z[3][lane], z[4][lane] = l[0], l[1], l[2], l[3], l[4]
}

// These are the strides for gather: the distance in bytes from one limb of a number to the next. The limbs are adjacent
// in a value of type limbs. In an element, the same limb of the other lanes lies between them.
const (
	limbsStride   = 8
	elementStride = 8 * Lanes
)

// gather sets each lane of z to the number whose first limb is at from[lane]. No source may lie inside z.
func (z *element) gather(from *[Lanes]*uint64, stride uintptr) {
	if activeBackend == backendIFMA {
		gatherIFMA(z, from, stride)
	} else {
		gatherAVX2(z, from, stride)
	}
}

// set stores n in one lane.
func (z *element) set(lane int, n *uint256.Int) {
	const mask = 1<<52 - 1
	z.setLimbs(lane, &limbs{
		n[0] & mask,
		(n[0]>>52 | n[1]<<12) & mask,
		(n[1]>>40 | n[2]<<24) & mask,
		(n[2]>>28 | n[3]<<36) & mask,
		n[3] >> 16,
	})
}

// get returns the number in one lane, reduced to less than p.
func (z *element) get(lane int) uint256.Int {
	l := z.limbs(lane)
	n := uint256.Int{l[0] | l[1]<<52, l[1]>>12 | l[2]<<40, l[2]>>24 | l[3]<<28, l[3]>>36 | l[4]<<16}
	if l[4]>>48 != 0 || !n.Lt(prime) {
		n.Sub(&n, prime) // If bit 256 did not fit into n, the borrow of this subtraction makes up for it.
	}
	return n
}

// powers is the scratch memory of an exponentiation. Field xk holds x^(2^k − 1), whose exponent is k ones in binary.
type powers struct{ x2, x3, x11, x22, x44, x88, t element }

// invert sets z to x^(p−2), which is 1/x, or 0 if x is 0. The exponent p − 2 is 4·(p−3)/4 + 1.
func (w *powers) invert(z, x *element) {
	w.extend(z, w.inverseSquareRoot(x), 2, x)
}

// inverseSquareRoot returns x^((p−3)/4), in w.t. If x is a square other than 0, the result is 1 over a square root of
// x. In binary that exponent is 223 ones, a zero, 22 ones, and 00001011.
func (w *powers) inverseSquareRoot(x *element) *element {
	t := &w.t
	w.extend(&w.x2, x, 1, x)
	w.extend(&w.x3, &w.x2, 1, x)
	w.extend(t, &w.x3, 3, &w.x3)
	w.extend(t, t, 3, &w.x3)
	w.extend(&w.x11, t, 2, &w.x2)
	w.extend(&w.x22, &w.x11, 11, &w.x11)
	w.extend(&w.x44, &w.x22, 22, &w.x22)
	w.extend(&w.x88, &w.x44, 44, &w.x44)
	w.extend(t, &w.x88, 88, &w.x88)
	w.extend(t, t, 44, &w.x44)
	w.extend(t, t, 3, &w.x3)
	w.extend(t, t, 23, &w.x22)
	w.extend(t, t, 5, x)
	w.extend(t, t, 3, &w.x2)
	return t
}

// extend sets z to x^(2^n)·y, which appends y's exponent to x's as n more bits. It overwrites w.t.
func (w *powers) extend(z, x *element, n int, y *element) {
	if activeBackend == backendIFMA {
		squareRepeatedlyIFMA(&w.t, x, n)
	} else {
		for range n {
			square(&w.t, x)
			x = &w.t
		}
	}
	mul(z, &w.t, y)
}
