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

// weightBits is the size of the secret weight of each signature. It makes Lanes windows of maxWindowBits.
const weightBits = 64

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
	if !c.weigh(all) || !c.isSumZero(all, windowBitsFor(len(all), len(c.keys))) {
		return false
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

// windowBitsFor returns the width of window that needs the fewest additions. In each window, a signature costs
// half an addition, a key two, and a bucket about 3.5.
func windowBitsFor(signatures, keys int) (width uint) {
	cost := func(width uint) int { return (signatures + 4*keys + 7<<(width-1)) * int((halfBits-1)/width+1) }
	for width = minWindowBits; width < maxWindowBits && cost(width+1) < cost(width); {
		width++
	}
	return width
}

// A confirmer is the reusable memory of ConfirmAll.
type confirmer struct {
	given       jacobian // one point of each signature in a group
	left, right element
	// signed holds each lane of given, and its negation.
	signed   [Lanes][2]point
	sum      bucketSum
	inverses []fr.Element // of each s
	scratch  []fr.Element
	weights  []byte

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
	c.weights = resized(c.weights, len(all)*weightBits/8)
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
		// The bits v stand for the weight 2v − (2^64 − 1) of R. The other two points get its negation, over s.
		v, ofKey := c.weightAt(i), &c.keys[place].scalar
		factor.Sub(&fr.Element{^v}, &fr.Element{v}).Mul(&factor, &c.inverses[i]).Mul(&factor, &montgomerySquare)
		ofKey.Add(ofKey, r.Mul(&r, &factor))
		c.ofG.Add(&c.ofG, digest.Mul(&digest, &factor))
	}
	return true
}

func (c *confirmer) weightAt(i int) uint64 {
	return binary.LittleEndian.Uint64(c.weights[i*weightBits/8:])
}

// isSumZero reports whether all points are on the curve, and their multiples, as weigh has left them, add up to zero.
func (c *confirmer) isSumZero(all []Recovery, width uint) bool {
	c.sum.start(width)
	for group := range slices.Chunk(c.keys, lanesInUse()) {
		var k scalars
		for lane := range group {
			k.set(lane, &group[lane].scalar)
		}
		if !c.readPoints(len(group), func(lane int) (x, y []byte) { return group[lane].key[:32], group[lane].key[32:] }) {
			return false
		}
		c.addSplit(&k, len(group))
	}
	for first := 0; first < len(all); first += lanesInUse() {
		group := all[first:min(first+lanesInUse(), len(all))]
		var k [Lanes]half
		for lane := range group {
			k[lane] = half{c.weightAt(first + lane)}
		}
		if !c.readPoints(len(group), func(lane int) (x, y []byte) { return group[lane].Signature[:32], group[lane].PointY[:] }) {
			return false
		}
		c.addGiven(k[:len(group)], weightBits)
	}

	// A sum of zero would look like a failed addition, so G is added once more than the equations say.
	ofG := c.sum.startingScalar()
	ofG.Sub(&c.ofG, &ofG).Add(&ofG, &fr.Element{1})
	var k scalars
	k.set(0, &ofG)
	c.given.affine = generator
	c.addSplit(&k, 1)

	sum := c.sum.finish()
	c.given.affine = generator
	c.sum.scale.set(&sum.z)
	c.sum.scale.apply(&c.given.affine)
	return sum.z.get(0) != uint256.Int{} && sum.x.get(0) == c.given.x.get(0) && sum.y.get(0) == c.given.y.get(0)
}

func resized[T any](s []T, length int) []T { return slices.Grow(s[:0], length)[:length] }

// readPoints sets c.given to a point in each of the first lanes, and reports whether all are on the curve, with
// coordinates below p.
func (c *confirmer) readPoints(lanes int, coordinates func(lane int) (x, y []byte)) bool {
	for lane := range lanes {
		var x, y uint256.Int
		xBytes, yBytes := coordinates(lane)
		if !x.SetBytes32(xBytes).Lt(prime) || !y.SetBytes32(yBytes).Lt(prime) {
			return false
		}
		c.given.x.set(lane, &x)
		c.given.y.set(lane, &y)
	}
	square(&c.left, &c.given.y)
	curveAt(&c.right, &c.given.x)
	for lane := range lanes {
		if c.left.get(lane) != c.right.get(lane) {
			return false
		}
	}
	return true
}

// addSplit adds k times c.given to the sum, in the first lanes. It changes c.given.
func (c *confirmer) addSplit(k *scalars, lanes int) {
	c.addGiven(k.halves[0][:lanes], halfBits)
	mul(&c.given.x, &c.given.x, &beta) // This multiplies the point by λ.
	c.addGiven(k.halves[1][:lanes], halfBits)
}

// addGiven adds each scalar times its lane of c.given to the sum.
func (c *confirmer) addGiven(scalars []half, bits uint) {
	for sign := range 2 {
		var to [Lanes]*point
		for lane := range to {
			to[lane] = &c.signed[lane][sign]
		}
		c.given.store(&to)
		subtract(&c.given.y, 0, &c.given.y, 1, &c.given.y)
	}
	for lane := range scalars {
		c.sum.add(&scalars[lane], bits, &c.signed[lane])
	}
	c.sum.flush()
}
