package ethrpc

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// A node forgets its filters when it restarts, so each gateway gives it its copies again. The gateway notices a restart by
// the loss of its marker. That is a removed filter under the gateway's holder, whose version is the time of its making.

const (
	// markerInterval is the pause between two looks at a marker.
	markerInterval = 500 * time.Millisecond
	// restoreTime is how long the other gateways get for their copies, before a filter is denied.
	restoreTime = markerInterval + copyTimeout
	// These bound the copies that are on their way to one node.
	maxRestoreBatches, filtersPerBatch = 4, 128
)

// restoreFilters gives each node that restarts the gateway's filters, until ctx ends.
func (e *endpoint) restoreFilters(ctx context.Context) {
	for ; ctx.Err() == nil; rpcclient.Sleep(ctx, markerInterval) {
		var nodes sync.WaitGroup
		for _, url := range e.nodes.urls() {
			nodes.Go(func() { _ = e.restoreFiltersAt(ctx, url) }) // After a failure the marker is still missing.
		}
		nodes.Wait()
	}
}

func (e *endpoint) restoreFiltersAt(ctx context.Context, url string) error {
	merge := func(result any, id string, f *api.Filter) error {
		ctx, cancel := context.WithTimeout(ctx, copyTimeout)
		defer cancel()
		return jsonrpc.Call(ctx, url, result, "keelhaul_mergeFilter", id, f)
	}
	var marker *api.Filter
	if err := merge(&marker, e.holder, nil); err != nil || marker != nil {
		return err
	}
	// The filters in use go first, since another gateway may be asked for them. They also go last, since a full table drops
	// those that it got first.
	filters := e.filters.All()
	for range 2 {
		if err := sendFilters(ctx, url, filters); err != nil {
			return err
		}
		slices.Reverse(filters)
	}
	return merge(nil, e.holder, &api.Filter{Removed: true, Version: uint64(time.Now().UnixMilli())})
}

func sendFilters(ctx context.Context, url string, filters []api.KeptFilter) error {
	calls, untilFailure := errgroup.WithContext(ctx)
	calls.SetLimit(maxRestoreBatches)
	for batch := range slices.Chunk(filters, filtersPerBatch) {
		calls.Go(func() error {
			var params [][]any
			for _, f := range batch {
				f.IsRestored = true
				params = append(params, []any{f.ID, f.Filter})
			}
			ctx, cancel := context.WithTimeout(untilFailure, copyTimeout)
			defer cancel()
			return jsonrpc.CallEach(ctx, url, "keelhaul_mergeFilter", params)
		})
	}
	return calls.Wait()
}

// awaitRestore waits for the other gateways' copies if a node may have just restarted, and reports whether it has waited.
func (e *endpoint) awaitRestore(ctx context.Context) bool {
	var wait time.Duration
	e.mergeAtNodes(ctx, copyTimeout, e.holder, nil, func(a nodeAnswer) time.Duration {
		marker := api.Filter{Version: uint64(time.Now().UnixMilli())}
		if a.err == nil && json.Unmarshal(a.result, &marker) == nil {
			wait = max(wait, restoreTime-max(0, time.Since(time.UnixMilli(int64(marker.Version)))))
		}
		return copyTimeout
	})
	if wait > 0 {
		defer ratelimit.Of(ctx).BeginLongWait(0)()
		fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, wait) })
	}
	return wait > 0
}
