package jsonrpc_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// A crowdedServer has a guard with small limits. Its method hold signals held, and answers once release is closed.
type crowdedServer struct {
	t             *testing.T
	guard         *ratelimit.PortGuard
	url           string
	held, release chan struct{}
}

func newCrowdedServer(t *testing.T, connections, memoryMiB int64) *crowdedServer {
	limits := config.DefaultLimits()
	limits.Connections, limits.MemoryMiB = connections, memoryMiB
	keys := []config.APIKey{{SHA256: sha256.Sum256([]byte("secret")), Rate: 20_000}}
	s := &crowdedServer{t: t, guard: ratelimit.NewPortGuard(limits, keys), held: make(chan struct{}), release: make(chan struct{})}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: jsonrpc.Handler(jsonrpc.Methods{
		"quick": func(context.Context, jsonrpc.Params) (any, error) { return true, nil },
		"hold": func(context.Context, jsonrpc.Params) (any, error) {
			s.held <- struct{}{}
			<-s.release
			return true, nil
		},
		"relay": func(ctx context.Context, p jsonrpc.Params) (any, error) {
			var count int
			err := p.Bind(&count)
			var relayed context.Context
			for range count {
				var end func()
				relayed, end, _ = ratelimit.Of(ctx).BeginRelay(ctx)
				defer end()
			}
			if count > 1 { // These go to a silent node.
				s.held <- struct{}{}
				<-relayed.Done()
			}
			return relayed.Err() == nil, err
		},
		"subscribe": func(context.Context, jsonrpc.Params) (any, error) {
			return &jsonrpc.Stream{Next: func(ctx context.Context) ([]json.RawMessage, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}}, nil
		},
	})}
	go s.guard.Serve(server, listener, nil)
	t.Cleanup(func() { server.Close() })
	s.url = "http://" + listener.Addr().String()
	return s
}

// open opens a WebSocket from the address with that number, and makes a call on it.
func (s *crowdedServer) open(address int, query, method string) *websocket.Conn {
	s.t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(fmt.Sprint("127.0.1.", address))}}
	web := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}
	ws, _, err := websocket.Dial(s.t.Context(), s.url+query, &websocket.DialOptions{HTTPClient: web})
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { ws.CloseNow() })
	ws.SetReadLimit(-1)
	s.wantResult(ws, method)
	return ws
}

func (s *crowdedServer) wantResult(ws *websocket.Conn, method string) {
	s.t.Helper()
	send(s.t, ws, call(1, method, "[]"))
	if answer := receive(s.t, ws); !fastjson.Exists(answer, "result") {
		s.t.Fatalf("%s got %s", method, answer)
	}
}

func (s *crowdedServer) wantCloseFrame(ws *websocket.Conn) {
	s.t.Helper()
	if _, _, err := ws.Read(s.t.Context()); websocket.CloseStatus(err) != websocket.StatusGoingAway {
		s.t.Fatalf("the WebSocket ends with %v", err)
	}
}

// Guarantees: G57.
func TestAFullPortClosesIdleConnectionsFirst(t *testing.T) {
	s := newCrowdedServer(t, 4, 1024)
	withKey := []*websocket.Conn{s.open(1, "?key=secret", "quick"), s.open(1, "?key=secret", "quick")}
	busy := s.open(2, "", "quick")
	send(t, busy, call(1, "hold", "[]"))
	<-s.held
	idle := s.open(3, "", "subscribe")
	for address := 4; address < 8; address++ {
		for _, ws := range withKey {
			s.wantResult(ws, "quick")
		}
		time.Sleep(10 * time.Millisecond)
		next := s.open(address, "", "subscribe")
		s.wantCloseFrame(idle)
		idle = next
	}
	close(s.release)
	receive(t, busy)
	for _, ws := range append(withKey, busy) {
		s.wantResult(ws, "quick")
	}
	if usage := s.guard.Connections(); usage.Used != 4 || usage.Evictions != 4 {
		t.Errorf("the usage is %+v", usage)
	}
}

