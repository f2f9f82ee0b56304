package jsonrpc

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/gobwas/ws"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

const handshake = "GET / HTTP/1.1\r\nHost: node\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
	"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A port is one way of serving WebSockets behind a port guard.
type port struct {
	hasPoller, hasTLS, hasTurns bool

	address string
	// sockets and methods are optional parts of the server.
	sockets *Sockets
	methods Methods
	// pingInterval is optional.
	pingInterval time.Duration
	// keyLog is optional, and gets the TLS secrets of the clients.
	keyLog io.Writer
}

// onEveryPort runs a test for each kind of port that a node can have.
func onEveryPort(t *testing.T, test func(*testing.T, *port)) {
	for name, p := range map[string]port{
		"poller":             {hasPoller: true},
		"poller with TLS":    {hasPoller: true, hasTLS: true},
		"goroutine":          {},
		"goroutine with TLS": {hasTLS: true},
		"turns":              {hasTurns: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, &p)
		})
	}
}

// serve serves one method, under the name echo.
func (p *port) serve(t *testing.T, limits config.Limits, method Ordered) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	p.address = listener.Addr().String()
	server := &Server{Ordered: map[string]Ordered{"echo": method}, Methods: p.methods, Sockets: p.sockets, pingInterval: p.pingInterval}
	if p.hasPoller {
		server.Poller, err = poll.Start(t.Context(), 100*time.Microsecond, nil)
		must(t, err)
	}
	guard := ratelimit.NewPortGuard(limits, nil)
	if p.hasTurns {
		guard.Schedule(fairqueue.NewScheduler(1))
	}
	var settings *tls.Config
	if p.hasTLS {
		certificateSource := httptest.NewTLSServer(nil)
		certificateSource.Close()
		settings = &tls.Config{Certificates: certificateSource.TLS.Certificates}
	}
	web := &http.Server{Handler: server}
	go guard.Serve(web, listener, settings)
	t.Cleanup(func() { web.Close() })
}

// A cork is a TCP connection that can hold writes back, so that several TLS records arrive together.
type cork struct {
	net.Conn
	isHolding bool
	held      []byte
}

func (c *cork) Write(p []byte) (int, error) {
	if !c.isHolding {
		return c.Conn.Write(p)
	}
	c.held = append(c.held, p...)
	return len(p), nil
}

type client struct {
	t    *testing.T
	conn net.Conn // It may be a TLS connection.
	tcp  *cork
	in   *bufio.Reader
}

// dial opens a WebSocket. The early bytes go in the same write as the handshake.
func (p *port) dial(t *testing.T, early ...byte) *client {
	raw, err := net.Dial("tcp", p.address)
	must(t, err)
	t.Cleanup(func() { raw.Close() })
	must(t, raw.SetDeadline(time.Now().Add(30*time.Second)))
	c := &client{t: t, tcp: &cork{Conn: raw}}
	c.conn = c.tcp
	if p.hasTLS {
		c.conn = tls.Client(c.tcp, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: p.keyLog})
	}
	c.in = bufio.NewReader(c.conn)
	c.send(append([]byte(handshake), early...))
	response, err := http.ReadResponse(c.in, nil)
	must(t, err)
	if response.StatusCode != http.StatusSwitchingProtocols {
		t.Fatal(response.Status)
	}
	return c
}

func (c *client) send(data []byte) {
	c.t.Helper()
	_, err := c.conn.Write(data)
	must(c.t, err)
}

// pack returns the bytes that sending each piece by itself would put on the wire.
func (c *client) pack(pieces ...[]byte) []byte {
	c.tcp.isHolding = true
	c.tcp.held = nil
	for _, piece := range pieces {
		c.send(piece)
	}
	c.tcp.isHolding = false
	return c.tcp.held
}

func (c *client) next(code ws.OpCode) []byte {
	c.t.Helper()
	frame, err := ws.ReadFrame(c.in)
	for err == nil && frame.Header.OpCode == ws.OpPing { // The server pings whenever it has been slow to read.
		frame, err = ws.ReadFrame(c.in)
	}
	must(c.t, err)
	if frame.Header.OpCode != code || !frame.Header.Fin {
		c.t.Fatalf("got %+v with %.100q, and not a frame of kind %d", frame.Header, frame.Payload, code)
	}
	return frame.Payload
}

