package main

import (
	"math/big"
	"math/bits"
	"slices"
)

// A routine is a formula as instructions, each of which makes a new value.
type routine struct {
	*target
	name        string
	arguments   []argument
	isLoop      bool
	shortChains bool // latency counts for more than the number of instructions

	steps     []*value // in the order in which the formula asked for them
	inputs    map[string]*value
	constants *constantPool
}

// An argument is a word that the routine takes from its caller, and the register that holds it.
type argument struct{ name, register string }

// A value is 64 bits in each lane: an input, a constant, or the result of an instruction.
type value struct {
	instruction string   // empty for an input or a constant
	operands    []*value // a multiplication has its two factors, and then what it adds to unless that is zero
	shift       int
	home        string // where an input or a constant lies, or where an output goes
	isConstant  bool
	most        uint64 // what it can be at most
	unmasked    *value // a value with the same low 52 bits that is ready earlier, or nil

	// Only AVX2 uses these.
	belowZero     uint64 // how far below zero it can be
	bias          uint64 // what its register holds beyond it, modulo 2^64
	asDouble      *value // the same number as a double, or nil until that is needed
	isReadyAtOnce bool   // the scheduler takes its result to need no time
}

const (
	multiplyLow  = "VPMADD52LUQ"
	multiplyHigh = "VPMADD52HUQ"
	output       = "output"
)

func (v *value) multiplies() bool {
	return slices.Contains([]string{multiplyLow, multiplyHigh, fusedAdd, fusedSubtract}, v.instruction)
}

func (v *value) isOutput() bool { return v.instruction == output }

// isPlain reports whether the register of v holds just v, which is not negative.
func (v *value) isPlain() bool { return v.belowZero == 0 && v.bias == 0 }

func requirePlain(v *value) { require(v.isPlain(), "a value may be negative, or has a bias") }

func require(holds bool, otherwise string) {
	if !holds {
		panic(otherwise)
	}
}

func checkedSum(a, b uint64) uint64 {
	sum, carry := bits.Add64(a, b, 0)
	require(carry == 0, "a sum may overflow")
	return sum
}

func largestProduct(a, b *value) *big.Int {
	return new(big.Int).Mul(new(big.Int).SetUint64(a.most), new(big.Int).SetUint64(b.most))
}

func bitsOfProduct(a, b *value) int { return largestProduct(a, b).BitLen() }

func (r *routine) step(v *value) *value {
	r.steps = append(r.steps, v)
	return v
}

func (r *routine) input(home string, most uint64) *value {
	if r.inputs == nil {
		r.inputs = map[string]*value{}
	}
	if r.inputs[home] == nil {
		r.inputs[home] = &value{home: home, most: most}
	}
	return r.inputs[home]
}

func (r *routine) constant(n uint64) *value {
	v := r.input(r.constants.address(n), n)
	v.isConstant = true
	return v
}

func (r *routine) output(home string, v *value) {
	r.step(&value{instruction: output, operands: []*value{v}, home: home})
}

// sum returns a + b, where nil stands for zero.
func (r *routine) sum(a, b *value) *value {
	if a == nil {
		return b
	}
	if b == nil {
		return a
	}
	return r.step(&value{
		instruction: "VPADDQ", operands: []*value{a, b},
		most: checkedSum(a.most, b.most), belowZero: checkedSum(a.belowZero, b.belowZero), bias: a.bias + b.bias,
	})
}

func (r *routine) subtractFrom(n uint64, v *value) *value {
	require(v.most <= n, "a difference may be negative")
	return r.step(&value{instruction: "VPSUBQ", operands: []*value{v, r.constant(n)}, most: n})
}

func (r *routine) shiftRight(v *value, shift int) *value {
	requirePlain(v)
	return r.step(&value{instruction: "VPSRLQ", operands: []*value{v}, shift: shift, most: v.most >> shift})
}

func (r *routine) and(v *value, mask uint64) *value {
	requirePlain(v)
	masked := r.step(&value{instruction: r.target.and, operands: []*value{r.constant(mask), v}, most: min(mask, v.most)})
	if mask == mask52 {
		masked.unmasked = v
	}
	return masked
}

// addLow returns sum plus the low 52 bits of a·b.
func (r *routine) addLow(sum, a, b *value) *value {
	most := uint64(mask52)
	if bitsOfProduct(a, b) <= 52 {
		most = largestProduct(a, b).Uint64()
	}
	return r.multiply(multiplyLow, sum, a, b, most)
}

// addHigh returns sum plus the other bits of a·b.
func (r *routine) addHigh(sum, a, b *value) *value {
	product := largestProduct(a, b)
	return r.multiply(multiplyHigh, sum, a, b, product.Rsh(product, 52).Uint64())
}

func (r *routine) multiply(instruction string, sum, a, b *value, most uint64) *value {
	v := &value{instruction: instruction, most: most}
	for _, factor := range []*value{a, b} {
		require(factor.most <= mask52, "a factor may have more than 52 bits")
		if factor.unmasked != nil { // The multiplier masks its factors itself.
			factor = factor.unmasked
		}
		v.operands = append(v.operands, factor)
	}
	if sum != nil {
		v.operands, v.most = append(v.operands, sum), checkedSum(sum.most, most)
	}
	return r.step(v)
}
