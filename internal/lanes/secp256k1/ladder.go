package secp256k1

import (
	"sync"

	"github.com/holiman/uint256"
)

// Bits in a digit. The table of R is built for each signature, and that of G once, so it can be larger.
// The ladder needs widthR to divide widthG, and widthG to divide halfBits.
const (
	widthR = 5
	widthG = 10
)

// A workspace is the memory of one pass. It is pooled and has only elements, because on the heap that aligns them to
// cache lines, which matters to speed alone.
type workspace struct {
	point  affine // R before the ladder, and the result after it
	table  [1 << (widthR - 1)]multiple
	z      element // of the table
	sum    jacobian
	term   affine
	t      element
	scale  scale
	powers powers
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// A baseTable holds G, 3G, 5G…, affine, in 60 KiB.
type baseTable [1 << (widthG - 1)]struct {
	x limbs
	y [2]limbs
}

var base = sync.OnceValue(func() *baseTable {
	w, table := new(workspace), new(baseTable)
	multiples := make([]multiple, len(table))
	w.oddMultiples(multiples, &affine{
		x: broadcast(uint256.MustFromHex("0x79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798")),
		y: broadcast(uint256.MustFromHex("0x483ada7726a3c4655da4fbfc0e1108a8fd17b448a68554199c47d08ffb10d4b8")),
	})
	w.powers.invert(&w.t, &w.z)
	w.scale.set(&w.t)
	for i := range multiples {
		m := &multiples[i]
		m.rescale(&w.scale)
		table[i].x, table[i].y = m.x.limbs(0), [2]limbs{m.y[0].limbs(0), m.y[1].limbs(0)}
	}
	return table
})

// ladder replaces w.point, R, by u·G + v·R, and leaves in w.z a zero for each lane that failed. The four halves
// share one chain of doublings, from the top digit down.
func (w *workspace) ladder(u, v *[Lanes][2]half) {
	w.oddMultiples(w.table[:], &w.point)
	w.scale.set(&w.z) // brings multiples of G to the table's z
	const top = halfBits - widthR
	w.sum.set(w.multipleOfR(v, 0, top))
	w.sum.add(w.multipleOfR(v, 1, top))
	for at := uint(top); at > 0; {
		at -= widthR
		for range widthR {
			w.sum.double()
		}
		for part := range 2 {
			w.sum.add(w.multipleOfR(v, part, at))
			if at%widthG == 0 {
				w.sum.add(w.multipleOfG(u, part, at))
			}
		}
	}
	mul(&w.z, &w.z, &w.sum.z)
	w.powers.invert(&w.t, &w.z)
	w.scale.set(&w.t)
	w.point = w.sum.affine
	w.scale.apply(&w.point)
}

// multipleOfR returns, in each lane, a digit of v's first part times R, or a digit of its second part times λR.
func (w *workspace) multipleOfR(v *[Lanes][2]half, part int, at uint) *affine {
	for lane := range Lanes {
		index, sign := v[lane][part].digit(at, widthR)
		m := &w.table[index]
		w.term.x.copyLane(lane, &m.x)
		w.term.y.copyLane(lane, &m.y[sign])
	}
	return w.termOf(part)
}

// multipleOfG does the same for u and G.
func (w *workspace) multipleOfG(u *[Lanes][2]half, part int, at uint) *affine {
	table := base()
	for lane := range Lanes {
		index, sign := u[lane][part].digit(at, widthG)
		m := &table[index]
		w.term.x.setLimbs(lane, &m.x)
		w.term.y.setLimbs(lane, &m.y[sign])
	}
	w.scale.apply(&w.term)
	return w.termOf(part)
}

func (w *workspace) termOf(part int) *affine {
	if part == 1 {
		mul(&w.term.x, &w.term.x, &beta)
	}
	return &w.term
}
