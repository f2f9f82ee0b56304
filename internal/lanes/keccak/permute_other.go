//go:build !amd64 || purego

package keccak

// With no lanes, SumAll never reaches the permutations.
func paths() []path { return []path{byLibrary} }

func permuteAVX512(*state)    { panic("no lanes") }
func permuteAVX2(*state, int) { panic("no lanes") }
