package chain

import (
	"bufio"
	"io"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// firstKept remembers the first block that is not known to be pruned, so that a chain can tell lost blocks from pruned
// ones. It only chooses between two refusals: no block is pruned or left unrepaired because of it.
type firstKept struct {
	path  string
	block atomic.Uint64
	// byKeepers is the same for the keepers' copies. A disk that started empty has no other way to know.
	byKeepers atomic.Uint64
}

// load reads the file at path. If it cannot, no block is known to be pruned.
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
	first := max(min(k.first(), oldest), uint64(blocks.Floor()))
	if oldest == 0 || first == saved {
		return nil
	}
	k.block.Store(first)
	return disk.WriteFile(k.path, func(w io.Writer) error { return rlp.Encode(w, first) })
}

func (k *firstKept) first() uint64 { return max(k.block.Load(), k.byKeepers.Load()) }

// includes reports whether the disk should have a block.
func (k *firstKept) includes(number promise.BlockNumber) bool { return uint64(number) >= k.first() }
