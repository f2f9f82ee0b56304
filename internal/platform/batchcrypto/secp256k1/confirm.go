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
	if !c.confirm(all, windowBitsFor(len(all))) {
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

// windowBitsFor returns the width of window that needs the fewest additions. A signature costs 2.5 of them in each
// window, and a bucket about 3.5.
func windowBitsFor(signatures int) (width uint) {
	cost := func(width uint) int { return (5*signatures + 7<<(width-1)) * int((halfBits-1)/width+1) }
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
}

var confirmers = sync.Pool{New: func() any { return new(confirmer) }}

func (c *confirmer) confirm(all []Recovery, width uint) bool {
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

	// A sum of zero would look like a failed addition, so G is added once more than the equations say.
	c.sum.start(width)
	ofG := c.sum.startingScalar()
	ofG.Sub(&fr.Element{1}, &ofG)
	for first := 0; first < len(all); first += lanesInUse() {
		if !c.addGroup(all[first:min(first+lanesInUse(), len(all))], first, &ofG) {
			return false
		}
	}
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

// addGroup adds the multiples of Q and R to the sum, and those of G to ofG, for one signature in each lane. first is the
// index of the group's first signature. It reports false if a number is out of range, or a point is not on the curve.
func (c *confirmer) addGroup(group []Recovery, first int, ofG *fr.Element) bool {
	var ofKey scalars
	var ofR [Lanes]half
	for lane := range group {
		one := &group[lane]
		var r, digest fr.Element
		readScalar(&digest, one.Digest[:])
		if !readScalar(&r, one.Signature[:32]) || one.PointY[31]&1 != one.Signature[64] {
			return false
		}
		// The bits v stand for the weight 2v − (2^64 − 1) of R. The other two points get its negation, over s.
		v := binary.LittleEndian.Uint64(c.weights[(first+lane)*weightBits/8:])
		ofR[lane] = half{v}
		var factor fr.Element
		factor.Sub(&fr.Element{^v}, &fr.Element{v}).Mul(&factor, &c.inverses[first+lane]).Mul(&factor, &montgomerySquare)
		ofKey.set(lane, r.Mul(&r, &factor))
		ofG.Add(ofG, digest.Mul(&digest, &factor))
	}
	if !c.readPoints(group, func(r *Recovery) (x, y []byte) { return r.Key[:32], r.Key[32:] }) {
		return false
	}
	c.addSplit(&ofKey, len(group))
	if !c.readPoints(group, func(r *Recovery) (x, y []byte) { return r.Signature[:32], r.PointY[:] }) {
		return false
	}
	c.addGiven(ofR[:len(group)], weightBits)
	return true
}

// readPoints sets c.given to one point of each signature, and reports whether all are on the curve, with coordinates
// below p.
func (c *confirmer) readPoints(group []Recovery, coordinates func(*Recovery) (x, y []byte)) bool {
	for lane := range group {
		var x, y uint256.Int
		xBytes, yBytes := coordinates(&group[lane])
		if !x.SetBytes32(xBytes).Lt(prime) || !y.SetBytes32(yBytes).Lt(prime) {
			return false
		}
		c.given.x.set(lane, &x)
		c.given.y.set(lane, &y)
	}
	square(&c.left, &c.given.y)
	curveAt(&c.right, &c.given.x)
	for lane := range group {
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
