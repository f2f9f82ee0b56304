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

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

const (
	attemptTimeout = 2 * time.Second
	callTimeout    = 10 * time.Second
	roundRest      = 100 * time.Millisecond // after every node has failed once
)

// A rota is nodes of which any can answer.
type rota struct {
	urls      []string                 // as the user gave them
	learned   atomic.Pointer[[]string] // those, and then the gateways that the network lists
	preferred atomic.Int32             // the one after the last that failed
}

// learn replaces the gateways that are tried after the user's own. They get the API key of the first of those. If that
// one uses TLS, then so must they.
func (r *rota) learn(listed []string) {
	first, err := url.Parse(r.urls[0])
	if err != nil {
		return
	}
	all := slices.Clone(r.urls)
	for _, text := range listed {
		other, err := url.Parse(text)
		if err != nil || other.Scheme != "https" && other.Scheme != first.Scheme {
			continue
		}
		known := slices.ContainsFunc(r.urls, func(given string) bool { return hostOf(given) == other.Host })
		if !known {
			other.RawQuery = first.RawQuery
			all = append(all, other.String())
		}
	}
	r.learned.Store(&all)
}

func hostOf(text string) string {
	parsed, err := url.Parse(text)
	if err != nil {
		return ""
	}
	return parsed.Host
}

func (r *rota) nodes() []string {
	if all := r.learned.Load(); all != nil {
		return *all
	}
	return r.urls
}

// A method is what the calls of one batch share.
type method struct {
	path, name string
	// doubt is what a call ends in if an attempt may have arrived, and none was answered.
	doubt Reason
}

type call struct {
	params  []any
	result  any
	err     error
	doubted bool
}

// read calls a method that changes nothing, and so has no outcome to be unsure of.
func (r *rota) read(ctx context.Context, result any, name string, params ...any) error {
	return r.one(ctx, method{name: name, doubt: ErrUnavailable}, result, params...)
}

// write calls a method that may have taken effect even if it fails.
func (r *rota) write(ctx context.Context, result any, name string, params ...any) error {
	return r.one(ctx, method{name: name, doubt: ErrOutcomeUnknown}, result, params...)
}

func (r *rota) one(ctx context.Context, m method, result any, params ...any) error {
	c := &call{params: params, result: result}
	r.batch(ctx, m, []*call{c})
	return c.err
}

// batch goes round the nodes until each call has a result or a conclusive error.
func (r *rota) batch(ctx context.Context, m method, open []*call) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	urls := r.nodes()
	for attempt, first := 0, int(r.preferred.Load()); ctx.Err() == nil; attempt++ {
		node := (first + attempt) % len(urls)
		m.attempt(ctx, urls[node], open)
		if open = m.stillOpen(open); len(open) == 0 {
			return
		}
		r.preferred.Store(int32((node + 1) % len(urls)))
		if (attempt+1)%len(urls) == 0 {
			sleep(ctx, roundRest)
		}
	}
	for _, c := range open {
		reason, last := ErrUnavailable, "no attempt"
		if c.doubted {
			reason = m.doubt
		}
		if c.err != nil { // The last error is only quoted, so that errors.Is finds one Reason.
			last = c.err.Error()
		}
		c.err = fmt.Errorf("%w: gave up on %s (%w) after: %s", reason, m.name, ctx.Err(), last)
	}
}

// stillOpen returns the calls to send again. A refusal behind an open call is open too: it may be for the gap in the
// nonces that the other has left.
func (m method) stillOpen(calls []*call) (open []*call) {
	for _, c := range calls {
		_, answered := errors.AsType[*Error](c.err)
		switch {
		case c.err == nil:
			continue
		case neverSent(c.err), errors.Is(c.err, ErrUnavailable):
		case !answered, errors.Is(c.err, ErrOutcomeUnknown):
			c.doubted = true
		case c.doubted && m.doubt == ErrOutcomeUnknown && passing(c.err):
			// A gateway's own refusal says nothing of the earlier attempt.
		case len(open) == 0:
			continue
		}
		open = append(open, c)
	}
	return open
}

func (m method) attempt(ctx context.Context, node string, calls []*call) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	params := make([][]any, len(calls))
	for i, c := range calls {
		params[i] = c.params
	}
	if joined, err := url.JoinPath(node, m.path); err == nil { // If not, Batch says what is wrong with it.
		node = joined
	}
	answers, err := jsonrpc.Batch(ctx, node, m.name, params)
	for i, c := range calls {
		switch c.err = err; {
		case err != nil:
		case answers[i].Error != nil:
			c.err = answers[i].Error
		case c.result != nil:
			c.err = json.Unmarshal(answers[i].Result, c.result)
		}
		if e, ok := errors.AsType[*jsonrpc.Error](c.err); ok {
			c.err = &Error{
				Code: e.Code, Message: e.Message, Reason: Reason(e.Data.Reason),
				ChainID: uint64(e.Data.ChainID), ExpectedNonce: uint64(e.Data.ExpectedNonce), MinGasPrice: uint64(e.Data.MinGasPrice),
			}
		}
	}
}

// passing reports whether err is about the service for the moment, and not about the call.
func passing(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrRateLimited)
}

func neverSent(err error) bool {
	e, ok := errors.AsType[*net.OpError](err)
	return ok && e.Op == "dial"
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
