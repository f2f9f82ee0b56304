package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// This file lets the claims and the polls of one Record take turns, so that thousands of them stay within a node's
// limits. Claims and polls have a lane each, and neither waits for the other.

const (
	// pollTurns and claimTurns are how many polls, and how many batches of claims, are under way at once. Polls count
	// among the readTurns, and leave the rest to other callers.
	pollTurns, claimTurns = 16, 8
	// maxClaimsInBatch is how many claims share a turn. A claim is answered only by the next settlement block, so one
	// at a time, a backlog would outlast its claim window. Many more would exceed what a gateway relays at once.
	maxClaimsInBatch = 32
	// pollPause and claimPause are how long a lane stops after a node was too busy for it. Claims expire and verdicts
	// do not, so claims come back sooner, and get most of a rate limit.
	pollPause, claimPause = time.Second, 250 * time.Millisecond
)

// A lane limits the calls of one kind.
type lane struct {
	// turns holds one element for each turn that is taken.
	turns chan struct{}
	pause time.Duration
	// resume is when the latest pause ends, or nil.
	resume atomic.Pointer[time.Time]
}

func newLane(turns int, pause time.Duration) *lane {
	return &lane{turns: make(chan struct{}, turns), pause: pause}
}

// pauseIfBusy begins a pause if a call of the lane was refused because of the node's load.
func (l *lane) pauseIfBusy(err error) {
	if isBusy(err) {
		l.resume.Store(new(time.Now().Add(l.pause)))
	}
}

// waitOutPause returns when the latest pause is over, or ctx has ended.
func (l *lane) waitOutPause(ctx context.Context) {
	if resume := l.resume.Load(); resume != nil {
		rpcclient.Sleep(ctx, time.Until(*resume))
	}
}

// pollInTurn is Verdict in a turn of the polls' lane. A feed's verdict ends the wait for a turn, but not a call that is
// under way, because that would close its connection.
func (r *Record) pollInTurn(ctx context.Context, w *wait, receipt *promise.Receipt) (Verdict, error) {
	select {
	case <-w.untilJudged.Done():
		return Verdict{}, ErrUnavailable
	case r.polls.turns <- struct{}{}:
		defer func() { <-r.polls.turns }()
	}
	r.polls.waitOutPause(ctx)
	v, err := r.Verdict(ctx, receipt)
	r.polls.pauseIfBusy(err)
	return v, err
}

type waitingClaim struct {
	call *rpcCall
	done chan struct{}
}

// Claim submits a receipt to settlement, so that its promise is judged even if the operator has not published it. Claim
// returns once the promise is in the record. Up to 256 claims are under way at once, and the others wait for them.
func (r *Record) Claim(ctx context.Context, receipt *promise.Receipt) error {
	claim := waitingClaim{&rpcCall{params: []any{receipt}, accept: decodeInto(nil)}, make(chan struct{})}
	select {
	case <-ctx.Done():
		return fmt.Errorf("%w: gave up on keelhaul_claim (%w)", ErrUnavailable, ctx.Err())
	case r.waitingClaims <- claim:
	case r.claims.turns <- struct{}{}:
		// Other claims may share the turn, so it must not end with this one's context.
		go r.sendClaims(context.WithoutCancel(ctx), claim)
	}
	select {
	case <-ctx.Done():
		return fmt.Errorf("%w: gave up on keelhaul_claim (%w)", ErrOutcomeUnknown, ctx.Err())
	case <-claim.done:
		return claim.call.err
	}
}

// sendClaims sends a claim that has a turn, and the oldest ones that wait for one, as one batch. It then ends the turn.
func (r *Record) sendClaims(ctx context.Context, first waitingClaim) {
	defer func() { <-r.claims.turns }()
	defer close(first.done)
	r.claims.waitOutPause(ctx)
	calls := []*rpcCall{first.call}
	for range maxClaimsInBatch - 1 {
		select {
		case claim := <-r.waitingClaims:
			defer close(claim.done)
			calls = append(calls, claim.call)
		default:
		}
	}
	r.nodes.callAll(ctx, method{name: "keelhaul_claim", ifUnanswered: ErrOutcomeUnknown}, calls)
	for _, call := range calls {
		r.claims.pauseIfBusy(call.err)
	}
}
