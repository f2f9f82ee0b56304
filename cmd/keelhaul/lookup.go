package main

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/promise"
)

type lookupCmd struct {
	TxHash common.Hash `arg:"" name:"tx-hash" help:"The hash of any leg."`
	JSON   bool        `help:"Print the result as JSON: {stage, receipt, paid, legs}, with paid as a decimal string."`
	nodeFlags
}

func (c *lookupCmd) Run(ctx context.Context) error {
	gateways, err := c.dial(ctx)
	if err != nil {
		return err
	}
	status, err := gateways.TransactionStatus(ctx, c.TxHash)
	if err != nil {
		return err
	}
	if status == nil {
		return fmt.Errorf("%s has no promise, or only one that is older than any node keeps", c.TxHash)
	}
	p := &status.Promise
	if c.JSON {
		var receipt any = map[string]json.RawMessage{"promise": p.AppendJSON(nil)}
		if status.Receipt != nil {
			receipt = status.Receipt
		}
		return json.NewEncoder(os.Stdout).Encode(map[string]any{"stage": status.Stage, "receipt": receipt, "paid": status.Paid.String(), "legs": status.Legs})
	}
	stage := string(status.Stage)
	if status.Stage == client.StagePaid {
		stage = "broken and paid, but not all its transactions have missed"
	}
	fmt.Printf("Promise %d is %s. Its penalty is %s ether, of which %s has been paid %s.\n",
		p.Sequence, stage, inEther(p.Penalty.ToBig()), p.Beneficiary, inEther(status.Paid))
	fmt.Print(describeLegs(gateways.Network(), p))
	for i, fate := range status.Legs {
		fmt.Printf("Transaction %d %s.\n", i+1, fateTexts[fate])
	}
	if status.Stage != client.StagePromised {
		printReverts(ctx, gateways, p)
	}
	return nil
}

// describeLegs returns a line for each leg of a promise.
func describeLegs(network *client.Network, p *promise.Promise) (text string) {
	for _, leg := range p.Legs {
		chain, _ := network.ChainByID(leg.ChainID)
		text += fmt.Sprintf("  %s block %d, position %d: %s\n", chain.Name, leg.BlockNumber, leg.Position, leg.TxHash)
	}
	return text
}

var fateTexts = map[client.LegFate]string{
	client.LegReplaced: "can never land, since another has used its nonce",
	client.LegLanded:   "has landed, so do not pay again",
	client.LegOpen:     "may still land, so do not pay again yet",
	client.LegMissed:   "has missed its block, and lands only if it is sent again; keelhaul replace rules that out",
	client.LegPruned:   "is older than its chain remembers, so check its recipient before you pay anew",
}

// revertsTimeout is how long a command waits to hear whether legs have reverted. A gateway would wait through an outage.
const revertsTimeout = 5 * time.Second

// printReverts names the legs that have reverted, or may have, which no verdict tells.
func printReverts(ctx context.Context, gateways *client.Client, p *promise.Promise) {
	ctx, cancel := context.WithTimeout(ctx, revertsTimeout)
	defer cancel()
	for _, leg := range p.Legs {
		if hasReverted, err := gateways.HasReverted(ctx, leg); err != nil {
			fmt.Printf("The chain of %s does not say whether that has reverted.\n", leg.TxHash)
		} else if hasReverted {
			fmt.Printf("%s has reverted or run out of gas, so it has paid only its fee.\n", leg.TxHash)
		}
	}
}

type sequencedCmd struct {
	Chain string  `placeholder:"NAME" help:"Print only the promises that have a leg on this chain."`
	From  *uint64 `placeholder:"N" help:"Begin with this sequence number, which may be a minute old (default: the next)."`
	nodeFlags
}

func (c *sequencedCmd) Run(ctx context.Context) error {
	gateways, err := c.dial(ctx)
	if err != nil {
		return err
	}
	filter := client.SequencedFilter{From: promise.Sequence(startAt(c.From))}
	if c.Chain != "" {
		chain, err := gateways.Chain(ctx, c.Chain)
		if err != nil {
			return err
		}
		filter.ChainID = chain.ChainID
	}
	return printStream(ctx, gateways.Sequenced(ctx, filter), func(receipt *promise.Receipt) []byte { return receipt.AppendJSON(nil) })
}

// printStream prints a line for each item of a stream, until that fails or the command is interrupted.
func printStream[T any](ctx context.Context, stream iter.Seq2[T, error], encode func(T) []byte) error {
	err := interruptibly(ctx, func() error {
		for item, err := range stream {
			if err == nil {
				_, err = os.Stdout.Write(append(encode(item), '\n'))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if ctx.Err() != nil {
		return nil // An interrupt is how this command ends.
	}
	return err
}
