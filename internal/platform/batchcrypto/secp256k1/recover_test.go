package secp256k1

import (
	"bytes"
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
)

var effort = flag.Int("effort", 1, "multiplies the number of random cases")

var (
	n      = order.ToBig()
	lambda = uint256.MustFromHex("0x5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72").ToBig()
)

func times(a, b *big.Int) *big.Int { return modN(new(big.Int).Mul(a, b)) }
func modN(a *big.Int) *big.Int     { return new(big.Int).Mod(a, n) }
func minus(a *big.Int) *big.Int    { return modN(new(big.Int).Neg(a)) }

func uniform(random *rand.Rand) *big.Int {
	return (&uint256.Int{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()}).ToBig()
}

// special draws a 256-bit number that is near a boundary case, such as 0, n or p, or that has long runs of ones and
// zeros.
func special(random *rand.Rand) *big.Int {
	k, bit := new(big.Int), func() *big.Int { return new(big.Int).Lsh(big.NewInt(1), random.UintN(257)) }
	switch random.IntN(5) {
	case 0:
		return uniform(random)
	case 1:
		for range 1 + random.IntN(4) {
			k.Sub(bit(), k)
		}
	case 2:
		k = times(lambda, big.NewInt(random.Int64N(65)-32))
	default:
		landmarks := []*big.Int{
			k, k, n, new(big.Int).Rsh(n, 1), prime.ToBig(), new(big.Int).Sub(prime.ToBig(), n),
			a1.ToBig(), a2.ToBig(), b1.ToBig(),
		}
		k = landmarks[random.IntN(len(landmarks))]
	}
	wrapped, _ := uint256.FromBig(new(big.Int).Add(k, big.NewInt(random.Int64N(7)-3)))
	return wrapped.ToBig()
}

func signature(digest, r, s *big.Int, id uint) (c Recovery) {
	digest.FillBytes(c.Digest[:])
	r.FillBytes(c.Signature[:32])
	s.FillBytes(c.Signature[32:64])
	c.Signature[64] = byte(id)
	return c
}

// crafted returns the signature whose recovery computes u·G + v·R, where R is k·G.
func crafted(u, v, k *big.Int) Recovery {
	k = modN(k)
	if k.Sign() == 0 {
		k = big.NewInt(1)
	}
	x, y := crypto.S256().ScalarBaseMult(k.Bytes())
	return signature(minus(times(u, x)), x, times(v, x), y.Bit(0))
}

func (h *half) value(at, width uint) *big.Int {
	index, sign := h.digit(at, width)
	return new(big.Int).Lsh(big.NewInt((2*int64(index)+1)*(1-2*int64(sign))), at)
}

// A pointSum follows a sum of points as a multiple of one point, and notes whether an addition met an equal or opposite
// point.
type pointSum struct {
	sum      *big.Int
	collided bool
}

func (t *pointSum) add(term *big.Int) {
	if t.sum == nil {
		t.sum = modN(term)
		return
	}
	t.collided = t.collided || t.sum.Cmp(modN(term)) == 0 || t.sum.Cmp(minus(term)) == 0
	t.sum = modN(t.sum.Add(t.sum, term))
}

func (t *pointSum) join(other pointSum) {
	t.add(other.sum)
	t.collided = t.collided || other.collided
}

// collisions follows the additions of a pass for u·G + v·k·G. It reports whether an addition meets an equal or opposite
// point in each of two places: among the multiples of G, and in the final sum. Among the multiples of R, none may.
func collisions(u, v, k *big.Int, isSpread bool) [2]bool {
	us := split(*uint256.MustFromBig(u))
	factors := []*big.Int{big.NewInt(1), lambda}
	var ofG [2]pointSum
	sumIndex := func(part int) int {
		if isSpread {
			return part
		}
		return 0
	}
	for _, part := range []int{1, 0} {
		for at := uint(0); at < halfBits; at += widthG {
			ofG[sumIndex(part)].add(times(factors[part], us[part].value(at, widthG)))
		}
	}
	if isSpread {
		ofG[0].join(ofG[1])
	}
	last := pointSum{sum: modN(u)}
	last.add(times(v, k))
	return [2]bool{ofG[0].collided, last.collided}
}

// nearCollision draws u, v and k so that an addition often meets an equal or opposite point. Within one multiplication
// that takes a scalar that is zero, or twice its last term, or twice one of its halves.
func nearCollision(random *rand.Rand) (u, v, k *big.Int) {
	u, v, k = modN(uniform(random)), modN(uniform(random)), modN(uniform(random))
	small := func(bound int64) *big.Int { return big.NewInt(2 * (random.Int64N(2*bound+1) - bound)) }
	twiceAHalf := modN(new(big.Int).Add(times(small(2), a1.ToBig()), times(small(2), a2.ToBig())))
	switch random.IntN(6) {
	case 0:
		u = modN(new(big.Int).Lsh(small(1<<widthG), halfBits-widthG))
	case 1:
		u = twiceAHalf
	case 2: // Most of its digits are zero.
		v = times(new(big.Int).Lsh(small(32), random.UintN(2)*random.UintN(120)), lambda)
	case 3:
		v = twiceAHalf
	case 4:
		u = times(v, k)
	case 5:
		u = minus(times(v, k))
	}
	if v.Sign() == 0 { // No signature has a v of zero.
		return nearCollision(random)
	}
	return u, v, k
}

