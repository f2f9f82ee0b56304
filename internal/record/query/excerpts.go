package query

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
)

// This file finds the excerpts that a late claim or split needs, so that its sender need not.

const (
	// excerptHedgeDelay is how long a member waits for one node's excerpt before it asks the next too.
	excerptHedgeDelay = 300 * time.Millisecond
	// excerptTimeout leaves the rest of a relayed call's time for the action to reach a block.
	excerptTimeout = 3 * time.Second
)

// A Caller calls a method at whichever of some nodes can answer it.
type Caller interface {
	Call(ctx context.Context, result any, method string, params ...any) error
}

// Keepers returns a Caller of all nodes that keep a network's record. Each prunes in its own time, and any oracle may be an archive.
func Keepers(network *config.Network) Caller {
	oracles, members := network.CallURLs(config.Oracle), network.CallURLs(config.Settlement)
	return jsonrpc.NewHedgedCaller(excerptHedgeDelay, func() []string { return slices.Concat(oracles(), members()) })
}

// getExcerpt answers keelhaul_getExcerpt. The path ends at a peak of the given block or, if that is later, of the node's last.
func (q *Service) getExcerpt(ctx context.Context, p jsonrpc.Params) (any, error) {
	var subject record.Subject
	var upTo *quantity
	if err := p.Bind(&subject, &upTo); err != nil {
		return nil, err
	}
	return q.current(ctx, func() (any, bool, error) {
		if !q.Ready() {
			return nil, false, errCatchingUp
		}
		height := q.store.Head().Height
		if upTo != nil {
			height = min(height, uint64(*upTo))
		}
		excerpt, err := q.blocks.Excerpt(subject, height)
		return excerpt, err != nil || q.Stale(), err
	})
}

// CheckWithExcerpts is Check, after it has added to the action whatever excerpts that lacks. It takes them from the
// node's own blocks, or else from others, whom it need not trust.
func (q *Service) CheckWithExcerpts(ctx context.Context, a *record.Action, others Caller) (done bool, err error) {
	var found []record.Subject
	for {
		if err := a.CheckSize(); err != nil {
			return false, err
		}
		done, err = q.Check(ctx, a)
		lack, isLacking := errors.AsType[*rules.LackOfExcerpts](err)
		if !isLacking {
			return done, err
		}
		if slices.Contains(found, lack.Subjects[0]) {
			return false, refusal.Unavailable.Because("an excerpt of an old block does not fit the record")
		}
		for _, subject := range lack.Subjects {
			excerpt, err := q.findExcerpt(ctx, subject, others)
			if refusal.IsForgotten(err) {
				return false, lack.Refusal
			} else if err != nil {
				return false, err
			}
			a.Excerpts, found = append(a.Excerpts, *excerpt), append(found, subject)
			fairqueue.Of(ctx).Yield()
		}
	}
}

// findExcerpt says that the block is pruned or lost only if this node and all the others have said so.
func (q *Service) findExcerpt(ctx context.Context, subject record.Subject, others Caller) (*record.Excerpt, error) {
	height := q.store.Head().Height
	excerpt, ownErr := q.blocks.Excerpt(subject, height)
	if ownErr == nil {
		return excerpt, nil
	}
	ctx, cancel := context.WithTimeout(ctx, excerptTimeout)
	defer cancel()
	excerpt = new(record.Excerpt)
	err := others.Call(ctx, excerpt, "keelhaul_getExcerpt", subject, quantity(height))
	switch {
	case err == nil && excerpt.Leaf.Shows(subject):
		return excerpt, nil
	case isAllForgotten(err):
		return nil, ownErr
	}
	return nil, refusal.Unavailable.Because("this member lacks an old block, and a node that may have it does not answer")
}

// isAllForgotten reports whether err, or each of the errors that it joins, says that the block is gone.
func isAllForgotten(err error) bool {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		return !slices.ContainsFunc(joined.Unwrap(), func(err error) bool { return !refusal.IsForgotten(err) })
	}
	return refusal.IsForgotten(err)
}
