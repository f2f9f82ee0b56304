package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/client"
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