func colliding(random *rand.Rand) Recovery { return crafted(nearCollision(random)) }

// ordinary draws a signature whose r is the x of a point on the curve.
func ordinary(random *rand.Rand) Recovery {
	for {
		r := uniform(random)
		if _, err := crypto.DecompressPubkey(append([]byte{2}, r.FillBytes(make([]byte, 32))...)); err == nil {
			return signature(uniform(random), r, uniform(random), random.UintN(2))
		}
	}
}

// kinds lists the kinds of signature that the tests draw.
var kinds = []struct {
	name string
	draw func(*rand.Rand) Recovery
}{
	{"ordinary", ordinary},
	{"random", func(r *rand.Rand) Recovery { return signature(uniform(r), uniform(r), uniform(r), r.UintN(2)) }},
	{"special fields", func(r *rand.Rand) Recovery {
		return signature(special(r), special(r), special(r), []uint{0, 0, 0, 1, 1, 1, 2, 3, 4, 27}[r.IntN(10)])
	}},
	{"special scalars", func(r *rand.Rand) Recovery { return crafted(special(r), special(r), special(r)) }},
	{"infinity", func(r *rand.Rand) Recovery {
		v, k := special(r), special(r)
		return crafted(minus(times(v, k)), v, k)
	}},
	{"colliding", colliding},
}

// compare recovers all signatures, and checks each result against libsecp256k1.
func compare(t *testing.T, all []Recovery) {
	for i := range all {
		all[i].Key[0], all[i].Valid = 1, i%2 == 0 // RecoverAll must overwrite stale results.
	}
	RecoverAll(all)
	for _, c := range all {
		want, err := crypto.Ecrecover(c.Digest[:], c.Signature[:])
		if err != nil {
			want = make([]byte, 65)
		}
		if c.Valid != (err == nil) || !bytes.Equal(c.Key[:], want[1:]) {
			t.Fatalf("%v: digest %x, signature %x: got %x, %t, want %x, %v",
				activeBackend, c.Digest, c.Signature, c.Key, c.Valid, want[1:], err)
		}
	}
}

// Kinds are mixed within a batch, so that a lane that spoils its neighbours is seen.
func TestAgreesWithLibsecp256k1(t *testing.T) { onEverySIMDBackend(t, agreesWithLibsecp256k1) }

func agreesWithLibsecp256k1(t *testing.T) {
	for seed := range uint64(10 * *effort) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			for range 1000 { // of 20 cases, on average
				all := make([]Recovery, random.IntN(41))
				for i := range all {
					kind := random.IntN(4)
					if random.IntN(25) == 0 { // The last two kinds are slow to make.
						kind = 4 + random.IntN(2)
					}
					all[i] = kinds[kind].draw(random)
				}
				compare(t, all)
			}
		})
	}
}

// Agreement with the library would prove nothing if the library did all the work, or if the crafted collisions never
// occurred.
func TestLanesFinishOrdinaryCasesAndGiveUpCollisions(t *testing.T) {
	onEverySIMDBackend(t, finishesOrGivesUp)
}

func finishesOrGivesUp(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	seen := map[bool]*[2]int{false: {}, true: {}}
	for range 1500 {
		group, want := make([]Recovery, 1+random.IntN(lanesInUse())), [maxGroup]bool{}
		isSpread := len(group) <= lanesInUse()/2
		for i := range group {
			if random.IntN(3) == 0 {
				group[i], want[i] = ordinary(random), true
				switch random.IntN(8) {
				case 0: // An r of zero must not cost the neighbours their lanes.
					clear(group[i].Signature[:32])
					want[i] = false
				case 1: // A digest may exceed n.
					copy(group[i].Digest[:], bytes.Repeat([]byte{0xff}, 16))
				}
				continue
			}
			u, v, k := nearCollision(random)
			collided := collisions(u, v, k, isSpread)
			group[i], want[i] = crafted(u, v, k), collided == [2]bool{}
			if place := slices.Index(collided[:], true); place >= 0 {
				seen[isSpread][place]++
			}
		}
		if done := recoverInLanes(group); done != want {
			t.Fatalf("finished %v, want %v, of %v", done, want, group)
		}
		compare(t, group)
	}
	if slices.Contains(seen[false][:], 0) || slices.Contains(seen[true][:], 0) {
		t.Fatalf("some kind of collision never came up: %v in full passes, %v in half-full ones",
			*seen[false], *seen[true])
	}
}

