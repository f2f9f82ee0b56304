package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/promise"
)

type claimCmd struct {
	receiptArg
	JSON    bool   `help:"Print the result as JSON: {promiseHash}."`
	Archive string `placeholder:"URL" help:"An archive oracle of your own, for an old receipt whose blocks the network's nodes have pruned. For a predecessor's receipt, name the data directory of its stopped archive."`
	nodeFlags
}

func (c *claimCmd) Run(ctx context.Context) error {
	receipt, record, err := c.open(ctx, c.nodeFlags)
	if err != nil {
		return err
	}
	switch info, notThere := os.Stat(c.Archive); {
	case c.Archive == "":
		err = record.Claim(ctx, receipt)
	case notThere == nil && info.IsDir():
		err = c.claimFromDirectory(ctx, receipt)
	default:
		err = record.ClaimWithArchive(ctx, receipt, client.NewRecord(c.Archive))
	}
	if err != nil {
		return err
	}
	p := &receipt.Promise
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(map[string]any{"promiseHash": p.Hash()})
	}
	fmt.Printf("Promise %d, %s, is in the record.\n", p.Sequence, p.Hash())
	// The claim has succeeded whatever this read gives, and a settlement member may be all that answers.
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	verdict, _ := record.Verdict(ctx, receipt)
	fmt.Println(afterClaim(receipt, verdict, c.mayBeInherited(ctx, receipt, verdict)))
	return nil
}

// afterClaim says what is left to happen to a promise that is in the record. v may be out of date, or zero.
func afterClaim(receipt *promise.Receipt, v client.Verdict, mayBeInherited bool) string {
	if v.Status == client.Honored || v.Status == client.Broken {
		return explain(receipt, v, mayBeInherited)
	}
	return "There is nothing more to do; keelhaul verdict --wait shows its verdict. Only if the operator had hidden it " +
		"is no escrow reserved for it, so that its penalty may become a debt."
}
