package jsonrpc

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/process"
)

const (
	// largeBytes is the size from which parsing an HTTP request takes long enough to need a turn.
	largeBytes = 64 << 10
	// maxParseWait is how long such a request waits for its turn, before it is refused unparsed.
	maxParseWait = time.Second
)

var errNotParsed = refusal.Overloaded.Because("too many large requests wait at this gateway, and this one was not read")

// largeParses lets few large requests be parsed at once. Go's scheduler has no priorities, so a flood of them would
// otherwise leave almost no time for the requests that have been accepted.
var largeParses = process.Local(func() func() *fairqueue.Queue {
	return sync.OnceValue(func() *fairqueue.Queue { return fairqueue.NewQueue(max(2, runtime.GOMAXPROCS(0)/2)) })
})

// dispatchPost is dispatch for the body of an HTTP request. On a server that sheds load, clients take turns with large
// bodies, and dispatchPost may return errNotParsed.
func (d *dispatcher) dispatchPost(body []byte) (err error) {
	if d.server.LoadShedder == nil || len(body) < largeBytes {
		return d.dispatch(body)
	}
	waiting, cancel := context.WithTimeout(d.ctx, maxParseWait)
	defer cancel()
	if largeParses()().DoFor(waiting, d.client.Share().Flow, func() { err = d.dispatch(body) }) != nil {
		d.server.LoadShedder.RefusedUnparsed()
		return errNotParsed
	}
	return err
}
