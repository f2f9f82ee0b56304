package execution

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/eth/gasestimator"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// maxBlocksAhead is how many blocks after its state a bundle may be tried.
	maxBlocksAhead = 64
	// estimateError is the part by which the library's estimate may be too high, which saves most of its runs.
	estimateError = 0.05
	// A call that runs code gets 1/headroomDivisor more than its estimate, and the gas to fill one more slot, since other legs may
	// come before it. What it leaves is refunded.
	headroomDivisor, headroomGas = 4, params.SstoreSetGasEIP2200
)

// A trial runs transactions in a row on a view, and leaves no trace.
type trial struct {
	view    *view
	state   *state.StateDB
	machine *vm.EVM
	count   int
}

// newTrial returns a trial, which stops when ctx ends. The caller must call end.
func newTrial(ctx context.Context, v *view, config vm.Config) (_ *trial, end func() bool, _ error) {
	s, err := v.newState(v)
	if err != nil {
		return nil, nil, notReadyError{err}
	}
	machine := vm.NewEVM(core.NewEVMBlockContext(v.header(), viewChain{v.chain, v}, nil), s, v.chain.Config(), config)
	return &trial{view: v, state: s, machine: machine}, context.AfterFunc(ctx, machine.Cancel), nil
}

// run runs the next transaction. An error that is no notReadyError says that no block could have it.
func (t *trial) run(ctx context.Context, hash common.Hash, message *core.Message) (*core.ExecutionResult, error) {
	t.state.SetTxContext(hash, t.count, uint32(t.count+1))
	t.count++
	result, err := core.ApplyMessage(t.machine, message, core.NewGasPool(evm.HeaderGasLimit))
	t.state.Finalise(t.machine.GetRules())
	return result, cmp.Or(t.fault(ctx), err)
}

// fault returns an error if the trial has been cut short, which the EVM takes for a success, or if a read has failed.
func (t *trial) fault(ctx context.Context) error {
	if err := cmp.Or(ctx.Err(), t.state.Error()); err != nil {
		return notReadyError{err}
	}
	return nil
}

// TryBundle implements engineapi.MethodTryBundle.
func (r *Reads) TryBundle(ctx context.Context, order engineapi.BundleTrial) (*api.TriedBundle, error) {
	tried := new(api.TriedBundle)
	v, err := r.viewFor(&order, tried)
	if err != nil {
		return nil, err
	}
	t, end, err := newTrial(ctx, v, vm.Config{})
	if err != nil {
		return nil, err
	}
	defer end()
	t.machine.Context.Time = cmp.Or(order.SeenTime, t.machine.Context.Time)
	var hashes []common.Hash
	first, fees, bytes := t.coinbaseBalance(), new(big.Int), 0
	for i, raw := range order.Txs {
		tx, tips, err := t.tryTx(ctx, raw)
		if _, isFault := errors.AsType[notReadyError](err); isFault {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("txs[%d]: %w", i, err)
		}
		tried.Results, hashes, tried.TotalGasUsed = append(tried.Results, tx), append(hashes, tx.TxHash), tried.TotalGasUsed+tx.GasUsed
		fees.Add(fees, tips)
		for _, log := range t.state.GetLogs(tx.TxHash, 0, common.Hash{}, 0) {
			if len(tried.LoggedBy) < api.MaxLoggers && !slices.Contains(tried.LoggedBy, log.Address) {
				tried.LoggedBy = append(tried.LoggedBy, log.Address)
			}
		}
		if bytes += len(*cmp.Or(tx.Value, &tx.RevertData)); bytes > engineapi.MaxToolBytes {
			return nil, errTooMuchData
		}
		if tried.TotalGasUsed > r.gasCap {
			return nil, tooLargeError{fmt.Errorf("the transactions use over %d gas, which is too much to try", r.gasCap)}
		}
	}
	tried.BundleHash = promise.RequestID(hashes, common.Hash{})
	tried.CoinbasePayments, tried.BundleGasPrice = t.paidSince(first, fees, tried.TotalGasUsed)
	return tried, nil
}

