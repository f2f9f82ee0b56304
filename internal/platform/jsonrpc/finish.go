package jsonrpc

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

const (
	// hangUpGrace is how long calls go on after their client has closed its sending side. Such a client has usually
	// left, but may be waiting for its answers, and a server cannot tell which. After this time no new work begins for
	// the client, and its calls are answered with what is known.
	hangUpGrace = 500 * time.Millisecond
	// hangUpTimeout is how long the connection of such a client is kept for its answers.
	hangUpTimeout = 10 * time.Second

	// dismissalGrace is how long the calls of a connection go on after it has had to make room for another. A request for
	// a promise is answered by then, and other calls are then answered with what is known.
	dismissalGrace = 5 * time.Second

	// finishPollInterval is how often a connection that is about to end checks whether its answers are written.
	finishPollInterval = 5 * time.Millisecond
	// closeTimeout is how long a client has to read its last answers, and to reply to the close frame behind them.
	closeTimeout = 10 * time.Second
)

// hangUp is called when the client has closed its sending side. It starts hangUpGrace and hangUpTimeout.
func (d *dispatcher) hangUp(disconnect func()) {
	grace := time.AfterFunc(hangUpGrace, d.abandonCalls)
	timeout := time.AfterFunc(hangUpTimeout, disconnect)
	context.AfterFunc(d.ctx, func() {
		grace.Stop()
		timeout.Stop()
	})
}

// AwaitHangUp waits so long that a call's context has ended if its client had hung up before the call was read.
func AwaitHangUp(ctx context.Context) {
	fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, 2*hangUpGrace) })
}

var errDismissed = refusal.Unavailable.Because("this node or this address has too many connections, so this one is closing")

// hurry is called when the connection is dismissed. It starts dismissalGrace.
func (d *dispatcher) hurry() {
	grace := time.AfterFunc(dismissalGrace, d.abandonCalls)
	context.AfterFunc(d.ctx, func() { grace.Stop() })
}

// finish closes the socket once its calls are answered.
func (k *socket) finish() {
	k.awaitAnswers()
	k.goAway()
}

// dismiss implements ratelimit.Session.Finish.
func (k *socket) dismiss() {
	k.hurry()
	go k.finish()
}

// isBusy implements ratelimit.Session.IsBusy.
func (k *socket) isBusy() bool {
	return k.isDispatching.Load() || k.unwritten.Load() > 0 || k.tcp.Backlog() > 0
}

// awaitAnswers returns when the answer to every call that has started is written, or the socket has ended.
func (k *socket) awaitAnswers() {
	for k.isBusy() {
		rpcclient.Sleep(k.ctx, finishPollInterval)
		if k.ctx.Err() != nil {
			return
		}
	}
}

// goAway sends a close frame, and ends the socket when the client has replied. Only the reply shows that the client has
// read its answers: if the socket were closed earlier, the client's next message would reset it, which drops them.
func (k *socket) goAway() {
	defer k.disconnect()
	k.writing.Lock()
	err := k.writeAndWait(ws.MustCompileFrame(ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusGoingAway, ""))))
	k.hasSentClose = true
	k.writing.Unlock()
	if err == nil {
		rpcclient.Sleep(k.ctx, closeTimeout)
	}
}

// Sockets lets a process end the WebSockets of its servers without losing an answer, as http.Server.Shutdown does for
// HTTP requests.
type Sockets struct {
	// finishing ends when Finish is called.
	finishing      context.Context
	beginFinishing context.CancelFunc
	open           atomic.Int64
}

// NewSockets returns a value for Server.Sockets, which several servers may share.
func NewSockets() *Sockets {
	s := new(Sockets)
	s.finishing, s.beginFinishing = context.WithCancel(context.Background())
	return s
}

// Finish makes the WebSockets ignore all further messages, and closes each once its calls are answered. It returns when
// all are closed, or when ctx ends.
func (s *Sockets) Finish(ctx context.Context) {
	s.beginFinishing()
	for s.open.Load() > 0 && ctx.Err() == nil {
		rpcclient.Sleep(ctx, finishPollInterval)
	}
}

func (s *Sockets) isFinishing() bool { return s != nil && s.finishing.Err() != nil }

// add counts a socket as open until remove is called.
func (s *Sockets) add(k *socket) (remove func()) {
	if s == nil {
		return func() {}
	}
	s.open.Add(1)
	stop := context.AfterFunc(s.finishing, k.finish)
	return func() {
		stop()
		s.open.Add(-1)
	}
}