// expectEchoes reads, in any order, one answer to each call from 0 to count-1.
func (c *client) expectEchoes(count int, text func(id int) string) {
	c.t.Helper()
	answered := make([]bool, count)
	for range count {
		answer, err := fastjson.ParseBytes(c.next(ws.OpText))
		must(c.t, err)
		id := answer.GetInt("id")
		if answered[id] || string(answer.GetStringBytes("result")) != text(id) {
			c.t.Fatalf("an answer is wrong or repeated: %.200s", answer)
		}
		answered[id] = true
	}
}

func (c *client) ask() {
	c.t.Helper()
	c.send(textFrame(echoCall(0, "a")))
	c.expectEchoes(1, func(int) string { return "a" })
}

func (c *client) expectEnd() {
	c.t.Helper()
	_, err := io.Copy(io.Discard, c.in)
	netErr, isNetErr := err.(net.Error)
	if isNetErr && netErr.Timeout() {
		c.t.Fatal("the connection is still open")
	}
}

// letters returns a text whose letter and length follow from id.
func letters(id int) string { return strings.Repeat(string(rune('a'+id%26)), 1+id*id%700) }

func TestFramesMayArriveWithTheHandshakeOrByteByByte(t *testing.T) {
	onEveryPort(t, func(t *testing.T, p *port) {
		p.serve(t, config.LoadTestLimits(), echo)
		first, second := textFrame(echoCall(0, letters(0))), textFrame(echoCall(1, letters(1)))
		c := p.dial(t, slices.Concat(first, second[:3])...)
		c.expectEchoes(1, letters)

		call := echoCall(0, letters(0))
		begin, end := clientFrame(ws.OpText, false, call[:7]), clientFrame(ws.OpContinuation, true, call[7:])
		for _, b := range c.pack(second[3:], begin, end) {
			_, err := c.tcp.Write([]byte{b})
			must(t, err)
			time.Sleep(200 * time.Microsecond)
		}
		c.expectEchoes(2, letters)

		c.send(clientFrame(ws.OpPing, true, "ping"))
		if string(c.next(ws.OpPong)) != "ping" {
			t.Error("the pong differs from the ping")
		}
		c.send(clientFrame(ws.OpClose, true, ""))
		c.next(ws.OpClose)
		c.expectEnd()
	})
}

// TLS may have read more records from the kernel than it has given to the socket, and the poller cannot see those.
func TestEveryCallOfABurstStartsInOrderAndIsAnswered(t *testing.T) {
	onEveryPort(t, func(t *testing.T, p *port) {
		var started []string
		p.serve(t, config.LoadTestLimits(), func(_ context.Context, params []*fastjson.Value) (Start, error) {
			text := string(params[0].GetStringBytes())
			return func(reply Reply) {
				isInOrder := text == letters(len(started)) || text == letters(0)
				if text == letters(0) {
					started = nil
				}
				started = append(started, text)
				go reply(map[bool]string{true: text}[isInOrder], nil)
			}, nil
		})
		c := p.dial(t)
		for _, count := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 16, 17, 100, 600, 2, 1} {
			var frames [][]byte
			for id := range count {
				frames = append(frames, textFrame(echoCall(id, letters(id))))
			}
			_, err := c.tcp.Write(c.pack(frames...))
			must(t, err)
			c.expectEchoes(count, letters)
		}
	})
}

// The calls arrive one by one, so that each is dispatched inline. Their answers are far more than the kernel accepts.
func TestASlowReaderGetsWholeAnswersAndHoldsUpNobody(t *testing.T) {
	const count = 400
	bulk := func(id int) string { return strings.Repeat(letters(id)[:1], 20_000+id%2*id*300) }
	onEveryPort(t, func(t *testing.T, p *port) {
		replied := make(chan struct{}, 1)
		p.serve(t, config.LoadTestLimits(), func(ctx context.Context, params []*fastjson.Value) (Start, error) {
			if params[0].Type() == fastjson.TypeString {
				return echo(ctx, params)
			}
			text := bulk(params[0].GetInt())
			return func(reply Reply) {
				reply(Encoded(`"`+text+`"`), nil)
				replied <- struct{}{}
			}, nil
		})
		slow := p.dial(t)
		for id := range count {
			call := fastjson.MustParse(echoCall(id, ""))
			call.Get("params").SetArrayItem(0, call.Get("id"))
			slow.send(textFrame(call.String()))
			<-replied
		}
		p.dial(t).ask()
		slow.expectEchoes(count, bulk)
		slow.ask()
	})
}

