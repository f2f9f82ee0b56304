package geth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/chain/engine"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// pollInterval is the pause after the engine has failed, and between two looks at its head.
	pollInterval = 100 * time.Millisecond
	// silenceLimit is how long the engine may take to name its head, which it can do even while it executes a block.
	silenceLimit = 2 * time.Second
	// maxLag is by how many blocks the engine may trail the order, as it does when the chain's other node is quicker.
	maxLag = 3
	// unprunedBytes is by how much a node that prunes may exceed its retention, which the keepers also allow for.
	unprunedBytes = 2 << 30
	// timePerGas is how long the slowest contracts take on the slowest host that is fit for an EVM chain.
	timePerGas = time.Second / 13e6
)

// An Engine drives the engine of an EVM chain. The chain's log is the truth, and the engine only a cache of what follows
// from it. So before each seal the engine is brought to that block's parent, from wherever it is.
type Engine struct {
	Client  Client
	genesis *genesis.Genesis
	chain   int
	blocks  *blockstore.Store
	logger  *slog.Logger
	// MaxHistoryBytes is Tuning.EVMHistoryMiB, and RetainBytes is Tuning.RetainMiB.
	MaxHistoryBytes, RetainBytes int64
	// Disk may be nil. The engine then prunes nothing, and is rebuilt from the genesis.
	Disk Disk

	feeder feeder
	// These are apart from the feeder's link, so that no leg waits behind a whole block, or behind clients' reads.
	seals, reads link

	wanted     atomic.Pointer[engine.Order]
	wake       chan struct{} // tells run that wanted has changed
	finished   atomic.Pointer[finishedOrder]
	failure    atomic.Pointer[error] // why the last attempt has failed, or nil
	unfit      atomic.Pointer[error] // the result of the last look at the engine's head
	progress   atomic.Pointer[engineapi.Progress]
	condition  atomic.Pointer[engineapi.Condition]
	isOutdated atomic.Bool
	dueAt      atomic.Pointer[time.Time] // when an engine that works has ended the attempt that is under way, or nil
}

type finishedOrder struct {
	header protocol.Header
	result *engine.Execution
}

// NewEngine returns an Engine for the chain with these blocks. It executes no order until Run is called.
func NewEngine(client Client, g *genesis.Genesis, chain int, blocks *blockstore.Store, logger *slog.Logger) *Engine {
	e := &Engine{Client: client, genesis: g, chain: chain, blocks: blocks, logger: logger, wake: make(chan struct{}, 1)}
	e.feeder.wake, e.feeder.changed = make(chan struct{}, 1), make(chan struct{})
	return e
}

// Err implements Engine.
func (e *Engine) Err() error {
	return cmp.Or(*cmp.Or(e.unfit.Load(), new(error)), e.lastFailure())
}

// Execute implements Engine.
func (e *Engine) Execute(order *engine.Order) (*engine.Execution, bool) {
	if last := e.finished.Load(); last != nil && last.header == order.Header {
		return last.result, true
	}
	if last := e.wanted.Load(); last == nil || last.Header != order.Header {
		e.wanted.Store(order)
		select {
		case e.wake <- struct{}{}:
		default:
		}
	}
	return nil, false
}

// Executed implements Engine.
func (e *Engine) Executed(number promise.BlockNumber) uint64 {
	return (*cmp.Or(e.progress.Load(), new(engineapi.Progress)))[uint64(number)]
}

// readProgress returns nil unless the engine answers.
func (e *Engine) readProgress(ctx context.Context) *engineapi.Progress {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	progress := new(engineapi.Progress)
	if e.reads.call(ctx, e.Client, engineapi.MethodProgress, engineapi.None{}, progress) != nil {
		return nil
	}
	return progress
}

// checkHead returns an error if the engine is down, hangs or has lost blocks. So the chain stops getting promises at once, and
// not only when its next block is due.
func (e *Engine) checkHead(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, silenceLimit)
	defer cancel()
	next := e.nextBlock()
	head, err := e.Client.BlockAt(ctx, "latest")
	switch {
	case err != nil:
		return fmt.Errorf("its engine does not answer: %w", err)
	case promise.BlockNumber(head.Number)+maxLag < next:
		return errors.Join(fmt.Errorf("its engine has only reached block %d of %d", head.Number, next), e.lastFailure())
	}
	return nil
}

// nextBlock returns the number of the last order. Until the first, it is that of the first open block, or 0.
func (e *Engine) nextBlock() promise.BlockNumber {
	if order := e.wanted.Load(); order != nil {
		return order.Header.Number
	}
	e.feeder.mu.Lock()
	defer e.feeder.mu.Unlock()
	if outlook := e.feeder.latest; outlook != nil && len(outlook.Blocks) > 0 {
		return outlook.Blocks[0].Header.Number
	}
	return 0
}

// checkProgress returns an error if an attempt is overdue. The engine still names its head while its import hangs, as on a
// stalled disk.
func (e *Engine) checkProgress() error {
	if due := e.dueAt.Load(); due != nil && time.Now().After(*due) {
		return errors.New("its engine answers, but is taking too long over a block; check its disk, and that its log is read")
	}
	return nil
}

