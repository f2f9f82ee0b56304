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
	receipt, record, err := c.open(c.nodeFlags)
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
	fmt.Printf("Promise %d, %s, is in the record. If it breaks, it is paid with nothing more to do.\n", p.Sequence,
		p.Hash())
	return nil
}
