package geth

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// The node keeps a copy of the engine's state after a recent final block. An engine that has lost its disk starts from that, and
// the blocks before it may be pruned. See journal/evm-for-ever.md.

// A Disk is the part of a node's disk that serves its engine. Any goroutine may call it.
type Disk interface {
	State() *copies.StateFile
	// FirstStates returns the intact copies with which the node's blocks may begin, oldest first: the one that the chain
	// has brought, and those that an archive has kept.
	FirstStates() []*copies.StateFile
	// KeepAsFirstState adds a copy of the state after a block to those.
	KeepAsFirstState(id blockstore.ID, in *bufio.Reader) error
	// HasFetchedBlocks reports whether the node has every final block that it should keep, and that its keepers can send.
	HasFetchedBlocks() bool
	// StateWanted returns the block after which a new copy may be made, or the zero ID, and whether pruning, or a keeper, waits for one.
	StateWanted() (final blockstore.ID, isUrgent bool)
	// FetchState takes the first wanted copy that a keeper has.
	FetchState(ctx context.Context, isWanted func(blockstore.ID) bool) error
	Retention() engineapi.Retention
	// IsArchive reports whether the engine's old states are worth more than the time that it takes to make them.
	IsArchive() bool
}

const (
	// A block takes at most this long to execute again, beside its contracts.
	replayPerBlock, replayPerLeg = 2 * time.Millisecond, 100 * time.Microsecond
	// leastReplayDivisor gives the part of the grace period that is worth no copy, however late the chain is.
	leastReplayDivisor = 30
	// restPerCopy is how many times as long as a copy has taken the node waits before the next.
	restPerCopy = 8
)

func (e *Engine) retention() engineapi.Retention {
	if e.Disk == nil {
		return engineapi.Retention{}
	}
	return e.Disk.Retention()
}

// start returns the number of the chain's first block.
func (e *Engine) start() promise.BlockNumber { return e.genesis.Chains[e.chain].BroughtNumber }

func (e *Engine) grace() time.Duration {
	return time.Duration(e.genesis.GraceBlocks) * time.Duration(e.genesis.SettlementBlockMs) * time.Millisecond
}

// limitAfterLoss returns what an engine that loses its disk may have to execute again, so that no promise breaks. The sequencers
// sell two thirds of the grace period to the slowest contracts. That leaves one third, less the time by which the block after head is
// overdue, since the engine loses its work on that one too.
func (e *Engine) limitAfterLoss(now time.Time, head promise.BlockNumber) time.Duration {
	var overdue time.Duration
	if b := e.blocks.Current(head); b != nil {
		overdue = max(0, now.Sub(time.UnixMilli(e.genesis.UndelayedSealMs(e.chain, head+1)+int64(b.Header.DelayMs))))
	}
	return max(e.grace()/3-overdue, e.grace()/leastReplayDivisor)
}

// isReplayLong reports whether the slowest contracts could take that long over the blocks after one number, up to another. A block
// that this node lacks counts as an empty one.
func (e *Engine) isReplayLong(after, last promise.BlockNumber, limit time.Duration) bool {
	for number := last; number > max(after, e.start()) && limit > 0; number-- {
		limit -= replayPerBlock
		if b := e.blocks.Current(number); b != nil {
			legs := uint64(blockstore.Positions(b.Parts))
			contractGas := b.Header.GasUsed - min(b.Header.GasUsed, legs*params.TxGas)
			limit -= time.Duration(legs)*replayPerLeg + time.Duration(contractGas)*time.Second/genesis.SlowestGasPerSecond
		}
	}
	return limit <= 0
}

// keepCopy renews the copy whenever the blocks after it would take long, until ctx ends. It also does so once after the start, as
// soon as all earlier blocks are final. That is how an operator lets other engines past a block that only this one can repeat.
func (e *Engine) keepCopy(ctx context.Context) {
	var firstOrder promise.BlockNumber
	hasFirstState, failedAt := false, time.Time{}
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, 5*pollInterval) {
		if order := e.wanted.Load(); order != nil {
			firstOrder = cmp.Or(firstOrder, order.Header.Number)
		}
		copied := e.Disk.State().Block()
		final, isUrgent := e.Disk.StateWanted()
		if !hasFirstState && time.Since(failedAt) > time.Minute && e.Disk.IsArchive() && e.Disk.HasFetchedBlocks() &&
			final.Number > e.start() && e.holdsState(ctx, final) {
			err := e.keepFirstState(ctx, final.Number)
			if hasFirstState = err == nil; err != nil && ctx.Err() == nil {
				failedAt = time.Now()
				e.logger.Warn("cannot copy the archive's first state, so its history depends on the engine's directory", "error", err)
			}
		}
		isFirst := copied.Number+1 < firstOrder && firstOrder <= final.Number+1
		isLong := e.isReplayLong(copied.Number, final.Number, e.limitAfterLoss(time.Now(), final.Number))
		if final.Number <= max(copied.Number, e.start()) || !(isLong || isUrgent || isFirst) || !e.holdsState(ctx, final) {
			continue
		}
		began := time.Now()
		if err := e.saveCopy(ctx, final, e.Disk.State().IsOlderThan); err != nil && ctx.Err() == nil {
			e.logger.Warn("cannot copy the engine's state, and prunes no further meanwhile", "error", err)
			rpcclient.Sleep(ctx, silenceLimit)
			continue
		}
		rpcclient.Sleep(ctx, restPerCopy*time.Since(began))
	}
}

