//go:build !amd64 || purego

package keccak

// With no lanes, SumAll never reaches the permutation.
var supported = false

func permute(*state) { panic("no lanes") }
