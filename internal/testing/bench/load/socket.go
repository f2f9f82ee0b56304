package load

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/gobwas/ws"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
)

// A socket is the client's end of a WebSocket. One poller's thread reads all sockets, because waking a goroutine for
// each answer would cost more than checking the answer.
type socket struct {
	conn net.Conn   // may be a TLS connection
	tcp  *poll.Conn // lies beneath conn

	writing sync.Mutex

	// undecoded is the start of a frame, and fragments the start of a message. They belong to the poller.
	undecoded, fragments []byte
}

// readBytes is the size of one read.
const readBytes = 16 << 10

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func release(b *bytes.Buffer) {
	b.Reset()
	buffers.Put(b)
}

func dialSocket(ctx context.Context, from *net.Dialer, url string, poller *poll.Poller) (*socket, error) {
	s := new(socket)
	dialer := ws.Dialer{NetDial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := from.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		s.tcp = poll.NewConn(conn.(*net.TCPConn))
		return s.tcp, nil
	}}
	if rest, isHTTP := strings.CutPrefix(url, "http"); isHTTP {
		url = "ws" + rest
	}
	if strings.HasPrefix(url, "wss:") {
		dialer.TLSConfig = nodecall.PublicSettings()
	}
	conn, early, _, err := dialer.Dial(ctx, url)
	if err != nil {
		return nil, err
	}
	if early != nil {
		s.undecoded, _ = early.Peek(early.Buffered())
	}
	s.conn = conn
	if err := s.tcp.MoveTo(poller); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *socket) close() { _ = s.tcp.Close() }

// frameOf returns a frame, in a buffer that the caller must release.
func frameOf(code ws.OpCode, payload []byte) *bytes.Buffer {
	frame := buffers.Get().(*bytes.Buffer)
	header := ws.Header{Fin: true, OpCode: code, Masked: true, Mask: ws.NewMask(), Length: int64(len(payload))}
	_ = ws.WriteHeader(frame, header) // A buffer takes everything.
	frame.Write(payload)
	ws.Cipher(frame.Bytes()[frame.Len()-len(payload):], header.Mask, 0)
	return frame
}

// writeAtOnce sends a message, unless that could mean waiting. If it reports false, the caller must use write.
func (s *socket) writeAtOnce(message []byte) bool {
	if len(message) > poll.MaxBacklog/2 || !s.writing.TryLock() {
		return false
	}
	frame := frameOf(ws.OpText, message)
	defer release(frame)
	if _, err := s.conn.Write(frame.Bytes()); err != nil || s.tcp.Backlog() == 0 {
		s.writing.Unlock()
		return err == nil
	}
	go func() {
		defer s.writing.Unlock()
		_ = s.drain() // If this fails, the gateway is left for its silence.
	}()
	return true
}

func (s *socket) drain() error { return s.tcp.Drain(context.Background(), silenceTimeout.Duration()) }

// write sends one frame, and waits until the kernel has taken it.
func (s *socket) write(code ws.OpCode, payload []byte) error {
	frame := frameOf(code, payload)
	defer release(frame)
	s.writing.Lock()
	defer s.writing.Unlock()
	for piece := range slices.Chunk(frame.Bytes(), poll.MaxBacklog/2) {
		_, err := s.conn.Write(piece)
		if err == nil && s.tcp.Backlog() > 0 {
			err = s.drain()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readAll calls take with each message that has arrived, and does not wait for more. take must not keep the message. An
// error ends the socket.
func (s *socket) readAll(take func(message []byte)) error {
	input := buffers.Get().(*bytes.Buffer)
	defer release(input)
	input.Write(s.undecoded)
	for {
		input.Grow(readBytes)
		unused := input.AvailableBuffer()[:readBytes]
		n, readErr := s.conn.Read(unused)
		input.Write(unused[:n])
		if err := s.decode(input, take); err != nil {
			return err
		}
		if readErr == poll.ErrWouldBlock {
			s.undecoded = append(s.undecoded[:0], input.Bytes()...)
			return nil
		} else if readErr != nil {
			return readErr
		}
	}
}

// decode takes all whole frames from input.
func (s *socket) decode(input *bytes.Buffer, take func(message []byte)) error {
	for input.Len() > 0 {
		unread := bytes.NewReader(input.Bytes())
		header, err := ws.ReadHeader(unread)
		switch {
		case err == io.EOF || err == io.ErrUnexpectedEOF:
			return nil
		case err != nil || header.Masked || header.Length > int64(jsonrpc.MaxMessageBytes-len(s.fragments)):
			return errors.New("the gateway has sent a malformed WebSocket frame")
		case header.Length > int64(unread.Len()):
			return nil
		}
		input.Next(input.Len() - unread.Len())
		switch payload := input.Next(int(header.Length)); {
		case header.OpCode == ws.OpClose:
			return io.EOF
		case header.OpCode == ws.OpPing:
			go s.write(ws.OpPong, bytes.Clone(payload)) // If that fails, so does the next read.
		case header.OpCode == ws.OpPong:
		case !header.Fin:
			s.fragments = append(s.fragments, payload...)
		case s.fragments == nil:
			take(payload)
		default:
			take(append(s.fragments, payload...))
			s.fragments = nil
		}
	}
	return nil
}
