//go:build !purego

package secp256k1

import "golang.org/x/sys/cpu"

var supported = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// mul sets z to x·y.
//
//go:noescape
func mul(z, x, y *element)

// square sets z to x².
//
//go:noescape
func square(z, x *element)

// subtract sets z to m·x − n·y. Neither m nor n may exceed 64.
//
//go:noescape
func subtract(z *element, m uint64, x *element, n uint64, y *element)
