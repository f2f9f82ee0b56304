package whole

import (
	"context"
	"errors"
	"net/http/httptrace"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// call calls a method of a node.
func call(url string, result any, method string, params ...any) error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	var idleSince time.Time
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(c httptrace.GotConnInfo) { idleSince = time.Now().Add(-c.IdleTime) },
	})
	err := rpcclient.Direct.Call(ctx, url, result, method, params...)
	if errors.Is(err, syscall.ECONNRESET) {
		return reset{err, url, idleSince, time.Now()}
	}
	return err
}

// A reset is the error of a call whose connection was reset. The caller had last used it at idleSince.
type reset struct {
	error
	url           string
	idleSince, at time.Time
}

// wasCutWhileIdle reports whether an error is the reset of a connection that was idle when its server lost power.
// Nothing tells a client of that until it uses the connection again.
func (net *network) wasCutWhileIdle(err error) bool {
	const answerInFlight = 10 * time.Millisecond
	r, isReset := errors.AsType[reset](err)
	return isReset && slices.ContainsFunc(net.nodes, func(n *node) bool {
		return strings.HasPrefix(r.url, n.URL()) && slices.ContainsFunc(n.powerCuts, func(cut time.Time) bool {
			return cut.After(r.idleSince.Add(-answerInFlight)) && cut.Before(r.at)
		})
	})
}
