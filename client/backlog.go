package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/promise"
)

const (
	// maxTurns is how many polls and batches of claims are under way at once. It is well within the 100 connections
	// that a node allows one address.
	maxTurns = 32
	// maxClaimsInBatch is how many claims share a turn. A claim is answered only by the next settlement block, so one
	// at a time, a backlog would outlast its claim window. Many more would exceed what a gateway relays at once.
	maxClaimsInBatch = 8
	// limitedClaimDelay is how soon a claim is repeated after ErrRateLimited. No verdict is polled for twice as long,
	// because claims expire and verdicts do not.
	limitedClaimDelay = time.Second
)

// A backlog lets all the WaitVerdict calls of one Record take turns, so that thousands of them do not crowd out their
// own claims at a node's limits.
type backlog struct {
	// turns holds one element for each turn that is taken.
	turns chan struct{}
	// waitingClaims has no buffer. Through it, a claim that has a turn takes along some that wait for one.
	waitingClaims chan waitingClaim
	// pollsResume is the time until which the node's rate limit is left to the claims, or nil.
	pollsResume atomic.Pointer[time.Time]
}

type waitingClaim struct {
	call *rpcCall
	done chan struct{}
}

func newRecord(nodes *endpoints) *Record {
	return &Record{nodes, &backlog{turns: make(chan struct{}, maxTurns), waitingClaims: make(chan waitingClaim)}}
}

// pollInTurn is Verdict in a turn. It returns ErrRateLimited without asking if claims need the node's rate limit.
func (r *Record) pollInTurn(ctx context.Context, receipt *promise.Receipt) (Verdict, error) {
	select {
	case <-ctx.Done():
		return Verdict{}, ErrUnavailable
	case r.backlog.turns <- struct{}{}:
		defer func() { <-r.backlog.turns }()
	}
	if resume := r.backlog.pollsResume.Load(); resume != nil && time.Now().Before(*resume) {
		return Verdict{}, ErrRateLimited
	}
	return r.Verdict(ctx, receipt)
}

// claimInTurn is Claim in a turn of its own, or in another claim's. If that other claim's context ends, this one fails
// with a transient error.
func (r *Record) claimInTurn(ctx context.Context, receipt *promise.Receipt) error {
	claim := waitingClaim{&rpcCall{params: []any{receipt}, accept: decodeInto(nil)}, make(chan struct{})}
	select {
	case <-ctx.Done():
		return ErrUnavailable
	case r.backlog.waitingClaims <- claim:
	case r.backlog.turns <- struct{}{}:
		r.sendClaims(ctx, claim)
		<-r.backlog.turns
	}
	select {
	case <-ctx.Done():
		return ErrOutcomeUnknown
	case <-claim.done:
	}
	if errors.Is(claim.call.err, ErrRateLimited) {
		r.backlog.pollsResume.Store(new(time.Now().Add(2 * limitedClaimDelay)))
	}
	return claim.call.err
}

// sendClaims sends a claim, and the oldest ones that wait for a turn, as one batch.
func (r *Record) sendClaims(ctx context.Context, first waitingClaim) {
	defer close(first.done)
	calls := []*rpcCall{first.call}
	for range maxClaimsInBatch - 1 {
		select {
		case claim := <-r.backlog.waitingClaims:
			defer close(claim.done)
			calls = append(calls, claim.call)
		default:
		}
	}
	r.nodes.callAll(ctx, method{name: "keelhaul_claim", ifUnanswered: ErrOutcomeUnknown}, calls)
}