// viewFor returns the view on which a bundle is to run, and describes it in tried.
func (r *Reads) viewFor(order *engineapi.BundleTrial, tried *api.TriedBundle) (v *view, err error) {
	var payments evm.Credits
	if order.Parent != nil {
		v, err = r.engine.viewOf(*order.Parent)
	} else if pending, failure := r.engine.pendingState(); failure != nil {
		err = failure
	} else {
		v, payments, tried.StateLegs = pending.view, pending.payments, new(uint32(len(pending.outcomes[len(pending.outcomes)-1])))
	}
	if err != nil {
		return nil, notReadyError{err}
	}
	if tried.StateBlockNumber = v.header().Number.Uint64(); order.Number > tried.StateBlockNumber+maxBlocksAhead {
		return nil, invalidParamsError{fmt.Errorf("blockNumber is at most %d after the block of the state", maxBlocksAhead)}
	}
	if v, err = v.openingUpTo(engineapi.FirstOpen{Number: order.Number, Time: order.Time}, payments); err != nil {
		return nil, notReadyError{err}
	}
	tried.BlockNumber = v.header().Number.Uint64()
	return v, nil
}

// openingUpTo is opening for each block up to one, or returns v if that has come as far.
func (v *view) openingUpTo(block engineapi.FirstOpen, payments evm.Credits) (_ *view, err error) {
	last := v.header()
	for number := last.Number.Uint64() + 1; number <= block.Number && err == nil; number, payments = number+1, nil {
		v, err = v.opening(engineapi.Context{Number: number, Time: block.Time, Coinbase: last.Coinbase}, payments)
	}
	return v, err
}

// viewOfNextLeg returns the view that a leg would have which is sent now. open may be nil.
func (e *Engine) viewOfNextLeg(open *engineapi.FirstOpen) (*view, error) {
	pending, err := e.pendingState()
	if err != nil {
		return nil, err
	}
	if open == nil || open.Number > pending.header().Number.Uint64()+maxBlocksAhead { // So far behind, a chain gets no leg.
		return pending.view, nil
	}
	return pending.view.openingUpTo(*open, pending.payments)
}

// tryTx runs a signed transaction, and also returns its tips.
func (t *trial) tryTx(ctx context.Context, raw []byte) (tried api.TriedTx, tips *big.Int, _ error) {
	tx, baseFee := new(types.Transaction), t.machine.Context.BaseFee
	if err := tx.UnmarshalBinary(raw); err != nil {
		return tried, nil, err
	}
	message, err := core.TransactionToMessage(tx, types.LatestSigner(t.view.chain.Config()), baseFee)
	if err != nil {
		return tried, nil, err
	}
	before := t.coinbaseBalance()
	result, err := t.run(ctx, tx.Hash(), message)
	if err != nil {
		return tried, nil, err
	}
	tried = api.TriedTx{TxHash: tx.Hash(), FromAddress: message.From, ToAddress: tx.To(), GasUsed: result.UsedGas}
	tips = new(big.Int).Sub(message.GasPrice.ToBig(), baseFee)
	tips.Mul(tips, new(big.Int).SetUint64(result.UsedGas))
	tried.CoinbasePayments, tried.GasPrice = t.paidSince(before, tips, result.UsedGas)
	if tried.Failure = describeFailure(result.Err, result.Revert()); result.Err == nil {
		tried.Value = new(hexutil.Bytes(result.Return()))
	}
	return tried, tips, nil
}

func (t *trial) coinbaseBalance() *big.Int {
	return t.state.GetBalance(t.machine.Context.Coinbase).ToBig()
}

// paidSince returns what the coinbase has gained since it had a balance, and how much that is for each gas.
func (t *trial) paidSince(balance, tips *big.Int, gas uint64) (_ api.CoinbasePayments, gasPrice string) {
	gain := new(big.Int).Sub(t.coinbaseBalance(), balance)
	paid := api.CoinbasePayments{CoinbaseDiff: gain.String(), GasFees: tips.String(), EthSentToCoinbase: new(big.Int).Sub(gain, tips).String()}
	return paid, gain.Div(gain, new(big.Int).SetUint64(max(gas, 1))).String()
}

