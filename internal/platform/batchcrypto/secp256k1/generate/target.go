package main

// A target is an instruction set, together with a model of a processor that has it. The model affects only speed: any
// other processor runs the same order correctly, and reorders it somewhat by itself.
type target struct {
	// name is the suffix of each routine's name.
	name string
	file string

	registerPrefix string
	registerCount  int
	registerBytes  int
	move, and      string
	// broadcasts is set if an instruction can take one word from memory for all lanes.
	broadcasts bool

	stepsPerCycle           int
	multiplicationsPerCycle int
	multiplicationCycles    int
	otherCycles             int
	lookAhead               int // how many waiting steps the scheduler chooses among
}

// ifma is the target for AVX-512 IFMA. Its model is AMD's Zen 5.
var ifma = &target{
	name: "IFMA", file: "formulas_amd64.s",
	registerPrefix: "Z", registerCount: 32, registerBytes: 64, move: "VMOVDQU64", and: "VPANDQ", broadcasts: true,
	stepsPerCycle: 4, multiplicationsPerCycle: 2, multiplicationCycles: 4, otherCycles: 2, lookAhead: 250,
}

// avx2 is the target for AVX2 with FMA. Its model is no real processor: the figures were tuned for Zen 2, Zen 3 and
// Intel together. See journal/lanes.md.
var avx2 = &target{
	name: "AVX2", file: "formulas_avx2_amd64.s",
	registerPrefix: "Y", registerCount: 16, registerBytes: 32, move: "VMOVDQU", and: "VPAND",
	stepsPerCycle: 4, multiplicationsPerCycle: 4, multiplicationCycles: 4, otherCycles: 2, lookAhead: 80,
}
