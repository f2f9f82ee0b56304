package blockstore

import (
	"bufio"
	"io"
	"path/filepath"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

const firstKeptFile = "first-kept"

// FirstKept remembers the first block that is not known to be pruned, so that a node can tell lost blocks from pruned ones
// after a restart.
type FirstKept struct {
	dir   string
	block atomic.Uint64
	// byPeers is the same for other nodes. A disk that started empty has no other way to know.
	byPeers atomic.Uint64
}

// Load reads the file in the directory of a chain, or of a copy. If it cannot, no block is known to be pruned.
func (k *FirstKept) Load(dir string) {
	k.dir = dir
	k.block.Store(uint64(ReadFirstKept(disk.OS, dir)))
}

// ReadFirstKept returns the block that a directory's FirstKept names, or 0.
func ReadFirstKept(fsys disk.FS, dir string) (block promise.BlockNumber) {
	if disk.ReadFileOn(fsys, filepath.Join(dir, firstKeptFile), func(in *bufio.Reader) error { return rlp.Decode(in, &block) }) != nil {
		return 0
	}
	return block
}

// WriteFirstKept writes what ReadFirstKept reads.
func WriteFirstKept(fsys disk.FS, dir string, block promise.BlockNumber) error {
	return disk.WriteFileOn(fsys, filepath.Join(dir, firstKeptFile), func(w io.Writer) error { return rlp.Encode(w, block) })
}

// Update follows a Store: forward as that prunes, and back as a repair brings older blocks. Calls must not overlap.
func (k *FirstKept) Update(blocks *Store) error {
	oldest := blocks.Oldest()
	first := max(min(k.Block(), oldest), blocks.Floor())
	if oldest == 0 || k.block.Swap(uint64(first)) == uint64(first) {
		return nil
	}
	return WriteFirstKept(disk.OS, k.dir, first)
}

// NotePeers takes the number before which another node has pruned its blocks.
func (k *FirstKept) NotePeers(floor promise.BlockNumber) { k.byPeers.Store(uint64(floor)) }

// Block returns the first block that the disk should have.
func (k *FirstKept) Block() promise.BlockNumber {
	return promise.BlockNumber(max(k.block.Load(), k.byPeers.Load()))
}

// CompleteFrom returns the first of the consecutive blocks that end with last, or else the block after last.
func (s *Store) CompleteFrom(last promise.BlockNumber) promise.BlockNumber {
	for last > 0 && s.Current(last) != nil {
		last--
	}
	return last + 1
}
