//go:build !amd64 || purego

package keccak

// availableBackends returns only the library, so SumAll never calls the stubs below.
func availableBackends() []backend { return []backend{backendLibrary} }

func absorbAVX512(*state, *[lanes]*[rate]byte, uint8)           { panic("no lanes") }
func mixInAVX2(*state, *[lanes]*[rate]byte, *[lanes / 2]uint64) { panic("no lanes") }
func permuteAVX2(*state)                                        { panic("no lanes") }
