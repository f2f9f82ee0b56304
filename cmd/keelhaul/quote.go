package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/client"
)

// printQuote implements send --quote.
func (c *sendCmd) printQuote(ctx context.Context, gateways *client.Client, called time.Time) error {
	options, err := c.options(ctx, gateways, called, c.findChains(gateways.Network()))
	if err != nil {
		return err
	}
	key, calls, err := c.calls(&options)
	if err == nil {
		calls, err = gateways.EstimateGas(ctx, crypto.PubkeyToAddress(key.PublicKey), calls...)
	}
	if err != nil {
		return err
	}
	quote, err := gateways.Quote(ctx, options, calls...)
	if err != nil {
		return err
	}
	if c.JSON {
		var legs []map[string]any
		for _, leg := range quote.Legs {
			legs = append(legs, map[string]any{
				"chainId": hexutil.Uint64(leg.ChainID), "blockNumber": hexutil.Uint64(leg.BlockNumber), "gasPrice": (*hexutil.Big)(leg.GasPrice),
			})
		}
		return json.NewEncoder(os.Stdout).Encode(map[string]any{
			"legs": legs, "penalty": (*hexutil.Big)(quote.Penalty), "maxPenalty": (*hexutil.Big)(quote.MaxPenalty),
		})
	}
	for i, leg := range quote.Legs {
		fee := new(big.Int).Mul(leg.GasPrice, new(big.Int).SetUint64(leg.Gas))
		fmt.Printf("  %s block %d: %d gas at %s wei, a fee of %s ether\n", calls[i].Chain, leg.BlockNumber, leg.Gas, leg.GasPrice, inEther(fee))
	}
	fmt.Printf("The penalty would be %s ether, and at most %s is on sale. Nothing was sent.\n",
		inEther(quote.Penalty), inEther(quote.MaxPenalty))
	return nil
}
