package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// promiseCall returns a call of keelhaul_promise for a transfer on Ferrow. The nonce is also the call's ID.
func promiseCall(nonce uint64) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":"keelhaul_promise","params":%s}`, nonce,
		bundle(quoted(txtest.Transfer(ferrow, nonce))))
}

// batchOf returns a JSON-RPC batch of count calls.
func batchOf(count int, call func(i uint64) string) string {
	calls := make([]string, count)
	for i := range calls {
		calls[i] = call(uint64(i))
	}
	return "[" + strings.Join(calls, ",") + "]"
}

// dialerAt returns a dialer whose connections come from the given local IP address.
func dialerAt(ip string) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(ip)}}
}

// postFrom returns the answer to a message on a new connection from that address, or else the error.
func (s *testNetwork) postFrom(ip, query, message string) string {
	from := http.Client{Transport: &http.Transport{DialContext: dialerAt(ip).DialContext, DisableKeepAlives: true}}
	response, err := from.Post(s.url+query, "application/json", strings.NewReader(message))
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return string(answer)
}

// wantFrom posts a message from the given IP address, and checks that the answer contains part exactly count times.
func (s *testNetwork) wantFrom(ip, query, message, part string, count int) {
	s.t.Helper()
	if answer := s.postFrom(ip, query, message); strings.Count(answer, part) != count {
		s.t.Fatalf("%s%s wants %s %d times, and got %.300s", ip, query, part, count, answer)
	}
}

const slotsCall = `{"jsonrpc":"2.0","id":1,"method":"keelhaul_slots"}`

// TestEachAddressAndKeyHasItsOwnRate allows one call a second, so 500 calls use up an allowance for longer than any
// test runs.
func TestEachAddressAndKeyHasItsOwnRate(t *testing.T) {
	s := newTestNetwork(t, func(n *config.Topology) {
		n.Tuning.Limits.AddressRate = 1
		n.APIKeys = []config.APIKey{{Name: "bridge", SHA256: sha256.Sum256([]byte("secret")), Rate: 1}}
	})
	many := batchOf(500, func(uint64) string { return slotsCall })
	s.wantFrom("127.0.0.2", "", many, "result", 500)
	s.wantFrom("127.0.0.2", "", batchOf(3, promiseCall), `"reason":"rate_limited"`, 3)
	s.wantFrom("127.0.0.2", "?key=guess", slotsCall, "not known", 1)
	s.wantFrom("127.0.0.2", "?key=secret", many, "result", 500)
	s.wantFrom("127.0.0.3", "?key=secret", slotsCall, `"reason":"rate_limited"`, 1)
	s.wantFrom("127.0.0.3", "", slotsCall, "result", 1)
	if _, metrics := s.get("/metrics"); !strings.Contains(metrics, "decode_seconds_count 0\n") {
		t.Error("a request was decoded before it was refused")
	}
}

func TestPollsForVerdictsLeaveTheRateThatRequestsNeed(t *testing.T) {
	s := newTestNetwork(t, func(n *config.Topology) { n.Tuning.Limits.AddressRate = 4 })
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1})
	polls := batchOf(500, func(uint64) string { return `{"jsonrpc":"2.0","id":1,"method":"keelhaul_getVerdict"}` })
	answer := s.postFrom("127.0.0.2", "", polls)
	s.wantFrom("127.0.0.2", "", promiseCall(0), "rate_limited", 0)
	if !strings.Contains(answer, "rate_limited") {
		t.Errorf("polls are free of the rate limit: %.300s", answer)
	}
}

// Each kind of call uses up its own rate for longer than any test runs, and must leave the other kinds theirs.
// Guarantees: G57.
func TestWaitingForVerdictsHasRatesOfItsOwn(t *testing.T) {
	s := newTestNetwork(t, func(n *config.Topology) { n.Tuning.Limits.AddressRate = 1 })
	methods := []string{"keelhaul_claim", "keelhaul_getEvents", "keelhaul_promise", "keelhaul_getVerdict"}
	for _, method := range methods {
		call := `{"jsonrpc":"2.0","id":1,"method":"` + method + `"}`
		if method == "keelhaul_getVerdict" { // Polls are charged one by one.
			s.wantFrom("127.0.0.2", "", call, "rate_limited", 0)
			return
		}
		s.wantFrom("127.0.0.2", "", batchOf(100, func(uint64) string { return call }), "rate_limited", 0)
		s.wantFrom("127.0.0.2", "", call, `"reason":"rate_limited"`, 1)
	}
}

func TestOnlyNewPromisesSpendASendersRate(t *testing.T) {
	s := newTestNetwork(t, func(n *config.Topology) { n.Tuning.Limits.SenderRate = 2 })
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1})
	for range 3 {
		s.wantFrom("127.0.0.2", "", batchOf(500, func(i uint64) string { return promiseCall(i % 2 * 1000) }),
			"rate_limited", 0)
	}
	// A third party has now sent the sender's first transaction 750 times, and a refused transaction as often.
	for nonce := uint64(1); ; nonce++ {
		answer := s.postFrom("127.0.0.3", "", promiseCall(nonce))
		if nonce > 1 && strings.Contains(answer, "rate_limited") {
			s.wantFrom("127.0.0.3", "", promiseCall(0), "signature", 1) // A repeat gets its promise all the same.
			return
		}
		if nonce == 1000 || !strings.Contains(answer, "signature") {
			t.Fatalf("nonce %d got %s", nonce, answer)
		}
	}
}

