package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	apitypes "github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// heldNonce answers keelhaul_getHeldNonce(sender): the nonce after all the legs that the chain holds, shown or not.
func (a *api) heldNonce(ctx context.Context, p jsonrpc.Params) (any, error) {
	var sender common.Address
	if err := p.Bind(&sender); err != nil {
		return nil, err
	}
	var next uint64
	if err := a.readState(ctx, func(s *machine.State) { next = s.Account(sender).Nonce }); err != nil {
		return nil, err
	}
	return hexutil.Uint64(next), nil
}

// On an EVM chain, "pending" is the state after every leg that the node has accepted. A gateway also names the end of all
// promised legs, for which the node then waits, and the first open block. A block closes some time before its seal.

// promisedKey is that of the apitypes.Promised of a context's read at "pending".
type promisedKey struct{}

// pendingMethods are those that keelhaul_atPending can call.
var pendingMethods = []string{
	"eth_call", "eth_createAccessList", "eth_estimateGas", "eth_getBalance", "eth_getCode", "eth_getLogs", "eth_getStorageAt",
	"eth_getTransactionCount", "eth_callBundle", "eth_simulateV1", "debug_traceCall", "keelhaul_estimateCalls",
}

// atPending returns the method keelhaul_atPending(cursor, method, params), which makes a read whose "pending" has the legs before
// that cursor.
func atPending(methods jsonrpc.Methods) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var promised apitypes.Promised
		var name string
		var params jsonrpc.Params
		if err := p.Bind(&promised, &name, &params); err != nil {
			return nil, err
		}
		if !slices.Contains(pendingMethods, name) {
			return nil, refusal.Malformed.Because("%.100s reads no pending state", name)
		}
		return methods[name](context.WithValue(ctx, promisedKey{}, promised), params)
	}
}

// promisedIn returns the end of the legs that a context's read at "pending" must include.
func promisedIn(ctx context.Context) protocol.Cursor {
	promised, _ := ctx.Value(promisedKey{}).(apitypes.Promised)
	return protocol.Cursor{Block: promised.Block, Next: promised.Next}
}

// openBlock returns the block in which a context's read at "pending" is to run, or nil if the gateway has named none.
func (r *gethReads) openBlock(ctx context.Context) *engineapi.FirstOpen {
	promised, _ := ctx.Value(promisedKey{}).(apitypes.Promised)
	if promised.Open == 0 || promised.Open >= maxNamedBlock {
		return nil
	}
	return &engineapi.FirstOpen{Number: uint64(promised.Open), Time: r.timeOf(promised.Open)}
}

// timeOf returns the timestamp of a block.
func (r *gethReads) timeOf(block promise.BlockNumber) uint64 {
	rules := r.currentRules()
	return uint64(rules.SealMs(rules.ChainByID(r.rules.ChainID), block) / 1000)
}

// awaitPending waits until the engine has executed the legs that a read at "pending" must include.
func (r *gethReads) awaitPending(ctx context.Context) error {
	_, err := r.heads() // A node that has just started may lack legs that it had.
	if err != nil {
		return err
	}
	promised := promisedIn(ctx)
	wait := engineapi.ReadTimeout
	if r.patientReads.Add(1) > maxPatientReads {
		wait = briefShowWait
	}
	defer r.patientReads.Add(-1)
	waiting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if fairqueue.Wait(ctx, func() { err = r.engine.AwaitPending(waiting, promised) }); err != nil {
		return refusal.Unavailable.Because("%s has yet to execute all promised legs; its engine may be down, or busy", r.rules.Name)
	}
	return nil
}

// readPending is a gethRead of the state at "pending", for which the caller has waited.
func (r *gethReads) readPending(ctx context.Context, _ promise.BlockNumber, method string, params ...any) (jsonrpc.Encoded, error) {
	return r.pass(ctx, func() (json.RawMessage, error) {
		return r.client.ReadPendingIn(ctx, r.openBlock(ctx), method, params...)
	})
}

