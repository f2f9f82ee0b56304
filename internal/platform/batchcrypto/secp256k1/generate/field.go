package main

import (
	"fmt"
	"math/big"
)

const (
	// limbBytes is the size of one limb in eight lanes, of which AVX2 uses the first four.
	limbBytes    = 64
	elementBytes = 5 * limbBytes
	mask52       = 1<<52 - 1
	mask48       = 1<<48 - 1
	two256       = 0x1000003D1 // 2^256 modulo p
	two260       = two256 << 4
)

var (
	prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 256), big.NewInt(two256))

	// elementBounds are the largest limbs of an element, as the package's field.go gives them.
	elementBounds = [5]uint64{mask52, mask52, mask52, mask52, 1<<48 + 1<<8 - 1}
)

// A number is five limbs, of which limb k has the weight 2^(52k). After carry, a number is within the bounds of an
// element.
type number [5]*value

// columns are a product before its reduction. Column k has the weight 2^(52k), and is nil while it is zero.
type columns [10]*value

// load returns the element that lies at an offset from the register base.
func (r *routine) load(base string, offset int) (x number) {
	for k := range x {
		x[k] = r.input(limbAddress(base, offset, k), elementBounds[k])
	}
	return x
}

// store stores an element at an offset from the register base.
func (r *routine) store(base string, offset int, x number) {
	requireElement(x)
	for k := range x {
		r.output(limbAddress(base, offset, k), x[k])
	}
}

// repeat makes the routine a loop, which applies step CX times to the element at SI, and stores the result at DI.
func (r *routine) repeat(step func(number) number) {
	var x number
	for k := range x {
		x[k] = r.input(r.loopRegister(k), elementBounds[k])
	}
	x = step(x)
	requireElement(x)
	r.isLoop = true
	for k := range x {
		r.output(r.loopRegister(k), x[k])
	}
}

func limbAddress(base string, offset, k int) string {
	return fmt.Sprintf("%d(%s)", offset+k*limbBytes, base)
}

func requireElement(x number) {
	for k := range x {
		requirePlain(x[k])
		require(x[k].upperBound <= elementBounds[k], "a limb may exceed the bound of an element")
	}
}

func (r *routine) product(x, y number) columns { return r.addProduct(columns{}, x, y) }

// addProduct returns c + x·y. The high columns come first, because the reduction starts with them.
func (r *routine) addProduct(c columns, x, y number) columns {
	if r.target == avx2 {
		return r.addSplitProducts(c, x, y, func(i, j int) bool { return true })
	}
	requireElement(x)
	requireElement(y)
	for k := 9; k >= 0; k-- {
		c[k] = r.addToColumn(c[k], k, x, y, func(i, j int) bool { return true })
	}
	return c
}

// square returns x². It computes each product of two different limbs once, and doubles their sum.
func (r *routine) square(x number) (c columns) {
	if r.target == avx2 {
		different := r.addSplitProducts(c, x, x, func(i, j int) bool { return i < j })
		return r.addSplitProducts(r.twice(different), x, x, func(i, j int) bool { return i == j })
	}
	requireElement(x)
	for k := 9; k >= 0; k-- {
		different := r.addToColumn(nil, k, x, x, func(i, j int) bool { return i < j })
		c[k] = r.addToColumn(r.sum(different, different), k, x, x, func(i, j int) bool { return i == j })
	}
	return c
}

// addToColumn adds to column k those halves of the products x[i]·y[j] that belong there, for the wanted pairs of i and
// j. The low and the high halves of a long column are summed separately, so that fewer steps wait for each other.
func (r *routine) addToColumn(column *value, k int, x, y number, wanted func(i, j int) bool) *value {
	var lows, highs [][2]*value
	for i := range x {
		for j := range y {
			if wanted(i, j) && i+j == k {
				lows = append(lows, [2]*value{x[i], y[j]})
			}
			if wanted(i, j) && i+j+1 == k {
				highs = append(highs, [2]*value{x[i], y[j]})
			}
		}
	}
	longest := 7
	if r.shortChains {
		longest = 3
	}
	for _, factors := range highs {
		column = r.addHigh(column, factors[0], factors[1])
	}
	var apart *value
	if len(lows)+len(highs) > longest {
		apart, column = column, nil
	}
	for _, factors := range lows {
		column = r.addLow(column, factors[0], factors[1])
	}
	return r.sum(apart, column)
}

