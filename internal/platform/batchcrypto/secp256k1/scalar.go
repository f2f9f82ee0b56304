package secp256k1

import (
	"math/bits"

	"github.com/holiman/uint256"
)

// These constants define the endomorphism of the GLV method (Gallant, Lambert and Vanstone). Multiplying a point by λ,
// a cube root of 1 modulo the group's order n, multiplies the point's x by beta. Both a1 − b1·λ and a2 + a1·λ are 0
// modulo n, and a1² + a2·b1 = n. Of a1, b1 and a2, only a2 is even.
var (
	beta = broadcast(uint256.MustFromHex("0x7ae96a2b657c07106e64479eac3434e99cf0497512f58995c1396c28719501ee"))

	order = uint256.MustFromHex("0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141")
	a1    = uint256.MustFromHex("0x3086d221a7d46bcde86c90e49284eb15")
	b1    = uint256.MustFromHex("0xe4437ed6010e88286f547fa90abfe4c3")
	a2    = uint256.MustFromHex("0x114ca50f7a8e2f3f657c1108d9d44cfd8")

	// These are a1/n and b1/n, times 2^384.
	a1OverOrder = uint256.MustFromHex("0x3086d221a7d46bcde86c90e49284eb153daa8a1471e8ca7fe893209a45dbb031")
	b1OverOrder = uint256.MustFromHex("0xe4437ed6010e88286f547fa90abfe4c4221208ac9df506c61571b4ae8ac47f71")
)

// halfBits is the number of bits in each half of a split scalar.
const halfBits = 130

// A half is an odd number between −2^130 and 2^130, written so that a set bit i counts 2^i, and a clear bit i counts
// −2^i. Any group of consecutive bits is then an odd digit, because its lowest bit counts 1 or −1 and the others count
// even numbers. No digit is zero, so every lane adds a point at every step.
type half uint256.Int

// reduce returns k1 and k2, in two's complement, for which k1 + k2·λ is k modulo n.
//
// They are k1 = k − c1·a1 − c2·a2 and k2 = c1·b1 − c2·a1. Then k1 + k2·λ = k − c1·(a1 − b1·λ) − c2·(a2 + a1·λ), and both
// brackets are 0 modulo n. So the equation holds for any integers c1 and c2, which only decide how large the results
// are. Both would be zero if c1 and c2 were exactly k·a1/n and k·b1/n. If neither is over 1.5 away from that, then
// |k1| < 1.5·(a1 + a2) and |k2| < 1.5·(b1 + a1). Both bounds are below 2^130, so it does no harm that the products wrap at
// 2^256.
func reduce(k, c1, c2 *uint256.Int) (k1, k2 uint256.Int) {
	var t uint256.Int
	k1.Sub(k, t.Mul(c1, a1)).Sub(&k1, t.Mul(c2, a2))
	k2.Mul(c1, b1).Sub(&k2, t.Mul(c2, a1))
	return k1, k2
}

// quotients returns the nearest c1 and c2 for reduce.
func quotients(k *uint256.Int) (c1, c2 uint256.Int) {
	return highProduct(k, a1OverOrder), highProduct(k, b1OverOrder)
}

// split returns odd k1 and k2 for which k1 + k2·λ is k modulo n.
func split(k uint256.Int) [2]half {
	c1, c2 := quotients(&k)
	c1.AddUint64(&c1, (k[0]^c1[0]^1)&1)  // makes k1 odd
	c2.AddUint64(&c2, (c1[0]^c2[0]^1)&1) // makes k2 odd
	k1, k2 := reduce(&k, &c1, &c2)
	return [2]half{toHalf(&k1), toHalf(&k2)}
}

// highProduct returns k·m / 2^384, rounded to the nearest integer.
func highProduct(k, m *uint256.Int) (rounded uint256.Int) {
	var product [8]uint64
	for i, factor := range m {
		var carried uint64
		for j, word := range k {
			high, low := bits.Mul64(word, factor)
			low, firstCarry := bits.Add64(low, carried, 0)
			low, secondCarry := bits.Add64(low, product[i+j], 0)
			product[i+j] = low
			carried = high + firstCarry + secondCarry
		}
		product[i+len(k)] = carried
	}
	return *rounded.AddUint64(&uint256.Int{product[6], product[7]}, product[5]>>63)
}

// toHalf converts k, an odd number in two's complement, to a half: the bits v for which 2v − (2^130 − 1) is k.
func toHalf(k *uint256.Int) half {
	v := uint256.Int{2: 1 << (halfBits - 128)}
	return half(*v.Add(&v, k).Rsh(&v, 1))
}

// digit returns the digit of width bits that starts at bit at. The digit's value is 2·index + 1, negated if sign is 1,
// and its weight is 2^at.
func (h *half) digit(at, width uint) (index, sign uint64) {
	run := h[at/64]>>(at%64) | h[at/64+1]<<(64-at%64)
	sign = ^run >> (width - 1) & 1
	return (run ^ -sign) & (1<<(width-1) - 1), sign
}
