package secp256k1

import (
	"slices"

	"github.com/consensys/gnark-crypto/ecc/secp256k1/fr"
	"github.com/holiman/uint256"
)

// A point is one lane of a jacobian.
type point struct {
	x, y, z limbs
	_       uint64 // This pads a point to two cache lines. It moves to and from the first limb of a jacobian's ratio.
}

// These say how much of a point load must read.
const (
	affineBytes   = 2 * 5 * 8
	jacobianBytes = 3 * 5 * 8
)

// load sets each lane of p to a point. It spoils the fields of p that lie beyond bytes.
func (p *jacobian) load(from *[Lanes]*point, bytes int) {
	if activeBackend == backendIFMA {
		loadIFMA(p, from, bytes)
	} else {
		loadAVX2(p, from, bytes)
	}
}

// store copies each lane of p to a point.
func (p *jacobian) store(to *[Lanes]*point) {
	storeFour((*[4]*point)(to[:]), &p.x[0][0])
	if activeBackend == backendIFMA {
		storeFour((*[4]*point)(to[4:]), &p.x[0][4])
	}
}

// minWindowBits and maxWindowBits bound the width of a bucketSum's windows.
const minWindowBits, maxWindowBits = 3, 8

// A bucketSum adds up multiples of many points, by Pippenger's method. It cuts each scalar into windows of a few bits,
// and adds the point to the bucket for that window and digit. Only the buckets are then multiplied.
//
// Each lane adds to a bucket of its own. The formulas know no point at infinity, so the bucket for digit d starts as
// d·2^120·G, and startingScalar says what that adds to the sum.
type bucketSum struct {
	bucket, term, running, group, total jacobian
	scale                               scale

	width, windows uint
	// buckets is indexed by window, and then by digit. It has windows beyond the last, for idle lanes.
	buckets []point
	// The first queued lanes have an addition to make.
	queuedBuckets, queuedTerms [Lanes]*point
	queued                     int
	idle                       point
}

// groups returns how many windows each lane totals.
func (s *bucketSum) groups() uint { return (s.windows-1)/uint(lanesInUse()) + 1 }

func (s *bucketSum) digits() uint { return 1 << (s.width - 1) }

// start begins a sum with windows of that many bits.
func (s *bucketSum) start(width uint) {
	s.width, s.windows, s.queued = width, (halfBits-1)/width+1, 0
	count := int(s.groups()*s.digits()) * lanesInUse()
	s.buckets = slices.Grow(s.buckets[:0], count)
	for _, m := range tablesOfG()[digitsG-1][:s.digits()] {
		s.buckets = append(s.buckets, point{x: m.x, y: m.y[0], z: limbs{1}})
	}
	for len(s.buckets) < count {
		s.buckets = append(s.buckets, s.buckets[:s.digits()]...)
	}
}

// startingScalar returns the multiple of G that a sum of no terms gives, as a plain number.
func (s *bucketSum) startingScalar() fr.Element {
	digits := uint64(s.digits())
	ofWindow := uint256.NewInt(digits * (4*digits*digits - 1) / 3) // the sum of the squares of the odd digits
	var weights uint256.Int
	for range s.groups() * uint(lanesInUse()) {
		weights.Lsh(&weights, s.width).AddUint64(&weights, 1)
	}
	return fr.Element(*weights.MulMod(&weights, ofWindow.Lsh(ofWindow, halfBits-widthG), order))
}

// add adds the lowest bits of k times a point to the sum. signed holds the point and its negation, and must not change
// before the next flush. bits must make at least Lanes windows, so that no two lanes ever have the same bucket.
func (s *bucketSum) add(k *half, bits uint, signed *[2]point) {
	lanes, width, digits := lanesInUse(), s.width, uint64(s.digits())
	for at, first := uint(0), uint64(0); at < bits; at, first = at+width, first+digits {
		index, sign := k.digit(at, min(width, bits-at))
		s.queuedBuckets[s.queued], s.queuedTerms[s.queued] = &s.buckets[first+index], &signed[sign]
		s.queued++
		if s.queued == lanes {
			s.flush()
		}
	}
}

// flush makes the queued additions.
func (s *bucketSum) flush() {
	if s.queued == 0 {
		return
	}
	for lane := s.queued; lane < lanesInUse(); lane++ {
		s.queuedBuckets[lane], s.queuedTerms[lane] = &s.idle, &s.idle
	}
	s.bucket.load(&s.queuedBuckets, jacobianBytes)
	s.term.load(&s.queuedTerms, affineBytes)
	s.bucket.add(&s.term.affine)
	s.bucket.store(&s.queuedBuckets)
	s.queued = 0
}

// finish returns the sum in lane 0. That lane has failed if any addition has.
func (s *bucketSum) finish() *jacobian {
	s.flush()
	// Each lane totals consecutive windows, from its highest down.
	s.total = *s.weighBuckets(s.groups() - 1)
	for group := s.groups() - 1; group > 0; group-- {
		s.total.doubleTimes(s.width)
		s.total.addJacobian(s.weighBuckets(group-1), &s.scale)
	}
	for distance := 1; distance < lanesInUse(); distance *= 2 {
		s.term.setToLanesAbove(&s.total, distance)
		s.term.doubleTimes(uint(distance) * s.groups() * s.width)
		s.total.addJacobian(&s.term, &s.scale)
	}
	return &s.total
}

// weighBuckets returns, for one window in each lane, the sum of each bucket times its digit. Bucket i has the digit
// 2i + 1, and is a part of i running sums before the last.
func (s *bucketSum) weighBuckets(group uint) *jacobian {
	bucket := func(index uint) *jacobian {
		var from [Lanes]*point
		for lane := range uint(lanesInUse()) {
			from[lane] = &s.buckets[(lane*s.groups()+group)*s.digits()+index]
		}
		s.bucket.load(&from, jacobianBytes)
		return &s.bucket
	}
	s.running = *bucket(s.digits() - 1)
	s.group = s.running
	for index := s.digits() - 2; index > 0; index-- {
		s.running.addJacobian(bucket(index), &s.scale)
		s.group.addJacobian(&s.running, &s.scale)
	}
	s.running.addJacobian(bucket(0), &s.scale)
	s.group.double()
	s.group.addJacobian(&s.running, &s.scale)
	return &s.group
}
