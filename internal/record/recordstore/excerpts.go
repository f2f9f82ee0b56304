package recordstore

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

var errNoExcerpt = refusal.Pruned.Because("this node has no such block, or only one from before release 6")

// Excerpt returns the excerpt of a subject in the record's tree as it was after block height, which the Store must have.
// It reads one block, and the verdicts of a few dozen.
func (s *Store) Excerpt(subject record.Subject, height uint64) (*record.Excerpt, error) {
	excerpt, place, err := s.ExcerptInBlock(subject, height)
	if err != nil {
		return nil, err
	}
	number := excerpt.Leaf.Height
	path, err := place.Path(height-number, func(distance uint64) (*record.TreePlace, error) {
		later, err := s.placeOnPath(number + distance)
		if err == nil && later.Index != place.Index+distance {
			err = errNoExcerpt
		}
		return later, err
	})
	excerpt.Path = append(excerpt.Path, path...)
	return excerpt, err
}

// ExcerptInBlock is Excerpt with a path only up to the root of the excerpt's own block, whose place it returns too.
func (s *Store) ExcerptInBlock(subject record.Subject, height uint64) (*record.Excerpt, *record.TreePlace, error) {
	number, err := s.blockOf(subject, height)
	if err != nil {
		return nil, nil, err
	}
	place, err := s.TreePlace(number)
	if err != nil {
		return nil, nil, err
	}
	b, err := s.Block(number)
	if err != nil {
		return nil, nil, err
	}
	excerpt := b.Excerpt(place.Before, subject)
	if hole, isHole := s.holeAround(number + 1); excerpt == nil && subject.Statement && isHole {
		s.mu.RLock()
		defer s.mu.RUnlock()
		return nil, nil, s.errHole(hole.First, hole.Last) // The search cannot tell the hole from the block before it.
	}
	if excerpt == nil || number > height {
		return nil, nil, errNoExcerpt
	}
	return excerpt, place, nil
}

// TreePlace returns a block's place in the record's tree.
func (s *Store) TreePlace(number uint64) (*record.TreePlace, error) {
	verdicts, _, err := s.BlockVerdicts(number)
	if err != nil {
		return nil, err
	} else if verdicts.Tree == nil || !verdicts.Tree.IsWellFormed() {
		return nil, errNoExcerpt
	}
	return verdicts.Tree, nil
}

// blockOf returns the only block up to height that can show a subject.
func (s *Store) blockOf(subject record.Subject, height uint64) (uint64, error) {
	if !subject.Statement {
		_, finalAt, err := s.Position(uint64(subject.ChainID), promise.BlockNumber(subject.BlockNumber), 0)
		return finalAt, err
	}
	// Search for the last block before which the statements had not passed the position. It lies from low to high.
	low, _ := s.Range()
	for high := height; low < high; {
		middle := high - (high-low)/2
		isPassed, err := s.wasPassedBefore(middle, subject)
		if hole, isHole := s.holeAround(middle); err != nil && isHole && hole.Last < high {
			middle = hole.Last + 1
			if isPassed, err = s.wasPassedBefore(middle, subject); isPassed {
				middle = max(low+1, hole.First)
			}
		}
		switch {
		case err != nil:
			return 0, err
		case isPassed:
			high = middle - 1
		default:
			low = middle
		}
	}
	return low, nil
}

// holeAround returns the whole of the hole in which a block lies.
func (s *Store) holeAround(number uint64) (hole store.Span, isHole bool) {
	for _, hole := range s.Holes() {
		if hole.First <= number && number <= hole.Last {
			return hole, true
		}
	}
	return hole, false
}

// wasPassedBefore reports whether the statements before a block are known to have passed a subject's position.
func (s *Store) wasPassedBefore(number uint64, subject record.Subject) (bool, error) {
	place, err := s.TreePlace(number)
	if errors.Is(err, refusal.Pruned) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	chain := record.IndexOfReach(place.Before, uint64(subject.ChainID))
	return chain >= 0 && subject.IsPassedBy(place.Before[chain].Stated), nil
}
