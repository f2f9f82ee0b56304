package secp256k1

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/holiman/uint256"
)

const (
	// weightBytes is the size of the secret weight of each signature. That is a + b·λ, with 32 bits for each of a and b. Its digits
	// take at most weightDigitBits.
	weightBytes, weightDigitBits = 8, 36
	// maxConfirmed is the most signatures in one sum. It keeps the sum's memory under 4 MB.
	maxConfirmed = 640
)

// ConfirmAll reports whether each Key and PointY, which may come from anyone, is what RecoverAll would give. For many
// signatures that is several times cheaper than recovering them. False proves nothing: there may be too few signatures
// to gain from this, or an addition may have met a special case. The caller must then recover them. If
// the keys are confirmed, it sets each Valid.
//
// The key Q of a signature is the only point for which (r/s)·Q + (digest/s)·G − R is zero. ConfirmAll checks that Q
// and R are on the curve, multiplies each such expression by a random weight, and tests the sum. The group's order is
// prime, so if one expression is not zero, at most one of its 2^64 weights makes the sum zero. The weights are drawn
// after the input is fixed, so a forger gets one guess for each call.
func ConfirmAll(all []Recovery) bool {
	if activeBackend == backendLibrary || len(all) < batchSizes[activeBackend].minConfirmed {
		return false
	}
	c := confirmers.Get().(*confirmer)
	defer confirmers.Put(c)
	sums := (len(all)-1)/maxConfirmed + 1
	for some := range slices.Chunk(all, (len(all)-1)/sums+1) {
		if !c.weigh(some) || !c.isSumZero(some, radixFor(len(some), len(c.keys))) {
			return false
		}
	}
	for i := range all {
		all[i].Valid = true
	}
	recoveredByAssembly.Add(uint64(len(all)))
	confirmed.Add(uint64(len(all)))
	return true
}

var confirmed atomic.Uint64

// Confirmed returns how many keys ConfirmAll has confirmed in this process.
func Confirmed() uint64 { return confirmed.Load() }

// radixFor returns the radix that needs the fewest additions. A key has four times as many digits as a signature's weight.
func radixFor(signatures, keys int) *radix {
	if signatures+4*keys < 700 {
		return base8
	}
	return base16
}

// A confirmer is the reusable memory of ConfirmAll.
type confirmer struct {
	sum         bucketSum
	left, right element
	inverses    []fr.Element // of each s
	scratch     []fr.Element
	weights     []byte

	// The signatures of one key share a term, so each further one costs a fifth. places has the index of each key.
	keys   []keyTerm
	places map[[64]byte]int
	ofG    fr.Element
}

// A keyTerm is a multiple of a key.
type keyTerm struct {
	key    [64]byte
	scalar fr.Element
}

var confirmers = sync.Pool{New: func() any { return newConfirmer() }}

func newConfirmer() *confirmer { return &confirmer{places: map[[64]byte]int{}} }

// weigh draws the weights, and works out the multiples of the keys and of G. It reports false if a number is out of range.
func (c *confirmer) weigh(all []Recovery) bool {
	c.inverses, c.scratch = resized(c.inverses, len(all)), resized(c.scratch, len(all))
	for i := range all {
		if !readScalar(&c.inverses[i], all[i].Signature[32:64]) {
			return false
		}
	}
	if !invertAll(c.inverses, c.scratch) {
		return false
	}
	c.weights = resized(c.weights, len(all)*weightBytes)
	rand.Read(c.weights)

	c.keys, c.ofG = c.keys[:0], fr.Element{}
	clear(c.places)
	for i := range all {
		one := &all[i]
		var r, digest, factor fr.Element
		readScalar(&digest, one.Digest[:])
		if !readScalar(&r, one.Signature[:32]) || one.PointY[31]&1 != one.Signature[64] {
			return false
		}
		place, isKnown := c.places[one.Key]
		if !isKnown {
			place, c.places[one.Key] = len(c.keys), len(c.keys)
			c.keys = append(c.keys, keyTerm{key: one.Key})
		}
		// R gets the weight, and the other two points get its negation, over s.
		a, b := c.weightAt(i)
		var ofLambda fr.Element
		ofLambda.SetInt64(-b).Mul(&ofLambda, &lambdaElement)
		factor.SetInt64(-a).Add(&factor, &ofLambda).Mul(&factor, &c.inverses[i])
		ofKey := &c.keys[place].scalar
		ofKey.Add(ofKey, r.Mul(&r, &factor))
		c.ofG.Add(&c.ofG, digest.Mul(&digest, &factor))
	}
	return true
}

