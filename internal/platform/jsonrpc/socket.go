package jsonrpc

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gobwas/ws"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// A socket is one WebSocket. Its connection is registered with a poller, so reads and writes never block.
//
// On a server with its own Poller, small Ordered calls involve no goroutine. The poller's thread reads and starts each
// call, and the goroutine that replies writes the answer. Anything that might wait or take long is handed to the
// socket's own goroutines.
type socket struct {
	*dispatcher
	// conn carries the WebSocket frames. It may be a TLS connection.
	conn net.Conn
	// tcp is the TCP connection beneath conn.
	tcp *poll.Conn
	// disconnect ends the socket, by canceling its context.
	disconnect context.CancelFunc

	// isDispatching is set while a message is about to start, and may not count in unwritten yet.
	isDispatching atomic.Bool
	// owesPong is set from a ping of keepAlive until the next pong, which costs the client nothing.
	owesPong atomic.Bool

	input input
	// handOver passes the ownership of input from the poller to the socket's reading goroutine.
	handOver chan struct{}

	// writing keeps WebSocket frames from being interleaved. It stays locked while a slow client accepts a write.
	writing sync.Mutex
	// hasSentClose, which writing guards, is set by goAway. All further frames are dropped.
	hasSentClose bool

	mu sync.Mutex
	// answered is the queue of writeAnswers. Its length is bounded by maxUnwritten.
	answered []*message
	// hasWork is set if there are answers in the queue, or unsent bytes in the connection's backlog.
	hasWork bool
	// hasWriter is set while a goroutine is in writeAnswers.
	hasWriter     bool
	subscriptions map[string]*subscription
}

// serveSocket upgrades a request to a WebSocket, and serves the WebSocket until it ends.
func (s *Server) serveSocket(w http.ResponseWriter, r *http.Request) {
	var conn net.Conn
	var buffered *bufio.ReadWriter
	var err error
	fairqueue.Wait(r.Context(), func() { conn, buffered, _, err = ws.UpgradeHTTP(r, w) })
	if conn == nil {
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	k := &socket{
		conn:          conn,
		disconnect:    cancel,
		handOver:      make(chan struct{}, 1),
		subscriptions: map[string]*subscription{},
	}
	defer func() { _ = k.conn.Close() }()
	if err != nil {
		return // UpgradeHTTP has sent the error to the client.
	}
	k.dispatcher = s.newDispatcher(context.WithValue(ctx, socketKey{}, k), k.sendAnswer)
	k.input.memory = messageMemory{client: k.client, task: k.task}
	// The client may have sent WebSocket frames together with its handshake.
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	k.input.buffer = bytes.NewBuffer(slices.Clone(early))
	if k.moveToPoller() == nil {
		k.tcp.UsePings(k.ping)
		k.keepAlive()
		k.client.Attach(ratelimit.Session{IsBusy: k.isBusy, Finish: k.dismiss})
		defer s.Sockets.add(k)()
		k.readUntilEnd()
	}
}

// ping asks the client to send a mark back. If the write fails, the socket's reader finds out why.
func (k *socket) ping(mark uint64) {
	k.writing.Lock()
	defer k.writing.Unlock()
	_ = k.writeAndWait(ws.MustCompileFrame(ws.NewPingFrame(binary.BigEndian.AppendUint64(nil, mark))))
}

// moveToPoller moves the connection from the Go runtime's network poller to the server's Poller, or to the shared one.
func (k *socket) moveToPoller() (err error) {
	poller := k.server.Poller
	if poller == nil {
		poller, err = poll.Shared()
		if err != nil {
			return err
		}
	}
	switch conn := k.conn.(type) {
	case *net.TCPConn:
		k.conn = poll.NewConn(conn)
		k.tcp = movable(k.conn)
	case *tls.Conn:
		k.tcp = movable(conn.NetConn())
	default:
		k.tcp = movable(conn)
	}
	if k.tcp == nil {
		return errors.New("a WebSocket over TLS must come through a ratelimit.PortGuard")
	}
	return k.tcp.MoveTo(poller)
}

// movable returns the poll.Conn that conn embeds, or nil.
func movable(conn net.Conn) *poll.Conn {
	wrapper, ok := conn.(interface{ Movable() *poll.Conn })
	if !ok {
		return nil
	}
	return wrapper.Movable()
}
