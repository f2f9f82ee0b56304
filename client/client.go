// Package client asks Keelhaul's gateways for promises, and follows them to their verdicts.
//
// A receipt that a Client returns has been verified offline. Every call is safe to repeat, so when a gateway dies,
// falls silent or cannot tell the outcome, the Client sends the same call to the next, for up to ten seconds.
package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/jsonrpc"
)

const (
	attemptTimeout = 2 * time.Second
	callTimeout    = 10 * time.Second
	roundRest      = 100 * time.Millisecond // after every gateway has failed once
)

// A Client is safe for concurrent use, and needs no closing. Concurrent calls have no order, so wait for one of a
// sender's promises before asking for the next.
type Client struct {
	urls      []string
	preferred atomic.Int32 // the gateway after the last that failed
	network   atomic.Pointer[Network]
}

// Dial learns the network from the first of the gateways that answers. A URL is like http://host:port.
func Dial(ctx context.Context, gateways ...string) (*Client, error) {
	if len(gateways) == 0 {
		return nil, errors.New("name at least one gateway")
	}
	c := &Client{urls: slices.Clone(gateways)}
	if err := c.refresh(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

// read calls a method that changes nothing, and so has no outcome to be unsure of.
func (c *Client) read(ctx context.Context, result any, method string, params ...any) error {
	return c.call(ctx, ErrUnavailable, result, method, params...)
}

// write calls a method that may have taken effect even if it fails.
func (c *Client) write(ctx context.Context, result any, method string, params ...any) error {
	return c.call(ctx, ErrOutcomeUnknown, result, method, params...)
}

// call goes round the gateways until one is conclusive. If it gives up after an attempt that may have arrived,
// its error is doubt.
func (c *Client) call(ctx context.Context, doubt Reason, result any, method string, params ...any) error {
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	failure, first := ErrUnavailable, int(c.preferred.Load())
	for attempt := 0; ; attempt++ {
		gateway := (first + attempt) % len(c.urls)
		err := callOnce(ctx, c.urls[gateway], result, method, params)
		answer, answered := errors.AsType[*Error](err)
		switch {
		case err != nil && !answered && !neverSent(err), errors.Is(err, ErrOutcomeUnknown):
			failure = doubt
		case neverSent(err), errors.Is(err, ErrUnavailable):
		case failure == ErrOutcomeUnknown && answered && (answer.Reason == ErrOverloaded || answer.Reason == ErrRateLimited):
			// A gateway's own refusal says nothing of the earlier attempt.
		default:
			return err
		}
		c.preferred.Store(int32((gateway + 1) % len(c.urls)))
		if (attempt+1)%len(c.urls) == 0 {
			sleep(ctx, roundRest)
		}
		if ctx.Err() != nil { // The last error is only quoted, so that errors.Is finds one Reason.
			return fmt.Errorf("%w: gave up on %s (%w) after: %s", failure, method, ctx.Err(), err.Error())
		}
	}
}

func callOnce(ctx context.Context, url string, result any, method string, params []any) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	err := jsonrpc.Call(ctx, url, result, method, params...)
	if e, ok := errors.AsType[*jsonrpc.Error](err); ok {
		return &Error{Code: e.Code, Message: e.Message, Reason: Reason(e.Data.Reason), ChainID: uint64(e.Data.ChainID), ExpectedNonce: uint64(e.Data.ExpectedNonce)}
	}
	return err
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
