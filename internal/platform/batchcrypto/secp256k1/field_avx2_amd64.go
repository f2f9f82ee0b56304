//go:build !purego

//lint:file-ignore U1000 Only the assembly calls the first three.

package secp256k1

// These routines do what their namesakes in field_amd64.go do, in the first four lanes.

// mulAVX2 implements mul.
//
//go:noescape
func mulAVX2(z, x, y *element)

// squareAVX2 implements square.
//
//go:noescape
func squareAVX2(z, x *element)

// subtractAVX2 implements subtract.
//
//go:noescape
func subtractAVX2(z *element, m uint64, x *element, n uint64, y *element)

// doubleAVX2 implements jacobian.double.
//
//go:noescape
func doubleAVX2(p *jacobian)

// addAVX2 implements jacobian.add.
//
//go:noescape
func addAVX2(p *jacobian, q *affine)

// rescaleAVX2 implements multiple.rescale.
//
//go:noescape
func rescaleAVX2(m *multiple, f, beta *element)

// gatherAVX2 implements element.gather.
//
//go:noescape
func gatherAVX2(z *element, from *[Lanes]*uint64, stride uintptr)

// loadAVX2 implements jacobian.load.
//
//go:noescape
func loadAVX2(p *jacobian, from *[Lanes]*point, bytes int)

// storeFour implements jacobian.store for both backends, for the four lanes from that of firstLimb on.
//
//go:noescape
func storeFour(to *[4]*point, firstLimb *uint64)
