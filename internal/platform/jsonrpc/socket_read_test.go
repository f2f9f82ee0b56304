package jsonrpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/gobwas/ws"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/poll"
)

// clientFrame returns a masked frame.
func clientFrame(code ws.OpCode, isFinal bool, payload string) []byte {
	return ws.MustCompileFrame(ws.MaskFrameWith(ws.NewFrame(code, isFinal, []byte(payload)), [4]byte{1, 20, 130, 255}))
}

func textFrame(payload string) []byte { return clientFrame(ws.OpText, true, payload) }

func echoCall(id int, text string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":"echo","params":[%q]}`, id, text)
}

// echo is an Ordered method that replies at once with its first parameter.
func echo(_ context.Context, params []*fastjson.Value) (Start, error) {
	var text string
	if len(params) > 0 {
		text = string(params[0].GetStringBytes())
	}
	return func(reply Reply) { reply(text, nil) }, nil
}

// A script is a connection whose reads are prepared. An empty piece is a moment at which nothing has arrived.
type script struct {
	net.Conn
	pieces [][]byte
	reads  int

	mu      sync.Mutex
	written bytes.Buffer
}

func (s *script) Read(p []byte) (int, error) {
	s.reads++
	if len(s.pieces) == 0 {
		return 0, poll.ErrWouldBlock
	}
	n := copy(p, s.pieces[0])
	s.pieces[0] = s.pieces[0][n:]
	if len(s.pieces[0]) == 0 {
		s.pieces = s.pieces[1:]
	}
	if n == 0 {
		return 0, poll.ErrWouldBlock
	}
	return n, nil
}

func (s *script) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.written.Write(p)
}

// frames returns the frames that have been written.
func (s *script) frames() (frames []ws.Frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for in := bytes.NewReader(s.written.Bytes()); in.Len() > 0; {
		frame, err := ws.ReadFrame(in)
		if err != nil {
			break
		}
		frames = append(frames, frame)
	}
	return frames
}

// scripted returns a socket that reads those pieces, and whose only method is named echo.
func scripted(t testing.TB, method Ordered, pieces ...[]byte) (*socket, *script) {
	conn := &script{pieces: pieces}
	ctx, cancel := context.WithCancel(t.Context())
	k := &socket{conn: conn, tcp: poll.NewConn(nil), disconnect: cancel, handOver: make(chan struct{}, 1)}
	server := &Server{Ordered: map[string]Ordered{"echo": method}}
	k.dispatcher = server.newDispatcher(ctx, k.sendAnswer)
	return k, conn
}

// A decoded holds what a server decodes from a client's bytes.
type decoded struct {
	messages, pongs []string
	status          uint16 // It is the status of the server's close frame, or 0 if there is none.
}

// referenceRead decodes all of a client's bytes at once, following RFC 6455, except that a binary message must be UTF-8
// too. It shares no code with the socket.
func referenceRead(data []byte) (r decoded) {
	const protocolError, notUTF8, tooBig = 1002, 1007, 1009
	var message []byte
	fragmented := false
	for len(data) >= 2 {
		isFinal := data[0]&0x80 != 0
		reserved := data[0] & 0x70
		code := data[0] & 0x0f
		isMasked := data[1]&0x80 != 0
		length := uint64(data[1] & 0x7f)
		lengthBytes := map[uint64]int{126: 2, 127: 8}[length]
		headerBytes := 2 + lengthBytes
		if isMasked {
			headerBytes += 4
		}
		if len(data) < headerBytes {
			break
		}
		if lengthBytes > 0 {
			length = binary.BigEndian.Uint64(append(make([]byte, 8-lengthBytes), data[2:2+lengthBytes]...))
		}
		isControl := code >= 8 && code <= 10 && isFinal && length <= 125
		continuesMessage := fragmented && code == 0
		beginsMessage := !fragmented && (code == 1 || code == 2)
		isData := continuesMessage || beginsMessage
		hasValidHeader := isMasked && reserved == 0 && length < 1<<63
		hasValidCode := isControl || isData
		switch {
		case !hasValidHeader || !hasValidCode:
			r.status = protocolError
			return r
		case isData && uint64(len(message))+length > MaxMessageBytes:
			r.status = tooBig
			return r
		case uint64(len(data)-headerBytes) < length:
			return r
		}
		payload := slices.Clone(data[headerBytes:][:length])
		for i := range payload {
			payload[i] ^= data[headerBytes-4+i%4]
		}
		data = data[headerBytes+len(payload):]
		switch {
		case code == 8:
			r.status = referenceCloseStatus(payload)
			return r
		case code == 9:
			r.pongs = append(r.pongs, string(payload))
		case isData && isFinal:
			r.messages = append(r.messages, string(message)+string(payload))
			if !utf8.ValidString(r.messages[len(r.messages)-1]) {
				r.status = notUTF8
				return r
			}
			message = nil
			fragmented = false
		case isData:
			message = append(message, payload...)
			fragmented = true
		}
	}
	return r
}