func (c *confirmer) weightAt(i int) (a, b int64) {
	both := int64(binary.LittleEndian.Uint64(c.weights[i*weightBytes:]))
	return both >> 32, int64(int32(both))
}

// isSumZero reports whether all points are on the curve, and their multiples, as weigh has left them, add up to zero.
func (c *confirmer) isSumZero(all []Recovery, r *radix) bool {
	c.sum.start(r)
	var k [Lanes]gridScalar
	for group := range slices.Chunk(c.keys, lanesInUse()) {
		for lane := range group {
			k[lane] = onGrid(uint256.Int(group[lane].scalar))
		}
		isOnCurve := c.readPoints(len(group), func(lane int) (x, y []byte) { return group[lane].key[:32], group[lane].key[32:] })
		if !isOnCurve || !c.sum.addGiven(k[:len(group)], sumBits) {
			return false
		}
	}
	for first := 0; first < len(all); first += lanesInUse() {
		group := all[first:min(first+lanesInUse(), len(all))]
		for lane := range group {
			a, b := c.weightAt(first + lane)
			k[lane] = gridScalar{widen(a), widen(b)}
		}
		isOnCurve := c.readPoints(len(group), func(lane int) (x, y []byte) { return group[lane].Signature[:32], group[lane].PointY[:] })
		if !isOnCurve || !c.sum.addGiven(k[:len(group)], weightDigitBits) {
			return false
		}
	}
	sum := c.sum.finish()
	return sum != nil && isMultipleOfG(sum, c.ofG.Sub(&c.sum.ofFillers, &c.ofG))
}

func widen(n int64) uint256.Int { return uint256.Int{uint64(n), uint64(n >> 63), uint64(n >> 63)} }

// isMultipleOfG reports whether lane 0 of p is k·G, and no addition has failed. It overwrites p.
func isMultipleOfG(p *jacobian, k *fr.Element) bool {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	var u scalars
	u.set(0, k)
	u.spread()
	w.multiplyG(&u)
	q := &w.ofG
	w.scale.set(&p.z)
	w.scale.apply(&q.affine)
	w.scale.set(&q.z)
	w.scale.apply(&p.affine)
	hasFailed := p.z.get(0) == uint256.Int{} || q.z.get(0) == uint256.Int{}
	return !hasFailed && p.x.get(0) == q.x.get(0) && p.y.get(0) == q.y.get(0)
}

func resized[T any](s []T, length int) []T { return slices.Grow(s[:0], length)[:length] }

// readPoints sets c.sum.given to a point in each of the first lanes, and reports whether all are on the curve, with
// coordinates below p.
func (c *confirmer) readPoints(lanes int, coordinates func(lane int) (x, y []byte)) bool {
	for lane := range lanes {
		var x, y uint256.Int
		xBytes, yBytes := coordinates(lane)
		if !x.SetBytes32(xBytes).Lt(prime) || !y.SetBytes32(yBytes).Lt(prime) {
			return false
		}
		c.sum.given.x.set(lane, &x)
		c.sum.given.y.set(lane, &y)
	}
	square(&c.left, &c.sum.given.y)
	curveAt(&c.right, &c.sum.given.x)
	for lane := range lanes {
		if c.left.get(lane) != c.right.get(lane) {
			return false
		}
	}
	return true
}