// logsThroughPending answers eth_getLogs for a range that ends at "pending". There, "pending" begins after the latest block.
func (r *gethReads) logsThroughPending(ctx context.Context, f *logFilter) (any, error) {
	latest, err := r.resolveShown(ctx, nil)
	if err != nil {
		return nil, err
	}
	from := latest + 1
	switch first := f.FromBlock; {
	case first.isPending():
	case first.isLatest():
		from = latest
	case first.name == "":
		from = first.number
		if err := r.checkBegun(ctx, from, latest); err != nil {
			return nil, err
		}
	default:
		if from, err = r.resolveShown(ctx, first); err != nil {
			return nil, err
		}
	}
	found, err := r.logsOfShown(ctx, f, from, latest)
	if err != nil {
		return nil, err
	}
	if err := r.awaitPending(ctx); err != nil {
		return nil, err
	}
	var encoded jsonrpc.Encoded
	err = inEngine(ctx, r.costly, func(ctx context.Context) error {
		encoded, err = r.pass(ctx, func() (json.RawMessage, error) {
			return r.client.PendingLogs(ctx, hexutil.Uint64(max(from, latest+1)), f.Filter())
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	var later []json.RawMessage
	err = json.Unmarshal(encoded, &later)
	return append(found, later...), err
}

// checkBegun refuses a range that starts after the newest block which has a leg, or which a send would get.
func (r *gethReads) checkBegun(ctx context.Context, from, latest promise.BlockNumber) error {
	promised, _ := ctx.Value(promisedKey{}).(apitypes.Promised)
	newest := max(latest+1, promised.Block, promised.Open)
	if from <= newest {
		return nil
	}
	var held promise.BlockNumber
	if err := r.readState(ctx, func(s *machine.State) { held = s.Cursor().Block }); err != nil || from <= held {
		return err
	}
	return errReversedRange(from, max(newest, held))
}

// results answers keelhaul_getResults(legs), with an apitypes.EarlyResult for each.
func (r *gethReads) results(ctx context.Context, p jsonrpc.Params) (any, error) {
	var legs []promise.Leg
	if err := p.Bind(&legs); err != nil {
		return nil, err
	}
	if len(legs) > apitypes.MaxResultsPerCall {
		return nil, refusal.TooLarge.Because("name at most %d legs", apitypes.MaxResultsPerCall)
	}
	if _, err := r.heads(); err != nil {
		return nil, err
	}
	// A paused engine must not keep the caller from the standby.
	waiting, cancel := context.WithTimeout(ctx, 5*engineapi.ResultsWait)
	defer cancel()
	var results []apitypes.EarlyResult
	var err error
	if fairqueue.Wait(ctx, func() { results, err = r.engine.Results(waiting, legs) }); err != nil {
		return nil, r.errGethAway()
	}
	return results, nil
}

// readResults answers keelhaul_readResults(cursor), with an apitypes.ResultsPage. Without a cursor, that only names the present end.
func (r *gethReads) readResults(ctx context.Context, p jsonrpc.Params) (any, error) {
	var from *apitypes.ResultCursor
	if err := p.Bind(&from); err != nil {
		return nil, err
	}
	h, err := r.heads()
	if err != nil {
		return nil, err
	}
	first := h.final + 1
	if from != nil {
		first = promise.BlockNumber(from.First)
	}
	final, err := r.history.Block(h.final)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, engineapi.ReadTimeout)
	defer cancel()
	read := func(ctx context.Context) (jsonrpc.Encoded, error) {
		return r.readBlocks(ctx, first, h.final, engineapi.MethodResultsAfter, from, hexutil.Uint64(h.final), final.Hash)
	}
	if first >= h.final { // Such a reader may wait for news, and its blocks are in the engine's memory.
		return read(ctx)
	}
	page, err := inTurnOf(ctx, r.stored, read)
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, r.errGethAway()
	}
	return page, err
}
