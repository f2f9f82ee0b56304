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
	// FirstState returns the copy of block 0 of a chain that has brought a state. It is not loaded.
	FirstState() *copies.StateFile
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
	// usualGasPerSecond is how fast usual contracts run.
	usualGasPerSecond = 500_000_000
	// leastReplayDivisor gives the part of the grace period that is worth no copy, however late the chain is.
	leastReplayDivisor = 30
	// restPerCopy is how many times as long as a copy has taken the node waits before the next.
	restPerCopy = 8
	// restartLimit is how long the engine may take to start on an imported copy.
	restartLimit = 30 * time.Second
)

func (e *Engine) retention() engineapi.Retention {
	if e.Disk == nil {
		return engineapi.Retention{}
	}
	return e.Disk.Retention()
}

// A replayLimit is how long blocks may take to be executed again, by contracts of some speed.
type replayLimit struct {
	time         time.Duration
	gasPerSecond time.Duration
}

func (e *Engine) grace() time.Duration {
	return time.Duration(e.genesis.GraceBlocks) * time.Duration(e.genesis.SettlementBlockMs) * time.Millisecond
}

// limitAfterLoss returns what an engine that loses its disk may have to execute again, so that no promise breaks. The sequencers
// sell two thirds of the grace period to the slowest contracts. That leaves one third, less the time by which the block after head is
// overdue, since the engine loses its work on that one too.
func (e *Engine) limitAfterLoss(now time.Time, head promise.BlockNumber) replayLimit {
	var overdue time.Duration
	if b := e.blocks.Current(head); b != nil {
		overdue = max(0, now.Sub(time.UnixMilli(e.genesis.UndelayedSealMs(e.chain, head+1)+int64(b.Header.DelayMs))))
	}
	return replayLimit{max(e.grace()/3-overdue, e.grace()/leastReplayDivisor), genesis.SlowestGasPerSecond}
}

// judgeReplay reports whether the blocks after one number, up to another, would reach a limit, and whether this node has all those
// that fit into it.
func (e *Engine) judgeReplay(after, last promise.BlockNumber, limit replayLimit) (isLong, hasBlocks bool) {
	left := limit.time
	for number := after + 1; number <= last && left > 0; number++ {
		b := e.blocks.Current(number)
		if b == nil {
			return false, false
		}
		legs := uint64(blockstore.Positions(b.Parts))
		contractGas := b.Header.GasUsed - min(b.Header.GasUsed, legs*params.TxGas)
		left -= replayPerBlock + time.Duration(legs)*replayPerLeg + time.Duration(contractGas)*time.Second/limit.gasPerSecond
	}
	return left <= 0, true
}

// keepCopy renews the copy whenever the blocks after it would take long, until ctx ends.
func (e *Engine) keepCopy(ctx context.Context) {
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, 5*pollInterval) {
		copied := e.Disk.State().Block()
		final, isUrgent := e.Disk.StateWanted()
		isLong, _ := e.judgeReplay(copied.Number, final.Number, e.limitAfterLoss(time.Now(), final.Number))
		if final.Number <= copied.Number || !(isLong || isUrgent) || !e.holdsState(ctx, final) {
			continue
		}
		began := time.Now()
		err := e.Client.ExportState(ctx, final, func(in *bufio.Reader) error { return e.Disk.State().Save(in, e.Disk.State().IsOlderThan) })
		if err != nil && ctx.Err() == nil {
			e.logger.Warn("cannot copy the engine's state, and prunes no further meanwhile", "error", err)
			rpcclient.Sleep(ctx, silenceLimit)
			continue
		}
		rpcclient.Sleep(ctx, restPerCopy*time.Since(began))
	}
}

func (e *Engine) holdsState(ctx context.Context, id blockstore.ID) bool {
	held, err := e.Client.BlockAt(ctx, hexutil.Uint64(id.Number))
	return err == nil && held.Hash == id.Hash
}

// restoreIfQuicker replaces all that the engine holds with a copy, if that spares it a long way from a shared block to the
// target, or if there is no such way. It returns the block from which the engine goes on.
func (e *Engine) restoreIfQuicker(ctx context.Context, shared promise.BlockNumber, isShared bool, target promise.BlockNumber) (promise.BlockNumber, error) {
	limit := replayLimit{e.grace() / 2, usualGasPerSecond}
	if shared == 0 { // The engine has nothing to lose.
		limit = e.limitAfterLoss(time.Now(), target)
	}
	isLong, hasBlocks := e.judgeReplay(shared, target, limit)
	if isShared && hasBlocks && (!isLong || e.Disk.IsArchive()) {
		return shared, nil
	}
	helps := func(id blockstore.ID) bool {
		own := e.blocks.Current(id.Number)
		if own == nil || own.Hash != id.Hash || id.Number > target {
			return false
		}
		// The engine loses its earlier blocks, so a copy that spares it little is left alone.
		sparesMuch, hasBlocks := e.judgeReplay(shared, id.Number, limit)
		return !isShared || sparesMuch || !hasBlocks
	}
	file := e.Disk.State()
	var fetchErr error
	if !helps(file.Block()) {
		fetchErr = e.Disk.FetchState(ctx, helps)
	}
	_, hasFirstBlocks := e.judgeReplay(0, target, limit)
	switch {
	case helps(file.Block()):
		return e.restore(ctx, file)
	case isShared:
		return shared, nil
	case hasFirstBlocks && e.genesis.Chains[e.chain].HasBroughtState():
		return e.restore(ctx, e.Disk.FirstState())
	}
	return 0, cmp.Or(fetchErr, errNoSharedState)
}

// restore replaces all that the engine holds with a copy, and returns that copy's block once the engine has started on it.
func (e *Engine) restore(ctx context.Context, file *copies.StateFile) (promise.BlockNumber, error) {
	var restored blockstore.ID
	began := time.Now()
	err := file.Read(func(id blockstore.ID, in *bufio.Reader) error {
		restored = id
		return e.Client.ImportState(ctx, in)
	})
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, restartLimit)
	defer cancel()
	for ctx.Err() == nil {
		kept, keptErr := e.Client.Kept(ctx) // An engine that lacks the state of block 0 has that head too.
		head, err := e.Client.BlockAt(ctx, "latest")
		if err == nil && keptErr == nil && head.Hash == restored.Hash && kept.States == uint64(restored.Number) {
			e.logger.Info("the engine has been rebuilt from a copy of its state", "block", restored.Number, "took", time.Since(began))
			return restored.Number, nil
		}
		rpcclient.Sleep(ctx, pollInterval/5)
	}
	return 0, fmt.Errorf("wait for it to start on a copy of its state: %w", ctx.Err())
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
