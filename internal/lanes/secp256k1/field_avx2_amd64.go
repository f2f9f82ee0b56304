//go:build !purego

//lint:file-ignore U1000 Only the assembly uses these.

package secp256k1

import (
	"math"
	"math/big"

	"github.com/holiman/uint256"
)

//go:noescape
func mulAVX2(z, x, y *element)

//go:noescape
func squareAVX2(z, x *element)

//go:noescape
func subtractAVX2(z *element, m uint64, x *element, n uint64, y *element)

var columnStarts, halfStarts = starts()

// starts returns what the columns of a product start from in field_avx2_amd64.s, four times over, and half of that.
// Column 10 takes the high part of column 9 when that moves down. A start has three parts, all even:
//
//   - 2^55 in columns 0 to 8, which keeps them positive although low parts may be negative.
//   - Less than 2^53 in columns 0 to 4. Modulo p, that takes away those 2^55, and the 2^52 that REDUCE leaves in each
//     number that it moves down.
//   - What cancels, modulo 2^64, the constant that comes with each low and high part.
func starts() (whole, halved [11][4]uint64) {
	var start [11]uint64
	power := func(n int) *big.Int { return new(big.Int).Lsh(big.NewInt(1), uint(n)) }
	excess := power(52 + 256) // from TOP
	for k := 5; k <= 9; k++ {
		excess.Add(excess, power(52+52*k)) // from DOWN and LAST
	}
	for k := range 9 {
		start[k] = 1 << 55
		excess.Add(excess, power(55+52*k))
	}
	half := broadcast(uint256.MustFromBig(excess.Rsh(excess, 1).Neg(excess).Mod(excess, prime.ToBig())))
	for k, limb := range half.limbs(0) {
		start[k] += 2 * limb
	}

	// How many parts a column takes from the limbs' products, plus how many from REDUCE.
	lows := [11]uint64{1 + 2, 2 + 1, 3 + 1, 4 + 1, 5 + 1, 4, 3, 2, 1, 0, 0}
	highs := [11]uint64{0, 1 + 2, 2 + 1, 3 + 1, 4 + 1, 5, 4, 3, 2, 1, 0 + 1}
	for k, n := range start {
		n += lows[k]*math.Float64bits(3<<51) - highs[k]*math.Float64bits(1<<104)
		whole[k], halved[k] = [4]uint64{n, n, n, n}, [4]uint64{n / 2, n / 2, n / 2, n / 2}
	}
	return whole, halved
}
