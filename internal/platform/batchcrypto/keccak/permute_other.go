//go:build !amd64 || purego

package keccak

// With no lanes, SumAll never reaches the permutations.
func paths() []path { return []path{byLibrary} }

func absorbAVX512(*state, *[lanes]*[rate]byte, uint8) { panic("no lanes") }
func permuteAVX2(*state, int)                         { panic("no lanes") }
