package ratelimit

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

// serveGateway serves a gateway's port, with one turn. It calls onNew with each connection that net/http gets.
func serveGateway(t *testing.T, limits config.Limits, settings *tls.Config, onNew func(net.Conn)) *testPort {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
	server.BaseContext = func(net.Listener) context.Context { // It runs after the guard has set its own hook.
		guards := server.ConnState
		server.ConnState = func(conn net.Conn, state http.ConnState) {
			if guards(conn, state); state == http.StateNew {
				onNew(conn)
			}
		}
		return t.Context()
	}
	guard := NewGatewayGuard(limits, nil)
	guard.ScheduleTasks(fairqueue.NewScheduler(1))
	go guard.Serve(server, listener, settings)
	t.Cleanup(func() { server.Close() })
	return &testPort{t: t, address: listener.Addr().String()}
}

// statusOf sends a request line with further headers, and returns the status of the answer.
func statusOf(conn net.Conn, line, headers string) int {
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: gateway\r\n%s\r\n", line, headers)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return noAnswer
	}
	response.Body.Close()
	return response.StatusCode
}

func TestWhatNetHTTPAnswersItselfHoldsNoTurnOfAnHTTPSPort(t *testing.T) {
	withCertificate := httptest.NewTLSServer(nil)
	withCertificate.Close()
	port := serveGateway(t, config.DefaultLimits(), withCertificate.TLS, func(conn net.Conn) {
		if guarded(conn).task.Load() != nil {
			t.Error("net/http got a connection whose task can take a turn, and keep it while net/http waits")
		}
	})
	secure := &tls.Config{InsecureSkipVerify: true}
	for _, request := range []struct {
		settings      *tls.Config
		line, headers string
		want          int
	}{
		{secure, "OPTIONS *", "", http.StatusOK},
		{secure, "GET /", "Cookie: " + strings.Repeat("x", 21<<10) + "\r\n", http.StatusRequestHeaderFieldsTooLarge},
		{secure, "POST /", "Expect: nothing\r\n", http.StatusExpectationFailed},
		{nil, "POST /", "", http.StatusBadRequest},
		{secure, "POST /", "", http.StatusOK},
	} {
		if got := statusOf(port.dial(request.settings), request.line, request.headers); got != request.want {
			t.Errorf("%s with %.20q gets the status %d, want %d", request.line, request.headers, got, request.want)
		}
	}
}

func TestEveryRequestThatIsNoJSONRPCIsCharged(t *testing.T) {
	limits := config.DefaultLimits()
	limits.AddressRate = 20
	for _, request := range [][2]string{
		{"OPTIONS *", ""},
		{"GET /", "Upgrade: h2c\r\n"},
		{"GET /chain/quay", "Upgrade: h2c\r\n"},
		{"GET /chain/quay/blocks/v1?from=1", "Upgrade: h2c\r\n"},
		{"GET /chain/quay/state/v1", "Upgrade: websocket\r\n"},
		{"POST /chain/quay/state/v1", ""},
		{"POST /chain//", ""},
		{"POST /chain/.", ""},
		{"POST /chain/../", ""},
		{"POST /chain%2Fquay", ""},
		{"POST /chain/quay%2F", ""},
		{"GET /", "Upgrade: websocket\r\n"},
	} {
		conn, status := serveGateway(t, limits, nil, func(net.Conn) {}).dial(nil), http.StatusOK
		for i := 0; i < 500 && status == http.StatusOK; i++ {
			status = statusOf(conn, request[0], request[1])
		}
		if status != http.StatusTooManyRequests {
			t.Errorf("many of %q end with the status %d", request, status)
		}
	}
}

// Guarantees: G44.
func TestEveryWayInIsCharged(t *testing.T) {
	for name, request := range map[string]string{
		"a bad request line":        "nonsense\r\n\r\n",
		"no host":                   "POST / HTTP/1.1\r\n\r\n",
		"another version":           "POST / HTTP/3.0\r\nHost: x\r\n\r\n",
		"an unknown encoding":       "POST / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: x\r\n\r\n",
		"an unknown expectation":    "POST / HTTP/1.1\r\nHost: x\r\nExpect: x\r\n\r\n",
		"long headers":              "POST / HTTP/1.1\r\nHost: x\r\nCookie: " + strings.Repeat("x", 21<<10) + "\r\n\r\n",
		"a handler that forgets":    "POST / HTTP/1.0\r\n\r\n",
		"a path that is redirected": "POST /chain/.. HTTP/1.0\r\n\r\n",
	} {
		accepted := make(chan *conn, 1)
		client := serveGateway(t, config.DefaultLimits(), nil, func(c net.Conn) { accepted <- guarded(c) }).dial(nil)
		fmt.Fprint(client, request)
		spent := &(<-accepted).address.spent[ForCalls]
		for began := time.Now(); spent.paidUntil.Load() == 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				t.Fatalf("%s costs its address nothing", name)
			}
		}
	}
}

func TestARequestWithTooManyHeadersIsRefused(t *testing.T) {
	port := serveGateway(t, config.DefaultLimits(), nil, func(net.Conn) {})
	for count, want := range map[int]int{maxHeaders: http.StatusOK, maxHeaders + 1: http.StatusRequestHeaderFieldsTooLarge} {
		var headers strings.Builder
		for i := range count {
			fmt.Fprintf(&headers, "H%d: x\r\n", i)
		}
		if got := statusOf(port.dial(nil), "POST /", headers.String()); got != want {
			t.Errorf("%d headers get the status %d, want %d", count, got, want)
		}
	}
}
