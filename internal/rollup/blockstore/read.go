package blockstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

var (
	// ErrPruned is the error for reading a block that has been pruned meanwhile.
	ErrPruned = errors.New("the block has been pruned")
	// ErrDamaged is the error for reading a block that the disk has damaged. The block is a hole from then on.
	ErrDamaged = errors.New("the block is damaged")
)

// Read returns the log record of a part, in buffer if that has the capacity.
func (s *Store) Read(p Part, buffer []byte) ([]byte, error) {
	record, err := p.log.ReadInto(p.record, buffer)
	return record, s.explain(p, err)
}

// Hashes returns the transaction hashes of some parts, by position. A void position has the zero hash.
func (s *Store) Hashes(parts []Part) ([]common.Hash, error) {
	if len(parts) == 0 {
		return nil, nil
	}
	list := make([]common.Hash, 0, parts[len(parts)-1].End()-parts[0].Start.Next)
	var buffer []byte
	for _, p := range parts {
		buffer = slices.Grow(buffer[:0], p.payloadOffset())[:p.payloadOffset()-prefixBytes]
		if err := p.log.ReadAt(p.record, buffer, prefixBytes); err != nil {
			return nil, s.explain(p, err)
		}
		list = appendHashes(list, buffer)
	}
	return list, nil
}

// explain turns the error of a read into ErrPruned or ErrDamaged, if it is either. It makes a damaged block a hole.
func (s *Store) explain(p Part, err error) error {
	if err == nil {
		return nil
	}
	defer s.lock()()
	if p.Start.Block < s.floor {
		return ErrPruned
	}
	if !IsHole(err) {
		return err
	}
	for b := s.blocks[p.Start.Block]; b != nil; b = b.rival {
		if slices.Contains(b.Parts, p) {
			s.remove(b)
			s.losses.Add(1)
			break
		}
	}
	return fmt.Errorf("block %d: %w: %w", p.Start.Block, ErrDamaged, err)
}

// Reread implements disk.Scrubbed. The pieces of a block are its parts.
func (s *Store) Reread(number uint64, piece int) (bytes int) {
	b := s.Current(promise.BlockNumber(number))
	if b == nil || piece >= len(b.Parts) {
		return 0
	}
	p := b.Parts[piece]
	p.log.CacheOnly(p.record, 0, int64(p.log.Len(p.record)))
	record, _ := s.Read(p, nil) // Read makes a damaged block a hole.
	return len(record)
}

// NewScrubber returns a Scrubber for the Store. A member has a Store for each chain, so a network of many chains reads each
// more slowly.
func (s *Store) NewScrubber() disk.Scrubber {
	const chainsAtFullRate = 6
	return disk.Scrubber{Sharers: len(s.genesis.Chains) / chainsAtFullRate}
}

// Uncache implements disk.Scrubbed.
func (s *Store) Uncache() {
	s.changing.Lock()
	defer s.changing.Unlock()
	unlock := s.lock()
	logs := s.logs()
	unlock()
	for _, l := range logs {
		l.Uncache()
	}
}
