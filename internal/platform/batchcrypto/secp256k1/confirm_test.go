package secp256k1

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
)

func (c *confirmer) confirm(all []Recovery, width uint) bool {
	return c.weigh(all) && c.isSumZero(all, width)
}

func recovered(random *rand.Rand, count int) []Recovery {
	all := make([]Recovery, count)
	for i := range all {
		all[i] = ordinary(random)
	}
	RecoverAll(all)
	return all
}

func TestTrueKeysAreConfirmedAtEveryWidthAlsoIfTheyRepeat(t *testing.T) {
	onEverySIMDBackend(t, func(t *testing.T) {
		random, c := rand.New(rand.NewPCG(1, 1)), newConfirmer()
		for width := uint(minWindowBits); width <= maxWindowBits; width++ {
			for count := 1; count < 20; count++ {
				all := recovered(random, count)
				if !c.confirm(all, width) || !c.confirm(slices.Repeat(all, 9), width) {
					t.Fatalf("%d keys are not confirmed with windows of %d bits", count, width)
				}
			}
		}
	})
}

func negate(coordinate []byte) {
	y := new(big.Int).SetBytes(coordinate)
	y.Sub(prime.ToBig(), y).FillBytes(coordinate)
}

func addTo(number []byte, n *big.Int) {
	sum := new(big.Int).SetBytes(number)
	sum.Add(sum, n).FillBytes(number)
}

// withSmallKey returns a true recovery whose key has an x so small that x + p has 32 bytes too.
func withSmallKey() Recovery {
	x := big.NewInt(1)
	all := []Recovery{signature(new(big.Int), x, x, 0)} // The key is R itself.
	all[0].recoverWithLibrary()
	all[0].PointY = [32]byte(all[0].Key[32:])
	return all[0]
}

func TestNoFalseKeyIsConfirmed(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	flip := func(b []byte) { b[random.IntN(len(b))] ^= 1 << random.IntN(8) }
	forgeries := map[string]func(a, b *Recovery){
		"a bit of the key":       func(a, _ *Recovery) { flip(a.Key[:]) },
		"a bit of R's y":         func(a, _ *Recovery) { flip(a.PointY[:]) },
		"a bit of the digest":    func(a, _ *Recovery) { flip(a.Digest[:]) },
		"a bit of the signature": func(a, _ *Recovery) { flip(a.Signature[:]) },
		"the other parity":       func(a, _ *Recovery) { a.Signature[64] ^= 1 },
		"a recovery ID above 1":  func(a, _ *Recovery) { a.Signature[64] += 2 },
		"the key negated":        func(a, _ *Recovery) { negate(a.Key[32:]) },
		"R negated":              func(a, _ *Recovery) { negate(a.PointY[:]) },
		"no key":                 func(a, _ *Recovery) { clear(a.Key[:]) },
		"an s of zero":           func(a, _ *Recovery) { clear(a.Signature[32:64]) },
		"the key of another":     func(a, b *Recovery) { a.Key = b.Key },
		"keys swapped":           func(a, b *Recovery) { a.Key, b.Key = b.Key, a.Key },
		"errors that cancel": func(a, b *Recovery) {
			*b = *a
			addTo(a.Digest[:], big.NewInt(1))
			addTo(b.Digest[:], big.NewInt(-1))
		},
		"a key that is not reduced": func(a, _ *Recovery) {
			*a = withSmallKey()
			addTo(a.Key[:32], prime.ToBig())
		},
	}
	onEverySIMDBackend(t, func(t *testing.T) {
		honest := append(recovered(random, 99), withSmallKey())
		if !ConfirmAll(honest) {
			t.Fatal("the true keys are not confirmed")
		}
		for name, forge := range forgeries {
			for range 40 {
				all := slices.Clone(honest[:20+random.IntN(80)])
				places := random.Perm(len(all))
				if forge(&all[places[0]], &all[places[1]]); ConfirmAll(all) {
					t.Fatalf("%s: confirmed at %d of %d", name, places[0], len(all))
				}
			}
		}
	})
}

func TestTheLibrarysKeysOfSpecialSignaturesAreConfirmed(t *testing.T) {
	onEverySIMDBackend(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(3, 3))
		all := recovered(random, 20)
		for i := range 600 {
			one := kinds[i%len(kinds)].draw(random)
			one.recoverWithLibrary()
			if !one.Valid || one.Signature[64] > 1 {
				continue
			}
			point, err := crypto.DecompressPubkey(append([]byte{2 + one.Signature[64]}, one.Signature[:32]...))
			if err != nil {
				t.Fatal(err)
			}
			one.PointY = [32]byte(crypto.FromECDSAPub(point)[33:])
			// A special point may equal a bucket that is still as it started, so the other signatures fill those first.
			if !newConfirmer().confirm(append(slices.Repeat(all, 4), one), minWindowBits) {
				t.Fatalf("digest %x, signature %x: not confirmed", one.Digest, one.Signature)
			}
		}
	})
}

func BenchmarkConfirmAll(b *testing.B) {
	all, c := recovered(rand.New(rand.NewPCG(7, 7)), 1024), newConfirmer()
	onEveryBackend(func() {
		for size := 8; size <= len(all) && activeBackend != backendLibrary; size *= 2 {
			b.Run(fmt.Sprint(activeBackend, "/", size), func(b *testing.B) {
				for b.Loop() {
					c.confirm(all[:size], windowBitsFor(size, size))
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/key")
			})
		}
	})
}
