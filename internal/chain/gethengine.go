package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// gethPollInterval is the pause after geth has failed, and between two looks at its head.
	gethPollInterval = 100 * time.Millisecond
	// gethSilenceLimit is how long geth may take to name its head, which it can do even while it executes a block.
	gethSilenceLimit = 2 * time.Second
	// maxGethLag is by how many blocks geth may trail the order, as it does when the chain's other node is quicker.
	maxGethLag = 3
	// timePerGas is how long the slowest contracts take on the slowest host that is fit for an EVM chain.
	timePerGas = time.Second / 13e6
)

// A gethEngine is the Engine of an EVM chain. The chain's log is the truth, and geth only a cache of what follows from
// it: before each block, the engine brings geth to that block's parent, from wherever it is.
type gethEngine struct {
	client  geth.Client
	genesis *genesis.Genesis
	chain   int
	blocks  *blockstore.Store
	logger  *slog.Logger
	// maxHistoryBytes is Tuning.EVMHistoryMiB.
	maxHistoryBytes int64

	wanted   atomic.Pointer[Order]
	wake     chan struct{} // tells run that wanted has changed
	finished atomic.Pointer[finishedOrder]
	failure  atomic.Pointer[error]     // why the last attempt has failed, or nil
	unfit    atomic.Pointer[error]     // the result of the last look at geth's head
	dueAt    atomic.Pointer[time.Time] // when a geth that works has ended the attempt that is under way, or nil
}

type finishedOrder struct {
	header protocol.Header
	result *Execution
}

func newGethEngine(client geth.Client, g *genesis.Genesis, chain int, blocks *blockstore.Store, logger *slog.Logger) *gethEngine {
	return &gethEngine{client: client, genesis: g, chain: chain, blocks: blocks, logger: logger, wake: make(chan struct{}, 1)}
}

// checkEngine returns an error unless a node has been given a geth exactly if its chain needs one.
func checkEngine(n *node.Node, chain int, hasGeth bool) error {
	switch isEVM := chain >= 0 && n.Net.Current().Chains[chain].IsEVM(); {
	case isEVM && !hasGeth:
		return fmt.Errorf("%s runs an EVM; start `keelhaul engine` for it, and give --engine and --jwt", n.Name)
	case hasGeth && !isEVM:
		return fmt.Errorf("%s is no node of an EVM chain; leave out --engine and --jwt", n.Name)
	}
	return nil
}

// attachEngine makes a geth the chain's engine, unless client is nil. It returns the methods that go with the engine,
// and the engine's work beside the event loop.
func (p *process) attachEngine(client *geth.Client, reads *api) (jsonrpc.Methods, func(context.Context)) {
	if client == nil {
		return reads.methods(), func(context.Context) {}
	}
	engine := newGethEngine(*client, p.state.genesis, p.state.chain, p.disk.blocks, p.disk.node.Logger)
	engine.maxHistoryBytes = p.disk.node.Net.Tuning.EVMHistoryMiB << 20
	p.engine = engine
	return reads.methodsWithGeth(*client), engine.run
}

// Err implements Engine.
func (e *gethEngine) Err() error {
	return cmp.Or(*cmp.Or(e.unfit.Load(), new(error)), e.lastFailure())
}

// Execute implements Engine.
func (e *gethEngine) Execute(order *Order) (*Execution, bool) {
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

// checkHead returns an error if geth is down, hangs or has lost blocks. So the chain stops getting promises at once, and
// not only when its next block is due.
func (e *gethEngine) checkHead(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, gethSilenceLimit)
	defer cancel()
	order := e.wanted.Load()
	head, err := e.client.BlockAt(ctx, "latest")
	switch {
	case err != nil:
		return fmt.Errorf("geth does not answer: %w", err)
	case order != nil && promise.BlockNumber(head.Number)+maxGethLag < order.Header.Number:
		return errors.Join(fmt.Errorf("geth has only reached block %d of %d", head.Number, order.Header.Number), e.lastFailure())
	}
	return nil
}

// checkProgress returns an error if an attempt is overdue. geth still names its head while its import hangs, as on a
// stalled disk.
func (e *gethEngine) checkProgress() error {
	if due := e.dueAt.Load(); due != nil && time.Now().After(*due) {
		return errors.New("geth answers, but is taking too long over a block; check its disk, and that its log is read")
	}
	return nil
}

// checkRoom returns an error once the chain's blocks have reached their bound.
func (e *gethEngine) checkRoom() error {
	if e.blocks.FirstWithin(e.maxHistoryBytes) > 0 {
		return errors.New("its blocks fill tuning.evm_history_mib; raise that here and on the settlement members")
	}
	return nil
}

func (e *gethEngine) lastFailure() error { return *cmp.Or(e.failure.Load(), new(error)) }

// run executes the orders, and watches geth, until ctx ends.
func (e *gethEngine) run(ctx context.Context) {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() {
		for ; ctx.Err() == nil; rpcclient.Sleep(ctx, gethPollInterval) {
			e.unfit.Store(new(cmp.Or(e.checkHead(ctx), e.checkProgress(), e.checkRoom())))
		}
	})
	_ = handleEach(ctx, e.wake, func(struct{}) error { // It never fails.
		for ctx.Err() == nil && !e.attempt(ctx, e.wanted.Load()) {
			rpcclient.Sleep(ctx, gethPollInterval)
		}
		return nil
	})
}

