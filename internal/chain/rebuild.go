package chain

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/promise"
)

// rebuildBackoff is the pause after a failed rebuild. Without the pause, the chain would fetch a sequencer's accounts
// again at every settlement status.
const rebuildBackoff = 250 * time.Millisecond

// Rebuild implements Store. The work runs on the goroutine for long jobs.
func (d *diskStore) Rebuild(target RebuildTarget, done func(*State)) {
	d.jobs <- func(ctx context.Context) error {
		started := time.Now()
		state, err := d.rebuild(ctx, target)
		if err != nil {
			d.node.Logger.Warn("cannot rebuild yet", "block", target.Number, "error", err)
			time.Sleep(rebuildBackoff)
			d.node.Post(func(time.Time) { done(nil) })
			return nil
		}
		d.node.Logger.Info("rebuilt", "block", target.Number, "took", time.Since(started))
		d.node.Post(func(time.Time) {
			d.grownBytes = 0
			d.noteCheckpoint(target.Number)
			done(state)
		})
		return nil
	}
}

// rebuild replaces the disk's contents with final blocks from settlement and accounts from a sequencer. It erases
// nothing until it holds accounts that match the target's header, and it writes the checkpoint last. After a crash
// before the checkpoint, the disk restores to nothing or to final blocks, and the rebuild starts again.
func (d *diskStore) rebuild(ctx context.Context, target RebuildTarget) (*State, error) {
	var final protocol.Header
	err := d.fetchBlocks(ctx, target, target.Number, func(b *protocol.RollupBlock) error {
		final = b.Header
		return nil
	})
	if err != nil {
		return nil, err
	}
	state, err := d.fetchState(ctx, target, final)
	if err != nil {
		return nil, err
	}
	if err := d.erase(); err != nil {
		return nil, err
	}
	err = d.fetchBlocks(ctx, target, 1, func(b *protocol.RollupBlock) error {
		return d.log.Append(encodeSeal(&b.Header, 0, b.Hashes))
	})
	if err != nil {
		return nil, err
	}
	state.head().resume = d.log.Next()
	return state, d.writeCheckpoint(ctx, state.Checkpoint(d.log.Next()), math.Inf(1))
}

// fetchState returns the state at the final block. It fetches the accounts from a sequencer, unless the header's zero
// digest shows that no account has changed since the genesis.
func (d *diskStore) fetchState(ctx context.Context, target RebuildTarget, final protocol.Header) (*State, error) {
	g := d.node.Net.Genesis
	if final.StateDigest == (common.Hash{}) {
		return ImportState(g, d.chain, final, target.Sequence, nil)
	}
	if target.Sequencer == "" {
		return nil, errors.New("no sequencer has been heard from")
	}
	var state *State
	err := d.node.Transport.Fetch(ctx, target.Sequencer, protocol.FinalState, nil, func(in *bufio.Reader) (err error) {
		state, err = ImportState(g, d.chain, final, target.Sequence, in)
		return err
	})
	return state, err
}

// fetchBlocks calls handle for each block from first to the target that settlement retains. The blocks are authentic
// only if fetchBlocks succeeds, because it is the hash of the last block that proves the earlier ones.
func (d *diskStore) fetchBlocks(
	ctx context.Context, target RebuildTarget, first promise.BlockNumber, handle func(*protocol.RollupBlock) error,
) error {
	argument, _ := rlp.EncodeToBytes([]uint64{uint64(first), uint64(target.Number)}) // Integers always encode.
	return d.node.Transport.Fetch(ctx, target.Member, protocol.RollupBlocks, argument, func(in *bufio.Reader) error {
		var last common.Hash
		for last != target.Hash {
			var b protocol.RollupBlock
			err := wire.ReadRLP(in, &b)
			if errors.Is(err, io.EOF) {
				return fmt.Errorf("the blocks end before final block %d", target.Number)
			}
			if err != nil {
				return err
			}
			followsParent := last == (common.Hash{}) || b.Header.ParentHash == last
			if !followsParent || b.Header.TxRoot != protocol.TxRoot(b.Hashes) {
				return fmt.Errorf("block %d does not match its parent or its hashes", b.Header.Number)
			}
			if err := handle(&b); err != nil {
				return err
			}
			last = b.Header.Hash()
		}
		return nil
	})
}
