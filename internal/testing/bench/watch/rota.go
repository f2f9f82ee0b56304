package watch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

const (
	callLimit   = 5 * time.Second
	retryRest   = 200 * time.Millisecond
	callsAtOnce = 4
)

var errNotYet = errors.New("the node does not have it yet")

// A rota is nodes that hold the same things. Unlike a jsonrpc.Group, it keeps a run of calls at one node, so that
// they see one state, and moves on from a node that is merely behind.
type rota struct {
	urls []string
	turn int
}

// insist runs attempt at one node after another, until it succeeds or ctx ends.
func (r *rota) insist(ctx context.Context, attempt func(url string) error) error {
	for ; ; r.turn++ {
		url := r.urls[r.turn%len(r.urls)]
		err := attempt(url)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", url, err)
		case <-time.After(retryRest):
		}
	}
}

// call is jsonrpc.Call with a time limit, for which a null result is errNotYet.
func call[T any](ctx context.Context, url string, result *T, method string, params ...any) error {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	err := jsonrpc.Call(ctx, url, &result, method, params...)
	if err == nil && result == nil {
		return errNotYet
	}
	return err
}

// inParallel does jobs 0 to count-1, a few at a time, and starts no more after an error.
func inParallel(count int, job func(i int) error) error {
	jobs, failed := errgroup.WithContext(context.Background())
	jobs.SetLimit(callsAtOnce)
	for i := 0; i < count && failed.Err() == nil; i++ {
		jobs.Go(func() error { return job(i) })
	}
	return jobs.Wait()
}
