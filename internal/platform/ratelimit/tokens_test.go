package ratelimit

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// useTokensOfALoneGateway makes this process a gateway whose address is gateway:1, and returns its network.
func useTokensOfALoneGateway(t *testing.T) *config.Network {
	genesis, topology := genesis.Default(time.Now()), config.Topology{Tuning: config.DefaultTuning()}
	genesis.Chains = genesis.Chains[:1]
	genesis.Chains[0].Name = string(config.ChainRole)
	for _, role := range config.Roles {
		name := string(role)
		node := config.Node{Name: name, Role: role, HTTP: name + ":1", Peer: name + ":2"}
		topology.Nodes = append(topology.Nodes, node)
	}
	network, err := config.Create(t.TempDir(), genesis, topology)
	if err != nil {
		t.Fatal(err)
	}
	own, err := network.NodeTokens(string(config.Gateway))
	if err != nil {
		t.Fatal(err)
	}
	UseNodeTokens(own)
	t.Cleanup(func() { UseNodeTokens(nil) })
	return network
}

// The gateway might be removed while the WebSocket is open.
func TestANodeTokenEarnsAWebSocketNoAllowance(t *testing.T) {
	useTokensOfALoneGateway(t)
	guard := NewPortGuard(config.DefaultTuning().Limits, nil)
	hasAllowance := func(r *http.Request) bool {
		AddNodeToken(r)
		c := &conn{guard: guard, slot: holding{pool: guard.connections}, nodeSlot: holding{pool: guard.nodeConnections}}
		c.ctx = t.Context()
		return guard.nodeClient(r, c) != nil
	}

	if !hasAllowance(httptest.NewRequest(http.MethodPost, "http://gateway:1/", nil)) {
		t.Error("a call with a node token has no allowance")
	}
	upgrade := httptest.NewRequest(http.MethodGet, "http://gateway:1/", nil)
	upgrade.Header.Set("Upgrade", "websocket")
	if hasAllowance(upgrade) {
		t.Error("a WebSocket with a node token has a node's allowance")
	}
}

// serveGuarded serves a guarded port that answers 200 to other nodes, and 403 to everybody else. It returns the
// address.
func serveGuarded(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !Of(r.Context()).viaNode {
			w.WriteHeader(http.StatusForbidden)
		}
	})}
	go NewPortGuard(config.DefaultTuning().Limits, nil).Serve(server, listener, nil)
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

// sendOnNewConnection writes a request, and returns the connection and the status of the answer.
func sendOnNewConnection(t *testing.T, address string, r *http.Request) (net.Conn, int) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	r.Write(conn)
	response, err := http.ReadResponse(bufio.NewReader(conn), r)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	return conn, response.StatusCode
}

func TestARemovedGatewayLosesItsHTTPConnections(t *testing.T) {
	network := useTokensOfALoneGateway(t)
	call := httptest.NewRequest(http.MethodPost, "http://gateway:1/", nil)
	AddNodeToken(call)
	conn, status := sendOnNewConnection(t, serveGuarded(t), call)
	if status != http.StatusOK {
		t.Fatalf("the token is refused with %d", status)
	}
	_, err := config.AddGateway(network.Dir, "", "other", 1)
	if err := errors.Join(err, config.RemoveGateway(network.Dir, "gateway")); err != nil {
		t.Fatal(err)
	}
	conn.SetDeadline(time.Now().Add(20 * time.Second))
	if _, err := conn.Read(make([]byte, 1)); os.IsTimeout(err) {
		t.Error("the connection is still open")
	}
}

func TestAnOverheardNodeTokenIsWorthNothing(t *testing.T) {
	useTokensOfALoneGateway(t)
	address := serveGuarded(t)
	own := httptest.NewRequest(http.MethodPost, "http://gateway:1/", nil)
	AddNodeToken(own)
	if _, status := sendOnNewConnection(t, address, own); status != http.StatusOK {
		t.Fatalf("the token is refused with %d", status)
	}
	strangers := httptest.NewRequest(http.MethodPost, "http://gateway:1/", strings.NewReader("another call"))
	strangers.Header.Set(tokenHeader, own.Header.Get(tokenHeader))
	if _, status := sendOnNewConnection(t, address, strangers); status == http.StatusOK {
		t.Error("a stranger who copies a node token has no limit on its rate")
	}
}
