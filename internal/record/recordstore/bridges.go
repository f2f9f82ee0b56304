package recordstore

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
)

// The path of an excerpt needs the places of a few later blocks: those that end a complete tree above the excerpt's block.
// A bridge holds the places of such blocks within a hole. It follows from the roots of the hole's blocks.

// NeedsBridge reports whether a hole keeps the blocks before it from having excerpts.
func (s *Store) NeedsBridge(hole store.Span) bool {
	_, isBridged := s.bridged.Load(hole)
	_, err := s.TreePlace(hole.First - 1)
	return !isBridged && err == nil
}

// Bridge builds a hole's bridge from the roots of its blocks, one after another. It reports false unless those lead from the
// block before the hole to the peaks of the block after it.
func (s *Store) Bridge(hole store.Span, roots []byte) (ok bool) {
	before, beforeErr := s.TreePlace(hole.First - 1)
	after, afterErr := s.TreePlace(hole.Last + 1)
	if beforeErr != nil || afterErr != nil || uint64(len(roots)) != (hole.Last+1-hole.First)*common.HashLength {
		return false
	}
	place, needed := before, map[uint64]*record.TreePlace{}
	for root := range slices.Chunk(roots, common.HashLength) {
		if place = place.Next(common.Hash(root)); place.EndsTreeAbove(before) {
			needed[hole.First-1+place.Index-before.Index] = place
		}
	}
	if next := place.Next(after.Root); next.Index != after.Index || !slices.Equal(next.Peaks, after.Peaks) {
		return false
	}
	for number, place := range needed {
		s.bridges.Store(number, place)
	}
	s.bridged.Store(hole, true)
	return true
}

// placeOnPath is TreePlace for a block that an excerpt's path needs, which may lie in a hole.
func (s *Store) placeOnPath(number uint64) (*record.TreePlace, error) {
	if place, isBridged := s.bridges.Load(number); isBridged {
		return place.(*record.TreePlace), nil
	}
	return s.TreePlace(number)
}
