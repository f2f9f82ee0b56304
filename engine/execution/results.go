package execution

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/promise"
)

// A leg's result is given only once no forecast can change it. It can then differ from the final one only if an earlier leg is
// lost, or the block before it is made anew.

// keptBlocks is for how many sealed blocks the results are kept. A client finds those of older ones in their receipts.
const keptBlocks = 3

// A sealedBlock has the outcomes of a block that this process has sealed.
type sealedBlock struct {
	header   *types.Header
	outcomes []outcome
}

// keep notes the outcomes of the engine's new head.
func (e *Engine) keep(b sealedBlock) {
	e.update(func() {
		isStale := func(old sealedBlock) bool { return old.header.Number.Cmp(b.header.Number) >= 0 }
		e.recent = append(slices.DeleteFunc(slices.Clone(e.recent), isStale), b)
		e.recent = e.recent[max(0, len(e.recent)-keptBlocks):]
	})
}

// Results implements engineapi.MethodResults.
func (e *Engine) Results(legs []promise.Leg, results *[]api.EarlyResult) error {
	ctx, cancel := context.WithTimeout(context.Background(), engineapi.ResultsWait)
	defer cancel()
	var pending *pendingState
	var recent []sealedBlock
	var err error
	_ = e.await(ctx, func() bool { // If the time runs out, no result is known.
		pending, recent, err = e.pending, e.recent, e.err
		return err != nil || slices.ContainsFunc(legs, func(leg promise.Leg) bool {
			_, isKnown := pending.outcomeOf(&leg, recent)
			return isKnown
		})
	})
	if err != nil {
		return err
	}
	*results = make([]api.EarlyResult, len(legs))
	for i, bytes := 0, 0; i < len(legs) && bytes < engineapi.MaxResultsBytes; i++ {
		o, isKnown := pending.outcomeOf(&legs[i], recent)
		if (*results)[i].IsKnown = isKnown; o != nil && o.tx.Hash() == legs[i].TxHash {
			(*results)[i].Result = o.encode()
			bytes += len((*results)[i].Result)
		}
	}
	return nil
}

// outcomeOf returns the outcome at a leg's position, if that is certain. It is known to be nil if there will never be one.
func (p *pendingState) outcomeOf(leg *promise.Leg, recent []sealedBlock) (_ *outcome, isKnown bool) {
	number, sealed := uint64(leg.BlockNumber), p.sealedNumber()
	if number > sealed {
		if i := number - sealed - 1; i < uint64(len(p.certain)) && int(leg.Position) < p.certain[i] {
			return &p.outcomes[i][leg.Position], true
		}
		return nil, false
	}
	if outcomes, _ := p.recentOutcomes(number, recent); int(leg.Position) < len(outcomes) {
		return &outcomes[leg.Position], true
	}
	return nil, true
}

// sealedNumber returns the number of the last sealed block below the state.
func (p *pendingState) sealedNumber() uint64 { return p.headers[0].Number.Uint64() }

// recentOutcomes returns those of a sealed block below the state, if that is among the recent ones.
func (p *pendingState) recentOutcomes(number uint64, recent []sealedBlock) (_ []outcome, isRecent bool) {
	for _, b := range recent {
		if b.header.Number.Uint64() != number {
			continue
		}
		if header, err := p.headerAt(number); err == nil && header.Root == b.header.Root && header.TxHash == b.header.TxHash {
			return b.outcomes, true
		}
	}
	return nil, false
}

// countCertain returns for how many of the first legs of each open block no forecast can change the outcome. The plan vouches for
// all that is before its first blocks, except for the hash of a parent that is not sealed.
func countCertain(p *plan, open []*openBlock) (counts []int) {
	for i, b := range open[:min(p.certain, len(open))] {
		if i > 0 && b.firstGuess >= 0 {
			return append(counts, b.firstGuess)
		}
		counts = append(counts, len(b.done()))
	}
	return counts
}

// encode returns the JSON of an api.LegResult, or nil if that would be too large.
func (o *outcome) encode() json.RawMessage {
	r := api.LegResult{Stage: "pending", Status: hexutil.Uint64(o.receipt.Status), GasUsed: hexutil.Uint64(o.receipt.GasUsed), Logs: []api.PendingLog{}}
	r.Type, r.From, r.To, r.CumulativeGasUsed = hexutil.Uint64(o.tx.Type()), o.leg.From, o.tx.To(), hexutil.Uint64(o.receipt.CumulativeGasUsed)
	r.EffectiveGasPrice = (*hexutil.Big)(o.gasPrice.ToBig())
	const logBytes, topicBytes = 280, 69 // in JSON, without the data
	bytes := 2 * o.revertBytes
	for _, log := range o.receipt.Logs {
		if bytes += logBytes + topicBytes*len(log.Topics) + 2*len(log.Data); bytes <= api.MaxResultBytes {
			r.Logs = append(r.Logs, api.PendingLogOf(log))
		}
	}
	if bytes > api.MaxResultBytes {
		return nil
	}
	failure := describeFailure(o.failure, o.revertData)
	r.Error, r.RevertData = failure.Error, failure.RevertData
	if r.To == nil {
		r.ContractAddress = &o.receipt.ContractAddress
	}
	encoded, _ := json.Marshal(r) // No field can fail to encode.
	return encoded
}

// describeFailure describes the error of the EVM, which may be nil.
func describeFailure(err error, revertData []byte) (f api.Failure) {
	switch {
	case errors.Is(err, vm.ErrExecutionReverted):
		f.Error, f.RevertData = err.Error(), revertData
		if reason, err := abi.UnpackRevert(revertData); err == nil {
			f.Error += ": " + reason
		}
	case err != nil:
		f.Error = err.Error()
	}
	return f
}
