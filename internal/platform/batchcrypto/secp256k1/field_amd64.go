//go:build !purego

package secp256k1

import "golang.org/x/sys/cpu"

// availableBackends returns the backends that this processor supports, the fastest first.
func availableBackends() (all []backend) {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA {
		all = append(all, backendIFMA)
	}
	if cpu.X86.HasAVX2 && cpu.X86.HasFMA {
		all = append(all, backendAVX2)
	}
	return append(all, backendLibrary)
}

// mul sets z to x·y.
//
//go:noescape
func mul(z, x, y *element)

// square sets z to x².
//
//go:noescape
func square(z, x *element)

// subtract sets z to m·x − n·y, where m and n are small integer factors of at most 64. So subtract(z, 1, x, 1, y) is
// x − y, and subtract(z, 0, y, 1, y) is −y.
//
//go:noescape
func subtract(z *element, m uint64, x *element, n uint64, y *element)

//go:generate go run ./generate

// doubleIFMA implements jacobian.double.
//
//go:noescape
func doubleIFMA(p *jacobian)

// addIFMA implements jacobian.add.
//
//go:noescape
func addIFMA(p *jacobian, q *affine)

// rescaleIFMA implements multiple.rescale.
//
//go:noescape
func rescaleIFMA(m *multiple, f, beta *element)

// squareRepeatedlyIFMA sets z to x^(2^n), where n is at least 1.
//
//go:noescape
func squareRepeatedlyIFMA(z, x *element, n int)

// gatherIFMA implements element.gather.
//
//go:noescape
func gatherIFMA(z *element, from *[Lanes]*uint64, stride uintptr)

// loadIFMA implements jacobian.load.
//
//go:noescape
func loadIFMA(p *jacobian, from *[Lanes]*point, bytes int)