// A wrong inverse would only send signatures to the library, so a comparison with the library would not reveal it.
func TestInvertsScalars(t *testing.T) {
	random := rand.New(rand.NewPCG(8, 8))
	for range 50_000 * *effort {
		k := modN(special(random))
		if k.Sign() == 0 {
			continue
		}
		if got := invertScalar(*uint256.MustFromBig(k)); got.ToBig().Cmp(new(big.Int).ModInverse(k, n)) != 0 {
			t.Fatalf("the inverse of %x is not %x", k, got.ToBig())
		}
	}
}

func TestLibraryBackend(t *testing.T) {
	defer func(was backend) { activeBackend = was }(activeBackend)
	activeBackend = backendLibrary
	random := rand.New(rand.NewPCG(4, 4))
	var all []Recovery
	for _, kind := range slices.Repeat(kinds, 10) {
		all = append(all, kind.draw(random))
	}
	compare(t, all)
}

func TestDigitsAddUpToTheScalar(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	for range 10_000 * *effort {
		k := modN(special(random))
		halves := split(*uint256.MustFromBig(k))
		for _, width := range []uint{5, widthG} {
			sum := new(big.Int)
			for at := uint(0); at < halfBits; at += width {
				sum.Add(sum, halves[0].value(at, width)).Add(sum, times(lambda, halves[1].value(at, width)))
			}
			if modN(sum).Cmp(k) != 0 {
				t.Fatalf("the %d-bit digits of %x add up to %x", width, k, modN(sum))
			}
		}
	}
}

// The numbers that lie farthest from zero after reduce are those whose quotients are both about to be rounded the other way.
func TestDigitsOnTheGridAddUpToTheScalar(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var all digits
	for round := range 10_000 * *effort {
		k := modN(special(random))
		if round%2 == 0 {
			nearlyHalf := func() *big.Int {
				return big.NewInt((1<<20 - 1 - random.Int64N(1<<random.IntN(20))) * (1 - 2*random.Int64N(2)))
			}
			part := func(e, of *big.Int) *big.Int { return new(big.Int).Rsh(new(big.Int).Mul(e, of), 21) }
			e1, e2 := nearlyHalf(), nearlyHalf()
			a := new(big.Int).Add(part(e1, a1.ToBig()), part(e2, a2.ToBig()))
			b := new(big.Int).Sub(part(e2, a1.ToBig()), part(e1, b1.ToBig()))
			k = modN(a.Add(a, times(b, lambda)))
		}
		isExact, sum := all.set(0, *uint256.MustFromBig(k)), new(big.Int)
		for _, lanes := range slices.Backward(all[:]) {
			if sum.Lsh(sum, widthR); lanes[0].isZero {
				continue
			}
			d, entry := lanes[0], multiplesOfR[lanes[0].entry]
			value := new(big.Int).Add(big.NewInt(int64(entry.a)), times(big.NewInt(int64(entry.b)), lambda))
			value = times(value, new(big.Int).Exp(lambda, big.NewInt(int64(d.turns)), n))
			sum.Add(sum, times(value, big.NewInt(1-2*int64(d.sign))))
		}
		if !isExact || modN(sum).Cmp(k) != 0 {
			t.Fatalf("the digits of %x add up to %x, and are called exact: %t", k, modN(sum), isExact)
		}
	}
}

func FuzzAgreesWithLibsecp256k1(f *testing.F) {
	random := rand.New(rand.NewPCG(6, 6))
	neighbour := ordinary(random)
	for lane, kind := range slices.Repeat(kinds, 4) {
		c := kind.draw(random)
		f.Add(c.Digest[:], c.Signature[:], uint8(lane))
	}
	f.Fuzz(func(t *testing.T, digest, sig []byte, lane uint8) {
		for _, size := range []uint8{Lanes / 4, Lanes / 2, Lanes} {
			all := slices.Repeat([]Recovery{neighbour}, int(size))
			copy(all[lane%size].Digest[:], digest)
			copy(all[lane%size].Signature[:], sig)
			onEveryBackend(func() { compare(t, all) })
		}
	})
}

func BenchmarkRecoverAll(b *testing.B) {
	random, all := rand.New(rand.NewPCG(7, 7)), make([]Recovery, 1024)
	for i := range all {
		all[i] = ordinary(random)
	}
	onEveryBackend(func() {
		for _, size := range []int{1, 2, 3, 4, 6, 8, 64} {
			b.Run(fmt.Sprint(activeBackend, "/", size), func(b *testing.B) {
				b.ReportAllocs()
				for at := 0; b.Loop(); at = (at + size) % (len(all) - size) {
					RecoverAll(all[at : at+size])
				}
			})
		}
	})
}
