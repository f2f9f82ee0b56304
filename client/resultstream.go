package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"iter"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// A ResultsFilter says which results Client.WatchResults yields.
type ResultsFilter struct {
	// ChainID is that of an EVM chain.
	ChainID uint64
	// From is the Next of an earlier update. FromBlock begins with the first leg of a block instead, and is 1 for all of them. If both are
	// zero, the stream has every leg that is promised after its first update.
	From      string
	FromBlock promise.BlockNumber
	// Addresses, unless it is empty, selects the legs whose sender or recipient, or one of whose logs, has one of at most 100 addresses.
	Addresses []common.Address
}

// A ResultsUpdate is the next step of a chain's results.
type ResultsUpdate struct {
	// RemovedFrom, unless it is 0, takes back all earlier results in that block and the later ones, since some have changed. The true
	// ones follow, from the start of that block.
	RemovedFrom promise.BlockNumber
	Results     []PlacedResult
	// FinalBlock is a final block up to which the stream has given all results. None of those will be taken back.
	FinalBlock promise.BlockNumber
	// Next resumes the stream after this update, at any gateway and at any later time.
	Next string
}

// A PlacedResult is a leg with its Result, which is nil if it is too large. The chain's receipt then has it.
type PlacedResult struct {
	promise.Leg
	Result *Result
}

// WatchResults yields what everybody's legs do on an EVM chain, in order, as they are executed. Its first update comes at once, and
// a later one with each change. It neither skips nor repeats a result when it fails over, and waits through outages. It ends only with
// an error: ErrPruned, one about the filter, ErrNetworkReplaced, or the error of ctx.
func (c *Client) WatchResults(ctx context.Context, filter ResultsFilter) iter.Seq2[*ResultsUpdate, error] {
	return func(yield func(*ResultsUpdate, error) bool) {
		options := struct {
			ChainID   hexutil.Uint64   `json:"chainId"`
			From      string           `json:"from,omitzero"`
			FromBlock hexutil.Uint64   `json:"fromBlock,omitzero"`
			Addresses []common.Address `json:"addresses,omitempty"`
		}{hexutil.Uint64(filter.ChainID), filter.From, hexutil.Uint64(filter.FromBlock), filter.Addresses}
		var last *ResultsUpdate
		take := func(v *fastjson.Value) error {
			update, err := readUpdate(v, filter.ChainID)
			if err := cmp.Or(err, c.checkNotReplaced(ctx)); err != nil {
				return err
			}
			options.From, options.FromBlock = update.Next, 0
			if last != nil {
				if update.FinalBlock = max(update.FinalBlock, last.FinalBlock); update.FinalBlock == last.FinalBlock &&
					update.RemovedFrom == 0 && len(update.Results) == 0 {
					return nil
				}
			}
			if last = new(*update); !yield(update, nil) {
				return errLoopEnded
			}
			return nil
		}
		err := c.followStream(ctx, func(gateway string) error {
			if err := c.checkNotReplaced(ctx); err != nil {
				return err
			}
			return publicError(rpcclient.Subscribe(ctx, gateway, attemptTimeout, take, "keelhaul_subscribe", "results", options))
		})
		if err != nil {
			yield(nil, err)
		}
	}
}

func readUpdate(v *fastjson.Value, chainID uint64) (*ResultsUpdate, error) {
	var in struct {
		RemovedFrom, FinalBlock hexutil.Uint64
		Next                    string
		Results                 []struct {
			BlockNumber, Position hexutil.Uint64
			TxHash                common.Hash
			Result                json.RawMessage
		}
	}
	if err := json.Unmarshal(v.MarshalTo(nil), &in); err != nil || in.Next == "" {
		return nil, errors.New("the gateway's results cannot be read")
	}
	update := &ResultsUpdate{RemovedFrom: promise.BlockNumber(in.RemovedFrom), FinalBlock: promise.BlockNumber(in.FinalBlock), Next: in.Next}
	for _, r := range in.Results {
		leg := promise.Leg{ChainID: chainID, BlockNumber: promise.BlockNumber(r.BlockNumber), Position: promise.Position(r.Position), TxHash: r.TxHash}
		update.Results = append(update.Results, PlacedResult{leg, readResult(r.Result)})
	}
	return update, nil
}
