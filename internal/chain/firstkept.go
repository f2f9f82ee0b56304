package chain

import (
	"bufio"
	"cmp"
	"io"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// firstKept remembers the first block that a disk has had and has not pruned, so that a restarted chain can tell lost
// blocks from pruned ones. It only chooses between two refusals: no block is pruned or left unrepaired because of it.
// Release 1 ignores the file. What it prunes then counts as lost, until this release prunes again.
type firstKept struct {
	path  string
	block atomic.Uint64 // 0 if unknown
}

// load reads the file at path. If it cannot, the oldest block on the disk will count as the first.
func (k *firstKept) load(path string) {
	k.path = path
	var block uint64
	if disk.ReadFile(path, func(in *bufio.Reader) error { return rlp.Decode(in, &block) }) == nil {
		k.block.Store(block)
	}
}

// update follows a Store: forward as that prunes, and back as a repair brings older blocks. Calls must not overlap.
func (k *firstKept) update(blocks *blockstore.Store) error {
	saved, oldest := k.block.Load(), uint64(blocks.Oldest())
	first := max(min(cmp.Or(saved, oldest), oldest), uint64(blocks.Floor()))
	if oldest == 0 || first == saved {
		return nil
	}
	k.block.Store(first)
	return disk.WriteFile(k.path, func(w io.Writer) error { return rlp.Encode(w, first) })
}

// includes reports whether the disk should have a block.
func (k *firstKept) includes(number promise.BlockNumber) bool {
	first := k.block.Load()
	return first > 0 && uint64(number) >= first
}