func (r *routine) twice(c columns) columns {
	for k := range c {
		c[k] = r.sum(c[k], c[k])
	}
	return c
}

// reduce turns a product into five limbs, by moving columns 5 to 9 five columns down, times 2^260 modulo p. The
// multiplier reads only 52 bits of a column. The higher bits either join the next column before that column moves, or
// are multiplied separately. Alternating between the two ways was fastest.
func (r *routine) reduce(c columns) number {
	if r.target == avx2 {
		return r.reduceDoubles(c)
	}
	factor := r.constant(two260)
	moveDown := func(k int, low *value) {
		c[k-5] = r.addLow(c[k-5], low, factor)
		c[k-4] = r.addHigh(c[k-4], low, factor)
	}
	moveDown(9, c[9])
	for k := 5; k <= 8; k++ {
		column := c[k]
		overflow := r.shiftRight(column, 52)
		if r.shortChains || k%2 == 0 {
			require(bitsOfProduct(overflow, factor) <= 52, "the product of an overflow may have a high half")
			c[k-4] = r.addLow(c[k-4], overflow, factor)
		} else {
			c[k+1] = r.sum(c[k+1], overflow)
		}
		moveDown(k, r.and(column, mask52))
	}
	return number(c[:5])
}

// carry propagates the carries of x, and returns an element. The bits from 2^256 up are added to limb 0, times 2^256
// modulo p.
func (r *routine) carry(x number) number {
	x = r.normalize(x)
	top := r.shiftRight(x[4], 48)
	if r.target == avx2 {
		x[0] = r.addSmallProduct(x[0], top, 0)
	} else {
		factor := r.constant(two256)
		require(bitsOfProduct(top, factor) <= 52, "the product of the top bits may have a high half")
		x[0] = r.addLow(x[0], top, factor)
	}
	x[4] = r.and(x[4], mask48)
	for k := range 4 {
		x[k+1] = r.sum(x[k+1], r.shiftRight(x[k], 52))
		x[k] = r.and(x[k], mask52)
	}
	return x
}

// times returns n·x, where n is 2 or 3.
func (r *routine) times(n int, x number) number {
	result := x
	for range n - 1 {
		result = r.plus(result, x)
	}
	return result
}

func (r *routine) plus(x, y number) number {
	for k := range x {
		x[k] = r.sum(x[k], y[k])
	}
	return x
}

func (r *routine) minus(x, y number) number {
	if r.target == ifma {
		return r.plus(x, r.negated(y))
	}
	for k := range x {
		x[k] = r.difference(x[k], y[k])
	}
	return x
}

// negated returns −x modulo p. With IFMA no limb may be negative, so it subtracts x from a multiple of p.
func (r *routine) negated(x number) number {
	if r.target == avx2 {
		return r.minus(number{}, x)
	}
	var upperBound [5]uint64
	for k, limb := range x {
		upperBound[k] = limb.upperBound
	}
	for k, limb := range multipleOfPrime(upperBound) {
		x[k] = r.subtractFrom(limb, x[k])
	}
	return x
}

// multipleOfPrime returns the limbs of a multiple of p, each at least as large as the matching limb of least.
func multipleOfPrime(least [5]uint64) (limbs [5]uint64) {
	total := new(big.Int)
	for k := 4; k >= 0; k-- {
		total.Lsh(total, 52).Add(total, new(big.Int).SetUint64(least[k]))
	}
	lacking := total.Neg(total).Mod(total, prime)
	for k := range limbs {
		limbs[k] = checkedSum(least[k], new(big.Int).And(lacking, big.NewInt(mask52)).Uint64())
		lacking.Rsh(lacking, 52)
	}
	return limbs
}
