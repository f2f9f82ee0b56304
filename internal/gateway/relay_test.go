package gateway

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// An evictingListener resets its first connections, as a port does while their address has too many.
type evictingListener struct {
	net.Listener
	accepted atomic.Int32
}

func (l *evictingListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || l.accepted.Add(1) > 3 {
			return conn, err
		}
		conn.(*net.TCPConn).SetLinger(0)
		conn.Close()
	}
}

func TestARelayedReadOutlastsTheEvictionOfItsNewConnection(t *testing.T) {
	s := newTestNetwork(t)
	chain := &http.Server{Handler: jsonrpc.Handler(jsonrpc.Methods{
		"eth_blockNumber": func(context.Context, jsonrpc.Params) (any, error) { return "0x1", nil },
	})}
	go chain.Serve(&evictingListener{Listener: must(net.Listen("tcp", s.Locate("ferrow").HTTP))})
	defer chain.Close()
	if answer := s.post("/chain/ferrow", "eth_blockNumber", "[]"); answer.Error != nil {
		t.Fatal(answer.Error)
	}
}

func TestANodeAtAnotherNodesOldAddressDoesNotAnswerForIt(t *testing.T) {
	s := newTestNetwork(t)
	s.start("almsgate", config.ChainRole, func(ctx context.Context, n *node.Node) error {
		n.Mux.Handle("/{$}", jsonrpc.Handler(jsonrpc.Methods{
			"eth_gasPrice": func(context.Context, jsonrpc.Params) (any, error) { return "0x1", nil },
		}))
		return n.Run(ctx, idleActor{})
	})
	toAlmsgate := httputil.NewSingleHostReverseProxy(must(url.Parse(s.Locate("almsgate").URL())))
	moved := &http.Server{Handler: toAlmsgate}
	go moved.Serve(must(net.Listen("tcp", s.Locate("ferrow").HTTP)))
	defer moved.Close()
	if answer := s.post("/chain/almsgate", "eth_gasPrice", "[]"); answer.Error != nil {
		t.Fatal(answer.Error)
	}
	if answer := s.post("/chain/ferrow", "eth_gasPrice", "[]"); answer.Error == nil {
		t.Errorf("Almsgate has answered %s for Ferrow", answer.Result)
	}
}

// An idleActor is a node's role that does nothing.
type idleActor struct{}

func (idleActor) Receive(time.Time, string, any) {}
func (idleActor) Tick(time.Time)                 {}
func (idleActor) Flush(time.Time)                {}
