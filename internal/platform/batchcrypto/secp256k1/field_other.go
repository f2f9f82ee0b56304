//go:build !amd64 || purego

package secp256k1

// availableBackends returns only the library, so RecoverAll never calls the stubs below.
func availableBackends() []backend { return []backend{backendLibrary} }

func mul(_, _, _ *element)                                            { panic("no lanes") }
func square(_, _ *element)                                            { panic("no lanes") }
func subtract(_ *element, _ uint64, _ *element, _ uint64, _ *element) { panic("no lanes") }
func doubleIFMA(*jacobian)                                            { panic("no lanes") }
func addIFMA(*jacobian, *affine)                                      { panic("no lanes") }
func rescaleIFMA(_ *multiple, _, _ *element)                          { panic("no lanes") }
func squareRepeatedlyIFMA(_, _ *element, _ int)                       { panic("no lanes") }
func gatherIFMA(*element, *[Lanes]*uint64, uintptr)                   { panic("no lanes") }
func doubleAVX2(*jacobian)                                            { panic("no lanes") }
func addAVX2(*jacobian, *affine)                                      { panic("no lanes") }
func rescaleAVX2(_ *multiple, _, _ *element)                          { panic("no lanes") }
func gatherAVX2(*element, *[Lanes]*uint64, uintptr)                   { panic("no lanes") }
func loadIFMA(*jacobian, *[Lanes]*point, int)                         { panic("no lanes") }
func loadAVX2(*jacobian, *[Lanes]*point, int)                         { panic("no lanes") }
func storeFour(*[4]*point, *uint64)                                   { panic("no lanes") }
