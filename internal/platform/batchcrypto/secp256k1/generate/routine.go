package main

import (
	"math/big"
	"math/bits"
	"slices"
)

// A routine is a formula as a list of instructions, each of which makes a new value (static single assignment).
type routine struct {
	*target
	name      string
	arguments []argument
	// isLoop is set by repeat.
	isLoop bool
	// shortChains is set if latency matters more than the number of instructions.
	shortChains bool

	// steps holds the instructions, in the order in which the formula asked for them.
	steps []*value
	// inputs holds the inputs and constants, by location.
	inputs    map[string]*value
	constants *constantPool
}

// An argument is a word that the routine takes from its caller, and the register that holds it.
type argument struct{ name, register string }

// A value is 64 bits in each lane: an input, a constant, or the result of an instruction.
type value struct {
	// instruction is empty for an input or a constant.
	instruction string
	// operands are the instruction's sources. A multiplication has its two factors, and then its addend unless that is
	// zero.
	operands []*value
	// shift is the number of bits of a shift instruction.
	shift int
	// location is the address or register of an input, a constant or an output.
	location   string
	isConstant bool
	// upperBound is the largest number that the value can be.
	upperBound uint64
	// unmasked is a value with the same low 52 bits that is ready earlier, or nil.
	unmasked *value

	// The remaining fields are used only for AVX2.
	belowZero     uint64 // how far below zero the value can be
	bias          uint64 // the register's content minus the value, modulo 2^64
	asDouble      *value // the same number as a double, or nil until that is needed
	isReadyAtOnce bool   // whether the scheduler treats the result as available immediately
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

// isPlain reports whether v has no bias and cannot be negative, so that its register holds exactly v.
func (v *value) isPlain() bool { return v.belowZero == 0 && v.bias == 0 }

func requirePlain(v *value) { require(v.isPlain(), "a value may be negative, or has a bias") }

// require stops the generator if a bound cannot be proved.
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
	return new(big.Int).Mul(new(big.Int).SetUint64(a.upperBound), new(big.Int).SetUint64(b.upperBound))
}

func bitsOfProduct(a, b *value) int { return largestProduct(a, b).BitLen() }

// step appends an instruction to the routine, and returns its result.
func (r *routine) step(v *value) *value {
	r.steps = append(r.steps, v)
	return v
}

// input returns the value at a location, which is the same value at each call.
func (r *routine) input(location string, upperBound uint64) *value {
	if r.inputs == nil {
		r.inputs = map[string]*value{}
	}
	if r.inputs[location] == nil {
		r.inputs[location] = &value{location: location, upperBound: upperBound}
	}
	return r.inputs[location]
}

func (r *routine) constant(n uint64) *value {
	v := r.input(r.constants.address(n), n)
	v.isConstant = true
	return v
}

// output appends an instruction that stores v.
func (r *routine) output(location string, v *value) {
	r.step(&value{instruction: output, operands: []*value{v}, location: location})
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
		upperBound: checkedSum(a.upperBound, b.upperBound),
		belowZero:  checkedSum(a.belowZero, b.belowZero),
		bias:       a.bias + b.bias,
	})
}

// subtractFrom returns n − v.
func (r *routine) subtractFrom(n uint64, v *value) *value {
	require(v.upperBound <= n, "a difference may be negative")
	return r.step(&value{instruction: "VPSUBQ", operands: []*value{v, r.constant(n)}, upperBound: n})
}

func (r *routine) shiftRight(v *value, shift int) *value {
	requirePlain(v)
	return r.step(&value{
		instruction: "VPSRLQ", operands: []*value{v}, shift: shift,
		upperBound: v.upperBound >> shift,
	})
}

func (r *routine) and(v *value, mask uint64) *value {
	requirePlain(v)
	masked := r.step(&value{
		instruction: r.target.and, operands: []*value{r.constant(mask), v},
		upperBound: min(mask, v.upperBound),
	})
	if mask == mask52 {
		masked.unmasked = v
	}
	return masked
}

// addLow returns sum plus the low 52 bits of a·b.
func (r *routine) addLow(sum, a, b *value) *value {
	upperBound := uint64(mask52)
	if bitsOfProduct(a, b) <= 52 {
		upperBound = largestProduct(a, b).Uint64()
	}
	return r.multiply(multiplyLow, sum, a, b, upperBound)
}

// addHigh returns sum plus the bits of a·b above the low 52.
func (r *routine) addHigh(sum, a, b *value) *value {
	product := largestProduct(a, b)
	return r.multiply(multiplyHigh, sum, a, b, product.Rsh(product, 52).Uint64())
}

// multiply appends an IFMA instruction, which adds at most upperBound to sum.
func (r *routine) multiply(instruction string, sum, a, b *value, upperBound uint64) *value {
	v := &value{instruction: instruction, upperBound: upperBound}
	for _, factor := range []*value{a, b} {
		require(factor.upperBound <= mask52, "a factor may have more than 52 bits")
		if factor.unmasked != nil { // The multiplier masks its factors itself.
			factor = factor.unmasked
		}
		v.operands = append(v.operands, factor)
	}
	if sum != nil {
		v.operands = append(v.operands, sum)
		v.upperBound = checkedSum(sum.upperBound, upperBound)
	}
	return r.step(v)
}
