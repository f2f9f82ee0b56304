package secp256k1

// An affine is one point in each lane.
type affine struct{ x, y element }

// A jacobian is the point (x/z², y/z³) in each lane, with room for its formulas.
//
// A lane in which z is 0 has failed. Both formulas multiply z by something, so it stays failed. Neither uses the 7 of
// y² = x³ + 7, so both also hold on the curve that scaling maps ours to. That lets points with the same z be added as
// if they were affine, as long as the result's z is multiplied by theirs in the end.
type jacobian struct {
	affine
	z          element
	ratio      element // what the last addition multiplied z by
	a, b, c, d element
}

func (p *jacobian) set(q *affine) { p.affine, p.z = *q, one }

// double is right for every point, as none has y = 0.
func (p *jacobian) double() {
	if using == byIFMA {
		doubleIFMA(p)
	} else {
		p.doubleInSteps()
	}
}

// add adds q. It is wrong only where q is p or −p, and there the ratio is 0, which fails the lane.
func (p *jacobian) add(q *affine) {
	if using == byIFMA {
		addIFMA(p, q)
	} else {
		p.addInSteps(q)
	}
}

// addJacobian adds q, on the curve where that is affine. It fails the lanes that have failed in q too.
func (p *jacobian) addJacobian(q *jacobian, room *scale) {
	room.set(&q.z)
	room.apply(&p.affine)
	p.add(&q.affine)
	mul(&p.z, &p.z, &q.z)
}

// doubleInSteps is double with a call for each operation in the field. Here and in addInSteps, steps that do not depend
// on each other are neighbours, so that the processor overlaps them.
func (p *jacobian) doubleInSteps() {
	xx, yy, xyy, t := &p.a, &p.b, &p.c, &p.d
	square(xx, &p.x)
	square(yy, &p.y)
	mul(&p.z, &p.z, &p.y)
	square(t, xx)
	mul(xyy, &p.x, yy)
	square(yy, yy)
	subtract(&p.x, 9, t, 8, xyy) // x′ = 9x⁴ − 8xy²
	subtract(t, 36, xyy, 27, t)
	subtract(&p.z, 2, &p.z, 0, &p.z) // z′ = 2yz
	mul(t, t, xx)
	subtract(&p.y, 1, t, 8, yy) // y′ = 3x²(4xy² − x′) − 8y⁴
}

func (p *jacobian) addInSteps(q *affine) {
	h, r, hh, hhh, v := &p.ratio, &p.a, &p.b, &p.c, &p.d
	square(v, &p.z)
	mul(r, &q.y, &p.z)
	mul(h, &q.x, v)
	mul(r, r, v)
	subtract(h, 1, h, 1, &p.x) // h = q.x·z² − x
	subtract(r, 1, r, 1, &p.y) // r = q.y·z³ − y
	square(hh, h)
	mul(&p.z, &p.z, h) // z′ = zh
	mul(hhh, hh, h)
	mul(v, hh, &p.x)
	square(&p.x, r)
	mul(&p.y, &p.y, hhh)
	subtract(&p.x, 1, &p.x, 1, hhh)
	subtract(&p.x, 1, &p.x, 2, v) // x′ = r² − h³ − 2xh²
	subtract(v, 1, v, 1, &p.x)
	mul(v, v, r)
	subtract(&p.y, 1, v, 1, &p.y) // y′ = r(xh² − x′) − yh³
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
func (m *multiple) rescale(f *element, room *scale) {
	if using == byIFMA {
		rescaleIFMA(m, f, &beta)
	} else {
		m.rescaleInSteps(f, room)
	}
}

func (m *multiple) rescaleInSteps(f *element, s *scale) {
	s.set(f)
	mul(f, f, &m.y[1])
	mul(&m.x[0], &m.x[0], &s.ff)
	mul(&m.y[0], &m.y[0], &s.fff)
	mul(&m.x[1], &m.x[0], &beta)
	subtract(&m.y[1], 0, &m.y[0], 1, &m.y[0])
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
		table[i].rescale(&w.t, &w.scale)
	}
}