// attempt executes an order, and publishes the result or the failure.
func (e *gethEngine) attempt(ctx context.Context, order *Order) (ok bool) {
	// Until the block is executed, its GasUsed is the sum of its legs' limits.
	e.dueAt.Store(new(time.Now().Add(gethSilenceLimit + time.Duration(order.Header.GasUsed)*timePerGas)))
	defer e.dueAt.Store(nil)
	result, err := e.execute(ctx, order)
	if err != nil {
		err = fmt.Errorf("geth cannot execute block %d: %w", order.Header.Number, err)
		if last := e.failure.Swap(&err); ctx.Err() == nil && (last == nil || errorKind(*last) != errorKind(err)) {
			e.logger.Warn("waiting for geth", "error", err)
		}
		return false
	}
	e.finished.Store(&finishedOrder{order.Header, result})
	if e.failure.Swap(nil) != nil {
		e.logger.Info("geth has caught up", "block", order.Header.Number)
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

func (e *gethEngine) execute(ctx context.Context, order *Order) (*Execution, error) {
	h := &order.Header
	if err := e.catchUp(ctx, blockstore.ID{Number: h.Number - 1, Hash: h.ParentHash}); err != nil {
		return nil, err
	}
	var fillerNonce hexutil.Uint64
	if slices.ContainsFunc(order.Legs, func(l blockstore.Leg) bool { return len(l.Raw) == 0 }) {
		if err := e.client.Call(ctx, &fillerNonce, "eth_getTransactionCount", genesis.Filler, h.ParentHash); err != nil {
			return nil, err
		}
	}
	header, txs := evm.NewHeader(), withFillers(h.ChainID, order.Legs, uint64(fillerNonce))
	header.Number, header.ParentHash, header.Coinbase = new(big.Int).SetUint64(uint64(h.Number)), h.ParentHash, h.FeeRecipient
	header.Time = h.Time(e.genesis, e.chain)
	header.TxHash, header.Extra = evm.TransactionsRoot(txs), h.TxRoot[:]
	b := geth.Block{Header: header, Txs: txs, Withdrawals: h.Credits(e.genesis).Withdrawals(uint64(h.Number))}
	if h.Payments != "" {
		header.Coinbase, header.WithdrawalsHash = payments.FeeVault, new(evm.WithdrawalsRoot(b.Withdrawals))
	}
	if err := e.client.Build(ctx, b); err != nil {
		return nil, err
	}

	var importing errgroup.Group
	importing.Go(func() error { return e.client.Import(ctx, b) })
	changes, err := e.client.BalanceChanges(ctx, b)
	if err := errors.Join(err, importing.Wait()); err != nil {
		return nil, err
	}
	credits, err := creditsOf(changes, order.Legs)
	outcome := blockstore.Outcome{FillerNonce: uint64(fillerNonce), Credits: credits}
	return &Execution{Outcome: outcome, Header: evm.Encode(header), GasUsed: header.GasUsed, Txs: txs}, err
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

// catchUp makes a sealed block geth's head. geth may be behind, ahead, or on a block that the chain has lost.
func (e *gethEngine) catchUp(ctx context.Context, target blockstore.ID) error {
	head, err := e.client.BlockAt(ctx, "latest")
	if err != nil || head.Hash == target.Hash {
		return err
	}
	shared, err := e.lastSharedBlock(ctx, min(promise.BlockNumber(head.Number), target.Number))
	if err != nil {
		return err
	}
	// A geth that has just started does not go back until some head has been confirmed.
	if err := errors.Join(e.client.SetHead(ctx, head.Hash), e.client.SetHead(ctx, shared.Hash)); err != nil {
		return err
	}
	for number := promise.BlockNumber(shared.Number) + 1; number <= target.Number; number++ {
		b, err := e.readBlock(number)
		if err != nil {
			return err
		}
		if err := e.client.Import(ctx, b); err != nil {
			return err
		}
	}
	return nil
}

// lastSharedBlock returns the last block, up to that number, that is in both geth's chain and this one.
func (e *gethEngine) lastSharedBlock(ctx context.Context, number promise.BlockNumber) (geth.BlockID, error) {
	for ; number > 0; number-- {
		own := e.blocks.Current(number)
		if own == nil {
			return geth.BlockID{}, errNotRepaired(number)
		}
		if held, err := e.client.BlockAt(ctx, hexutil.Uint64(number)); err != nil || held.Hash == own.Hash {
			return held, err
		}
	}
	held, err := e.client.BlockAt(ctx, hexutil.Uint64(0))
	if err == nil && held.Hash != evm.GenesisHeader(e.genesis, e.chain).Hash() {
		err = errors.New("it has another genesis; start it with `keelhaul engine` for this chain")
	}
	return held, err
}

func errNotRepaired(number promise.BlockNumber) error {
	return fmt.Errorf("it needs block %d: %w", number, errors.New("this node has yet to fetch that from its copies"))
}

// readBlock reads a sealed block from the log.
func (e *gethEngine) readBlock(number promise.BlockNumber) (b geth.Block, err error) {
	stored := e.blocks.Current(number)
	if stored == nil {
		return b, errNotRepaired(number)
	}
	var legs []blockstore.Leg
	var record blockstore.Record
	for _, part := range stored.Parts {
		encoded, err := e.blocks.Read(part, nil)
		if err != nil {
			return b, err
		}
		if record, err = blockstore.Decode(encoded); err != nil {
			return b, err
		}
		if record.Run != nil {
			legs = append(legs, record.Run.Legs...)
		}
	}
	b.Txs = withFillers(stored.Header.ChainID, legs, record.Outcome.FillerNonce) // The last record is the seal.
	b.Withdrawals = stored.Header.Credits(e.genesis).Withdrawals(uint64(number))
	b.Header, err = evm.Decode(stored.Header.Executed)
	return b, err
}
