package main

import (
	"math"
	"math/big"
	"math/bits"
	"slices"
)

// AVX2 has no multiplier for 52 bits, so it multiplies limbs as doubles. This file has the operations that therefore
// differ from IFMA's.
//
// Each half of a product comes out of the multiplier with a constant added, which is its bias, and the low half may be
// negative. Neither is corrected at once. Each value records its bias and how far below zero it can be, and one
// addition corrects a limb just before it is carried.

const (
	fusedAdd      = "VFMADD231PD"
	fusedSubtract = "VFNMADD231PD"
)

func (r *routine) doubleConstant(f float64) *value { return r.constant(math.Float64bits(f)) }

// plusTwo52 returns the double 2^52 + v, whose bits are those of v under the exponent of 2^52.
func (r *routine) plusTwo52(v *value) *value {
	requirePlain(v)
	require(v.upperBound <= mask52, "a factor may have more than 52 bits")
	return r.step(&value{
		instruction: "VPOR", operands: []*value{r.doubleConstant(1 << 52), v},
		upperBound: 1<<52 + v.upperBound,
	})
}

// asDoubles converts the limbs of an element, each only once.
func (r *routine) asDoubles(x number) (doubles number) {
	requireElement(x)
	for k, limb := range x {
		if limb.asDouble == nil {
			operands := []*value{r.doubleConstant(1 << 52), r.plusTwo52(limb)}
			limb.asDouble = r.step(&value{instruction: "VSUBPD", operands: operands, upperBound: limb.upperBound})
		}
		doubles[k] = limb.asDouble
	}
	return doubles
}

// split multiplies two doubles that are whole and not negative. It returns h and −l, where a·b is exactly h·2^52 + l
// and |l| is at most 2^51 (Emmart, Zheng and Weems, 2018). Go always rounds to nearest.
//
//	H = a·b + 2^104 is rounded to a multiple of 2^52, the spacing of doubles there. That defines h: H = 2^104 + h·2^52.
//	H − (2^104 − 3·2^51) = (2h + 3)·2^51 is exact, as long as 2h + 3 is below 2^53.
//	L = that − a·b = 3·2^51 − l is exact, because it is whole and from 2^52 to 2^53.
//
// Read as integers, H is h more than the bits of 2^104, and L is l less than the bits of 3·2^51. Those bits are the
// biases of the two results.
func (r *routine) split(a, b *value) (high, negatedLow *value) {
	largest := largestProduct(a, b)
	largest.Add(largest, big.NewInt(1<<51)).Rsh(largest, 52)
	require(largest.Cmp(big.NewInt(1<<52-2)) <= 0, "a product may be too large to split exactly")

	high = r.step(&value{
		instruction: fusedAdd, operands: []*value{a, b, r.doubleConstant(1 << 104)},
		upperBound: largest.Uint64(), bias: math.Float64bits(1 << 104),
	})
	rounded := r.step(&value{instruction: "VSUBPD", operands: []*value{r.doubleConstant(1<<104 - 3<<51), high}})
	negatedLow = r.step(&value{
		instruction: fusedSubtract, operands: []*value{a, b, rounded},
		upperBound: 1 << 51, belowZero: 1 << 51, bias: math.Float64bits(3 << 51),
	})
	return high, negatedLow
}

// addSplitProducts adds to c the products of the wanted limbs i and j.
func (r *routine) addSplitProducts(c columns, x, y number, wanted func(i, j int) bool) columns {
	x, y = r.asDoubles(x), r.asDoubles(y)
	first := len(r.steps)
	for i := range x {
		for j := range y {
			if wanted(i, j) {
				high, negatedLow := r.split(x[i], y[j])
				c[i+j+1] = r.sum(c[i+j+1], high)
				c[i+j] = r.difference(c[i+j], negatedLow)
			}
		}
	}
	r.keepTogether(first)
	return c
}

// keepTogether asks the scheduler not to spread out the steps from first on. The processor overlaps such short chains
// by itself, and has more registers for that than the sixteen that a program can name.
func (r *routine) keepTogether(first int) {
	for _, v := range r.steps[first:] {
		v.isReadyAtOnce = true
	}
}

