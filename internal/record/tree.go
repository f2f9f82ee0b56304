package record

import (
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// A Tree is the Merkle tree over the roots of all blocks from First on. It is a row of complete binary trees, one for each
// bit of the number of blocks, of which it keeps only the tops: the peaks. The order of its fields is a disk format.
type Tree struct {
	First uint64
	Peaks []common.Hash // the lowest first
	// Former has the peaks that later blocks have merged, oldest first. They count for a while, so that an excerpt
	// is still valid when it reaches a block.
	Former []FormerPeak
	// Unlisted has, by chain, the last block for which an override from before First may have lost a promise, or 0. Such a
	// promise may have been paid before the paid list began.
	Unlisted []promise.BlockNumber
}

// A FormerPeak was a peak until block MergedAt.
type FormerPeak struct {
	Hash     common.Hash
	MergedAt uint64
}

// A TreePlace is stored with each block of the Tree. With those of later blocks, it gives the paths of the block's
// excerpts, whatever has been pruned before it.
type TreePlace struct {
	Index uint64 // how many blocks the tree had before
	Root  common.Hash
	// Peaks and Before are as they were before the block.
	Peaks  []common.Hash
	Before []Reach
}

// Add appends the next block, given the Reach of each chain before it. It forgets the peaks that were merged more than
// keepFor blocks ago.
func (t *Tree) Add(b *Block, before []Reach, keepFor uint64) *TreePlace {
	place := &TreePlace{Index: b.Number - t.First, Root: treeOf(b.leaves(before)).Root(), Peaks: t.Peaks, Before: before}
	merged := bits.TrailingZeros64(place.Index + 1)
	t.Former = slices.DeleteFunc(t.Former, func(p FormerPeak) bool { return p.MergedAt+keepFor < b.Number })
	for _, peak := range t.Peaks[:merged] {
		t.Former = append(t.Former, FormerPeak{peak, b.Number})
	}
	t.Peaks = place.peaksAfter()
	return place
}

func (p *TreePlace) peaksAfter() []common.Hash {
	merged := bits.TrailingZeros64(p.Index + 1)
	return append([]common.Hash{p.node(merged)}, p.Peaks[merged:]...)
}

// Next returns the place of the next block, which has that root. The place lacks Before.
func (p *TreePlace) Next(root common.Hash) *TreePlace {
	return &TreePlace{Index: p.Index + 1, Root: root, Peaks: p.peaksAfter()}
}

// EndsTreeAbove reports whether p is the last block of a complete tree that has an earlier place.
func (p *TreePlace) EndsTreeAbove(earlier *TreePlace) bool {
	return p.Index-earlier.Index < 1<<bits.TrailingZeros64(p.Index+1)
}

// node returns the top of the complete tree of 2^level blocks that ends with the place's block.
func (p *TreePlace) node(level int) common.Hash { return promise.ProcessProof(p.Root, p.Peaks[:level]) }

// Has reports whether an excerpt is of this tree.
func (t *Tree) Has(e *Excerpt) bool { return t.hasPeak(e.Root()) }

// IsOnPathOf reports whether an excerpt is of one of this tree's blocks, although its path may go on through later ones.
func (t *Tree) IsOnPathOf(e *Excerpt) bool {
	node := e.Leaf.Hash()
	for i := 0; i < len(e.Path) && !t.hasPeak(node); i++ {
		node = promise.ProcessProof(node, e.Path[i:i+1])
	}
	return t.hasPeak(node)
}

func (t *Tree) hasPeak(root common.Hash) bool {
	return slices.Contains(t.Peaks, root) || slices.ContainsFunc(t.Former, func(p FormerPeak) bool { return p.Hash == root })
}

// Path returns the path from the block's root to its peak, as the tree is when it has that many blocks after this one.
// later returns the place of the block that lies a distance after this one. If it fails, the path ends there.
func (p *TreePlace) Path(blocksAfter uint64, later func(distance uint64) (*TreePlace, error)) (path []common.Hash, err error) {
	earlierPeaks := p.Peaks
	for level := 0; ; level++ {
		// The parent at this level covers the indexes that differ from this one only in the lowest level+1 bits.
		toEndOfParent := (p.Index | (2<<level - 1)) - p.Index
		switch {
		case toEndOfParent > blocksAfter:
			return path, nil
		case p.Index&(1<<level) != 0:
			path, earlierPeaks = append(path, earlierPeaks[0]), earlierPeaks[1:]
		default:
			last, err := later(toEndOfParent)
			if err != nil {
				return path, err
			}
			path = append(path, last.node(level))
		}
	}
}

// IsWellFormed reports whether p has a peak for each bit of its index. No hash covers a place that a peer has sent.
func (p *TreePlace) IsWellFormed() bool { return len(p.Peaks) == bits.OnesCount64(p.Index) }
