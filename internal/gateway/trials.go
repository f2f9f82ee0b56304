package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/gateway/resolver"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

// trialTimeout is how long a chain may take for one trial of a request with mustSucceed. Package pipeline says when to try one.
const trialTimeout = 1500 * time.Millisecond

func readDemand(v *fastjson.Value, r *protocol.Request) error {
	switch {
	case v.Type() == fastjson.TypeTrue:
		r.Demand = protocol.MustSucceed
	case string(v.GetStringBytes()) == "exact":
		r.Demand = protocol.MustSucceedExactly
	}
	return malformedUnless(r.Demand != protocol.MayRevert || v.Type() == fastjson.TypeFalse, `mustSucceed is true, false or "exact"`)
}

// Try implements pipeline.Host.
func (g *gateway) Try(ctx context.Context, r *pipeline.Request, plan pipeline.TrialPlan) (*protocol.Trial, error) {
	chains, client := plan.Chains, ratelimit.Of(ctx)
	if !client.Charge(len(chains)) { // The request has been accepted, so only its client's next messages pay for that.
		client.Overdraw(len(chains))
	}
	task := client.NewTask() // The call's own may be serving the other calls of its batch.
	defer task.End()
	ctx = fairqueue.With(ctx, task)
	tried, failures := make([]protocol.TriedChain, len(chains)), make([]error, len(chains))
	for i := range failures {
		failures[i] = refusal.Unavailable.Because("there was no time to try the legs")
	}
	resolver.InParallel(ctx, len(chains), func(ctx context.Context, i int) {
		tried[i], failures[i] = g.tryOn(ctx, r.Terms, chains[i], plan.Blocks[chains[i]], plan.IsRetry)
	})
	if i := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, refusal.WouldRevert) }); i >= 0 {
		return &protocol.Trial{HasFailed: true}, failures[i]
	}
	if err := cmp.Or(failures...); err != nil {
		return &protocol.Trial{HasFailed: true}, err
	}
	return &protocol.Trial{Chains: tried}, nil
}

// tryOn runs a request's legs on one chain, in the block that they will probably get, which is at least the given one. A success needs
// no word from the leader, since the book checks it. A failure counts only on a state that has every leg which is promised by now.
// With asksLeader, only such a state is tried.
func (g *gateway) tryOn(
	ctx context.Context, r *protocol.Request, chain int, block promise.BlockNumber, asksLeader bool,
) (protocol.TriedChain, error) {
	if slots := g.pipeline.Heard().Slots; chain < len(slots) {
		block = max(block, slots[chain].OpenBlock)
	}
	left := trialTimeout // A wait for the leader does not count, so a failover fails no trial.
	tryAfter := func(after protocol.Cursor) (protocol.TriedChain, error) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(ctx, left)
		defer cancel()
		defer func() { left -= time.Since(began) }()
		return g.tryAfter(ctx, r, chain, after, block)
	}
	var tried protocol.TriedChain
	var failure error
	if !asksLeader {
		if tried, failure = tryAfter(protocol.Cursor{}); failure == nil || left <= 0 {
			return tried, failure
		}
	}
	promised, err := g.CommitCursor(ctx, chain)
	if err != nil || tried.ChainID != 0 && tried.After.Compare(promised) >= 0 {
		return tried, cmp.Or(err, failure)
	}
	return tryAfter(promised)
}

// tryAfter runs a request's legs on one chain, on a state that has the legs before a cursor. The result is zero unless all have run.
func (g *gateway) tryAfter(
	ctx context.Context, r *protocol.Request, chain int, after protocol.Cursor, block promise.BlockNumber,
) (protocol.TriedChain, error) {
	rules := &g.node.Net.Current().Chains[chain]
	var legs []int
	var txs []hexutil.Bytes
	for i := range r.Txs {
		if r.Txs[i].ChainID == rules.ChainID {
			legs, txs = append(legs, i), append(txs, r.Txs[i].Raw)
		}
	}
	bundle, err := g.wallets.TryLegs(ctx, chain, after, block, txs)
	if err != nil {
		return protocol.TriedChain{}, err
	}
	tried := protocol.TriedChain{ChainID: rules.ChainID, Block: promise.BlockNumber(bundle.BlockNumber)}
	tried.After = protocol.Cursor{Block: promise.BlockNumber(bundle.StateBlockNumber), Next: promise.Position(*bundle.StateLegs)}
	tried.Contracts = bundle.LoggedBy[:min(len(bundle.LoggedBy), protocol.MaxTriedContracts)]
	for i, tx := range bundle.Results {
		if tx.Error != "" {
			const maxRevertBytes = api.MaxResultBytes / 2
			return tried, &refusal.Error{
				Reason: refusal.WouldRevert, Detail: fmt.Sprintf("txs[%d] fails on %s with %.500q", legs[i], rules.Name, tx.Error),
				Leg: legs[i], RevertData: hexutil.Encode(tx.RevertData[:min(len(tx.RevertData), maxRevertBytes)]),
			}
		}
	}
	return tried, nil
}
