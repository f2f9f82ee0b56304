package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// resultsPause is the time between two questions for results that are not known yet.
const resultsPause = 100 * time.Millisecond

// printResults says what a promise's legs have done on EVM chains. It asks for up to revertsTimeout.
func printResults(ctx context.Context, gateways *client.Client, receipt *promise.Receipt) {
	ctx, cancel := context.WithTimeout(ctx, revertsTimeout)
	defer cancel()
	legs := slices.DeleteFunc(slices.Clone(receipt.Promise.Legs), func(leg promise.Leg) bool {
		chain, _ := gateways.Network().ChainByID(leg.ChainID)
		return !chain.EVM
	})
	if len(legs) == 0 {
		fmt.Println("No leg is on an EVM chain, so none can revert.")
	}
	for pause := time.Duration(0); len(legs) > 0 && ctx.Err() == nil; pause = resultsPause {
		rpcclient.Sleep(ctx, pause)
		found, results, _ := gateways.GetResults(ctx, receipt.Promise.RequestID) // An error leaves them unknown.
		for i, result := range results {
			if at := slices.Index(legs, found.Promise.Legs[i]); at >= 0 && result != nil {
				fmt.Printf("%s %s. That is not final yet.\n", legs[at].TxHash, describeResult(result))
				legs = slices.Delete(legs, at, at+1)
			}
		}
	}
	for _, leg := range legs {
		fmt.Printf("%s has no early result; its chain's receipt will tell.\n", leg.TxHash)
	}
}

func describeResult(r *client.Result) string {
	if !r.Succeeded {
		return fmt.Sprintf("has failed with %q, after %d gas", r.Error, r.GasUsed)
	}
	return fmt.Sprintf("has succeeded, with %d gas and %d logs", r.GasUsed, len(r.Logs))
}

type resultsCmd struct {
	Chain     string           `arg:"" help:"The name of an EVM chain."`
	From      string           `xor:"from" placeholder:"CURSOR" help:"Go on after the line that has this as its next."`
	FromBlock *uint64          `xor:"from" placeholder:"N" help:"Begin with the first leg of this block (default: the next leg)."`
	Address   []checkedAddress `placeholder:"ADDRESS" help:"Print only the legs whose sender or recipient, or one of whose logs, has this address."`
	nodeFlags
}

func (c *resultsCmd) Run(ctx context.Context) error {
	gateways, err := c.dial(ctx)
	if err != nil {
		return err
	}
	chain, err := gateways.Chain(ctx, spellingIn(gateways.Network(), c.Chain))
	if err != nil {
		return err
	}
	filter := client.ResultsFilter{ChainID: chain.ChainID, From: c.From, FromBlock: promise.BlockNumber(startAt(c.FromBlock))}
	for _, address := range c.Address {
		filter.Addresses = append(filter.Addresses, common.Address(address))
	}
	return printStream(ctx, gateways.WatchResults(ctx, filter), encodeUpdate)
}

// startAt returns the position with which a filter starts at a flag's, or 0 for the present if the flag is not given. Positions count
// from 1, so a flag of 0 asks for the first.
func startAt(flag *uint64) uint64 {
	if flag == nil {
		return 0
	}
	return max(*flag, 1)
}

// encodeUpdate returns an update in the form of its notification, with those fields of a result that the client keeps.
func encodeUpdate(update *client.ResultsUpdate) []byte {
	line := map[string]any{"finalBlock": hexutil.Uint64(update.FinalBlock), "next": update.Next}
	if update.RemovedFrom != 0 {
		line["removedFrom"] = hexutil.Uint64(update.RemovedFrom)
	}
	results := []api.PlacedResult{}
	for _, r := range update.Results {
		results = append(results, api.PlacedResult{
			BlockNumber: hexutil.Uint64(r.BlockNumber), Position: hexutil.Uint64(r.Position), TxHash: r.TxHash, Result: encodeResult(r.Result),
		})
	}
	line["results"] = results
	encoded, _ := json.Marshal(line) // No field can fail to encode.
	return encoded
}

func encodeResult(r *client.Result) json.RawMessage {
	if r == nil {
		return nil
	}
	out := struct {
		Status          hexutil.Uint64   `json:"status"`
		GasUsed         hexutil.Uint64   `json:"gasUsed"`
		Logs            []api.PendingLog `json:"logs"`
		ContractAddress common.Address   `json:"contractAddress,omitzero"`
		Error           string           `json:"error,omitzero"`
		RevertData      hexutil.Bytes    `json:"revertData,omitempty"`
	}{0, hexutil.Uint64(r.GasUsed), []api.PendingLog{}, r.ContractAddress, r.Error, r.RevertData}
	if r.Succeeded {
		out.Status = 1
	}
	for _, log := range r.Logs {
		out.Logs = append(out.Logs, api.PendingLogOf(log))
	}
	encoded, _ := json.Marshal(out) // No field can fail to encode.
	return encoded
}
