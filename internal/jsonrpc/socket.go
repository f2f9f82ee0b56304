package jsonrpc

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/keelhaul/keelhaul/internal/fair"
	"github.com/keelhaul/keelhaul/internal/heap"
	"github.com/keelhaul/keelhaul/internal/limit"
)

// flushBytes is how many bytes of answers share one write, at most, if more are waiting.
const flushBytes = 64 << 10

// A socket is one WebSocket, with a goroutine that reads and one that writes.
type socket struct {
	*dispatcher
	conn    net.Conn
	wake    chan struct{}
	hangUp  context.CancelFunc
	writing sync.Mutex // shared with the goroutine of each subscription

	mu            sync.Mutex
	answered      []*message // bounded by maxUnwritten
	subscriptions map[string]*subscription
}

func (s *Server) serveSocket(w http.ResponseWriter, r *http.Request) {
	hijacked := &hijacker{ResponseWriter: w, task: fair.Of(r.Context())}
	ws, err := websocket.Accept(hijacked, r, &websocket.AcceptOptions{
		InsecureSkipVerify: true, // any origin
		OnPingReceived:     func(context.Context, []byte) bool { chatter(r.Context()); return true },
		OnPongReceived:     func(context.Context, []byte) { chatter(r.Context()) },
	})
	if err != nil {
		return // Accept has told the client.
	}
	ws.SetReadLimit(MaxMessageBytes)
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	context.AfterFunc(ctx, func() { _ = ws.CloseNow() })

	k := &socket{conn: hijacked.conn, wake: make(chan struct{}, 1), hangUp: cancel, subscriptions: map[string]*subscription{}}
	k.dispatcher = s.newDispatcher(context.WithValue(ctx, socketKey{}, k), k.enqueue)
	go func() {
		defer cancel()
		k.writeAnswers()
	}()
	k.readMessages(ws)
}

// chatter charges for a control frame, of which the library would read any number between two messages.
func chatter(ctx context.Context) {
	client := limit.Of(ctx)
	client.Blame()
	fair.Wait(ctx, func() { client.Wait(ctx) })
}

func (k *socket) readMessages(ws *websocket.Conn) {
	var reader io.Reader
	var err error
	read := func() { err = k.readMessage(reader) }
	for err == nil {
		k.task.Pause()
		k.client.Wait(k.ctx)
		k.task.Resume()
		// With a context that can end, the library would register and remove a callback for every read.
		if _, reader, err = ws.Reader(context.Background()); err == nil {
			heap.Borrow(read)
		}
	}
}

func (k *socket) readMessage(reader io.Reader) error {
	text := buffers.Get().(*bytes.Buffer)
	defer release(text)
	in := intake{reader: reader, client: k.client, task: k.task, large: k.hurry}
	defer in.release()
	if _, err := text.ReadFrom(&in); err != nil {
		k.client.Admit(int(in.size / limit.UnitBytes))
		return err
	}
	if in.held > 0 {
		_ = k.conn.SetReadDeadline(time.Time{}) // if this fails, so does the next read
	}
	return k.dispatch(text.Bytes())
}

func (k *socket) hurry() { _ = k.conn.SetReadDeadline(time.Now().Add(messageTimeout)) }

func (k *socket) enqueue(m *message) {
	k.unread.Add(int64(len(m.calls)))
	k.mu.Lock()
	k.answered = append(k.answered, m)
	k.mu.Unlock()
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

func (k *socket) writeAnswers() {
	task := k.task.Fork()
	var messages []*message
	for {
		select {
		case <-k.wake:
		case <-k.ctx.Done():
			return
		}
		k.mu.Lock()
		messages, k.answered = k.answered, messages[:0]
		k.mu.Unlock()
		if k.write(task, messages) != nil {
			return
		}
		for _, m := range messages {
			k.unread.Add(-int64(len(m.calls)))
			k.written(m)
			if m.subscribed.Load() {
				k.startStreams(m)
			}
		}
		clear(messages)
	}
}

// write frames the answers itself, because the library makes a system call for each. Its own frames (pong and
// close) cannot land inside ours, since a net.Conn does not interleave two writes.
func (k *socket) write(task *fair.Task, messages []*message) error {
	k.writing.Lock()
	defer k.writing.Unlock()
	defer task.Pause()
	answer, frames := buffers.Get().(*bytes.Buffer), buffers.Get().(*bytes.Buffer)
	defer release(answer)
	defer release(frames)
	answer.Grow(4 << 10) // the largest receipt, nearly
	for i, m := range messages {
		task.Resume()
		if text := m.appendAnswer(answer.AvailableBuffer()); len(text) > 0 {
			frames.Write(appendFrameHeader(frames.AvailableBuffer(), len(text)))
			frames.Write(text)
		}
		if frames.Len() >= flushBytes || i == len(messages)-1 {
			task.Pause()
			_ = k.conn.SetWriteDeadline(time.Now().Add(writeTimeout)) // if this fails, so does the write
			if _, err := frames.WriteTo(k.conn); err != nil {
				return err
			}
		}
	}
	return k.conn.SetWriteDeadline(time.Time{})
}

// appendFrameHeader appends the header of a final, unmasked text frame (RFC 6455, section 5.2).
func appendFrameHeader(b []byte, size int) []byte {
	const finalText = 0x81
	switch {
	case size < 126:
		return append(b, finalText, byte(size))
	case size <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(b, finalText, 126), uint16(size))
	}
	return binary.BigEndian.AppendUint64(append(b, finalText, 127), uint64(size))
}

// A hijacker remembers the connection that the library takes over.
type hijacker struct {
	http.ResponseWriter
	task *fair.Task // of the goroutine that reads, and on which the library answers pings
	conn net.Conn
}

func (h *hijacker) Hijack() (conn net.Conn, buffered *bufio.ReadWriter, err error) {
	h.task.Wait(func() { h.conn, buffered, err = http.NewResponseController(h.ResponseWriter).Hijack() })
	return h.task.Conn(h.conn), buffered, err
}
