package ethrpc

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

const (
	// standbyHedgeDelay is how long a read waits for one node of a chain before the other is asked too.
	standbyHedgeDelay = 250 * time.Millisecond
	// wholeBlockHedgeDelay replaces it for a read that keeps a healthy node busy for long.
	wholeBlockHedgeDelay = 3 * time.Second
	// filterNodeTimeout is how long a call about a filter waits for each of two nodes.
	filterNodeTimeout = 2 * time.Second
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
	case api.ChangesFilter[method] || method == "eth_getFilterLogs":
		return callOwnerOfFilter(ctx, urls, result, method, params...)
	case isWholeBlock:
		return c.wholeBlocks.Call(ctx, result, method, params...)
	}
	return c.reads.Call(ctx, result, method, params...)
}

// callOwnerOfFilter asks both nodes in turn, because only the one that made a filter has it. If that one is lost, the
// other's answer tells the client to make the filter again, as after a restart.
func callOwnerOfFilter(ctx context.Context, urls []string, result any, method string, params ...any) error {
	var outcome error
	wasDenied := false
	for _, url := range urls {
		attempt, cancel := context.WithTimeout(ctx, filterNodeTimeout)
		err := jsonrpc.Call(attempt, url, result, method, params...)
		cancel()
		isDenied := deniesFilter(result, err)
		if !isDenied && !jsonrpc.Inconclusive(err) {
			return err
		}
		// A node that has not answered may have run the call, which the other's refusal must not hide.
		if _, wasAnswer := errors.AsType[*jsonrpc.Error](outcome); isDenied || (!wasDenied && (outcome == nil || wasAnswer)) {
			outcome, wasDenied = err, isDenied
		}
	}
	return outcome
}

// deniesFilter reports whether a node's answer says that it has no such filter.
func deniesFilter(result any, err error) bool {
	if answer, isAnswer := errors.AsType[*jsonrpc.Error](err); isAnswer {
		return strings.HasPrefix(answer.Message, "filter not found")
	}
	encoded, isRelayed := result.(*jsonrpc.Encoded)
	return err == nil && isRelayed && string(*encoded) == "false"
}
