package ethrpc

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

const (
	// standbyHedgeDelay is how long a read waits for one node of a chain before the other is asked too.
	standbyHedgeDelay = 250 * time.Millisecond
	// wholeBlockHedgeDelay replaces it for a read that keeps a healthy node busy for long.
	wholeBlockHedgeDelay = 3 * time.Second
)

// chainNodes calls a chain's node, or whichever of its two nodes answers.
type chainNodes struct {
	urls               func() []string
	reads, wholeBlocks *jsonrpc.HedgedCaller
}

func newChainNodes(urls func() []string) *chainNodes {
	return &chainNodes{urls, jsonrpc.NewHedgedCaller(standbyHedgeDelay, urls), jsonrpc.NewHedgedCaller(wholeBlockHedgeDelay, urls)}
}

func (c *chainNodes) call(ctx context.Context, isWholeBlock bool, result any, method string, params ...any) error {
	switch urls := c.urls(); {
	case len(urls) == 1:
		return jsonrpc.Call(ctx, urls[0], result, method, params...)
	case isWholeBlock:
		return c.wholeBlocks.Call(ctx, result, method, params...)
	}
	return c.reads.Call(ctx, result, method, params...)
}

// A nodeAnswer is the outcome of a call at one node.
type nodeAnswer struct {
	result json.RawMessage
	err    error
}

// callEach calls all nodes at once, and yields the outcomes as they come.
func (c *chainNodes) callEach(ctx context.Context, method string, params ...any) iter.Seq[nodeAnswer] {
	urls := c.urls()
	answers := make(chan nodeAnswer, len(urls))
	for _, url := range urls {
		go func() {
			task := fairqueue.Of(ctx).Fork()
			defer task.End()
			var a nodeAnswer
			a.err = jsonrpc.Call(fairqueue.With(ctx, task), url, &a.result, method, params...)
			answers <- a
		}()
	}
	return func(yield func(nodeAnswer) bool) {
		for range urls {
			var a nodeAnswer
			fairqueue.Wait(ctx, func() { a = <-answers })
			if !yield(a) {
				return
			}
		}
	}
}

// isStopped reports whether a call has failed because no process listens at the node's address.
func isStopped(err error) bool { return errors.Is(err, syscall.ECONNREFUSED) }