// reduceDoubles is reduce for AVX2. Each of columns 5 to 7 gives its overflow to the next column. The overflow of
// column 8 is multiplied separately, because column 9 has moved by then.
//
// A column is split at bit 52 with its bias still in it. The bias's upper bits become the bias of the overflow. The
// bias's lower 52 bits move down with the column's, and their product becomes part of the biases there.
func (r *routine) reduceDoubles(c columns) number {
	require(c[9].belowZero == 0 && c[9].upperBound <= mask52, "column 9 may not fit a double")
	top := r.step(&value{
		instruction: "VPADDQ", operands: []*value{r.constant(math.Float64bits(1<<52) - c[9].bias), c[9]},
		upperBound: 1<<52 + c[9].upperBound,
	})
	r.moveDown(&c, 9, top, 1<<52)
	for k := 5; k <= 8; k++ {
		// Nothing else reads this column, so from here on its value stands for all that its register holds.
		register, bias := c[k], c[k].bias
		require(register.belowZero <= bias, "a column's register may wrap")
		least := bias - register.belowZero
		register.upperBound = checkedSum(register.upperBound, bias)
		register.belowZero = 0
		register.bias = 0
		overflow := r.shiftRight(register, 52)
		overflow.bias = bias >> 52
		overflow.upperBound -= overflow.bias
		overflow.belowZero = overflow.bias - least>>52
		if k == 8 {
			c[4] = r.addSmallProduct(c[4], overflow, 4)
		} else {
			c[k+1] = r.sum(c[k+1], overflow)
		}
		r.moveDown(&c, k, r.plusTwo52(r.and(register, mask52)), 1<<52+bias&mask52)
	}
	return number(c[:5])
}

// moveDown adds column k, which is double − excess, to columns k − 5 and k − 4, times 2^260 modulo p.
func (r *routine) moveDown(c *columns, k int, double *value, excess uint64) {
	factor := r.doubleConstant(two260)
	factor.upperBound = two260
	first := len(r.steps)
	high, negatedLow := r.split(double, factor)

	upper, lower := bits.Mul64(excess, two260)
	excessHigh, excessLow := upper<<12|lower>>52, lower&mask52
	high.bias += excessHigh
	high.belowZero = excessHigh
	negatedLow.bias -= excessLow
	negatedLow.upperBound += excessLow

	c[k-4] = r.sum(c[k-4], high)
	c[k-5] = r.difference(c[k-5], negatedLow)
	r.keepTogether(first)
}

// addSmallProduct returns sum + v·2^(256+shift) modulo p, for a v of a few bits. 2^256 is 2^32 + 977 modulo p.
func (r *routine) addSmallProduct(sum, v *value, shift int) *value {
	require(v.belowZero <= v.bias && checkedSum(v.upperBound, v.bias) < 1<<20,
		"a small factor may be negative or large")
	scaled := func(factor uint64, product *value) *value {
		product.upperBound = v.upperBound * factor
		product.belowZero = v.belowZero * factor
		product.bias = v.bias * factor
		return r.step(product)
	}
	upper := scaled(1<<(32+shift), &value{instruction: "VPSLLQ", operands: []*value{v}, shift: 32 + shift})
	lower := scaled(977<<shift, &value{instruction: "VPMULUDQ", operands: []*value{r.constant(977 << shift), v}})
	return r.sum(r.sum(sum, upper), lower)
}

// difference returns a − b, where nil stands for zero.
func (r *routine) difference(a, b *value) *value {
	if a == nil {
		a = r.constant(0)
	}
	return r.step(&value{
		instruction: "VPSUBQ", operands: []*value{b, a},
		upperBound: checkedSum(a.upperBound, b.belowZero),
		belowZero:  checkedSum(a.belowZero, b.upperBound),
		bias:       a.bias - b.bias,
	})
}

// addOffset returns v + n, with no bias.
func (r *routine) addOffset(v *value, n uint64) *value {
	require(v.belowZero <= n, "a column may stay negative")
	return r.step(&value{
		instruction: "VPADDQ", operands: []*value{r.constant(n - v.bias), v},
		upperBound: checkedSum(v.upperBound, n),
	})
}

// normalize adds to x a multiple of p that leaves no limb negative, and removes the biases.
func (r *routine) normalize(x number) number {
	if !slices.ContainsFunc(x[:], func(limb *value) bool { return !limb.isPlain() }) {
		return x
	}
	var least [5]uint64
	for k, limb := range x {
		least[k] = limb.belowZero
	}
	for k, limb := range multipleOfPrime(least) {
		x[k] = r.addOffset(x[k], limb)
	}
	return x
}
