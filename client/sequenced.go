package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/promise"
)

// A SequencedFilter restricts Client.Sequenced. The zero value asks for all promises from the start of the loop on. If
// the first gateway is slow to answer, the stream begins up to a few seconds earlier, so that it skips none.
type SequencedFilter struct {
	// ChainID, if it is not 0, selects the promises that have a leg on that chain.
	ChainID uint64
	// From is the first sequence number. The sequencers keep a minute of promises.
	From promise.Sequence
}

// promptStart is how soon a gateway must name its position for that to count as the start of the loop.
const promptStart = 300 * time.Millisecond

var (
	errLoopEnded = errors.New("the caller's loop has ended")
	errLateStart = errors.New("the gateway has named its position too late")
)

// Sequenced yields the verified receipt of everybody's promises, in order, as they are made. It neither skips nor repeats
// one when it fails over, and waits through outages. It ends only with an error: ErrPruned if the loop is over a minute
// behind or the operator has overridden the log, ErrUnknownChain, ErrNetworkReplaced, or the error of ctx.
func (c *Client) Sequenced(ctx context.Context, filter SequencedFilter) iter.Seq2[*promise.Receipt, error] {
	return func(yield func(*promise.Receipt, error) bool) {
		s := &sequencedStream{client: c, SequencedFilter: filter, yield: yield, began: time.Now()}
		s.timelyUntil = s.began.Add(promptStart)
		if err := c.followStream(ctx, func(gateway string) error { return s.follow(ctx, gateway) }); err != nil {
			yield(nil, err)
		}
	}
}

// followStream reads a stream from one gateway after another, until no gateway would go on. It returns nil if the caller's loop has ended.
func (c *Client) followStream(ctx context.Context, follow func(gateway string) error) (err error) {
	// The pool is the stream's own, because a gateway that has nothing to show may serve other calls well.
	pool := c.gateways.pool.Fork()
	pool.Retry(ctx, rpcclient.Backoff{AfterRound: roundBackoff}, func(gateway string) rpcclient.Attempt {
		err = follow(gateway)
		if err == errLoopEnded || errors.Is(err, ErrPruned) || errors.Is(err, ErrNetworkReplaced) || isWrongRequest(err) {
			return rpcclient.Done
		}
		return rpcclient.Failed
	})
	if err == errLoopEnded {
		return nil
	}
	return cmp.Or(ctx.Err(), err)
}

// A sequencedStream is one loop over Client.Sequenced. Its From advances with what it reads.
type sequencedStream struct {
	SequencedFilter
	client *Client
	yield  func(*promise.Receipt, error) bool
	began  time.Time
	// timelyUntil is the last moment at which a gateway's first position still covers the start of the loop.
	timelyUntil time.Time
	// isCounted is set while From comes from a count of settlement's blocks, which goes too far back after an outage.
	isCounted bool
}

// hasMissedStart reports whether it is too late for a gateway to choose where the stream starts.
func (s *sequencedStream) hasMissedStart() bool {
	return s.From == 0 && time.Now().After(s.timelyUntil)
}

// follow reads from one gateway until something fails.
func (s *sequencedStream) follow(ctx context.Context, gateway string) error {
	if err := s.client.checkNotReplaced(ctx); err != nil {
		return err
	}
	if s.From == 0 && time.Since(s.began) > promptStart {
		asked := time.Now()
		err := s.subscribeLate(ctx, gateway, attemptTimeout)
		if s.From == 0 && errors.Is(err, ErrPruned) { // The allowance may have reached back over an override.
			err = s.subscribeLate(ctx, gateway, max(promptStart, time.Since(asked)*3/2))
		}
		if cannotTell := errors.Is(err, ErrPruned) || errors.Is(err, errLateStart); s.From > 0 || !cannotTell {
			return err
		}
		from, err := s.client.positionAt(ctx, "promises", s.began)
		if err != nil {
			return err
		}
		s.From, s.isCounted = promise.Sequence(max(from, 1)), true
	}
	if err := s.subscribe(ctx, gateway, 0); !s.isCounted || !errors.Is(err, ErrPruned) {
		return err
	}
	from, err := s.client.sequenceByTimes(ctx, s.began)
	if err != nil && !errors.Is(err, ErrPruned) {
		return err
	}
	s.From, s.isCounted = max(from, s.From), false
	return s.subscribe(ctx, gateway, 0)
}

// subscribeLate subscribes from the start of the loop, and allows for a delay on the way to the gateway.
func (s *sequencedStream) subscribeLate(ctx context.Context, gateway string, allowance time.Duration) error {
	s.timelyUntil = time.Now().Add(allowance)
	return s.subscribe(ctx, gateway, s.timelyUntil.Sub(s.began))
}

// subscribe reads one subscription. If age is not 0, it asks to start that long ago.
func (s *sequencedStream) subscribe(ctx context.Context, gateway string, age time.Duration) error {
	options := struct {
		ChainID  hexutil.Uint64 `json:"chainId,omitzero"`
		From     hexutil.Uint64 `json:"from,omitzero"`
		AgeMs    hexutil.Uint64 `json:"ageMs,omitzero"`
		Progress bool           `json:"progress"`
	}{hexutil.Uint64(s.ChainID), hexutil.Uint64(s.From), hexutil.Uint64(age.Milliseconds()), true}
	subscribe := func(ctx context.Context, parse func(*fastjson.Value) error) error {
		return rpcclient.Subscribe(ctx, gateway, attemptTimeout, parse, "keelhaul_subscribe", "sequenced", options)
	}
	take := func(result sequencedResult) error { return s.take(ctx, result) }
	return publicError(takeAhead(ctx, s.client.Network().Domain, subscribe, take))
}

// take handles a receipt, or a report of the stream's position.
func (s *sequencedStream) take(ctx context.Context, result sequencedResult) error {
	if s.hasMissedStart() {
		return errLateStart
	}
	s.isCounted = false
	r := result.receipt
	if r == nil {
		return cmp.Or(s.skipTo(result.next), s.client.checkNotReplaced(ctx))
	}
	if err := s.client.checkSigned(ctx, r); err != nil {
		return err
	}
	if err := s.skipTo(r.Promise.Sequence); err != nil {
		return err
	}
	s.From++
	isOnChain := func(leg promise.Leg) bool { return s.ChainID == 0 || leg.ChainID == s.ChainID }
	if slices.ContainsFunc(r.Promise.Legs, isOnChain) && !s.yield(r, nil) {
		return errLoopEnded
	}
	return nil
}

// skipTo moves to a position, unless that would repeat a promise, or skip one that no filter explains.
func (s *sequencedStream) skipTo(next promise.Sequence) error {
	if next < s.From || (next > s.From && s.From > 0 && s.ChainID == 0) {
		return fmt.Errorf("the gateway went on with promise %d in place of %d", next, s.From)
	}
	s.From = next
	return nil
}

// readSigned reads a receipt, and calls checkSigned.
func (c *Client) readSigned(ctx context.Context, v *fastjson.Value) (*promise.Receipt, error) {
	r := new(promise.Receipt)
	if err := r.FromJSON(v); err != nil {
		return nil, err
	}
	return r, c.checkSigned(ctx, r)
}

// checkSigned verifies that the operator has signed a receipt, whoever asked for it and whenever.
func (c *Client) checkSigned(ctx context.Context, r *promise.Receipt) error {
	if err := c.refreshNetworkIfStale(ctx); err != nil {
		return err
	}
	return c.receiptChecker(ctx)(r, func(n *Network) error { return n.verifySigner(r) })
}
