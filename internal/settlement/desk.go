package settlement

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/verdictstore"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	submitTimeout = 8 * time.Second // two elections and a few blocks
	// An offer is in the next block or the one after. If it is in neither, it was lost.
	blocksPerOffer = 2
)

// A desk takes claims, proofs and moves from anyone, on any member.
type desk struct {
	follower *verdictstore.Store
	offer    func(context.Context, *protocol.ForwardedAction) // passes it to the leader, or loses it
}

func (d *desk) methods() jsonrpc.Methods {
	return jsonrpc.Methods{"keelhaul_claim": d.claim, "keelhaul_reportConflict": d.reportConflict, "keelhaul_move": d.move}
}

func (d *desk) claim(ctx context.Context, p jsonrpc.Params) (any, error) {
	var receipt promise.Receipt
	if err := p.Bind(&receipt); err != nil {
		return nil, err
	}
	if err := d.submit(ctx, &record.Action{Claim: &receipt}); err != nil {
		return nil, err
	}
	return receipt.Promise.Hash(), nil
}

func (d *desk) reportConflict(ctx context.Context, p jsonrpc.Params) (any, error) {
	var proof record.Conflict
	if err := p.Bind(&proof.A, &proof.B, &proof.Reporter); err != nil {
		return nil, err
	}
	return true, d.submit(ctx, &record.Action{Conflict: &proof})
}

func (d *desk) move(ctx context.Context, p jsonrpc.Params) (any, error) {
	var encoded hexutil.Bytes
	if err := p.Bind(&encoded); err != nil {
		return nil, err
	}
	action, err := record.DecodeAction(encoded)
	if err != nil {
		return nil, err
	}
	if action.OperatorTx == nil {
		return nil, refusal.Malformed.Because("this action is not a move")
	}
	return true, d.submit(ctx, action)
}

// submit returns once this member's fold shows the action as done. One that is done already, or would have no
// effect, is never written. The memory allowance bounds the calls that wait here, fairly among clients.
func (d *desk) submit(ctx context.Context, action *record.Action) error {
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	firstOffer := 0
	if d.mayBeOnItsWay(action) {
		firstOffer = 1
	}
	for round := 0; ; round++ {
		head := d.follower.Head()
		done, err := d.follower.Check(action)
		if round > 0 && errors.Is(err, refusal.Unavailable) {
			return refusal.OutcomeUnknown
		}
		if done || err != nil {
			return err
		}
		if round%blocksPerOffer == firstOffer {
			d.offer(ctx, &protocol.ForwardedAction{Action: action.Encode()})
		}
		fairqueue.Wait(ctx, func() {
			select {
			case <-head.Superseded:
			case <-ctx.Done():
			}
		})
		if ctx.Err() != nil {
			return refusal.OutcomeUnknown.Because("settlement has not recorded it yet")
		}
	}
}

// mayBeOnItsWay reports whether an action claims a promise that the next block will probably record anyway. Such a
// claim waits for that block, or anyone could fill the record with claims of fresh receipts. A claim whose deadline
// has come does not wait, so none misses its window by waiting.
func (d *desk) mayBeOnItsWay(action *record.Action) bool {
	if action.Claim == nil {
		return false
	}
	head, claimed := d.follower.Head(), &action.Claim.Promise
	return claimed.Sequence > head.Recorded && head.Height+blocksPerOffer < claimed.Deadline
}
