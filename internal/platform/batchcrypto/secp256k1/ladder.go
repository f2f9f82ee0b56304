package secp256k1

import (
	"sync"
	"unsafe"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/platform/flatmap"
)

// widthR and widthG are the bits in one digit of the scalars that multiply R and G. The table of R is built for each
// signature, while the tables of G are built once, and so can be larger. Both widths must divide halfBits.
const (
	widthR = 5
	widthG = 10
)

// A workspace is the memory of one pass. It is pooled, and holds only elements, because the heap then aligns them to
// cache lines. The alignment matters only for speed.
type workspace struct {
	// point is R. At the start of a pass only its x is known.
	point affine
	// yy is the square of R's y, which is x³ + 7.
	yy element
	// table holds the odd multiples of R.
	table [1 << (widthR - 1)]multiple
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

// scalars holds one scalar for each lane, split into two halves: the scalar is the first half plus λ times the second.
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
// Finding that y takes an exponentiation, and so does dividing by the final z. One exponentiation does both here, for
// two reasons. R is also (x·y², y⁴, y) in Jacobian coordinates, of which the ladder needs only the first two. And the z
// of a sum does not depend on the y of its terms.
func (w *workspace) combine(u, v *scalars, oddY *[Lanes]bool) (finished [Lanes]bool) {
	prefetchMultiplesOfG(u)
	x, y, yy := &w.point.x, &w.point.y, &w.yy
	square(yy, x)
	mul(yy, yy, x)
	subtract(yy, 1, yy, 1, &minusSeven)
	mul(x, x, yy)
	square(y, yy)
	w.multiplyR(v)
	w.multiplyG(u)

	// The sum's z lacks a factor y. Scaling by y once more moves what is unknown from its z to its y.
	mul(&w.sum.x, &w.sum.x, yy)
	mul(&w.sum.y, &w.sum.y, yy)
	mul(&w.sum.z, &w.sum.z, yy)
	w.copy.affine = w.sum.affine
	w.copy.z = w.sum.z
	w.copy.addJacobian(&w.ofG, &w.scale)
	z := &w.copy.z

	// If y² has a square root, then (y²·z⁴)^((p−3)/4) is 1/(y·z²) for one of the two roots. If y² has none, or z is 0,
	// the y computed below does not square to y², and the lane is not finished.
	square(&w.zz, z)
	mul(y, yy, &w.zz)
	mul(&w.t, y, &w.zz)
	power := w.powers.quarter(&w.t)
	mul(y, y, power)
	mul(&w.scale.ff, y, power) // 1/z²
	square(&w.t, y)
	subtract(x, 0, y, 1, y) // x now holds −y, the other root.
	for lane := range lanesInUse() {
		finished[lane] = w.t.get(lane) == yy.get(lane)
		if isOdd := y.get(lane)[0]&1 == 1; isOdd != oddY[lane] {
			y.setLimbs(lane, new(x.limbs(lane)))
		}
	}
	square(&w.t, &w.scale.ff)
	mul(&w.scale.fff, &w.t, z)
	byInverseOfZ := w.scale

	mul(&w.sum.y, &w.sum.y, y)
	w.sum.addJacobian(&w.ofG, &w.scale)
	byInverseOfZ.apply(&w.sum.affine)
	return finished
}

// multiplyR sets w.sum to v times w.point. The halves share one chain of doublings, from the top digit down.
func (w *workspace) multiplyR(v *scalars) {
	w.oddMultiples(w.table[:], &w.point)
	const top = halfBits - widthR
	w.sum.set(w.multipleOfR(v, 0, top))
	if !v.isSpread {
		w.sum.add(w.multipleOfR(v, 1, top))
	}
	for at := uint(top); at > 0; {
		at -= widthR
		for range widthR {
			w.sum.double()
		}
		for part := range v.parts() {
			w.sum.add(w.multipleOfR(v, part, at))
		}
	}
	if v.isSpread {
		w.join(&w.sum)
	}
	mul(&w.sum.z, &w.sum.z, &w.z)
}

// multipleOfR returns, in each lane, one digit of v times R if part is 0, or times λR if part is 1. The digit starts at
// bit at of that half of v.
func (w *workspace) multipleOfR(v *scalars, part int, at uint) *affine {
	var xs, ys [Lanes]*uint64
	for lane := range lanesInUse() {
		index, sign := v.halves[part][lane].digit(at, widthR)
		m := &w.table[index]
		xs[lane], ys[lane] = &m.x[part][0][lane], &m.y[sign][0][lane]
	}
	w.term.x.gather(&xs, inElement)
	w.term.y.gather(&ys, inElement)
	return &w.term
}

// join completes a spread multiplication: it adds λ times each upper lane of p to the matching lower lane.
func (w *workspace) join(p *jacobian) {
	for i, coordinate := range [...]*element{&p.x, &p.y, &p.z} {
		var upper [Lanes]*uint64
		for lane := range lanesInUse() {
			upper[lane] = &coordinate[0][lane|lanesInUse()/2]
		}
		[...]*element{&w.copy.x, &w.copy.y, &w.copy.z}[i].gather(&upper, inElement)
	}
	mul(&w.copy.x, &w.copy.x, &beta)
	p.addJacobian(&w.copy, &w.scale)
}

// multiplyG sets w.ofG to u·G. Each digit has a table of its own, so nothing is doubled.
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
	mul(&p.x, &p.x, &beta)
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
	w.term.x.gather(&xs, inLimbs)
	w.term.y.gather(&ys, inLimbs)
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
	unit.set(&affine{
		x: broadcast(uint256.MustFromHex("0x79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798")),
		y: broadcast(uint256.MustFromHex("0x483ada7726a3c4655da4fbfc0e1108a8fd17b448a68554199c47d08ffb10d4b8")),
	})
	for digit := range tables {
		w.point = unit.affine
		w.oddMultiples(multiples, &w.point)
		mul(&w.z, &w.z, &unit.z)
		w.powers.invert(&w.t, &w.z)
		for i := range multiples {
			m, entry := &multiples[i], &tables[digit][i]
			m.y[1] = one // A factor of one makes rescale leave w.t unchanged.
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
