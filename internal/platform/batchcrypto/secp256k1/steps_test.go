package secp256k1

// These functions are the reference for the generated formulas. They make one call for each operation in the field.

func (p *jacobian) doubleInSteps() {
	xx, yy, xyy, t := new(element), new(element), new(element), new(element)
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
	h, r, hh, hhh, v := &p.ratio, new(element), new(element), new(element), new(element)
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

func (m *multiple) rescaleInSteps(f *element) {
	var s scale
	s.set(f)
	mul(f, f, &m.y[1])
	mul(&m.x[0], &m.x[0], &s.squared)
	mul(&m.y[0], &m.y[0], &s.cubed)
	mul(&m.x[1], &m.x[0], &beta)
	mul(&m.x[2], &m.x[1], &beta)
	subtract(&m.y[1], 0, &m.y[0], 1, &m.y[0])
}
