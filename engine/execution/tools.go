package execution

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"reflect"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/eth/tracers"
	_ "github.com/ethereum/go-ethereum/eth/tracers/native" // It registers its tracers.
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// Traces and simulations run go-ethereum's own methods, which were not written for strangers. They would let one call copy
// gigabytes, run on after its client has left, and take a failed read for an empty account. This file adds those limits.

const (
	// callTracer is the only tracer on offer. The library runs it under the name boundedCallTracer.
	callTracer, boundedCallTracer = "callTracer", "boundedCallTracer"
	// frameBytes is what a call or a log counts toward engineapi.MaxToolBytes, beside its data.
	frameBytes = 128
)

type tooLargeError struct{ error }

func (tooLargeError) ErrorCode() int { return engineapi.CodeTooLarge }

var errTooMuchData = tooLargeError{fmt.Errorf("the answer would have over %d MiB of data", engineapi.MaxToolBytes>>20)}

func init() { tracers.DefaultDirectory.Register(boundedCallTracer, newBoundedCallTracer, false) }

// newBoundedCallTracer returns a call tracer that keeps nothing beyond engineapi.MaxToolBytes, and then fails.
func newBoundedCallTracer(c *tracers.Context, config json.RawMessage, chain *params.ChainConfig) (*tracers.Tracer, error) {
	stock, err := tracers.DefaultDirectory.New(callTracer, c, config, chain)
	if err != nil {
		return nil, err
	}
	var options struct{ OnlyTopCall, WithLog bool }
	if err := json.Unmarshal(config, &options); err != nil {
		return nil, err
	}
	left := engineapi.MaxToolBytes
	fits := func(isKept bool, bytes int) bool {
		if isKept {
			left -= bytes
		}
		return left >= 0
	}
	hooks := *stock.Hooks
	hooks.OnEnter = func(depth int, kind byte, from, to common.Address, input []byte, gas uint64, value *big.Int) {
		if fits(depth == 0 || !options.OnlyTopCall, frameBytes+len(input)) {
			stock.OnEnter(depth, kind, from, to, input, gas, value)
		}
	}
	hooks.OnExit = func(depth int, output []byte, gasUsed uint64, err error, reverted bool) {
		if fits(depth == 0 || !options.OnlyTopCall, len(output)) {
			stock.OnExit(depth, output, gasUsed, err, reverted)
		}
	}
	hooks.OnLog = func(log *types.Log) {
		if fits(options.WithLog, frameBytes+len(log.Data)) {
			stock.OnLog(log)
		}
	}
	hooks.OnTxEnd = func(receipt *types.Receipt, err error) {
		if left >= 0 {
			stock.OnTxEnd(receipt, err)
		}
	}
	result := func() (json.RawMessage, error) {
		if left < 0 {
			return nil, errTooMuchData
		}
		return stock.GetResult()
	}
	return &tracers.Tracer{Hooks: &hooks, GetResult: result, Stop: stock.Stop}, nil
}

// UseTool implements engineapi.MethodUseTool.
func (r *Reads) UseTool(
	ctx context.Context, name string, params []json.RawMessage, isPending bool, open *engineapi.FirstOpen,
) (result any, err error) {
	backend := &toolBackend{EthAPIBackend: r.backend, engine: r.engine, needsBody: name == "debug_traceTransaction"}
	if isPending {
		if backend.pending, err = r.engine.viewOfNextLeg(open); err != nil {
			return nil, notReadyError{err}
		}
	}
	switch name {
	case "eth_simulateV1":
		result, err = r.simulate(ctx, backend, params)
	case "debug_traceCall":
		result, err = trace(ctx, backend, "TraceCall", params)
	case "debug_traceTransaction":
		result, err = trace(ctx, backend, "TraceTransaction", params)
	default:
		return nil, fmt.Errorf("there is no tool %s", name)
	}
	if backend.state != nil && backend.state.Error() != nil {
		return nil, notReadyError{backend.state.Error()}
	}
	if ctx.Err() != nil { // The EVM takes its being stopped for a success.
		return nil, notReadyError{ctx.Err()}
	}
	return result, err
}

func (r *Reads) simulate(ctx context.Context, backend *toolBackend, params []json.RawMessage) (any, error) {
	result, err := r.methods["eth_simulateV1"].callWith(ctx, backend, params)
	if err != nil {
		return nil, err
	}
	bytes := 0
	for _, block := range reflect.ValueOf(result).Seq2() {
		for _, call := range block.Elem().FieldByName("Calls").Seq2() {
			bytes += call.FieldByName("ReturnValue").Len()
			if failure := call.FieldByName("Error"); !failure.IsNil() {
				bytes += failure.Elem().FieldByName("Data").Len() / 2
			}
			for _, log := range call.FieldByName("Logs").Interface().([]*types.Log) {
				bytes += frameBytes + len(log.Data)
			}
		}
	}
	if bytes > engineapi.MaxToolBytes {
		return nil, errTooMuchData
	}
	return result, nil
}