// saveCopy replaces the node's copy with that of the engine's state after a final block. An archive first keeps the old one, if it
// could not execute the blocks after that again in any other way.
func (e *Engine) saveCopy(ctx context.Context, final blockstore.ID, isWanted func(blockstore.ID) bool) error {
	old := e.Disk.State().Block()
	if e.Disk.IsArchive() && e.leadsTo(old, final.Number) && !e.canExecuteUpTo(old.Number) {
		if err := e.Disk.State().Read(e.Disk.KeepAsFirstState); err != nil {
			return err
		}
	}
	return e.Client.ExportState(ctx, final, func(in *bufio.Reader) error { return e.Disk.State().Save(in, isWanted) })
}

// keepFirstState has an archive keep the oldest state of its engine from which its blocks lead on, unless it could make that again.
// The node's copy may be far later, if release 6 has run the archive, or the node has become one.
func (e *Engine) keepFirstState(ctx context.Context, final promise.BlockNumber) error {
	kept, err := e.Client.Kept(ctx)
	if err != nil {
		return err
	}
	oldest := e.blocks.Current(final)
	if oldest == nil {
		return errRepairing
	}
	for uint64(oldest.Header.Number) > kept.States {
		before := e.blocks.Current(oldest.Header.Number - 1)
		if before == nil {
			break
		}
		oldest = before
	}
	if e.canExecuteUpTo(oldest.Header.Number) {
		return nil
	}
	return e.Client.ExportState(ctx, oldest.ID(), func(in *bufio.Reader) error { return e.Disk.KeepAsFirstState(oldest.ID(), in) })
}

// canExecuteUpTo reports whether this node could bring an empty engine to a block without its latest copy.
func (e *Engine) canExecuteUpTo(number promise.BlockNumber) bool {
	return e.firstStateFor(number) != nil || !e.genesis.Chains[e.chain].HasBroughtState() && e.hasBlocks(0, number)
}

func (e *Engine) holdsState(ctx context.Context, id blockstore.ID) bool {
	held, err := e.Client.BlockAt(ctx, hexutil.Uint64(id.Number))
	return err == nil && held.Hash == id.Hash
}

// Kept returns what the engine has not pruned.
func (c Client) Kept(ctx context.Context) (kept engineapi.Kept, err error) {
	err = c.Call(ctx, &kept, "eth_kept")
	return kept, err
}

// ExportState passes read a copy of the state after a block. The reader has an error if the copy is not whole.
func (c Client) ExportState(ctx context.Context, id blockstore.ID, read func(*bufio.Reader) error) error {
	return c.callStates(ctx, http.MethodGet, id.Hash.Hex(), nil, read)
}

// ImportState replaces all that the engine holds with a copy of a state. The engine then starts again.
func (c Client) ImportState(ctx context.Context, state io.Reader) error {
	return c.callStates(ctx, http.MethodPut, "", state, func(*bufio.Reader) error { return nil })
}

func (c Client) callStates(ctx context.Context, method, path string, body io.Reader, read func(*bufio.Reader) error) error {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return c.dial(ctx, engineapi.StateSocket) }
	call, err := http.NewRequestWithContext(ctx, method, "http://engine/"+path, body)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{DialContext: dial, DisableKeepAlives: true, WriteBufferSize: 1 << 16}).RoundTrip(call)
	if err != nil {
		return fmt.Errorf("transfer a copy of the state: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10)) // The status says enough without it.
		return fmt.Errorf("the engine refuses a copy of its state: %s", bytes.TrimSpace(text))
	}
	return read(bufio.NewReaderSize(response.Body, 1<<16))
}
