package secp256k1

import (
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/holiman/uint256"
)

// montgomerySquare has the limbs R² modulo n, where R is 2^256. The Montgomery form of x is x·R, and fr.Element.Mul
// takes the limbs a and b to a·b/R. So a Mul by montgomerySquare multiplies by R.
var montgomerySquare = *new(fr.Element).SetBigInt(new(uint256.Int).Neg(order).ToBig())

// invertAll replaces numbers by their inverses modulo n, in Montgomery form. The numbers must be plain, as
// readScalar gives them, and not zero. invertAll inverts only their product (Montgomery's trick). The comments below
// give the values of the limbs, with P(i) for the product of numbers[:i] and k for len(numbers). before is scratch
// memory, in which before[i] becomes P(i)·R^(1−i).
//
// One multiplication checks the result of invertScalar, so that a bug in that function cannot yield a wrong key. If the
// check fails, invertAll reports false, and the signatures of the group go to the library instead.
func invertAll(numbers, before []fr.Element) bool {
	product := fr.One() // R, and P(k)·R^(1−k) after the loop
	for i := range numbers {
		before[i] = product
		product.Mul(&product, &numbers[i])
	}
	inverse := fr.Element(invertScalar(uint256.Int(product))) // R^(k−1)/P(k)
	inverse.Mul(&inverse, &montgomerySquare)                  // R^k/P(k)
	product.Mul(&product, &inverse)                           // a plain 1, and not fr.One(), which is R
	if product != (fr.Element{1}) {
		return false
	}
	for i := len(numbers) - 1; i >= 0; i-- {
		// Here inverse is R^(i+1)/P(i+1). Its Mul with before[i] is R/number, the Montgomery form of 1/number.
		number := numbers[i]
		numbers[i].Mul(&inverse, &before[i])
		inverse.Mul(&inverse, &number)
	}
	return true
}

// A signed is a number in radix 2^62. Only its last limb may be negative, or have more than 62 bits.
type signed [5]int64

const mask62 = 1<<62 - 1

func toSigned(k *uint256.Int) signed {
	return signed{
		int64(k[0] & mask62), int64((k[0]>>62 | k[1]<<2) & mask62), int64((k[1]>>60 | k[2]<<4) & mask62),
		int64((k[2]>>58 | k[3]<<6) & mask62), int64(k[3] >> 56),
	}
}

var signedOrder = toSigned(order)

// orderInverse times n is 1 modulo 2^62.
const orderInverse = 0x34f20099aa774ec1

// invertScalar returns 1/k modulo n, for k from 1 to n − 1, by the division steps of Bernstein and Yang (2019).
// Throughout, f = d·k and g = e·k modulo n. The steps bring g to zero and f to 1 or −1, so the inverse is d or −d.
func invertScalar(k uint256.Int) uint256.Int {
	f, g := signedOrder, toSigned(&k)
	d, e := signed{}, signed{1}
	delta := 1
	for g != (signed{}) {
		var m matrix
		m, delta = divisionSteps(uint64(f[0]), uint64(g[0]), delta)
		f, g = m[0].apply(&f, &g, 0), m[1].apply(&f, &g, 0)
		d, e = m[0].applyModulo(&d, &e), m[1].applyModulo(&d, &e)
	}

	// d is not reduced modulo n, and may be negative. Each pass of the loop adds at most n to the larger of |d| and
	// |e|, and there are at most 12 passes, so d[4] cannot overflow. The rest of the function reduces d in two parts:
	// its low 256 bits, and the signed part from 2^256 up.
	low := uint256.Int{
		uint64(d[0]) | uint64(d[1])<<62, uint64(d[1])>>2 | uint64(d[2])<<60,
		uint64(d[2])>>4 | uint64(d[3])<<58, uint64(d[3])>>6 | uint64(d[4])<<56,
	}
	if !low.Lt(order) {
		low.Sub(&low, order)
	}
	inverse := fr.Element(low)
	var high fr.Element
	high.SetInt64(d[4] >> 8) // The Montgomery form of this part is the part times 2^256, which is its true weight.
	inverse.Add(&inverse, &high)
	if f[4] < 0 {
		inverse.Neg(&inverse)
	}
	return uint256.Int(inverse)
}

// A matrix is the effect of 62 division steps. Applied to f and g, its two rows give 2^62 times the next f and the next
// g.
type matrix [2]row

// A row holds two factors, whose absolute values add up to at most 2^62.
type row struct{ first, second int64 }

// divisionSteps makes 62 division steps, which depend only on the low 62 bits of f and g. It returns their matrix and
// the new delta.
func divisionSteps(f, g uint64, delta int) (matrix, int) {
	forF, forG := row{1, 0}, row{0, 1}
	for left := 62; ; {
		zeros := bits.TrailingZeros64(g|1<<(left&63)) & 63
		g >>= zeros
		forF = row{forF.first << zeros, forF.second << zeros}
		delta += zeros
		left -= zeros
		if left == 0 {
			return matrix{forF, forG}, delta
		}
		if delta > 0 {
			delta = -delta
			f, g = g, -f
			forF, forG = forG, row{-forF.first, -forF.second}
		}
		// Until delta is positive again, steps only add f to g. One multiple of f stands for up to six of them,
		// because f·(f² − 2) is −1/f modulo 64.
		steps := min(1-delta, left, 6) & 63
		multiple := g * f * (f*f - 2) & (1<<steps - 1)
		g += multiple * f
		forG = row{forG.first + int64(multiple)*forF.first, forG.second + int64(multiple)*forF.second}
	}
}

// apply returns (first·x + second·y + multiple·n) / 2^62. The division must be exact.
func (r row) apply(x, y *signed, multiple int64) (z signed) {
	var sum int128
	for k := range x {
		sum = sum.addProduct(r.first, x[k]).addProduct(r.second, y[k]).addProduct(multiple, signedOrder[k])
		if k > 0 {
			z[k-1] = int64(sum.low & mask62)
		}
		sum = int128{sum.low>>62 | uint64(sum.high)<<2, sum.high >> 62}
	}
	z[4] = int64(sum.low)
	return z
}

// applyModulo returns (first·x + second·y) / 2^62 modulo n.
func (r row) applyModulo(x, y *signed) signed {
	// Adding this multiple of n clears the low 62 bits, which makes the division exact.
	multiple := -(r.first*x[0] + r.second*y[0]) * orderInverse & mask62
	return r.apply(x, y, multiple)
}

type int128 struct {
	low  uint64
	high int64
}

// addProduct returns s + a·b. Mul64 is unsigned, so the high word is corrected for each negative factor.
func (s int128) addProduct(a, b int64) int128 {
	high, low := bits.Mul64(uint64(a), uint64(b))
	low, carry := bits.Add64(s.low, low, 0)
	return int128{low, s.high + int64(high+carry) - a>>63&b - b>>63&a}
}
