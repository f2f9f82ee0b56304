package chain

import (
	"hash/maphash"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// generationSize is how many hashes the index forgets at once: half a minute of the busiest chain.
const generationSize = 1 << 19

// A place is a position in a block, or the block itself.
type place struct {
	block    uint64
	position uint32
}

const wholeBlock = 1<<32 - 1

// An index finds the place of a hash, in about 25 bytes each and with no pointers. It keeps only 64 bits of a
// hash, under a secret seed, so callers confirm what it finds. It forgets by dropping whole maps, which takes no
// time and, unlike deleting keys, needs no list of them.
type index struct {
	seed        maphash.Seed
	generations []*generation
}

type generation struct {
	first, last uint64               // blocks
	places      map[uint64][2]uint32 // the block less first, and the position
}

func (x *index) add(hash common.Hash, p place) {
	if n := len(x.generations); n == 0 || len(x.generations[n-1].places) >= generationSize || p.block < x.generations[n-1].first {
		x.generations = append(x.generations, &generation{first: p.block, places: map[uint64][2]uint32{}})
	}
	g := x.generations[len(x.generations)-1]
	g.last = max(g.last, p.block)
	g.places[maphash.Comparable(x.seed, hash)] = [2]uint32{uint32(p.block - g.first), p.position}
}

func (x *index) find(hash common.Hash) (place, bool) {
	key := maphash.Comparable(x.seed, hash)
	for _, g := range slices.Backward(x.generations) {
		if p, ok := g.places[key]; ok {
			return place{g.first + uint64(p[0]), p[1]}, true
		}
	}
	return place{}, false
}

func (x *index) forgetBefore(block uint64) {
	x.generations = slices.DeleteFunc(x.generations, func(g *generation) bool { return g.last < block })
}
