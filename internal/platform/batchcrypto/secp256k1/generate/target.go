package main

// A target is a set of instructions, and a model of a processor that has them. Another processor runs the same order
// correctly, and reorders it somewhat by itself.
type target struct {
	name string // ends the name of each routine
	file string

	registerPrefix string
	registerCount  int
	registerBytes  int
	move, and      string
	broadcasts     bool // an instruction can take one word from memory for all lanes

	stepsPerCycle           int
	multiplicationsPerCycle int
	multiplicationCycles    int
	otherCycles             int
	lookAhead               int // how many waiting steps the scheduler chooses among
}

// The model for IFMA is Zen 5.
var ifma = &target{
	name: "IFMA", file: "formulas_amd64.s",
	registerPrefix: "Z", registerCount: 32, registerBytes: 64, move: "VMOVDQU64", and: "VPANDQ", broadcasts: true,
	stepsPerCycle: 4, multiplicationsPerCycle: 2, multiplicationCycles: 4, otherCycles: 2, lookAhead: 250,
}

// The model for AVX2 is no real processor. Its figures were tuned for Zen 2, Zen 3 and Intel together: see journal/lanes.md.
var avx2 = &target{
	name: "AVX2", file: "formulas_avx2_amd64.s",
	registerPrefix: "Y", registerCount: 16, registerBytes: 32, move: "VMOVDQU", and: "VPAND",
	stepsPerCycle: 4, multiplicationsPerCycle: 4, multiplicationCycles: 4, otherCycles: 2, lookAhead: 80,
}
