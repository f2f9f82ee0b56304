package verdictstore

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
)

// StoppedRecords are the data directories of some members and oracles of one network, which may have ended. One may have an old
// block, and another the roots of the blocks that the first has missed.
type StoppedRecords struct {
	blocks []*recordstore.Store
	roots  []rootFiles
	// cached has the roots of the blocks from cachedFrom on.
	cached     []byte
	cachedFrom uint64
}

// OpenStopped opens data directories, and changes nothing in them.
func OpenStopped(fsys disk.FS, dirs ...string) (*StoppedRecords, error) {
	s := new(StoppedRecords)
	for _, dir := range dirs {
		blocks, err := recordstore.Open(filepath.Join(dir, RecordDir), disk.Options{FS: fsys, ReadOnly: true})
		if err != nil {
			return nil, errors.Join(fmt.Errorf("%s holds no record: %w", dir, err), s.Close())
		}
		s.blocks, s.roots = append(s.blocks, blocks), append(s.roots, rootFiles{fsys: fsys, dir: filepath.Join(dir, rootsDir)})
	}
	return s, nil
}

// Close closes the directories.
func (s *StoppedRecords) Close() (err error) {
	for _, blocks := range s.blocks {
		err = errors.Join(err, blocks.Close())
	}
	return err
}

// Excerpt returns the excerpt of a subject, with the longest path that the directories give. It is nil if none has the block.
func (s *StoppedRecords) Excerpt(subject record.Subject) (_ *record.Excerpt, failure error) {
	for _, blocks := range s.blocks {
		_, height := blocks.Range()
		excerpt, place, err := blocks.ExcerptInBlock(subject, height)
		if err == nil {
			path, err := s.pathOf(place, excerpt.Leaf.Height)
			excerpt.Path = append(excerpt.Path, path...)
			return excerpt, err
		} else if !refusal.IsForgotten(err) {
			failure = errors.Join(failure, err)
		}
	}
	return nil, failure
}

var errUnknownRoot = errors.New("no directory has the block's root")

// pathOf returns the path from the root of block number, up to the first node that needs a root which no directory has.
func (s *StoppedRecords) pathOf(place *record.TreePlace, number uint64) ([]common.Hash, error) {
	last := place
	path, err := place.Path(math.MaxUint32, func(distance uint64) (*record.TreePlace, error) {
		if stored := s.storedPlace(number + distance); stored != nil {
			last = stored
		}
		for last.Index < place.Index+distance {
			root, err := s.rootOf(number + last.Index + 1 - place.Index)
			if err != nil {
				return nil, err
			}
			last = last.Next(root)
		}
		return last, nil
	})
	if errors.Is(err, errUnknownRoot) {
		err = nil
	}
	return path, err
}

// storedPlace returns a block's place if some directory has that block, and otherwise nil.
func (s *StoppedRecords) storedPlace(number uint64) *record.TreePlace {
	for _, blocks := range s.blocks {
		if _, last := blocks.Range(); number <= last {
			if place, err := blocks.TreePlace(number); err == nil {
				return place
			}
		}
	}
	return nil
}

// rootOf is quick if it is asked for one block after another.
func (s *StoppedRecords) rootOf(number uint64) (common.Hash, error) {
	if number < s.cachedFrom || number >= s.cachedFrom+uint64(len(s.cached)/rootBytes) {
		versions := make([][]byte, len(s.roots))
		for i := range s.roots {
			var err error
			if versions[i], err = s.roots[i].read(store.Span{First: number, Last: math.MaxUint64}); err != nil {
				return common.Hash{}, err
			}
		}
		s.cached, _ = commonestRoots(versions)
		s.cachedFrom = number
	}
	if root := common.Hash(s.cached[(number-s.cachedFrom)*rootBytes:]); root != (common.Hash{}) {
		return root, nil
	}
	if place := s.storedPlace(number); place != nil { // The files lack the roots of the blocks after the last checkpoint.
		return place.Root, nil
	}
	return common.Hash{}, errUnknownRoot
}
