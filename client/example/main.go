// Example is a market maker. It pipelines swaps between Ferrow and Quay, and follows them to their verdicts.
//
//	go run ./client/example http://127.0.0.1:8545
package main

import (
	"context"
	"fmt"
	"log"
	"math/big"
	"os"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/client"
)

func main() {
	if err := trade(context.Background(), os.Args[1:], common.HexToAddress("0xca201")); err != nil {
		log.Fatal(err)
	}
}

func trade(ctx context.Context, gateways []string, pool common.Address) error {
	key, err := crypto.GenerateKey() // On a local network, every address has funds.
	if err != nil {
		return err
	}
	maker := crypto.PubkeyToAddress(key.PublicKey)

	c, err := client.Dial(ctx, gateways...)
	if err != nil {
		return err
	}
	pipeline := c.Pipeline(ctx, key)
	var swaps []*client.Future
	for wei := range int64(100) {
		swaps = append(swaps, pipeline.Send(client.Options{},
			client.Call{Chain: "ferrow", To: pool, Value: big.NewInt(wei)},
			client.Call{Chain: "quay", To: pool, Value: big.NewInt(wei)}))
	}
	// A receipt that the operator hides can be claimed only while its blocks are kept, so none waits for another's verdict.
	var waits errgroup.Group
	for _, swap := range swaps {
		waits.Go(func() error {
			receipt, err := swap.Wait() // It is verified, and it answers this swap fairly.
			if err != nil {
				return err
			}
			verdict, err := c.WaitVerdict(ctx, receipt) // This claims the promise if the operator hides it.
			if err != nil {
				return err
			}
			fmt.Println("promise", receipt.Promise.Sequence, "is", verdict.Status)
			return nil
		})
	}
	if err := waits.Wait(); err != nil {
		return err
	}

	// A subscription delivers the same verdicts without the receipts, starting at any settlement block.
	seen := 0
	for judged, err := range c.Verdicts(ctx, client.Filter{From: c.Network().Settlement.Number, Beneficiary: &maker}) {
		if err != nil {
			return err
		}
		seen++
		if seen == len(swaps) {
			fmt.Println("all", seen, "were judged by settlement block", judged.SettlementBlock)
			break
		}
	}
	return nil
}