// Guarantees: G57.
func TestAConnectionThatMustMakeRoomGetsItsAnswersFirst(t *testing.T) {
	s := newCrowdedServer(t, 1, 1024)
	ws := s.open(1, "", "quick")
	send(t, ws, call(1, "hold", "[]"))
	<-s.held
	s.open(2, "", "quick")
	send(t, ws, call(2, "quick", "[]"))
	if answer := receive(t, ws); fastjson.GetString(answer, "error", "data", "reason") != "unavailable" {
		t.Errorf("a further call got %s", answer)
	}
	close(s.release)
	if answer := receive(t, ws); !fastjson.GetBool(answer, "result") {
		t.Errorf("the call that was under way got %s", answer)
	}
	s.wantCloseFrame(ws)

	s = newCrowdedServer(t, 1, 1024)
	posted := make(chan error)
	go func() { posted <- jsonrpc.Call(jsonrpc.WithoutRepeats(t.Context()), s.url, nil, "hold") }()
	<-s.held
	s.open(2, "", "quick")
	close(s.release)
	if err := <-posted; err != nil {
		t.Errorf("the HTTP call that was under way got %v", err)
	}
}

// Guarantees: G57.
func TestCallsKeepTheirAnswersHoweverManyConnectionsMustMakeRoom(t *testing.T) {
	const calls = 3 // One has the slot, and one is kept for its answer.
	s := newCrowdedServer(t, 1, 1024)
	posted, started := make(chan error, calls), 0
	for range calls {
		ended := make(chan error, 1)
		go func() { ended <- jsonrpc.Call(jsonrpc.WithoutRepeats(t.Context()), s.url, nil, "hold") }()
		select {
		case <-s.held:
			started++
			go func() { posted <- <-ended }()
		case <-ended: // It was turned away, and has not started.
		}
	}
	close(s.release)
	for range started {
		if err := <-posted; err != nil {
			t.Errorf("a call that had started got %v", err)
		}
	}
}

func TestBusyAddressesKeepNoNewcomerOut(t *testing.T) {
	const connections = 32
	s := newCrowdedServer(t, connections, 1024)
	defer close(s.release)
	for range 2 * connections { // They take every slot, and all the room for closing connections that they can get.
		ended := make(chan error, 1)
		go func() { ended <- jsonrpc.Call(jsonrpc.WithoutRepeats(t.Context()), s.url, nil, "hold") }()
		select {
		case <-s.held:
		case <-ended:
		}
	}
	s.open(1, "", "quick")
	s.open(2, "", "quick")
}

func TestAnIdleConnectionMakesRoomWhileNoBusyOneCan(t *testing.T) {
	s := newCrowdedServer(t, 1, 1024)
	closing := s.open(1, "", "quick")
	send(t, closing, call(1, "hold", "[]"))
	<-s.held
	s.open(2, "", "subscribe")
	time.Sleep(time.Second) // Until then its answer may be on the way.
	s.open(3, "", "quick")
	close(s.release)
	if answer := receive(t, closing); !fastjson.GetBool(answer, "result") {
		t.Errorf("the call that was under way got %s", answer)
	}
	s.wantCloseFrame(closing)
}

func TestAClientThatLosesItsRelayedCallsKeepsItsOtherAnswers(t *testing.T) {
	s := newCrowdedServer(t, 4, 1024)
	heavy, light := s.open(1, "", "quick"), s.open(2, "", "quick")
	send(t, heavy, call(1, "hold", "[]"))
	<-s.held
	send(t, heavy, call(2, "relay", fmt.Sprintf("[%d]", ratelimit.MaxRelays())))
	<-s.held
	expect := func(ws *websocket.Conn, want bool) {
		t.Helper()
		if answer := receive(t, ws); !strings.Contains(string(answer), fmt.Sprint(`"result":`, want)) {
			t.Errorf("got %s, want %t", answer, want)
		}
	}
	send(t, light, call(1, "relay", "[1]"))
	expect(light, true)
	expect(heavy, false)
	send(t, heavy, call(3, "relay", "[1]"))
	expect(heavy, true)
	close(s.release)
	expect(heavy, true)
}

// Guarantees: G57.
func TestIdleSubscribersLeaveAllMemoryToOthers(t *testing.T) {
	s := newCrowdedServer(t, 1000, 1)
	for address := 1; address <= 50; address++ {
		s.wantResult(s.open(address, "", "subscribe"), "subscribe")
	}
	bridge := s.open(99, "?key=secret", "quick")
	// The larger batch alone needs more memory than there is, and still gets its answers.
	for calls, want := range map[int]string{10: `"result"`, 1000: `"overloaded"`} {
		send(t, bridge, "["+strings.Repeat(call(1, "quick", "[]")+",", calls-1)+call(1, "quick", "[]")+"]")
		if answer := string(receive(t, bridge)); strings.Count(answer, want) != calls {
			t.Errorf("a batch of %d calls got %.200s", calls, answer)
		}
	}
}
