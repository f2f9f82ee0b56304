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

// rebuildRest keeps a failing rebuild from fetching a sequencer's accounts at every View.
const rebuildRest = 250 * time.Millisecond

func (d *diskStore) Rebuild(target Target, done func(*State)) {
	d.chores <- func(ctx context.Context) error {
		started := time.Now()
		state, err := d.rebuild(ctx, target)
		if err != nil {
			d.node.Logger.Warn("cannot rebuild yet", "block", target.Number, "error", err)
			time.Sleep(rebuildRest)
			d.node.Post(func(time.Time) { done(nil) })
			return nil
		}
		d.node.Logger.Info("rebuilt", "block", target.Number, "took", time.Since(started))
		d.node.Post(func(time.Time) {
			d.grown = 0
			d.noteCheckpoint(target.Number)
			done(state)
		})
		return nil
	}
}

// rebuild writes the checkpoint last. After a crash before that, the disk restores to nothing or to blocks that
// are final, and the rebuild starts again.
func (d *diskStore) rebuild(ctx context.Context, target Target) (*State, error) {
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
	err = d.fetchBlocks(ctx, target, 1, func(b *protocol.RollupBlock) error { return d.log.Append(encodeSeal(&b.Header, 0, b.Hashes)) })
	if err != nil {
		return nil, err
	}
	state.head().resume = d.log.Next()
	return state, d.write(ctx, state.Checkpoint(d.log.Next()), math.Inf(1))
}

func (d *diskStore) fetchState(ctx context.Context, target Target, final protocol.Header) (state *State, err error) {
	g := d.node.Net.Genesis
	if final.StateDigest == (common.Hash{}) {
		return Adopt(g, d.chain, final, target.Sequence, nil)
	}
	if target.Sequencer == "" {
		return nil, errors.New("no sequencer has been heard from")
	}
	err = d.node.Transport.Fetch(ctx, target.Sequencer, protocol.FinalState, nil, func(in *bufio.Reader) (err error) {
		state, err = Adopt(g, d.chain, final, target.Sequence, in)
		return err
	})
	return state, err
}

// fetchBlocks visits the blocks that settlement retains, from first to the target. They are the chain's own only
// if it succeeds, since the last one's hash vouches for the others.
func (d *diskStore) fetchBlocks(ctx context.Context, target Target, first promise.BlockNumber, visit func(*protocol.RollupBlock) error) error {
	argument, _ := rlp.EncodeToBytes([]uint64{uint64(first), uint64(target.Number)}) // cannot fail
	return d.node.Transport.Fetch(ctx, target.Member, protocol.RollupBlocks, argument, func(in *bufio.Reader) error {
		var last common.Hash
		for last != target.Hash {
			var b protocol.RollupBlock
			if err := wire.ReadRLP(in, &b); errors.Is(err, io.EOF) {
				return fmt.Errorf("the blocks end before final block %d", target.Number)
			} else if err != nil {
				return err
			}
			if last != (common.Hash{}) && b.Header.ParentHash != last || b.Header.TxRoot != protocol.TxRoot(b.Hashes) {
				return fmt.Errorf("block %d does not match its parent or its hashes", b.Header.Number)
			}
			if err := visit(&b); err != nil {
				return err
			}
			last = b.Header.Hash()
		}
		return nil
	})
}
