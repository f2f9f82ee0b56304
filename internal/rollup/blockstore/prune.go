package blockstore

import (
	"errors"
	"slices"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// Floor returns the number before which the blocks have been pruned since the start.
func (s *Store) Floor() promise.BlockNumber {
	defer s.lock()()
	return s.floor
}

// Oldest returns the lowest number of a block, or 0 if there is none.
func (s *Store) Oldest() promise.BlockNumber {
	defer s.lock()()
	oldest, _ := s.lowest(s.oldest)
	return oldest
}

// lowest returns the lowest number of a block that is at least from. Only a hole at from makes it look at all blocks.
func (s *Store) lowest(from promise.BlockNumber) (lowest promise.BlockNumber, found bool) {
	if s.blocks[from] != nil {
		return from, true
	}
	for number := range s.blocks {
		if number > from && (!found || number < lowest) {
			lowest, found = number, true
		}
	}
	return lowest, found
}

// FirstWithin returns the lowest floor that leaves at most maxBytes of blocks. It is 0 if all blocks fit.
func (s *Store) FirstWithin(maxBytes int64) (floor promise.BlockNumber) {
	defer s.lock()()
	for bytes := s.bytes; bytes > maxBytes; floor++ {
		floor, _ = s.lowest(max(floor, s.oldest))
		for b := s.blocks[floor]; b != nil; b = b.rival {
			bytes -= b.bytes
		}
	}
	return floor
}

// Size returns the bytes that the logs take, with the records that belong to no block.
func (s *Store) Size() (bytes int64) {
	s.changing.Lock()
	defer s.changing.Unlock()
	for _, l := range s.logs() {
		bytes += l.Size()
	}
	return bytes
}

// Prune forgets the blocks before floor, and frees the files that hold no others. Readers do not wait for the disk
// meanwhile.
func (s *Store) Prune(floor promise.BlockNumber) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.forgetBefore(floor)
	for _, l := range s.logs() {
		resume, isEmpty := s.trim(l)
		var err error
		if isEmpty && l != s.main {
			err = s.removeSide(l)
		} else if resume > 0 {
			err = l.Prune(resume)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) removeSide(l *blockLog) error {
	s.sides = slices.DeleteFunc(s.sides, func(other *blockLog) bool { return other == l })
	if l == s.filling {
		s.filling = nil
	}
	return errors.Join(l.Close(), disk.RemoveTree(disk.OS, l.dir))
}

// forgetBefore raises the floor, and takes the blocks before it out of the index.
func (s *Store) forgetBefore(floor promise.BlockNumber) {
	defer s.lock()()
	s.floor = max(s.floor, floor)
	for len(s.blocks) > 0 {
		if s.oldest, _ = s.lowest(s.oldest); s.oldest >= s.floor {
			return
		}
		for s.blocks[s.oldest] != nil {
			s.remove(s.blocks[s.oldest])
		}
		s.oldest++
	}
}

// trim drops the pruned blocks at the start of a log. It returns the first record that is still needed, or 0 if that
// has not changed.
func (s *Store) trim(l *blockLog) (resume uint64, isEmpty bool) {
	defer s.lock()()
	for len(l.sealed) > 0 && l.sealed[0].Header.Number < s.floor {
		resume = l.sealed[0].resume
		l.sealed[0] = nil // This lets the garbage collector free the block.
		l.sealed = l.sealed[1:]
	}
	mayMendABlock := l.holes > 0 && l.highest+interleaving >= s.floor
	return resume, len(l.sealed) == 0 && !mayMendABlock
}