func referenceCloseStatus(payload []byte) uint16 {
	if len(payload) == 0 {
		return 1000
	}
	if len(payload) == 1 || !utf8.Valid(payload[2:]) {
		return 1002
	}
	status := binary.BigEndian.Uint16(payload)
	between := func(low, high uint16) bool { return low <= status && status <= high }
	if between(1000, 1003) || between(1007, 1011) || between(3000, 4999) {
		return status
	}
	return 1002
}

// readBySteps takes each step on the poller if that is allowed, and otherwise as the socket's goroutine would.
func readBySteps(t *testing.T, pieces [][]byte, hasPoller bool) (r decoded) {
	k, conn := scripted(t, echo, pieces...)
	for {
		if k.input.complete {
			r.messages = append(r.messages, string(k.input.message))
		}
		err := errNeedsGoroutine
		if hasPoller {
			k.input.reads = 0
			err = k.step(true)
		}
		if err == errNeedsGoroutine {
			err = k.step(false)
		}
		moreWillArrive := err == poll.ErrWouldBlock && len(conn.pieces) > 0
		if err != nil && !moreWillArrive {
			break
		}
	}
	for _, frame := range conn.frames() {
		if r.status != 0 {
			t.Error("a frame followed the close frame")
		}
		switch frame.Header.OpCode {
		case ws.OpPong:
			r.pongs = append(r.pongs, string(frame.Payload))
		case ws.OpClose:
			r.status = binary.BigEndian.Uint16(frame.Payload)
		}
	}
	return r
}

// split cuts data into pieces whose sizes repeat those given. What is left after some thousands is one piece.
func split(data, sizes []byte) (pieces [][]byte) {
	for i := 0; len(data) > 0 && len(sizes) > 0 && i < 4096; i++ {
		size := min(int(sizes[i%len(sizes)]), len(data))
		pieces = append(pieces, data[:size])
		data = data[size:]
	}
	return append(pieces, data)
}

func checkAgainstReference(t *testing.T, data, sizes []byte) {
	want := referenceRead(data)
	for _, hasPoller := range []bool{true, false} {
		got := readBySteps(t, split(data, sizes), hasPoller)
		samePayloads := slices.Equal(got.messages, want.messages) && slices.Equal(got.pongs, want.pongs)
		if !samePayloads || got.status != want.status {
			t.Fatalf("with a poller: %t\n got %.100v\nwant %.100v", hasPoller, got, want)
		}
	}
}

func FuzzSocket(f *testing.F) {
	call, ping := echoCall(1, "a"), clientFrame(ws.OpPing, true, "ping")
	begin, end := clientFrame(ws.OpText, false, call[:9]), clientFrame(ws.OpContinuation, true, call[9:])
	closing := func(payload string) []byte { return clientFrame(ws.OpClose, true, payload) }
	for _, frames := range [][][]byte{
		{textFrame(call), textFrame(""), clientFrame(ws.OpBinary, true, call),
			textFrame(echoCall(2, strings.Repeat("b", 200)))},
		{begin, ping, clientFrame(ws.OpContinuation, false, ""), clientFrame(ws.OpPong, true, "pong"),
			end, textFrame(call)},
		{begin, end, begin, end, ping},
		{textFrame(echoCall(1, strings.Repeat("c", 70_000))), textFrame(call), ping},
		{begin, textFrame(call)},
		{end},
		{textFrame("\xff"), ping},
		{clientFrame(ws.OpBinary, true, "\xff"), ping},
		{clientFrame(ws.OpText, false, "\xc3"), clientFrame(ws.OpContinuation, true, "\xa9"), ping},
		{begin, clientFrame(ws.OpContinuation, true, "\xc3"), ping},
		{clientFrame(ws.OpPing, false, "")},
		{clientFrame(ws.OpPing, true, strings.Repeat("p", 126))},
		{clientFrame(3, true, "")},
		{{0xc1, 0x80, 0, 0, 0, 0}},                                // a reserved bit
		{{0x81, 0}},                                               // no mask
		{{0x81, 0xff, 0, 0, 0, 0, 1, 0, 0, 1, 0, 0, 0, 0}},        // one byte too long
		{begin, {0x80, 0xff, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0}}, // too long with its first fragment
		{{0x81, 0xff, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}},     // a negative length
		{textFrame(call), closing(""), textFrame(call)},
		{begin, closing("\x03\xe9going away")},
		{closing("\x03")},
		{closing("\x03\xed")},
		{closing("\x13\x88")},
		{closing("\x03\xe8\xff")},
	} {
		for _, sizes := range [][]byte{nil, {1}, {1, 0}, {3, 0, 40, 255}} {
			f.Add(slices.Concat(frames...), sizes)
		}
	}
	f.Fuzz(checkAgainstReference)
}

