package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/promise"
)

type claimCmd struct {
	receiptArg
	JSON    bool     `help:"Print the result as JSON: {promiseHash}."`
	Archive []string `placeholder:"URL" sep:"none" help:"An archive oracle of your own, for an old receipt whose blocks the network's nodes have pruned. For a predecessor's receipt, name the data directory of its stopped archive; if that has missed later blocks, repeat the flag with a member's."`
	nodeFlags
}

func (c *claimCmd) Run(ctx context.Context) error {
	receipt, record, err := c.open(ctx, c.nodeFlags)
	if err != nil {
		return err
	}
	switch archives := slices.DeleteFunc(c.Archive, func(name string) bool { return name == "" }); {
	case len(archives) == 0:
		err = record.Claim(ctx, receipt)
	case len(archives) == 1 && !isDirectory(archives[0]):
		err = record.ClaimWithArchive(ctx, receipt, client.NewRecord(archives[0]))
	default:
		err = c.claimFromDirectories(ctx, receipt, archives)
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
