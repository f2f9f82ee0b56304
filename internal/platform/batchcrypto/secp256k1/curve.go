package secp256k1

// An affine is one point in each lane.
type affine struct{ x, y element }

// A jacobian is the point (x/z², y/z³) in each lane.
//
// A lane in which z is 0 has failed. Both formulas multiply z by something, so it stays failed. Neither uses the 7 of
// y² = x³ + 7, so both also hold on the curve that scaling maps ours to. That lets points with the same z be added as
// if they were affine, as long as the result's z is multiplied by theirs in the end.
type jacobian struct {
	affine
	z     element
	ratio element // what the last addition multiplied z by
}

func (p *jacobian) set(q *affine) { p.affine, p.z = *q, one }

// double is right for every point, as none has y = 0.
func (p *jacobian) double() {
	if using == byIFMA {
		doubleIFMA(p)
	} else {
		doubleAVX2(p)
	}
}

// add adds q. It is wrong only where q is p or −p, and there the ratio is 0, which fails the lane.
func (p *jacobian) add(q *affine) {
	if using == byIFMA {
		addIFMA(p, q)
	} else {
		addAVX2(p, q)
	}
}

// addJacobian adds q, on the curve where that is affine. It fails the lanes that have failed in q too.
func (p *jacobian) addJacobian(q *jacobian, room *scale) {
	room.set(&q.z)
	room.apply(&p.affine)
	p.add(&q.affine)
	mul(&p.z, &p.z, &q.z)
}

// A scale maps (x, y) to (xf², yf³), which multiplies a point's z by f.
type scale struct{ ff, fff element }

func (s *scale) set(f *element) {
	square(&s.ff, f)
	mul(&s.fff, &s.ff, f)
}

func (s *scale) apply(p *affine) {
	mul(&p.x, &p.x, &s.ff)
	mul(&p.y, &p.y, &s.fff)
}

// A multiple is an entry of a table: a point, with the x of λ times the point, and the y of its opposite.
type multiple struct {
	x [2]element
	y [2]element
}

// rescale multiplies the z of the point (x[0], y[0]) by f, and derives the other x and y. It also multiplies f by what
// y[1] held before.
func (m *multiple) rescale(f *element) {
	if using == byIFMA {
		rescaleIFMA(m, f, &beta)
	} else {
		rescaleAVX2(m, f, &beta)
	}
}

// oddMultiples fills table with q, 3q, 5q…, all over one z, which it leaves in w.z. It overwrites q.
// For a point on the curve nothing fails, because its order is a large prime.
func (w *workspace) oddMultiples(table []multiple, q *affine) {
	p, twice := &w.sum, &w.term
	p.set(q)
	p.double()
	*twice, w.z = p.affine, p.z
	w.scale.set(&w.z)
	w.scale.apply(q)
	p.set(q)
	table[0].x[0], table[0].y[0] = p.x, p.y
	for i := 1; i < len(table); i++ {
		p.add(twice)
		table[i].x[0], table[i].y[0] = p.x, p.y
		table[i].y[1] = p.ratio // kept here until rescale
	}
	mul(&w.z, &w.z, &p.z)

	// Each entry is short of the last one's z by the ratios of all the additions after it.
	w.t = one
	for i := len(table) - 1; i >= 0; i-- {
		table[i].rescale(&w.t)
	}
}