func TestAPingDoesNotCountTowardsTheLargestMessage(t *testing.T) {
	checkAgainstReference(t, slices.Concat(
		clientFrame(ws.OpText, false, strings.Repeat(" ", MaxMessageBytes-1)),
		clientFrame(ws.OpPing, true, "ping"),
		clientFrame(ws.OpContinuation, true, "0"),
	), nil)
}

func TestNoAnswerFollowsACloseFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var replies []Reply
		later := func(context.Context, []*fastjson.Value) (Start, error) {
			return func(reply Reply) { replies = append(replies, reply) }, nil
		}
		k, conn := scripted(t, later,
			textFrame(echoCall(1, "light")), textFrame(echoCall(2, "")), clientFrame(ws.OpClose, true, ""))
		for len(replies) == 0 {
			k.step(true)
		}
		k.readOnGoroutine()
		for _, reply := range replies {
			reply(true, nil)
		}
		synctest.Wait()
		if len(replies) != 2 || len(conn.frames()) != 1 {
			t.Errorf("%d calls started, and the client got %v", len(replies), conn.frames())
		}
	})
}

func TestOnlyTheArrivalOfALargeMessageHasADeadline(t *testing.T) {
	large := textFrame(echoCall(1, strings.Repeat("a", 4*freeBytes)))
	slow := func(ctx context.Context, params []*fastjson.Value) (Start, error) {
		time.Sleep(2 * messageTimeout)
		return echo(ctx, params)
	}
	for missing, isDisconnected := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			k, _ := scripted(t, slow, large[:len(large)-missing])
			k.readOnGoroutine()
			time.Sleep(2 * messageTimeout)
			if (k.ctx.Err() != nil) != isDisconnected {
				t.Errorf("with %d bytes missing, the socket's error is %v", missing, k.ctx.Err())
			}
		})
	}
}

func TestThePollerLeavesAllButSmallOrderedCallsToTheGoroutine(t *testing.T) {
	call := echoCall(1, "a")
	manyCalls := "[" + strings.Repeat(call+",", maxInlineCalls) + call + "]"
	for name, pieces := range map[string][][]byte{
		"a large message": {textFrame(echoCall(1, strings.Repeat("a", 3*freeBytes)))},
		"many calls":      {textFrame(manyCalls)},
		"many values":     {textFrame(strings.Replace(call, `"a"`, strings.Repeat("0,", freeValues)+"0", 1))},
		"many reads":      split(textFrame(call), []byte{byte(len(call) / maxPollerReads)}),
		"another method":  {textFrame(strings.Replace(call, "echo", "wait", 1))},
		"a fragment":      {clientFrame(ws.OpText, false, call)},
		"a ping":          {clientFrame(ws.OpPing, true, "")},
	} {
		k, conn := scripted(t, echo, pieces...)
		k.readOnPoller()
		if len(k.handOver) == 0 || k.unwritten.Load() > 0 || len(conn.frames()) > 0 || conn.reads > maxPollerReads {
			t.Errorf("the poller kept %s", name)
		}
	}

	k, conn := scripted(t, echo, textFrame(call))
	k.readOnPoller()
	if len(k.handOver) > 0 || len(conn.frames()) != 1 {
		t.Error("the poller did not answer a small call by itself")
	}

	k, conn = scripted(t, echo, bytes.Repeat(textFrame(call), maxPollerSteps))
	k.readOnPoller()
	if len(k.handOver) == 0 || len(conn.frames()) > maxPollerSteps/2 {
		t.Error("the poller kept many messages")
	}
}

// BenchmarkReadAMessage takes a call from a socket to its method.
func BenchmarkReadAMessage(b *testing.B) {
	for _, size := range []int{1200, 40_000, 250_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			k, conn := scripted(b, func(context.Context, []*fastjson.Value) (Start, error) { return func(Reply) {}, nil })
			frame := textFrame(echoCall(1, strings.Repeat("a", size)))
			b.ReportAllocs()
			for b.Loop() {
				conn.pieces = [][]byte{frame}
				for k.step(false) == nil {
				}
				k.unwritten.Store(0)
			}
		})
	}
}
