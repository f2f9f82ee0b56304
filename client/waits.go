package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// A gateway says nothing while a request waits in the sequencers' book. An attempt that is given up leaves a copy whose
// fate is unknown, and no later refusal can be believed. So the client first asks whether the request waits.

const (
	// waitCheckAfter leaves the question some time before attemptTimeout ends.
	waitCheckAfter = attemptTimeout - 600*time.Millisecond
	// waitCheckTurns is how many such questions are under way at once.
	waitCheckTurns = 2
)

// waitCheckKey finds the waitCheck of an attempt in its context.
type waitCheckKey struct{}

// A waitCheck reports whether one of an attempt's requests waits in the book.
type waitCheck func(context.Context) bool

// waitCheck asks for the requests' receipts. That of a waiting request is unavailable at once, whereas a gateway that
// reaches no leader takes longer than the attempt has left.
func (e *endpoints) waitCheck(node string, calls []*rpcCall) waitCheck {
	ids := make([][]any, len(calls))
	for i, c := range calls {
		ids[i] = []any{c.request.id()}
	}
	return func(ctx context.Context) bool {
		turn := e.newTurn(method{limits: []limit{{"waits", waitCheckTurns}}})
		turn.take(ctx)
		defer turn.leave()
		answers, _ := rpcclient.Transport(rpcclient.Direct).Batch(ctx, node, "keelhaul_getReceipt", ids)
		return slices.ContainsFunc(answers, func(a rpcclient.Answer) bool {
			return a.Error != nil && errors.Is(publicError(a.Error), ErrUnavailable)
		})
	}
}

// deferWhileWaiting puts off the timer that ends the attempt of ctx while its requests wait, until stop is called.
func deferWhileWaiting(ctx context.Context, silence *time.Timer) (stop func()) {
	waits, mayWait := ctx.Value(waitCheckKey{}).(waitCheck)
	if !mayWait {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	first := time.AfterFunc(waitCheckAfter, func() {
		for ; waits(ctx); rpcclient.Sleep(ctx, waitCheckAfter) {
			silence.Reset(attemptTimeout)
		}
	})
	return func() {
		first.Stop()
		cancel()
	}
}
