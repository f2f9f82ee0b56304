package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

const (
	// attemptTimeout is how long one node has to answer before the call goes to the next node.
	attemptTimeout = 2 * time.Second
	// callTimeout is how long a call is retried in all.
	callTimeout = 10 * time.Second
	// roundBackoff is the pause each time that every node has failed once more.
	roundBackoff = 100 * time.Millisecond
)

// endpoints are the nodes that a client may call. The endpoint pool chooses the node for each attempt. This type
// decides which calls to send again, and which error a call ends in.
type endpoints struct {
	pool *rpcclient.Pool
	// given holds the URLs that the user gave.
	given []string
	// all holds the given URLs, followed by those of the gateways that the network lists.
	all atomic.Pointer[[]string]
}

func newEndpoints(urls []string) *endpoints {
	e := &endpoints{given: slices.Clone(urls)}
	e.all.Store(&e.given)
	e.pool = rpcclient.NewPool(e.urls)
	return e
}

func (e *endpoints) urls() []string { return *e.all.Load() }

// setListed replaces the gateways that are tried after the given URLs. The listed gateways get the API key of the
// first given URL. If that URL uses TLS, then a listed gateway that does not is left out.
func (e *endpoints) setListed(listed []string) {
	first, err := url.Parse(e.given[0])
	if err != nil {
		return
	}
	all := slices.Clone(e.given)
	for _, text := range listed {
		gateway, err := url.Parse(text)
		if err != nil {
			continue
		}
		isSecureEnough := gateway.Scheme == "https" || gateway.Scheme == first.Scheme
		isGiven := slices.ContainsFunc(e.given, func(given string) bool { return hostOf(given) == gateway.Host })
		if isSecureEnough && !isGiven {
			gateway.RawQuery = first.RawQuery
			all = append(all, gateway.String())
		}
	}
	e.all.Store(&all)
}

func hostOf(text string) string {
	parsed, err := url.Parse(text)
	if err != nil {
		return ""
	}
	return parsed.Host
}

// A method describes what the calls of one JSON-RPC batch have in common.
type method struct {
	// path is appended to the node's URL.
	path string
	name string
	// ifUnanswered is the error that a call ends in if an attempt may have arrived and no attempt was answered.
	ifUnanswered Reason
}

// An rpcCall is one JSON-RPC call, with the outcome of its latest attempt.
type rpcCall struct {
	params []any
	result any // points to the variable that receives the result, or is nil
	err    error
	// mayHaveRun is set once an attempt has ended without telling whether the call took effect.
	mayHaveRun bool
}

// read calls a method that changes nothing, so that its outcome is never unknown.
func (e *endpoints) read(ctx context.Context, result any, name string, params ...any) error {
	return e.call(ctx, method{name: name, ifUnanswered: ErrUnavailable}, result, params...)
}

// write calls a method that may have taken effect even if the call fails.
func (e *endpoints) write(ctx context.Context, result any, name string, params ...any) error {
	return e.call(ctx, method{name: name, ifUnanswered: ErrOutcomeUnknown}, result, params...)
}

func (e *endpoints) call(ctx context.Context, m method, result any, params ...any) error {
	c := &rpcCall{params: params, result: result}
	e.callAll(ctx, m, []*rpcCall{c})
	return c.err
}

// callAll tries one node after another until each call has a result or a conclusive error, or callTimeout has passed.
func (e *endpoints) callAll(ctx context.Context, m method, pending []*rpcCall) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	e.pool.Retry(ctx, rpcclient.Backoff{AfterRound: roundBackoff}, func(node string) (done bool) {
		m.attempt(ctx, node, pending)
		pending = m.toSendAgain(pending)
		return len(pending) == 0
	})
	for _, c := range pending {
		reason := ErrUnavailable
		if c.mayHaveRun {
			reason = m.ifUnanswered
		}
		// The last error is quoted and not wrapped, so that errors.Is finds only one Reason.
		lastError := "no attempt"
		if c.err != nil {
			lastError = c.err.Error()
		}
		c.err = fmt.Errorf("%w: gave up on %s (%w) after: %s", reason, m.name, ctx.Err(), lastError)
	}
}

// toSendAgain returns the calls whose latest attempt was not conclusive, in their order.
func (m method) toSendAgain(calls []*rpcCall) (again []*rpcCall) {
	for _, c := range calls {
		_, answered := errors.AsType[*Error](c.err)
		switch {
		case c.err == nil:
			continue
		case neverSent(c.err), errors.Is(c.err, ErrUnavailable):
			// This attempt has certainly had no effect.
		case !answered, errors.Is(c.err, ErrOutcomeUnknown):
			c.mayHaveRun = true
		case c.mayHaveRun && m.ifUnanswered == ErrOutcomeUnknown && isTransient(c.err):
			// A refusal for one gateway's load says nothing about the earlier attempt.
		case len(again) > 0:
			// The refusal may be due to the gap in the nonces that an earlier, unfinished call has left.
		default:
			continue
		}
		again = append(again, c)
	}
	return again
}

// attempt sends the calls to one node as one JSON-RPC batch, and sets the result or the error of each call.
func (m method) attempt(ctx context.Context, node string, calls []*rpcCall) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	params := make([][]any, len(calls))
	for i, c := range calls {
		params[i] = c.params
	}
	// If the URL is malformed, Batch reports what is wrong with it.
	if joined, err := url.JoinPath(node, m.path); err == nil {
		node = joined
	}
	answers, err := rpcclient.Direct.Batch(ctx, node, m.name, params)
	for i, c := range calls {
		switch {
		case err != nil:
			c.err = publicError(err)
		case answers[i].Error != nil:
			c.err = publicError(answers[i].Error)
		case c.result != nil:
			c.err = json.Unmarshal(answers[i].Result, c.result)
		default:
			c.err = nil
		}
	}
}

// publicError converts an error that a server sent into an *Error, and returns any other error unchanged.
func publicError(err error) error {
	e, ok := errors.AsType[*rpcclient.Error](err)
	if !ok {
		return err
	}
	return &Error{
		Code:          e.Code,
		Message:       e.Message,
		Reason:        Reason(e.Data.Reason),
		ChainID:       uint64(e.Data.ChainID),
		ExpectedNonce: uint64(e.Data.ExpectedNonce),
		MinGasPrice:   uint64(e.Data.MinGasPrice),
	}
}

// isTransient reports whether err is about the present state of the service, and not about the call.
func isTransient(err error) bool {
	isDown := errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOutcomeUnknown)
	isBusy := errors.Is(err, ErrOverloaded) || errors.Is(err, ErrRateLimited)
	return isDown || isBusy
}

// neverSent reports whether err is a failure to connect, after which the node cannot have received the call.
func neverSent(err error) bool {
	e, ok := errors.AsType[*net.OpError](err)
	return ok && e.Op == "dial"
}
