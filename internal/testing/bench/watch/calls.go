package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

const (
	callTimeout        = 5 * time.Second
	retryDelay         = 200 * time.Millisecond
	maxConcurrentCalls = 4
	// maxConcurrentBalances replaces it for balances. Each waits some milliseconds for an oracle's proof that it is current, which all share.
	maxConcurrentBalances = 32
)

var errNotYet = errors.New("the node does not have it yet")

// retry runs attempt at one node of the pool after another, until attempt succeeds or ctx ends. All the calls of one
// attempt go to one node, so that they see one state, and a node that is merely behind counts as failed.
func retry(ctx context.Context, pool *rpcclient.Pool, attempt func(url string) error) error {
	var lastFailure error
	succeeded := pool.Retry(ctx, rpcclient.Backoff{AfterAttempt: retryDelay}, func(url string) rpcclient.Attempt {
		if err := attempt(url); err != nil {
			lastFailure = fmt.Errorf("%s: %w", url, err)
			return rpcclient.Failed
		}
		return rpcclient.Done
	})
	if succeeded {
		return nil
	}
	return cmp.Or(lastFailure, ctx.Err())
}

// call is jsonrpc.Call with a timeout. It returns errNotYet for a null result.
func call[T any](ctx context.Context, url string, result *T, method string, params ...any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := jsonrpc.Call(ctx, url, &result, method, params...)
	if err == nil && result == nil {
		return errNotYet
	}
	return err
}

// inParallel runs jobs 0 to count-1, at most limit at a time, and starts no more after an error.
func inParallel(limit, count int, job func(i int) error) error {
	jobs, failed := errgroup.WithContext(context.Background())
	jobs.SetLimit(limit)
	for i := 0; i < count && failed.Err() == nil; i++ {
		jobs.Go(func() error { return job(i) })
	}
	return jobs.Wait()
}