// TestOneAddressCannotTakeAllConnectionsOrMemory sends uploads that each take nearly half of the address's memory, so
// the third upload must end one of the three.
func TestOneAddressCannotTakeAllConnectionsOrMemory(t *testing.T) {
	s := newTestNetwork(t, func(n *config.Topology) {
		n.Tuning.Limits.AddressConnections = 40
		n.Tuning.Limits.AddressMemoryMiB = 96
	})
	upload := fmt.Sprintf("POST / HTTP/1.1\r\nHost: gateway\r\nContent-Length: %d\r\n\r\n", jsonrpc.MaxMessageBytes)
	upload += strings.Repeat(" ", jsonrpc.MaxMessageBytes-1)
	const upgrade = "GET / HTTP/1.1\r\nHost: gateway\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n" +
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
	for _, c := range []struct {
		ip, text string
		allowed  int
	}{{"127.0.0.2", upgrade, 40}, {"127.0.0.3", upload, 2}} {
		ended := make(chan struct{}, c.allowed+1)
		for range c.allowed + 1 {
			conn := must(dialerAt(c.ip).Dial("tcp", s.Nodes[0].HTTP))
			defer conn.Close()
			go func() {
				io.WriteString(conn, c.text)
				io.Copy(io.Discard, conn)
				ended <- struct{}{}
			}()
		}
		select {
		case <-ended:
		case <-time.After(25 * time.Second): // An upload times out by itself after 30 s.
			t.Fatalf("%s holds more than %d", c.ip, c.allowed)
		}
		s.wantFrom(c.ip, "", slotsCall, "result", 1)
	}
}

// TestMistakesSlowTheirConnectionAndAreAllAnswered asserts only a lower bound on time, which a slow machine cannot
// break.
func TestMistakesSlowTheirConnectionAndAreAllAnswered(t *testing.T) {
	s := newTestNetwork(t, func(n *config.Topology) { n.Tuning.Limits.ConnectionRate = 1000 })
	ws, _, err := websocket.Dial(t.Context(), s.url, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer ws.CloseNow()
	began := time.Now()
	for range 50 {
		err = ws.Write(t.Context(), websocket.MessageText, []byte("garbage"))
		_, answer, readErr := ws.Read(t.Context())
		err = errors.Join(err, readErr)
		if err != nil || !strings.Contains(string(answer), refusal.Malformed.String()) {
			t.Fatalf("got %s: %v", answer, err)
		}
	}
	if took := time.Since(began); took < 700*time.Millisecond {
		t.Fatalf("a second's worth of mistakes took %v", took)
	}
}

// TestOverloadRefusesTheHeavyAddressBeforeAnyWork holds back the answers, so that the backlog, and therefore who is
// refused, does not depend on timing.
func TestOverloadRefusesTheHeavyAddressBeforeAnyWork(t *testing.T) {
	g := newGateway(&node.Node{Net: &config.Network{Genesis: defaults}})
	held := make(chan jsonrpc.Reply, jsonrpc.MaxBatch)
	web := &http.Server{Handler: &jsonrpc.Server{LoadShedder: g, Ordered: map[string]jsonrpc.Ordered{
		"hold": func(context.Context, []*fastjson.Value) (jsonrpc.Start, error) {
			return func(reply jsonrpc.Reply) {
				g.Started(-1) // The gateway's own methods add their requests too.
				held <- reply
			}, nil
		},
		"work": func(context.Context, []*fastjson.Value) (jsonrpc.Start, error) { return nil, refusal.BlockFull },
	}}}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go ratelimit.NewPortGuard(config.LoadTestLimits(), nil).Serve(web, listener, nil)
	defer web.Close()
	s := &testNetwork{t: t, url: "http://" + listener.Addr().String()}
	calls := func(count int, method string) string {
		return batchOf(count, func(uint64) string { return `{"jsonrpc":"2.0","id":1,"method":"` + method + `"}` })
	}

	answered := make(chan string)
	go func() { answered <- s.postFrom("127.0.0.2", "", calls(500, "hold")) }()
	first := <-held
	for len(held) < 499 || g.pipeline.Backlog() > 500 { // Wait until all 500 calls have started.
		time.Sleep(time.Millisecond)
	}
	g.setBacklog(pipeline.MaxBacklog - 250)
	s.wantFrom("127.0.0.2", "", calls(3, "work"), `"reason":"overloaded"`, 3)
	s.wantFrom("127.0.0.3", "", calls(125, "work"), `"reason":"block_full"`, 125)
	first(nil, nil)
	for range 499 {
		(<-held)(nil, nil)
	}
	<-answered
	// This backlog accepts three calls only if neither the answered nor the refused calls have left any load behind.
	g.setBacklog(pipeline.MaxBacklog - 2*3)
	s.wantFrom("127.0.0.2", "", calls(3, "work"), `"reason":"block_full"`, 3)
}
