package blockstore

import (
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/promise"
)

// ErrMismatch is the error of Add for log records that are not those of the block.
var ErrMismatch = errors.New("the log records do not match the block's hash")

// Add stores a block that another node has sent, and makes it current. It first checks the header and every
// transaction against the block's hash. The block is durable after the next Sync. A read-only Store keeps it in memory.
func (s *Store) Add(id ID, records [][]byte) error {
	if !s.matches(id, records) {
		return fmt.Errorf("block %d: %w", id.Number, ErrMismatch)
	}
	s.changing.Lock()
	defer s.changing.Unlock()
	l, err := s.logWithRoom()
	if err != nil {
		return err
	}
	for _, record := range records {
		if err := l.Append(record); err != nil {
			return err
		}
	}
	defer s.lock()()
	return l.index(s.genesis, s.insert)
}

// matches reports whether the records are exactly those of the block with that name.
func (s *Store) matches(id ID, records [][]byte) bool {
	var hashes []common.Hash
	for i, encoded := range records {
		r, err := Decode(encoded)
		if err != nil || r.Start != (protocol.Cursor{Block: id.Number, Next: promise.Position(len(hashes))}) {
			return false
		}
		hashes = appendHashes(hashes, r.hashes)
		if i == len(records)-1 {
			return r.Kind == SealRecord && r.Header.Hash(s.genesis) == id.Hash && r.Header.TxRoot == protocol.TxRoot(hashes)
		}
		if r.Kind != RunRecord {
			return false
		}
		for _, leg := range r.Run.Legs {
			if len(leg.Raw) > 0 && crypto.Keccak256Hash(leg.Raw) != leg.Hash {
				return false
			}
		}
	}
	return false
}

// logWithRoom returns the side log to append to. Blocks are copied newest first and pruned oldest first, so a side log
// frees its space only as a whole. Each therefore takes about one segment.
func (s *Store) logWithRoom() (*blockLog, error) {
	if s.filling != nil && s.filling.Size() < s.options.SegmentBytes {
		return s.filling, nil
	}
	if err := s.syncFilling(); err != nil {
		return nil, err
	}
	options := s.options
	options.SegmentBytes, options.MaxSyncDelay = sideSegmentBytes, sideSyncDelay
	if options.ReadOnly {
		options.FS, options.ReadOnly = memfs.New(), false
	}
	l, err := s.createLog(options)
	if err != nil {
		return nil, err
	}
	s.filling, s.sides = l, append(s.sides, l)
	return l, nil
}

// sideSegmentBytes is small, because the last segment of each side log is allocated in full, and seldom filled.
const sideSegmentBytes = 4 << 20

// sideSyncDelay is how long a side log yields to a slow disk. It is short, because a chain or a copy is lacking meanwhile.
const sideSyncDelay = 100 * time.Millisecond

// Sync makes the blocks that have been added durable.
func (s *Store) Sync() error {
	s.changing.Lock()
	defer s.changing.Unlock()
	return s.syncFilling()
}

func (s *Store) syncFilling() error {
	if s.filling == nil {
		return nil
	}
	return s.filling.Sync()
}
