package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"
)

var errSilent = errors.New("the node is silent")

// attempt is method.attempt, but leaves a silent or limping gateway early if the method is urgent. The retry of a large
// call does not, because on a slow link a probe would wait behind the upload.
func (e *endpoints) attempt(ctx context.Context, m method, node string, calls []*rpcCall, isRetry bool, t *turn) {
	transport := untilSilence(isRetry)
	if m.mayWait {
		ctx = context.WithValue(ctx, waitCheckKey{}, e.waitCheck(node, calls))
	} else {
		t = nil
	}
	m.attempt(ctx, node, calls, func(request *http.Request) ([]byte, string, error) {
		if !m.isUrgent || (isRetry && request.ContentLength > slowUploadRate) {
			return transport(request)
		}
		watched, cancel := context.WithCancelCause(request.Context())
		defer cancel(nil)
		defer e.silences.Watch(node, e.urls(), func() { cancel(errSilent) })()
		if m.ifUnanswered == ErrOutcomeUnknown && !isRetry { // Only a request for a promise goes on to the leader.
			defer func(began time.Time) { e.pool.LeaveIfLimping(time.Since(began), node) }(time.Now())
		}
		return e.overflow.send(request.WithContext(watched), transport, t)
	})
	isShed := func(c *rpcCall) bool { return errors.Is(c.err, ErrOverloaded) }
	if m.ifUnanswered == ErrOutcomeUnknown && slices.ContainsFunc(calls, isShed) {
		e.pool.LeaveIfOverloaded(node)
	}
}