// trace calls a method of the library's tracers, whose last parameter is its configuration.
func trace(ctx context.Context, backend *toolBackend, name string, params []json.RawMessage) (any, error) {
	service := reflect.ValueOf(tracers.NewAPI(backend))
	var method stockMethod
	method.Method, _ = service.Type().MethodByName(name)
	args, err := method.decode([]reflect.Value{service, reflect.ValueOf(timingOut{ctx})}, params)
	if err != nil {
		return nil, invalidParamsError{err}
	}
	config, _ := args[len(args)-1].Interface().(*tracers.TraceConfig)
	if ofCall, _ := args[len(args)-1].Interface().(*tracers.TraceCallConfig); ofCall != nil {
		if config = &ofCall.TraceConfig; ofCall.TxIndex != nil {
			return nil, invalidParamsError{errors.New("txIndex is not supported; a call is traced after a whole block")}
		}
	}
	if config == nil || config.Tracer == nil || *config.Tracer != callTracer {
		return nil, invalidParamsError{fmt.Errorf(`give {"tracer": %q} as the last parameter; there is no other tracer`, callTracer)}
	}
	config.Tracer = new(boundedCallTracer)
	return method.call(args)
}

// A timingOut is a context whose end always looks like its deadline, which alone makes the library stop a trace.
type timingOut struct{ context.Context }

func (c timingOut) Err() error {
	if c.Context.Err() != nil {
		return context.DeadlineExceeded
	}
	return nil
}

// Value hides the wrapped context from those that are derived from this one, which would otherwise take its error.
func (timingOut) Value(any) any { return nil }

// A toolBackend is the library's backend for one trace or simulation.
type toolBackend struct {
	*eth.EthAPIBackend
	engine *Engine
	// needsBody is set if the tool runs a block's transactions.
	needsBody bool
	// pending, unless it is nil, is the only state.
	pending *view
	// state is the one that the tool has been given.
	state *state.StateDB
}

func (b *toolBackend) StateAndHeaderByNumberOrHash(ctx context.Context, which rpc.BlockNumberOrHash) (_ *state.StateDB, h *types.Header, err error) {
	if b.pending != nil {
		b.state, h, err = pendingBackend{b.EthAPIBackend, b.pending}.StateAndHeaderByNumberOrHash(ctx, which)
	} else {
		b.state, h, err = b.EthAPIBackend.StateAndHeaderByNumberOrHash(ctx, which)
	}
	return b.state, h, err
}

func (b *toolBackend) HeaderByNumber(ctx context.Context, number rpc.BlockNumber) (*types.Header, error) {
	if b.pending != nil {
		return pendingBackend{b.EthAPIBackend, b.pending}.HeaderByNumber(ctx, number)
	}
	return b.EthAPIBackend.HeaderByNumber(ctx, number)
}

// BlockByNumber passes over the library's cache, which would keep 256 blocks of any size.
func (b *toolBackend) BlockByNumber(_ context.Context, number rpc.BlockNumber) (*types.Block, error) {
	if b.pending != nil {
		return types.NewBlockWithHeader(b.pending.header()), nil
	}
	header := b.engine.chain.CurrentBlock()
	if number >= 0 {
		header = b.engine.chain.GetHeaderByNumber(uint64(number))
	}
	switch {
	case header == nil:
		return nil, notReadyError{fmt.Errorf("the engine lacks block %d", number)}
	case !b.needsBody:
		return types.NewBlockWithHeader(header), nil
	}
	stored, err := b.engine.storedBlock(header.Number.Uint64(), header.Hash())
	if err != nil {
		return nil, notReadyError{err}
	}
	return stored.Block, nil
}

// StateAtBlock never executes blocks to get a state that is missing, as the library's own would.
func (b *toolBackend) StateAtBlock(ctx context.Context, block *types.Block, _ *state.StateDB, _, _ bool) (*state.StateDB, tracers.StateReleaseFunc, error) {
	s, _, err := b.StateAndHeaderByNumberOrHash(ctx, rpc.BlockNumberOrHashWithHash(block.Hash(), false))
	if err != nil {
		return nil, nil, notReadyError{err}
	}
	return s, func() {}, nil
}

// StateAtTransaction executes a block's earlier transactions, unless ctx ends first.
func (b *toolBackend) StateAtTransaction(
	ctx context.Context, block *types.Block, index int,
) (_ *types.Transaction, at vm.BlockContext, _ *state.StateDB, _ tracers.StateReleaseFunc, _ error) {
	s, parent, err := b.StateAndHeaderByNumberOrHash(ctx, rpc.BlockNumberOrHashWithHash(block.ParentHash(), false))
	if err != nil {
		return nil, at, nil, nil, notReadyError{err}
	}
	config, txs, signer := b.ChainConfig(), block.Transactions(), types.LatestSigner(b.ChainConfig())
	go recoverSenders(ctx, signer, txs[:index])
	at = core.NewEVMBlockContext(block.Header(), b.engine.chain, nil)
	t := &trial{state: s, machine: vm.NewEVM(at, s, config, vm.Config{})}
	defer context.AfterFunc(ctx, t.machine.Cancel)()
	core.PreExecution(ctx, block.BeaconRoot(), parent, config, t.machine, block.Number(), block.Time())
	for _, tx := range txs[:index] {
		message, err := core.TransactionToMessage(tx, signer, block.BaseFee())
		if err == nil {
			_, err = t.run(ctx, tx.Hash(), message)
		}
		if err != nil {
			return nil, at, nil, nil, err
		}
	}
	return txs[index], at, s, func() {}, nil
}

// recoverSenders runs ahead of an execution, on one core, until ctx ends. The library's own would take all, and could not be stopped.
func recoverSenders(ctx context.Context, signer types.Signer, txs types.Transactions) {
	for i := len(txs) - 1; i >= 0 && ctx.Err() == nil; i-- { // The execution recovers the first ones itself.
		_, _ = types.Sender(signer, txs[i]) // It would also meet any error.
	}
}