func TestTheLastAnswerArrivesThoughTheKernelTookOnlyAPartOfIt(t *testing.T) {
	bulk := strings.Repeat("a", maxWriteBytes/2)
	backlogs := make(chan int, 1)
	p := port{hasPoller: true}
	p.serve(t, config.LoadTestLimits(), func(ctx context.Context, _ []*fastjson.Value) (Start, error) {
		return func(reply Reply) {
			reply(bulk, nil)
			backlogs <- ctx.Value(socketKey{}).(*socket).tcp.Backlog()
		}, nil
	})
	c := p.dial(t)
	count := 0
	for backlog := 0; backlog == 0; backlog = <-backlogs {
		c.send(textFrame(echoCall(count, "")))
		count++
		time.Sleep(time.Millisecond) // Meanwhile the socket goes back to the poller.
	}
	c.expectEchoes(count, func(int) string { return bulk })
}

func TestAConnectionIsReadNoFasterThanItsRate(t *testing.T) {
	const rate, calls = 100, 75
	onEveryPort(t, func(t *testing.T, p *port) {
		limits := config.LoadTestLimits()
		limits.ConnectionRate = rate
		p.serve(t, limits, echo)
		c := p.dial(t)
		began := time.Now()
		for range calls {
			c.ask()
		}
		const allowedBurst = 300 * time.Millisecond
		if time.Since(began) < calls*time.Second/rate-allowedBurst {
			t.Errorf("%d calls took only %v", calls, time.Since(began))
		}
	})
}

func TestAnIdleWebSocketIsEvicted(t *testing.T) {
	onEveryPort(t, func(t *testing.T, p *port) {
		limits := config.LoadTestLimits()
		limits.Connections = 1
		p.serve(t, limits, echo)
		idle := p.dial(t)
		idle.ask()
		p.dial(t).ask()
		idle.next(ws.OpClose)
		idle.send(clientFrame(ws.OpClose, true, ""))
		idle.expectEnd()
	})
}

func TestAnUnfinishedMessageIsChargedToItsClient(t *testing.T) {
	onEveryPort(t, func(t *testing.T, p *port) {
		limits := config.LoadTestLimits()
		limits.AddressMemoryMiB = 1
		p.serve(t, limits, echo)
		c := p.dial(t)
		for range 10 { // What a finished message held is given back.
			c.send(textFrame(echoCall(0, "a") + strings.Repeat(" ", 200<<10)))
			c.next(ws.OpText)
		}
		c.conn.Write(clientFrame(ws.OpText, false, strings.Repeat(" ", 1<<20))) // The server may hang up meanwhile.
		c.expectEnd()
	})
}

func TestACallWithoutAReplyDoesNotKeepTheBufferOfASocketThatHasEnded(t *testing.T) {
	onEveryPort(t, func(t *testing.T, p *port) {
		var unanswered atomic.Pointer[socket]
		var buffer weak.Pointer[byte]
		called := make(chan struct{})
		p.serve(t, config.LoadTestLimits(), func(ctx context.Context, _ []*fastjson.Value) (Start, error) {
			unanswered.Store(ctx.Value(socketKey{}).(*socket))
			return func(Reply) { close(called) }, nil
		})
		c := p.dial(t)
		c.send(textFrame(echoCall(0, "")))
		<-called
		c.send(clientFrame(ws.OpText, false, strings.Repeat(" ", 1<<20)))
		c.send(clientFrame(ws.OpPing, true, ""))
		c.next(ws.OpPong)

		k := unanswered.Load()
		k.writing.Lock() // The pong was written under this lock, after the fragment had been stored.
		buffer = weak.Make(&k.input.message[0])
		k.writing.Unlock()
		k.disconnect()
		c.expectEnd()
		runtime.GC()
		if buffer.Value() != nil {
			t.Error("the unfinished message is still in memory")
		}
		runtime.KeepAlive(k)
	})
}

