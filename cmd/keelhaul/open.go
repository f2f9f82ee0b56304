package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

type openPromisesCmd struct {
	Sender checkedAddress `arg:"" help:"The address that has signed the transactions."`
	JSON   bool           `help:"Print each receipt as one line of JSON."`
	nodeFlags
}

func (c *openPromisesCmd) Run(ctx context.Context) error {
	gateways, err := c.dial(ctx)
	if err != nil {
		return err
	}
	open, err := gateways.OpenPromises(ctx, common.Address(c.Sender))
	if err != nil {
		return err
	}
	if !open.Since.IsZero() {
		fmt.Fprintf(os.Stderr, "A recovery may have lost promises from before %s. None of those is in flight.\n", open.Since.UTC().Format(time.RFC3339))
	}
	var text []byte
	if !c.JSON {
		text = fmt.Appendf(text, "Promises of %s without a verdict: %d\n", common.Address(c.Sender), len(open.Receipts))
	}
	for _, r := range open.Receipts {
		if c.JSON {
			text = append(r.AppendJSON(text), '\n')
			continue
		}
		text = fmt.Appendf(text, "Promise %d, with a penalty of %s ether:\n", r.Promise.Sequence, inEther(r.Promise.Penalty.ToBig()))
		text = append(text, describeLegs(gateways.Network(), &r.Promise)...)
	}
	_, err = os.Stdout.Write(text)
	return err
}
