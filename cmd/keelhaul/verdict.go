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

type verdictCmd struct {
	receiptArg
	Wait bool `help:"Wait until the promise is honored or broken, and claim the promise if it is not in the record."`
	JSON bool `help:"Print the result as JSON: {status, paid, missedLegs, settlementBlock}, with paid as a decimal string."`
	nodeFlags
}

func (c *verdictCmd) Run(ctx context.Context) error {
	receipt, record, err := c.open(ctx, c.nodeFlags)
	if err != nil {
		return err
	}
	getVerdict := record.Verdict
	if c.Wait {
		getVerdict = record.WaitVerdict
	}
	v, err := getVerdict(ctx, receipt)
	if err != nil {
		return err
	}
	if !c.JSON {
		fmt.Println(explain(receipt, v, c.mayBeInherited(ctx, receipt, v)))
		return nil
	}
	result := map[string]any{
		"status":          v.Status,
		"paid":            v.Paid.String(),
		"missedLegs":      append([]int{}, v.MissedLegs...),
		"settlementBlock": nil,
	}
	if v.SettlementBlock > 0 {
		result["settlementBlock"] = v.SettlementBlock
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

// mayBeInherited is true of a broken promise, unless a gateway shows that no predecessor has signed it.
func (f nodeFlags) mayBeInherited(ctx context.Context, receipt *promise.Receipt, v client.Verdict) bool {
	if v.Status != client.Broken {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	urls, _ := f.urls() // open has reported any error.
	gateways, err := client.Dial(ctx, urls...)
	return err != nil || gateways.Network().PredecessorOf(receipt) != nil
}

// explain returns a sentence that describes the verdict on a receipt's promise. A predecessor's deadline counts other blocks.
func explain(receipt *promise.Receipt, v client.Verdict, mayBeInherited bool) string {
	p := &receipt.Promise
	switch v.Status {
	case client.Honored:
		return fmt.Sprintf("Promise %d is honored: every leg landed in its place. It was judged in settlement block %d.", p.Sequence, v.SettlementBlock)
	case client.Broken:
		text := fmt.Sprintf("Promise %d is broken: legs %v missed, and %s was paid %s ether in settlement block %d.",
			p.Sequence, v.MissedLegs, p.Beneficiary, inEther(v.Paid), v.SettlementBlock)
		if v.SettlementBlock >= p.Deadline || mayBeInherited {
			text += " Their blocks may only have been late, so those legs may still land when their chain is back." +
				" Look up each leg's txHash once its block is final, before you pay anew."
		}
		return text
	case client.Pending:
		return fmt.Sprintf("Promise %d is pending: it is in the record, and will be judged by settlement block %d.",
			p.Sequence, p.Deadline)
	}
	return fmt.Sprintf("Promise %d is unknown: it is not in the record yet. If that lasts for seconds, run keelhaul claim.", p.Sequence)
}
