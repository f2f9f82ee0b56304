package secp256k1

import (
	"slices"

	"github.com/holiman/uint256"
)

// Two affine points are added with a division. Many such additions can share one inversion (Montgomery's trick), and then take
// six products each, where an addition to a jacobian takes eleven.

// A point is one lane of an affine, and room for what else jacobian.store writes.
type point struct {
	x, y, z limbs
	_       uint64
}

// store copies each lane of p to a point.
func (p *jacobian) store(to *[Lanes]*point) {
	storeFour((*[4]*point)(to[:]), &p.x[0][0])
	if activeBackend == backendIFMA {
		storeFour((*[4]*point)(to[4:]), &p.x[0][4])
	}
}

// A term refers to the coordinates of an affine point.
type term struct {
	x, y *uint64 // the first of their limbs
	// home is the point that has both, if nothing else refers to it.
	home *point
}

// A pairGroup is one addition in each lane.
type pairGroup struct {
	// The x and y of jacobian are those of the first point, and become those of the sum. Its z holds the x of the second point
	// for begin, and the y of that for finish. Its ratio is the second x minus the first.
	jacobian
	// before is the product of the ratios of all earlier groups.
	before element
}

// begin sets g.before and g.ratio, and multiplies product by that ratio.
func (g *pairGroup) begin(product *element) {
	if activeBackend == backendIFMA {
		beginPairsIFMA(g, product)
	} else {
		beginPairsAVX2(g, product)
	}
}

// finish makes the additions. inverse must be 1 over the product that begin has left, and becomes 1 over g.before.
func (g *pairGroup) finish(inverse *element) {
	if activeBackend == backendIFMA {
		finishPairsIFMA(g, inverse)
	} else {
		finishPairsAVX2(g, inverse)
	}
}

// groupsPerInversion keeps the groups within a core's own cache. An inversion takes as long as eight of them.
const groupsPerInversion = 192

// A pairAdder has the memory for adding pairs of points.
type pairAdder struct {
	groups  []pairGroup
	product element
	// partners holds, for each step of invertLanes, what each lane was multiplied by.
	partners [3]element
}

// addAll puts the sum of each pair into the home of its first term. It reports false if the two x of some pair are equal.
func (a *pairAdder) addAll(pairs [][2]term) bool {
	lanes := lanesInUse()
	for some := range slices.Chunk(pairs, groupsPerInversion*lanes) {
		a.groups = resized(a.groups, (len(some)-1)/lanes+1)
		// Idle lanes repeat the last pair, and store the same sum.
		pairAt := func(group, lane int) *[2]term { return &some[min(group*lanes+lane, len(some)-1)] }
		var firsts, seconds [Lanes]*uint64
		var homes [Lanes]*point
		a.product = one
		for i := range a.groups {
			for lane := range lanes {
				pair := pairAt(i, lane)
				firsts[lane], seconds[lane] = pair[0].x, pair[1].x
			}
			g := &a.groups[i]
			g.x.gather(&firsts, limbsStride)
			g.z.gather(&seconds, limbsStride)
			g.begin(&a.product)
		}
		if !a.invertLanes(&a.product) {
			return false
		}
		for i := len(a.groups) - 1; i >= 0; i-- {
			for lane := range lanes {
				pair := pairAt(i, lane)
				firsts[lane], seconds[lane], homes[lane] = pair[0].y, pair[1].y, pair[0].home
			}
			g := &a.groups[i]
			g.y.gather(&firsts, limbsStride)
			g.z.gather(&seconds, limbsStride)
			g.finish(&a.product)
			g.store(&homes)
		}
	}
	return true
}

// invertLanes inverts each lane of z with one inversion of their product, and reports false if that is zero. As in invertAll, a
// multiplication checks the inverse.
func (a *pairAdder) invertLanes(z *element) bool {
	steps := 0
	for ; 1<<steps < lanesInUse(); steps++ {
		var from [Lanes]*uint64
		for lane := range lanesInUse() {
			from[lane] = &z[0][lane^1<<steps]
		}
		a.partners[steps].gather(&from, elementStride)
		mul(z, z, &a.partners[steps])
	}
	product := z.get(0)
	if product.IsZero() {
		return false
	}
	inverse := fieldModulus.invert(product)
	*z = broadcast(&inverse)
	for i := range steps {
		mul(z, z, &a.partners[i])
	}
	return *product.MulMod(&product, &inverse, prime) == uint256.Int{1}
}
