package secp256k1

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func (b backend) String() string {
	return [...]string{backendLibrary: "library", backendAVX2: "AVX2", backendIFMA: "IFMA"}[b]
}

// onEveryBackend calls f once for each backend that this processor supports, with that backend active.
func onEveryBackend(f func()) {
	defer func(previous backend) { activeBackend = previous }(activeBackend)
	for _, activeBackend = range availableBackends() {
		f()
	}
}

// onEverySIMDBackend runs a test on each backend other than the library.
func onEverySIMDBackend(t *testing.T, test func(*testing.T)) {
	if activeBackend == backendLibrary {
		t.Skip("this processor has no lanes")
	}
	onEveryBackend(func() {
		if activeBackend != backendLibrary {
			t.Run(activeBackend.String(), test)
		}
	})
}

var (
	limbBounds = limbs{1 << 52, 1 << 52, 1 << 52, 1 << 52, 1<<48 + 1<<8}
	primeLimbs = limbs{0xFFFFEFFFFFC2F, 1<<52 - 1, 1<<52 - 1, 1<<52 - 1, 1<<48 - 1}
)

// edgeCaseElement draws an element whose limbs are mostly at or next to zero, p's limb, 2^48, their bound, or 2^51. Odd
// multiples of 2^51 are the ties when AVX2 rounds a product.
func edgeCaseElement(random *rand.Rand) (z element) {
	for lane := range lanesInUse() {
		kind := random.IntN(6)
		for i, bound := range limbBounds {
			if random.IntN(4) == 0 {
				kind = random.IntN(6)
			}
			limb := []uint64{0, primeLimbs[i], 1 << 48, bound - 1, 1 << 51, random.Uint64()}[kind]
			z[i][lane] = (limb + []uint64{0, 0, 0, 1, bound - 1}[random.IntN(5)]) % bound
		}
	}
	return z
}

func (l limbs) big() *big.Int {
	n := new(big.Int)
	for i := range l {
		n.Lsh(n, 52).Add(n, new(big.Int).SetUint64(l[4-i]))
	}
	return n
}

func TestFieldAtItsBounds(t *testing.T) { onEverySIMDBackend(t, fieldAtItsBounds) }

// The generated formulas must give what the same formulas give in steps, and elements within the bounds.
func TestFormulasAtTheirBounds(t *testing.T) { onEverySIMDBackend(t, formulasAtTheirBounds) }

func formulasAtTheirBounds(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 9))
	same := func(formula string, got, want []element) {
		for i := range got {
			for lane := range lanesInUse() {
				ok := got[i].get(lane) == want[i].get(lane)
				for k, bound := range limbBounds {
					ok = ok && got[i][k][lane] < bound
				}
				if !ok {
					t.Fatalf("result %d of %s is %x, want %x", i, formula, got[i].limbs(lane), want[i].limbs(lane))
				}
			}
		}
	}
	for range 10_000 * *effort {
		start := jacobian{affine: affine{edgeCaseElement(random), edgeCaseElement(random)}, z: edgeCaseElement(random)}
		q := affine{edgeCaseElement(random), edgeCaseElement(random)}

		got, want := start, start
		got.double()
		want.doubleInSteps()
		same("double", []element{got.x, got.y, got.z}, []element{want.x, want.y, want.z})

		got, want = start, start
		got.add(&q)
		want.addInSteps(&q)
		same("add", []element{got.x, got.y, got.z, got.ratio}, []element{want.x, want.y, want.z, want.ratio})

		m := multiple{x: [3]element{start.x}, y: [2]element{start.y, start.z}}
		f, wantM, wantF := q.x, m, q.x
		m.rescale(&f)
		wantM.rescaleInSteps(&wantF)
		same("rescale",
			slices.Concat(m.x[:], m.y[:], []element{f}),
			slices.Concat(wantM.x[:], wantM.y[:], []element{wantF}))

		new(powers).extend(&got.x, &q.x, 1, &one)
		square(&want.x, &q.x)
		same("extend", []element{got.x}, []element{want.x})
	}
}

func fieldAtItsBounds(t *testing.T) {
	p, random := prime.ToBig(), rand.New(rand.NewPCG(1, 1))
	var x, y, z element
	check := func(op string, want func(x, y *big.Int) *big.Int) {
		for lane := range lanesInUse() {
			n := want(x.limbs(lane).big(), y.limbs(lane).big())
			got := z.get(lane)
			ok := got.ToBig().Cmp(n.Mod(n, p)) == 0
			for i, bound := range limbBounds {
				ok = ok && z[i][lane] < bound
			}
			if !ok {
				t.Fatalf("%s of %x and %x gave %x, want %x", op, x.limbs(lane), y.limbs(lane), z.limbs(lane), n)
			}
		}
		z = x
	}
	for round := range 12_000 * *effort {
		x, y = edgeCaseElement(random), edgeCaseElement(random)
		z = x // so that each result overwrites its input
		check("get", func(x, _ *big.Int) *big.Int { return x })
		mul(&z, &z, &y)
		check("mul", func(x, y *big.Int) *big.Int { return x.Mul(x, y) })
		square(&z, &z)
		check("square", func(x, _ *big.Int) *big.Int { return x.Mul(x, x) })
		factors := []int64{0, 1, 64, random.Int64N(65)}
		m, n := factors[random.IntN(4)], factors[random.IntN(4)]
		subtract(&z, uint64(m), &z, uint64(n), &y)
		check("subtract", func(x, y *big.Int) *big.Int {
			return x.Sub(x.Mul(x, big.NewInt(m)), y.Mul(y, big.NewInt(n)))
		})
		if round%100 == 0 {
			new(powers).invert(&z, &z)
			check("invert", func(x, y *big.Int) *big.Int { return x.Exp(x, y.Sub(p, big.NewInt(2)), p) })
			z = *new(powers).inverseSquareRoot(&z)
			check("quarter", func(x, y *big.Int) *big.Int { return x.Exp(x, y.Rsh(p, 2), p) })
		}
	}
}
