package client

import (
	"context"
	"encoding/json"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/promise"
)

// A Result is what a promised leg has done on an EVM chain, before its block is sealed. It is not signed, and no penalty covers it.
// The final result differs only if an earlier leg of that chain misses its block, or the block before it is made anew.
type Result struct {
	// Succeeded is false if the leg has reverted or run out of gas. It has kept its promise all the same.
	Succeeded bool
	GasUsed   uint64
	// Logs have no BlockHash.
	Logs []*types.Log
	// ContractAddress is zero unless the leg is a creation.
	ContractAddress common.Address
	// Error says why the leg has failed, such as "out of gas". RevertData is what its contract has returned then.
	Error      string
	RevertData []byte
}

// PromiseWithResults is Promise with Options.Result. It also returns what Future.Results would.
func (c *Client) PromiseWithResults(ctx context.Context, txs []*types.Transaction, options Options) (*promise.Receipt, []*Result, error) {
	options.Result = true
	f := &Future{request: Request{Txs: txs, Options: options.clone()}, called: time.Now()}
	c.promiseAll(ctx, []*Future{f})
	return f.receipt, f.results, f.err
}

// Results waits for the request to end. If it has a receipt and Options.Result, there is an item for each leg. That is nil on a
// simulated chain, and if the result was not known in time, or is too large. The chain's receipt has it later.
func (f *Future) Results() []*Result {
	<-f.done
	return f.results
}

// GetResults is GetReceipt, and also returns what Future.Results would. Use it for a result that was not known in time, and for a
// wallet's plain transaction.
func (c *Client) GetResults(ctx context.Context, requestID common.Hash) (*promise.Receipt, []*Result, error) {
	receipt, answer, err := c.getReceipt(ctx, requestID, true)
	if receipt == nil {
		return nil, nil, err
	}
	return receipt, readResults(answer, len(receipt.Promise.Legs)), nil
}

// readResults returns the results that have come with a receipt. One that cannot be read is nil, since the receipt stands without it.
func readResults(text json.RawMessage, legs int) []*Result {
	var answer struct{ Results []json.RawMessage }
	results := make([]*Result, legs)
	if json.Unmarshal(text, &answer) != nil || len(answer.Results) != legs {
		return results
	}
	for i, encoded := range answer.Results {
		results[i] = readResult(encoded)
	}
	return results
}

func readResult(encoded json.RawMessage) *Result {
	var r struct {
		Status, GasUsed *hexutil.Uint64
		Logs            []*types.Log
		ContractAddress common.Address
		Error           string
		RevertData      hexutil.Bytes
	}
	if json.Unmarshal(encoded, &r) != nil || r.Status == nil || r.GasUsed == nil {
		return nil
	}
	return &Result{*r.Status == 1, uint64(*r.GasUsed), r.Logs, r.ContractAddress, r.Error, r.RevertData}
}