// CheckRoom returns an error once the blocks that the node may not prune have reached their bound.
func (e *Engine) CheckRoom() error {
	limit := e.MaxHistoryBytes
	if e.retention() != (engineapi.Retention{}) {
		limit = max(limit, e.RetainBytes+unprunedBytes)
	}
	if e.blocks.FirstWithin(limit) > 0 {
		return errors.New("its blocks fill tuning.evm_history_mib; raise that here and on the settlement members")
	}
	return nil
}

func (e *Engine) lastFailure() error { return *cmp.Or(e.failure.Load(), new(error)) }

// Run feeds the engine, has it execute the orders, and watches it, until ctx ends.
func (e *Engine) Run(ctx context.Context) {
	var others sync.WaitGroup
	defer e.seals.close()
	defer e.reads.close()
	defer e.feeder.link.close()
	defer others.Wait()
	others.Go(func() { e.feed(ctx) })
	others.Go(func() {
		for ; ctx.Err() == nil; rpcclient.Sleep(ctx, pollInterval/2) {
			e.progress.Store(e.readProgress(ctx))
		}
	})
	if e.Disk != nil {
		others.Go(func() { e.keepCopy(ctx) })
		others.Go(func() { e.tendDirectory(ctx) })
	}
	others.Go(func() {
		for ; ctx.Err() == nil; rpcclient.Sleep(ctx, pollInterval) {
			e.unfit.Store(new(cmp.Or(e.checkHead(ctx), e.checkProgress(), e.CheckRoom())))
		}
	})
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.wake:
		}
		for ctx.Err() == nil && !e.attempt(ctx, e.wanted.Load()) {
			rpcclient.Sleep(ctx, pollInterval)
		}
	}
}

// attempt executes an order, and publishes the result or the failure.
func (e *Engine) attempt(ctx context.Context, order *engine.Order) (ok bool) {
	// Until the block is executed, its GasUsed is the sum of its legs' limits.
	e.dueAt.Store(new(time.Now().Add(silenceLimit + time.Duration(order.Header.GasUsed)*timePerGas)))
	defer e.dueAt.Store(nil)
	result, err := e.ExecuteNow(ctx, order)
	if err != nil {
		err = fmt.Errorf("its engine cannot execute block %d: %w", order.Header.Number, err)
		if last := e.failure.Swap(&err); ctx.Err() == nil && (last == nil || errorKind(*last) != errorKind(err)) {
			e.logger.Warn("waiting for the engine", "error", err)
		}
		return false
	}
	e.finished.Store(&finishedOrder{order.Header, result})
	if e.failure.Swap(nil) != nil {
		e.logger.Info("the engine has caught up", "block", order.Header.Number)
	}
	return true
}

// errorKind returns the innermost part of an error, which has no port numbers or block numbers.
func errorKind(err error) string {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err.Error()
}

// ExecuteNow has the engine seal an order, and waits for the result.
func (e *Engine) ExecuteNow(ctx context.Context, order *engine.Order) (*engine.Execution, error) {
	h := &order.Header
	if err := e.catchUp(ctx, blockstore.ID{Number: h.Number - 1, Hash: h.ParentHash}); err != nil {
		return nil, err
	}
	var sealed engineapi.Sealed
	wanted := &engineapi.Order{Block: e.blockOf(h, order.Legs), Parent: h.ParentHash, Extra: h.TxRoot[:], Keep: e.retention()}
	if err := e.seals.call(ctx, e.Client, engineapi.MethodSeal, wanted, &sealed); err != nil {
		return nil, err
	}
	header, err := evm.Decode(genesis.EncodedHeader(sealed.Header))
	if err != nil {
		return nil, err
	}
	credits, err := creditsOf(sealed.Gains, order.Legs)
	outcome := blockstore.Outcome{FillerNonce: sealed.FillerNonce, Credits: credits}
	txs := engine.WithFillers(h.ChainID, order.Legs, sealed.FillerNonce)
	return &engine.Execution{Outcome: outcome, Header: evm.Encode(header), GasUsed: header.GasUsed, Txs: txs}, err
}

// creditsOf returns the credits of a block with these legs and these changes of balances. It alters changes.
func creditsOf(changes map[common.Address]uint256.Int, legs []blockstore.Leg) (credits evm.Credits, err error) {
	for _, leg := range legs {
		var tx ethtx.Tx
		if tx.Parse(leg.Raw) == nil { // Only a void fails.
			sum := changes[leg.From]
			_, debit := tx.Cost(genesis.EVMBaseFee)
			changes[leg.From] = *sum.Add(&sum, &debit)
		}
	}
	for _, leg := range legs {
		if credit := changes[leg.From]; credit.Sign() < 0 {
			return nil, fmt.Errorf("%s has lost more than its legs can cost", leg.From)
		}
	}
	delete(changes, genesis.Filler)
	for _, address := range slices.SortedFunc(maps.Keys(changes), common.Address.Cmp) {
		if credit := changes[address]; credit.Sign() > 0 { // What a contract loses does not matter, since it sends no legs.
			credits = credits.Append(address, &credit)
		}
	}
	return credits, nil
}