// HaveCode implements engineapi.MethodHaveCode.
func (r *Reads) HaveCode(addresses []common.Address) (bool, error) {
	pending, err := r.engine.viewOfNextLeg(nil)
	if err == nil {
		pending, err = r.engine.orLaterHead(pending)
	}
	for i := 0; i < len(addresses) && err == nil; i++ {
		var a account
		if a, err = pending.account(addresses[i]); a.codeHash != (common.Hash{}) && a.codeHash != types.EmptyCodeHash || pending.isPrecompile(addresses[i]) {
			return true, nil
		}
	}
	if err != nil {
		return false, notReadyError{err}
	}
	return false, nil
}

// HaveNonces implements engineapi.MethodHaveNonces.
func (r *Reads) HaveNonces(addresses []common.Address) ([]bool, error) {
	pending, err := r.engine.pendingState()
	haveNonces := make([]bool, len(addresses))
	for i := 0; i < len(addresses) && err == nil; i++ {
		var a account
		a, err = pending.account(addresses[i])
		haveNonces[i] = a.nonce > 0
	}
	if err != nil {
		return nil, notReadyError{err}
	}
	return haveNonces, nil
}

// isPrecompile reports whether a call of an address runs code, although its account has none.
func (v view) isPrecompile(address common.Address) bool {
	return slices.Contains(vm.ActivePrecompiles(v.chain.Config().Rules(v.header().Number, true, v.header().Time)), address)
}

// EstimateCalls implements engineapi.MethodEstimateCalls. Each call runs after those before it.
func (r *Reads) EstimateCalls(ctx context.Context, from common.Address, calls []api.PlannedCall, open *engineapi.FirstOpen) ([]api.Estimate, error) {
	pending, err := r.engine.viewOfNextLeg(open)
	if err == nil && !slices.ContainsFunc(calls, api.PlannedCall.NeedsPending) {
		pending, err = r.engine.orLaterHead(pending)
	}
	if err != nil {
		return nil, notReadyError{err}
	}
	t, end, err := newTrial(ctx, pending, vm.Config{NoBaseFee: true})
	if err != nil {
		return nil, err
	}
	defer end()
	// The library copies its state for each run. So it gets an empty one above the writes so far, or the time would be quadratic.
	written := newRecorder(t.state)
	t.machine.StateDB = written
	estimates, bytes := make([]api.Estimate, len(calls)), 0
	for i, call := range calls {
		free := new(uint256.Int)
		message := (&core.Message{
			From: from, To: call.To, Value: (*uint256.Int)(&call.Value), Data: call.Data, GasPrice: free, GasFeeCap: free, GasTipCap: free,
		}).SkipNonceCheck().SkipEOACheck()
		// Whether the sender can pay is for the book to say.
		if lacking, isCovered := new(uint256.Int).SubOverflow(message.Value, t.state.GetBalance(from)); !isCovered {
			written.AddBalance(from, lacking, tracing.BalanceChangeUnspecified)
		}
		if err = written.endStep(); err == nil && call.Gas == 0 {
			estimates[i], err = estimate(ctx, t.view.with(written.layer), message)
		} else {
			estimates[i].Gas = call.Gas
		}
		if err != nil {
			return nil, notReadyError{err}
		}
		// A call that fails changes nothing of note. It runs all the same, which shows whether a failed read is to blame.
		message.GasLimit = cmp.Or(uint64(estimates[i].Gas), params.MaxTxGas)
		_, _ = t.run(ctx, common.Hash{}, message)
		if err := t.fault(ctx); err != nil {
			return nil, err
		}
		if bytes += len(estimates[i].RevertData); bytes > engineapi.MaxToolBytes {
			return nil, errTooMuchData
		}
	}
	return estimates, nil
}

func estimate(ctx context.Context, v *view, message *core.Message) (api.Estimate, error) {
	const most = params.MaxTxGas - promise.BindingGas
	s, err := v.newState(v)
	if err != nil {
		return api.Estimate{}, err
	}
	options := &gasestimator.Options{Config: v.chain.Config(), Chain: viewChain{v.chain, v}, Header: v.header(), State: s, ErrorRatio: estimateError}
	gas, revertData, err := gasestimator.Estimate(ctx, message, options, most)
	if err != nil {
		return api.Estimate{Failure: describeFailure(err, revertData)}, nil
	}
	if message.To == nil || s.GetCodeSize(*message.To) > 0 {
		gas = min(gas+gas/headroomDivisor+headroomGas, most)
	}
	return api.Estimate{Gas: hexutil.Uint64(gas)}, s.Error()
}
