package gateway

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/gateway/unrecorded"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

// keepReceipts keeps the promises among some results, whose replies must wait for the write.
func (g *gateway) keepReceipts(results []pipeline.Result) unrecorded.Write {
	var answers []unrecorded.Answer
	for i := range results {
		r := &results[i]
		o := &r.Outcome
		if r.Tag.Terms.Kind != protocol.KindPromise || len(o.Statement) == 0 || int(o.Batch) >= len(r.Batches) {
			continue
		}
		if answers == nil {
			answers = make([]unrecorded.Answer, 0, len(results)-i)
		}
		answers = append(answers, unrecorded.Answer{Sequence: o.Sequence(), Statement: o.Statement, Proof: o.Proof, Batch: &r.Batches[o.Batch]})
	}
	return g.unrecorded.Keep(answers)
}

// startClaiming saves the receipts, and claims those that an override may have lost. stop waits until the last ones are saved.
func (g *gateway) startClaiming(ctx context.Context) (stop func()) {
	settlement := newRelay(g.node.Net, config.Settlement)
	return g.unrecorded.Start(ctx, g.node.Logger, func(ctx context.Context, a *unrecorded.Answer) error {
		var receipt promise.Receipt
		outcome := protocol.Outcome{Number: uint64(a.Sequence), Statement: a.Statement, Proof: a.Proof}
		if err := new(outcomeReader).readReceipt(&receipt, &outcome, a.Batch); err != nil {
			return refusal.InvalidReceipt.Because("the sequencer's answer could not be read")
		}
		ctx, cancel := context.WithTimeout(ctx, relayTimeout)
		defer cancel()
		return settlement.act(ctx, nil, "keelhaul_claim", &receipt)
	})
}
