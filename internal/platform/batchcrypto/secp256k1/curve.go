package secp256k1

import "github.com/holiman/uint256"

// An affine holds one point in each lane, in affine coordinates.
type affine struct{ x, y element }

// generator is G.
var generator = affine{
	x: broadcast(uint256.MustFromHex("0x79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798")),
	y: broadcast(uint256.MustFromHex("0x483ada7726a3c4655da4fbfc0e1108a8fd17b448a68554199c47d08ffb10d4b8")),
}

// curveAt sets yy to x³ + 7, which is the square of y for a point on the curve.
func curveAt(yy, x *element) {
	square(yy, x)
	mul(yy, yy, x)
	subtract(yy, 1, yy, 1, &minusSeven) // The field code has no addition.
}

// A jacobian holds the point (x/z², y/z³) in each lane.
//
// A lane in which z is 0 has failed. Doubling and addition only multiply z, so a failed lane stays failed. Neither
// formula uses the 7 of y² = x³ + 7, so both also hold on any curve to which a scale maps secp256k1. The x and y of a
// point with a given z are an affine point on such a curve, y² = x³ + 7·z⁶. Points that share a z can therefore be
// added as if they were affine, provided that the result's z is multiplied by the shared z at the end.
type jacobian struct {
	affine
	z element
	// ratio is the factor by which the last addition multiplied z.
	ratio element
}

// set sets p to the affine point q.
func (p *jacobian) set(q *affine) {
	p.affine = *q
	p.z = one
}

// double doubles p. The formula is right for every point, because no point of the curve has y = 0.
func (p *jacobian) double() {
	if activeBackend == backendIFMA {
		doubleIFMA(p)
	} else {
		doubleAVX2(p)
	}
}

// doubleTimes multiplies p by 2^n.
func (p *jacobian) doubleTimes(n uint) {
	for range n {
		p.double()
	}
}

// setToLanesAbove sets each lane of p to the lane of q whose number also has the bit distance. p must not be q.
func (p *jacobian) setToLanesAbove(q *jacobian, distance int) {
	for i, coordinate := range [...]*element{&q.x, &q.y, &q.z} {
		var upper [Lanes]*uint64
		for lane := range lanesInUse() {
			upper[lane] = &coordinate[0][lane|distance]
		}
		[...]*element{&p.x, &p.y, &p.z}[i].gather(&upper, elementStride)
	}
}

// add adds q to p. The formula is wrong only if q is p or −p. The ratio is then 0, which marks the lane as failed.
func (p *jacobian) add(q *affine) {
	if activeBackend == backendIFMA {
		addIFMA(p, q)
	} else {
		addAVX2(p, q)
	}
}

// addJacobian adds q to p, by first scaling p by q's z, after which the x and y of q can be added as an affine point. A
// lane that has failed in q fails in p too.
func (p *jacobian) addJacobian(q *jacobian, scratch *scale) {
	scratch.set(&q.z)
	scratch.apply(&p.affine)
	p.add(&q.affine)
	mul(&p.z, &p.z, &q.z)
}

// A scale is the map from (x, y) to (x·f², y·f³), which gives the same point in Jacobian coordinates whose z is
// multiplied by f. The fields hold f² and f³.
type scale struct{ squared, cubed element }

// set makes s the scale by f.
func (s *scale) set(f *element) {
	square(&s.squared, f)
	mul(&s.cubed, &s.squared, f)
}

// apply scales the x and y of p. The caller accounts for the factor f in z.
func (s *scale) apply(p *affine) {
	mul(&p.x, &p.x, &s.squared)
	mul(&p.y, &p.y, &s.cubed)
}

// A multiple is an entry in a table of a point's multiples. x[0] and y[0] are the point, x[i] is the x of λ^i times the
// point, and y[1] is the y of the point's negation.
type multiple struct {
	x [3]element
	y [2]element
}

// rescale multiplies the z of the point (x[0], y[0]) by f, and derives the other coordinates. It also multiplies f by the
// value that y[1] held before. fillTable keeps an addition's ratio there, and so gets the next entry's factor from the
// same call.
func (m *multiple) rescale(f *element) {
	if activeBackend == backendIFMA {
		rescaleIFMA(m, f, &beta)
	} else {
		rescaleAVX2(m, f, &beta)
	}
}

// fillTable puts first into the table, and makes each further entry i by adding term(i) to the one before. All entries
// share one z, which is left in w.z.
func (w *workspace) fillTable(table []multiple, first *affine, term func(i int) *affine) {
	p := &w.sum
	p.set(first)
	table[0].x[0], table[0].y[0] = p.x, p.y
	for i := 1; i < len(table); i++ {
		p.add(term(i))
		table[i].x[0], table[i].y[0] = p.x, p.y
		table[i].y[1] = p.ratio // y[1] holds the ratio until rescale.
	}
	w.z = p.z

	// To reach the last entry's z, each entry must be scaled by the ratios of all the additions after it.
	w.t = one
	for i := len(table) - 1; i >= 0; i-- {
		table[i].rescale(&w.t)
	}
}

// copyLane sets one lane of p to that of q.
func (p *jacobian) copyLane(lane int, q *affine, z *element) {
	p.x.setLimbs(lane, new(q.x.limbs(lane)))
	p.y.setLimbs(lane, new(q.y.limbs(lane)))
	p.z.setLimbs(lane, new(z.limbs(lane)))
}
