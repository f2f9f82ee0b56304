//go:build !amd64 || purego

package secp256k1

// With no lanes, RecoverAll never reaches the field.
func paths() []path { return []path{byLibrary} }

func mul(_, _, _ *element)                                            { panic("no lanes") }
func square(_, _ *element)                                            { panic("no lanes") }
func subtract(_ *element, _ uint64, _ *element, _ uint64, _ *element) { panic("no lanes") }
