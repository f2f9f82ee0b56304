package secp256k1

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
)

// widthG is the bits in one digit of the scalar that multiplies G. It must divide halfBits. The tables of G are built once,
// and so can be larger than that of R, which is built for each signature.
const widthG = 10

// A workspace is the memory of one pass, which recovers one key in each SIMD lane. Workspaces are reused through a
// pool. Every field consists of values of type element, whose size is a multiple of a cache line, and none is a
// pointer. Go's heap therefore starts a workspace, and so each element, on a cache line. The alignment matters only for
// speed.
type workspace struct {
	// point is R. At the start of a pass only its x is known.
	point affine
	// yy is the square of R's y, which is x³ + 7.
	yy element
	// table holds multiplesOfR, and units the multiples of R from which it is built.
	table [len(multiplesOfR)]multiple
	units multiple
	// z is the z that all entries of table share.
	z element
	// sum accumulates v·R, and finally holds the key.
	sum jacobian
	ofG jacobian // accumulates u·G
	// The remaining fields are scratch memory.
	copy   jacobian
	term   affine
	t, zz  element
	scale  scale
	powers powers
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// scalars holds one scalar k for each lane, split by the GLV method (Gallant, Lambert and Vanstone) into two halves of
// 130 bits, with k = k1 + k2·λ modulo n. The curve has an endomorphism that gives λ·P for one field multiplication:
// λ·(x, y) = (beta·x, y). So k·P = k1·P + k2·(λ·P), which needs half as many doublings. scalar.go has the split.
type scalars struct {
	halves [2][Lanes]half
	// isSpread is set if the pass is at most half full, and the idle upper lanes have taken over the second halves.
	// Every lane then has only a first half to add.
	isSpread bool
}

func (s *scalars) set(lane int, k *fr.Element) {
	halves := split(uint256.Int(*k))
	s.halves[0][lane], s.halves[1][lane] = halves[0], halves[1]
}

// spread gives the second halves of the lower lanes to the upper lanes, as their first halves.
func (s *scalars) spread() {
	copy(s.halves[0][lanesInUse()/2:], s.halves[1][:])
	s.isSpread = true
}

// parts returns how many halves each lane adds.
func (s *scalars) parts() int {
	if s.isSpread {
		return 1
	}
	return 2
}

// combine leaves u·G + v·R in w.sum, in affine coordinates, and reports the lanes in which it succeeded. R has the x in
// w.point, and a y of the parity in oddY.
//
// The usual method needs two exponentiations: a square root to find y from y² = x³ + 7, and an inversion to divide by
// the z of the result. combine needs only one, because it puts off the square root until that z is known. Jacobian
// coordinates (X, Y, Z) stand for the point (X/Z², Y/Z³), so (X·f², Y·f³, Z·f) is the same point for any f but 0. Call
// that scaling by f. The steps are:
//   - Step 1. Scaling R = (x, y, 1) by y gives (x·y², y⁴, y). The first two coordinates need only y², which is known.
//   - Step 2. multiplyR treats those two coordinates as an affine point, which the comment on jacobian justifies. If it
//     returns (X, Y, Z), then v·R is (X, Y, Z·y).
//   - Step 3. Scaling that by y gives (X·y², Y·y²·y, Z·y²). Now the unknown y is only a factor of the second
//     coordinate.
//   - Step 4. The addition formula computes the z of a sum from the first and third coordinates of its terms alone. So
//     adding u·G with that factor left out gives wrong X and Y, but the right z.
//   - Step 5. One exponentiation of y²·z⁴ gives 1/(y·z²), from which multiplications give y, 1/z² and 1/z³.
//   - Step 6. With y known, u·G is added again, and the sum is scaled by 1/z, which makes it affine.
func (w *workspace) combine(u *scalars, v *digits, oddY *[Lanes]bool) (finished [Lanes]bool) {
	prefetchMultiplesOfG(u)
	x, y, yy := &w.point.x, &w.point.y, &w.yy
	// Step 1.
	curveAt(yy, x)
	mul(x, x, yy)
	square(y, yy)

	// Step 2.
	w.multiplyR(v)
	w.multiplyG(u)

	// Step 3. Afterwards w.sum.y lacks one factor y.
	mul(&w.sum.x, &w.sum.x, yy)
	mul(&w.sum.y, &w.sum.y, yy)
	mul(&w.sum.z, &w.sum.z, yy)

	// Step 4, on a copy.
	w.copy.affine = w.sum.affine
	w.copy.z = w.sum.z
	w.copy.addJacobian(&w.ofG, &w.scale)
	z := &w.copy.z

	// Step 5. Let t = y²·z⁴. Since p is 3 modulo 4, t^((p+1)/4) is a square root of t, if t has one. That root is y·z²
	// for one of the two roots y of y². Dividing it by t gives power = t^((p−3)/4) = 1/(y·z²). If y² has no root, or z
	// is 0, the y computed below does not square to y², and the lane is not finished.
	square(&w.zz, z)
	mul(y, yy, &w.zz)
	mul(&w.t, y, &w.zz)
	power := w.powers.inverseSquareRoot(&w.t)
	mul(y, y, power)                // y²·z² / (y·z²) = y
	mul(&w.scale.squared, y, power) // 1/z²
	square(&w.t, y)
	subtract(x, 0, y, 1, y) // x now holds 0·y − 1·y = −y, the other root.
	for lane := range lanesInUse() {
		finished[lane] = w.t.get(lane) == yy.get(lane)
		if isOdd := y.get(lane)[0]&1 == 1; isOdd != oddY[lane] {
			y.setLimbs(lane, new(x.limbs(lane)))
		}
	}
	square(&w.t, &w.scale.squared)
	mul(&w.scale.cubed, &w.t, z) // 1/z³
	byInverseOfZ := w.scale

	// Step 6.
	mul(&w.sum.y, &w.sum.y, y)
	w.sum.addJacobian(&w.ofG, &w.scale)
	byInverseOfZ.apply(&w.sum.affine)
	return finished
}

// multiplyR sets w.sum to v times w.point, from the top digit down. No addition meets an equal or opposite point, because no
// part of v is large enough to wrap around modulo n.
func (w *workspace) multiplyR(v *digits) {
	w.fillTableOfR()
	// The formulas know no point at infinity. So a lane gets its sum back after a digit of zero, and isEmpty until its first
	// other digit.
	var isEmpty [Lanes]bool
	top := &v[digitsR-1]
	w.sum.set(w.multipleOfR(top))
	for lane := range lanesInUse() {
		isEmpty[lane] = top[lane].isZero
	}
	for i := digitsR - 2; i >= 0; i-- {
		w.sum.doubleTimes(widthR)
		lanes := v[i][:lanesInUse()]
		if slices.ContainsFunc(lanes, func(d digit) bool { return d.isZero }) {
			w.copy = w.sum
		}
		term := w.multipleOfR(&v[i])
		w.sum.add(term)
		for lane := range lanes {
			if lanes[lane].isZero {
				w.sum.copyLane(lane, &w.copy.affine, &w.copy.z)
			} else if isEmpty[lane] {
				w.sum.copyLane(lane, term, &one)
				isEmpty[lane] = false
			}
		}
	}
	mul(&w.sum.z, &w.sum.z, &w.z) // The table's entries were added as if affine, so their shared z is put back.
}

func (w *workspace) fillTableOfR() {
	units := &w.units
	units.x[0], units.y[0] = w.point.x, w.point.y
	mul(&units.x[1], &units.x[0], &beta)
	mul(&units.x[2], &units.x[1], &beta)
	subtract(&units.y[1], 0, &units.y[0], 1, &units.y[0])
	w.fillTable(w.table[:], &w.point, func(i int) *affine {
		from, to := multiplesOfR[i-1], multiplesOfR[i]
		unit := digitsByRemainder[(to.a-from.a)&7][(to.b-from.b)&7]
		w.term.x, w.term.y = units.x[unit.turns], units.y[unit.sign]
		return &w.term
	})
}

// multipleOfR returns R times each lane's digit. For a digit of zero, it returns R.
func (w *workspace) multipleOfR(lanes *[Lanes]digit) *affine {
	var xs, ys [Lanes]*uint64
	for lane := range lanesInUse() {
		d := &lanes[lane]
		m := &w.table[d.entry]
		xs[lane], ys[lane] = &m.x[d.turns][0][lane], &m.y[d.sign][0][lane]
	}
	w.term.x.gather(&xs, elementStride)
	w.term.y.gather(&ys, elementStride)
	return &w.term
}

// join completes a spread multiplication: it adds λ times each upper lane of p to the matching lower lane.
func (w *workspace) join(p *jacobian) {
	w.copy.setToLanesAbove(p, lanesInUse()/2)
	mul(&w.copy.x, &w.copy.x, &beta) // This multiplies the point by λ.
	p.addJacobian(&w.copy, &w.scale)
}

// multiplyG sets w.ofG to u·G. Each digit has a table of its own, so nothing is doubled. It sums the second half first,
// multiplies that sum by λ, and then adds the first half.
func (w *workspace) multiplyG(u *scalars) {
	p := &w.ofG
	last := u.parts() - 1
	p.set(w.multipleOfG(u, last, 0))
	for digit := 1; digit < digitsG; digit++ {
		p.add(w.multipleOfG(u, last, digit))
	}
	if u.isSpread {
		w.join(p)
		return
	}
	mul(&p.x, &p.x, &beta) // This multiplies the point by λ.
	for digit := range digitsG {
		p.add(w.multipleOfG(u, 0, digit))
	}
}

// multipleOfG returns, in each lane, G times the value of one digit of one half of u, including the digit's weight.
func (w *workspace) multipleOfG(u *scalars, part, digit int) *affine {
	table := &tablesOfG()[digit]
	var xs, ys [Lanes]*uint64
	for lane := range lanesInUse() {
		index, sign := u.halves[part][lane].digit(uint(digit*widthG), widthG)
		m := &table[index]
		xs[lane], ys[lane] = &m.x[0], &m.y[sign][0]
	}
	w.term.x.gather(&xs, limbsStride)
	w.term.y.gather(&ys, limbsStride)
	return &w.term
}

// prefetchMultiplesOfG prefetches the multiples of G that u will need, because other work has probably pushed them out
// of the caches.
func prefetchMultiplesOfG(u *scalars) {
	tables := tablesOfG()
	for part := range u.parts() {
		for digit := range tables {
			for lane := range lanesInUse() {
				index, _ := u.halves[part][lane].digit(uint(digit*widthG), widthG)
				m := &tables[digit][index]
				flatmap.Prefetch(unsafe.Pointer(m), unsafe.Sizeof(*m))
			}
		}
	}
}

// digitsG is the number of digits in a half of the scalar that multiplies G.
const digitsG = halfBits / widthG

// multiplesOfG has one table for each digit, with the odd multiples of G, of 2^10·G, of 2^20·G and so on, in affine
// coordinates. It takes 832 KiB.
type multiplesOfG [digitsG][1 << (widthG - 1)]struct {
	x limbs
	y [2]limbs
	_ uint64 // This pads an entry to two cache lines.
}

// tablesOfG returns the multiples of G, which it computes at its first call.
var tablesOfG = sync.OnceValue(func() *multiplesOfG {
	w, tables := new(workspace), new(multiplesOfG)
	multiples := make([]multiple, len(tables[0]))
	unit := &w.ofG
	unit.set(&generator)
	for digit := range tables {
		twice := &w.copy
		twice.set(&unit.affine)
		twice.double()
		w.point = unit.affine
		w.scale.set(&twice.z)
		w.scale.apply(&w.point) // The two now share a z, and can be added as if they were affine.
		w.fillTable(multiples, &w.point, func(int) *affine { return &twice.affine })
		mul(&w.z, &w.z, &twice.z)
		mul(&w.z, &w.z, &unit.z)
		w.powers.invert(&w.t, &w.z)
		for i := range multiples {
			m, entry := &multiples[i], &tables[digit][i]
			// All the multiples share the z in w.z, and w.t is its inverse, so scaling by w.t makes each of them
			// affine. rescale also multiplies w.t by m.y[1], which only fillTable needs. A one there keeps w.t as it
			// is for the next multiple.
			m.y[1] = one
			m.rescale(&w.t)
			entry.x = m.x[0].limbs(0)
			entry.y = [2]limbs{m.y[0].limbs(0), m.y[1].limbs(0)}
		}
		for range widthG {
			unit.double()
		}
	}
	return tables
})
