package settlement

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/query"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/promise"
)

// blocksPerForward is how many blocks pass before an action is forwarded again. A forwarded action is in the next block
// or the one after it, or else it was lost.
const blocksPerForward = 2

// SubmitTimeout returns how long a member waits for an action to take effect. That allows for two elections and three
// blocks.
func SubmitTimeout(g *genesis.Genesis) time.Duration {
	return 5*time.Second + 3*max(time.Duration(g.SettlementBlockMs)*time.Millisecond, time.Second)
}

// An actionAPI accepts claims, conflicts, payouts and operator transactions from anyone. Every member has one.
type actionAPI struct {
	store   *verdictstore.Store
	queries *query.Service
	// keepers are asked for the excerpts of blocks that this member lacks.
	keepers query.Caller
	timeout time.Duration // see SubmitTimeout
	// forward passes an action to the leader. The action may be lost on the way.
	forward func(context.Context, *protocol.ForwardedAction)
}

func (api *actionAPI) methods() jsonrpc.Methods {
	return jsonrpc.Methods{
		"keelhaul_claim":          api.claim,
		"keelhaul_reportConflict": api.reportConflict,
		"keelhaul_reportSplit":    api.reportSplit,
		"keelhaul_move":           api.operatorTx,
		"keelhaul_payout":         api.payout,
	}
}

func (api *actionAPI) claim(ctx context.Context, p jsonrpc.Params) (any, error) {
	var receipt promise.Receipt
	var excerpts *[]record.Excerpt
	if err := p.Bind(&receipt, &excerpts); err != nil {
		return nil, err
	}
	if err := api.submit(ctx, withExcerpts(&record.Action{Claim: &receipt}, excerpts)); err != nil {
		return nil, err
	}
	return receipt.Promise.Hash(), nil
}

func (api *actionAPI) reportConflict(ctx context.Context, p jsonrpc.Params) (any, error) {
	var conflict record.Conflict
	if err := p.Bind(&conflict.A, &conflict.B, &conflict.Reporter); err != nil {
		return nil, err
	}
	return true, api.submit(ctx, &record.Action{Conflict: &conflict})
}

func (api *actionAPI) reportSplit(ctx context.Context, p jsonrpc.Params) (any, error) {
	var split record.Split
	var excerpts *[]record.Excerpt
	if err := p.Bind(&split, &excerpts); err != nil {
		return nil, err
	}
	if len(split.OtherTx) > ethtx.MaxBytes {
		return nil, refusal.TooLarge.Because("otherTx has %d bytes", len(split.OtherTx))
	}
	return true, api.submit(ctx, withExcerpts(&record.Action{Split: &split}, excerpts))
}

// withExcerpts adds the excerpts that a caller has brought from an archive of its own, if any.
func withExcerpts(action *record.Action, excerpts *[]record.Excerpt) *record.Action {
	if excerpts != nil && len(*excerpts) > 0 {
		action.Excerpts = *excerpts
	}
	return action
}

func (api *actionAPI) operatorTx(ctx context.Context, p jsonrpc.Params) (any, error) {
	var encoded hexutil.Bytes
	if err := p.Bind(&encoded); err != nil {
		return nil, err
	}
	action, err := record.DecodeAction(encoded)
	if err != nil {
		return nil, err
	}
	if action.OperatorTx == nil {
		return nil, refusal.Malformed.Because("this action is not an operator transaction")
	}
	head := api.store.Head()
	if err := checkTool(head.Rules, head.Release, action.OperatorTx); err != nil {
		return nil, err
	}
	return true, api.submit(ctx, action)
}

// payout answers keelhaul_payout. A payout that another call has put in the record is refused, unless the caller says that
// it may have sent this one before. Calls with one tag count as one call.
func (api *actionAPI) payout(ctx context.Context, p jsonrpc.Params) (any, error) {
	var order promise.Payout
	var mayRepeat *bool
	var tag *hexutil.Uint64
	if err := p.Bind(&order, &mayRepeat, &tag); err != nil {
		return nil, err
	}
	action := &record.Action{Payout: &order}
	isFirst := mayRepeat == nil || !*mayRepeat
	if isFirst {
		if err := api.queries.RefuseIfRecorded(ctx, &order); err != nil {
			return nil, err
		}
	}
	if tag != nil {
		action.Tag = uint64(*tag)
	} else if isFirst && api.store.Head().Release >= genesis.Release5 {
		action.Tag = record.NewTag()
	}
	err := api.submit(ctx, action)
	if errors.Is(err, refusal.NonceTooLow) && !isFirst {
		err = cmp.Or(api.queries.RefuseIfForgotten(&order), err)
	}
	return order.Hash(), err
}

// submit returns once this member's state shows the action as done. An action that is done already, or would have no
// effect, is never written. The port's memory allowance bounds the calls that wait here, fairly among clients.
//
// A copy that has been forwarded cannot be called back. From then on, a refusal whose cause may pass is no answer.
func (api *actionAPI) submit(ctx context.Context, action *record.Action) error {
	ctx, cancel := context.WithTimeout(ctx, api.timeout)
	defer cancel()
	firstForward := 0
	if api.mayBeRecordedSoon(action) {
		firstForward = 1
	}
	isForwarded := false
	for round := 0; ; round++ {
		head := api.store.Head()
		done, err := api.queries.CheckWithExcerpts(ctx, action, api.keepers)
		switch {
		case err == nil && done:
			return nil
		case err != nil && (!isForwarded || action.IsRuledOutBy(err)):
			return err
		case errors.Is(err, refusal.Unavailable):
			return refusal.OutcomeUnknown // Another member may know more.
		case err == nil && round%blocksPerForward == firstForward:
			api.forward(ctx, &protocol.ForwardedAction{Action: action.Encode(), Client: ratelimit.Of(ctx).ID()})
			isForwarded = true
		}
		fairqueue.Wait(ctx, func() {
			select {
			case <-head.Superseded:
			case <-ctx.Done():
			}
		})
		if ctx.Err() != nil && err != nil {
			return refusal.OutcomeUnknown.Because("settlement has not recorded it yet, and still may once this has passed (%v)", err)
		} else if ctx.Err() != nil {
			return refusal.OutcomeUnknown.Because("settlement has not recorded it yet")
		}
	}
}

// mayBeRecordedSoon reports whether an action claims a promise that the next block will probably record anyway. Such a
// claim waits for that block, or anyone could fill the record with claims of fresh receipts. A claim whose deadline has
// come does not wait, so none misses its claim window by waiting.
func (api *actionAPI) mayBeRecordedSoon(action *record.Action) bool {
	if action.Claim == nil {
		return false
	}
	head, claimed := api.store.Head(), &action.Claim.Promise
	return claimed.Sequence > head.Recorded && head.Height+blocksPerForward < claimed.Deadline
}
