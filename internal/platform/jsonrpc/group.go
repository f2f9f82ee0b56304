package jsonrpc

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

// A Group is servers of which any one can answer, for calls that are safe to repeat.
type Group struct {
	urls      func() []string
	patience  time.Duration
	preferred atomic.Int32 // the last one that answered
}

// NewGroup returns a group of one or more servers that waits patience for one before it also asks the next.
func NewGroup(patience time.Duration, urls ...string) *Group {
	return NewMovingGroup(patience, func() []string { return urls })
}

// NewMovingGroup is NewGroup for servers whose addresses may change.
func NewMovingGroup(patience time.Duration, urls func() []string) *Group {
	return &Group{urls: urls, patience: patience}
}

// Inconclusive reports whether err leaves a call worth repeating: the server was not reached, or could not say.
func Inconclusive(err error) bool {
	_, answered := errors.AsType[*Error](err)
	return err != nil && !answered || errors.Is(err, refusal.Unavailable) || errors.Is(err, refusal.OutcomeUnknown)
}

// itsOwn reports whether err tells of one server's disk, history or load, which another's need not share.
func itsOwn(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Code == CodeInternal || errors.Is(err, refusal.Pruned) || busy(err)
}

func busy(err error) bool {
	return errors.Is(err, refusal.Overloaded) || errors.Is(err, refusal.RateLimited)
}

// Call is like the function Call, and returns the first conclusive answer. It asks each server at most once. If
// none is conclusive, it returns all their errors, joined.
func (g *Group) Call(ctx context.Context, result any, method string, params ...any) error {
	body, err := encodeCall(method, params)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		server int
		text   json.RawMessage
		err    error
	}
	urls := g.urls()
	answers, first := make(chan answer, len(urls)), int(g.preferred.Load())
	var failures []error
	caller := fairqueue.Of(ctx)
	caller.Pause()
	defer caller.Resume()
	for asked := 0; len(failures) < len(urls); {
		var impatient <-chan time.Time
		if asked < len(urls) {
			server := (first + asked) % len(urls)
			go func() {
				task := fairqueue.Of(ctx).Fork()
				text, err := post(fairqueue.With(ctx, task), urls[server], body)
				task.End()
				answers <- answer{server, text, err}
			}()
			asked, impatient = asked+1, time.After(g.patience)
		}
		select {
		case <-impatient:
		case a := <-answers:
			if itsOwn(a.err) || Inconclusive(a.err) {
				failures = append(failures, a.err)
				continue
			}
			if g.preferred.Store(int32(a.server)); a.err != nil {
				return a.err
			}
			caller.Resume()
			return decodeResult(a.text, result)
		}
	}
	if slices.ContainsFunc(failures, Inconclusive) { // That server may have acted, which another's refusal would deny.
		failures = slices.DeleteFunc(failures, busy)
	}
	return errors.Join(failures...)
}
