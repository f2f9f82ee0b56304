package jsonrpc

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"

	"github.com/gobwas/ws"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
)

// A socket is one WebSocket. Its connection lies with a poller, so reading and writing it never wait.
//
// A light connection of a server with its own Poller needs no goroutine at all. The poller's thread reads and starts
// each call, and whoever replies writes the answer. All that might wait or take long goes to the socket's goroutines.
type socket struct {
	*dispatcher
	conn   net.Conn   // perhaps TLS
	tcp    *poll.Conn // beneath conn
	hangUp context.CancelFunc

	input    input
	handOver chan struct{} // from the poller to the goroutine that reads

	writing sync.Mutex // keeps frames whole, and is held while the client is slow to take them

	mu            sync.Mutex
	answered      []*message // bounded by maxUnwritten
	hasWork       bool       // for writeAnswers: there are answers, or the connection has a backlog
	hasWriter     bool       // a goroutine is in writeAnswers
	subscriptions map[string]*subscription
}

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
	k := &socket{conn: conn, hangUp: cancel, handOver: make(chan struct{}, 1), subscriptions: map[string]*subscription{}}
	defer func() { _ = k.conn.Close() }()
	if err != nil {
		return // The library has told the client.
	}
	k.dispatcher = s.newDispatcher(context.WithValue(ctx, socketKey{}, k), k.answer)
	k.input.memory = intake{client: k.client, task: k.task}
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	k.input.buffer = bytes.NewBuffer(slices.Clone(early))
	if k.moveToPoller() == nil {
		k.readUntilEnd()
	}
}

// moveToPoller takes the connection from Go's poller.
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
		return errors.New("a WebSocket over TLS must come through a limit.Gate")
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