func TestCallsThatWaitHoldUpNoOtherMethod(t *testing.T) {
	onEveryPort(t, func(t *testing.T, p *port) {
		var running atomic.Int64
		released := make(chan struct{})
		p.methods = Methods{
			"wait": func(ctx context.Context, _ Params) (any, error) {
				defer running.Add(-1)
				if running.Add(1) > maxRunning {
					t.Error("too many calls of one method run at once")
				}
				fairqueue.Wait(ctx, func() { <-released })
				return nil, nil
			},
			"release": func(context.Context, Params) (any, error) {
				close(released)
				return nil, nil
			},
		}
		p.serve(t, config.LoadTestLimits(), echo)
		c := p.dial(t)
		for range MaxBatch {
			c.send(textFrame(`{"jsonrpc":"2.0","id":1,"method":"wait"}`))
		}
		c.ask()
		c.send(textFrame(`{"jsonrpc":"2.0","id":1,"method":"release"}`))
		for range MaxBatch + 1 {
			c.next(ws.OpText)
		}
	})
}

func TestQueuedCallsAreChargedForEachParameter(t *testing.T) {
	p := &port{methods: Methods{"wait": func(ctx context.Context, _ Params) (any, error) {
		<-ctx.Done()
		return nil, nil
	}}}
	limits := config.LoadTestLimits()
	limits.AddressMemoryMiB = 16
	p.serve(t, limits, echo)
	c := p.dial(t)
	// These calls have 2 MB of text, and their parameters take 30 MB.
	call := `{"jsonrpc":"2.0","id":1,"method":"wait","params":[0` + strings.Repeat(",0", 999) + `]}`
	for range MaxBatch {
		c.send(textFrame(call))
	}
	c.send(textFrame(echoCall(0, "a")))
	if first := string(c.next(ws.OpText)); !strings.Contains(first, "overloaded") {
		t.Errorf("no call was refused before the answer %s", first)
	}
}

func TestAnswersThatWaitForAnotherCallOfTheirBatchAreCharged(t *testing.T) {
	p := &port{methods: Methods{"wait": func(ctx context.Context, _ Params) (any, error) {
		<-ctx.Done()
		return nil, nil
	}}}
	limits := config.LoadTestLimits()
	limits.AddressMemoryMiB = 8
	p.serve(t, limits, echo)
	c := p.dial(t)
	// The 50 calls that wait take 3 MiB, and the 10,000 answers that wait for them take 10.
	batch := `[{"jsonrpc":"2.0","id":1,"method":"wait"}` + strings.Repeat(","+echoCall(0, "a"), 200) + "]"
	go c.conn.Write(append(bytes.Repeat(textFrame(batch), 50), textFrame(echoCall(0, "last"))...))
	for {
		frame, err := ws.ReadFrame(c.in)
		if err != nil || bytes.Contains(frame.Payload, []byte("overloaded")) {
			return
		}
		if bytes.Contains(frame.Payload, []byte("last")) {
			t.Fatal("all the answers were kept")
		}
	}
}

func TestLateInputStaysLateUntilTheClientAnswersAPing(t *testing.T) {
	const stall = time.Second
	onEveryPort(t, func(t *testing.T, p *port) {
		stalled, resume := make(chan struct{}), make(chan struct{})
		ages := make(chan time.Duration, 4)
		var calls atomic.Int64
		p.serve(t, config.LoadTestLimits(), func(ctx context.Context, _ []*fastjson.Value) (Start, error) {
			switch calls.Add(1) {
			case 1:
				close(stalled)
				<-resume
			case 2: // The backlog starts with a call that does not ask for its age, as a read does not.
			default:
				age, _ := ratelimit.Of(ctx).InputAge()
				ages <- age
			}
			return func(reply Reply) { reply("a", nil) }, nil
		})
		c := p.dial(t)
		call := textFrame(echoCall(0, "a"))
		c.send(call)
		<-stalled
		c.send(call)
		time.Sleep(stall)
		close(resume)
		var mark []byte
		for range 3 { // The two answers and the ping come in any order.
			frame, err := ws.ReadFrame(c.in)
			must(t, err)
			if frame.Header.OpCode == ws.OpPing {
				mark = frame.Payload
			}
		}

		// The client's kernel has acknowledged the answers, as it does for a client that has sent its close frame.
		c.ask()
		if age := <-ages; age < stall/2 {
			t.Errorf("before the pong, a call is %v old", age)
		}
		c.send(append(clientFrame(ws.OpPong, true, string(mark)), call...))
		if age := <-ages; age >= stall {
			t.Errorf("behind the pong, a call is %v old", age)
		}
	})
}
