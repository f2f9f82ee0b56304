//go:build !purego

package keccak

import "golang.org/x/sys/cpu"

// availableBackends returns the backends that this processor supports, the fastest first.
func availableBackends() (all []backend) {
	if cpu.X86.HasAVX512F {
		all = append(all, backendAVX512)
	}
	if cpu.X86.HasAVX2 {
		all = append(all, backendAVX2)
	}
	return append(all, backendLibrary)
}

// roundConstants are those of the ι step of Keccak-f[1600].
//
//lint:ignore U1000 The assembly reads them.
var roundConstants = [24]uint64{
	0x0000000000000001, 0x0000000000008082, 0x800000000000808a, 0x8000000080008000,
	0x000000000000808b, 0x0000000080000001, 0x8000000080008081, 0x8000000000008009,
	0x000000000000008a, 0x0000000000000088, 0x0000000080008009, 0x000000008000000a,
	0x000000008000808b, 0x800000000000008b, 0x8000000000008089, 0x8000000000008003,
	0x8000000000008002, 0x8000000000000080, 0x000000000000800a, 0x800000008000000a,
	0x8000000080008081, 0x8000000000008080, 0x0000000080000001, 0x8000000080008008,
}

// absorbAVX512 resets each lane that has no bit in continuing, mixes in each block that is not nil, and permutes.
//
//go:noescape
func absorbAVX512(s *state, blocks *[lanes]*[rate]byte, continuing uint8)

// mixInAVX2 keeps those bits of each of the first four lanes that are set in kept, and XORs the lane's block into it.
//
//go:noescape
func mixInAVX2(s *state, blocks *[lanes]*[rate]byte, kept *[lanes / 2]uint64)

// permuteAVX2 permutes the first four lanes.
//
//go:noescape
func permuteAVX2(s *state)
