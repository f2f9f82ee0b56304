package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
)

type claimCmd struct {
	receiptArg
	JSON bool `help:"Print the result as JSON: {promiseHash}."`
	nodeFlags
}

func (c *claimCmd) Run(ctx context.Context) error {
	receipt, record, err := c.open(ctx, c.nodeFlags)
	if err != nil {
		return err
	}
	if err := record.Claim(ctx, receipt); err != nil {
		return err
	}
	p := &receipt.Promise
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(map[string]any{"promiseHash": p.Hash()})
	}
	fmt.Printf("Promise %d, %s, is in the record, and will be judged with nothing more to do.\n", p.Sequence, p.Hash())
	fmt.Println("If the operator had hidden it, no escrow is reserved for it, so its penalty may become a debt.")
	return nil
}
