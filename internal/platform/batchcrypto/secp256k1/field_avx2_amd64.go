//go:build !purego

//lint:file-ignore U1000 Only the assembly calls the first three.

package secp256k1

// These routines do what their namesakes in field_amd64.go do, in the first four lanes.

//go:noescape
func mulAVX2(z, x, y *element)

//go:noescape
func squareAVX2(z, x *element)

//go:noescape
func subtractAVX2(z *element, m uint64, x *element, n uint64, y *element)

//go:noescape
func doubleAVX2(p *jacobian)

//go:noescape
func addAVX2(p *jacobian, q *affine)

//go:noescape
func rescaleAVX2(m *multiple, f, beta *element)

//go:noescape
func gatherAVX2(z *element, from *[Lanes]*uint64, stride uintptr)
