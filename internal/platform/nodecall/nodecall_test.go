package nodecall

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

const secret = "a private question"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// becomeGateway makes this process the gateway of a network whose nodes are named after their roles, and all have the
// listener's address.
func becomeGateway(t testing.TB) (*config.Network, net.Listener) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	g, topology := genesis.Default(time.Now()), config.Topology{Tuning: config.DefaultTuning()}
	g.Chains = g.Chains[:1]
	g.Chains[0].Name = string(config.ChainRole)
	address := listener.Addr().String()
	for _, role := range config.Roles {
		topology.Nodes = append(topology.Nodes, config.Node{Name: string(role), Role: role, HTTP: address, Peer: address})
	}
	network := must(config.Create(t.TempDir(), g, topology))
	Identify(network, must(network.Identity("gateway")))
	t.Cleanup(func() { own().Store(nil) })
	return network, listener
}

func serveAs(t testing.TB, network *config.Network, role config.Role, listener net.Listener, handler http.HandlerFunc) {
	guard := ratelimit.NewPortGuard(config.DefaultLimits(), nil)
	guard.AcceptNodes(config.Node{Name: string(role), Role: role}, must(network.Identity(string(role))))
	server := &http.Server{Handler: handler}
	go guard.Serve(server, listener, nil)
	t.Cleanup(func() { server.Close() })
}

type sender func(*http.Request, *http.Client) (*http.Response, error)

func askOracle(t testing.TB, send sender, network *config.Network, header ...string) error {
	url := network.CallURL("oracle")()
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(secret)))
	request.Header["Connection"] = header
	response, err := send(request, http.DefaultClient)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestTheCallsBetweenNodesCannotBeOverheard(t *testing.T) {
	network, listener := becomeGateway(t)
	behind := must(net.Listen("tcp", "127.0.0.1:0"))
	serveAs(t, network, config.Oracle, behind, func(w http.ResponseWriter, r *http.Request) { io.Copy(w, r.Body) })
	var asked, answered bytes.Buffer
	var proxy sync.WaitGroup
	proxy.Go(func() {
		caller, receiver := must(listener.Accept()), must(net.Dial("tcp", behind.Addr().String()))
		defer receiver.Close()
		defer caller.Close()
		proxy.Go(func() { io.Copy(caller, io.TeeReader(receiver, &answered)) })
		io.Copy(receiver, io.TeeReader(caller, &asked))
	})
	if err := askOracle(t, Do, network, "close"); err != nil {
		t.Fatal(err)
	}
	proxy.Wait()
	if strings.Contains(asked.String()+answered.String(), secret) {
		t.Error("the call went over the network in plain text")
	}
}

func TestACallReachesOnlyTheNodeThatItNames(t *testing.T) {
	impostor := func(http.ResponseWriter, *http.Request) { t.Error("another server has got the call") }
	foreign, _ := becomeGateway(t)
	for name, serve := range map[string]func(*config.Network, net.Listener){
		"another node":    func(n *config.Network, l net.Listener) { serveAs(t, n, config.ChainRole, l, impostor) },
		"another network": func(_ *config.Network, l net.Listener) { serveAs(t, foreign, config.Oracle, l, impostor) },
		"a plain server":  func(_ *config.Network, l net.Listener) { go http.Serve(l, http.HandlerFunc(impostor)) },
	} {
		network, listener := becomeGateway(t)
		serve(network, listener)
		if err := askOracle(t, DoRepeatable, network); !isRefusal(err) {
			t.Errorf("a call to %s ends with the error %v", name, err)
		}
	}
}

// A node allows an address 100 connections, and closes others beyond that.
func TestNoCallOfABurstEvictsAnother(t *testing.T) {
	const calls = 120
	network, listener := becomeGateway(t)
	var arrived, callers sync.WaitGroup
	var served atomic.Int32
	arrived.Add(1)
	release := sync.OnceFunc(arrived.Done)
	serveAs(t, network, config.Oracle, listener, func(http.ResponseWriter, *http.Request) {
		if served.Add(1) == calls {
			release()
		}
		arrived.Wait()
	})
	errs := make([]error, calls)
	for i := range errs {
		callers.Go(func() {
			errs[i] = askOracle(t, Do, network)
			release()
		})
	}
	callers.Wait()
	if err := errors.Join(errs...); err != nil {
		t.Error(err)
	}
}

func TestOnlyARepeatableCallIsSentAgainWhenItsConnectionEnds(t *testing.T) {
	network, listener := becomeGateway(t)
	var served atomic.Int32
	serveAs(t, network, config.Oracle, listener, func(http.ResponseWriter, *http.Request) {
		if served.Add(1) <= 2 {
			panic(http.ErrAbortHandler)
		}
	})
	if err := askOracle(t, Do, network); err == nil || served.Load() != 1 {
		t.Errorf("a call that is not repeatable arrived %d times, and ended with %v", served.Load(), err)
	}
	if err := askOracle(t, DoRepeatable, network); err != nil {
		t.Error(err)
	}
}

// Guarantees: G44.
func TestACallGetsPastAllConnectionsThatANodeHasForgotten(t *testing.T) {
	const kept = 40
	network, listener := becomeGateway(t)
	var arrived, callers sync.WaitGroup
	var served atomic.Int32
	var known sync.Map
	arrived.Add(kept)
	serveAs(t, network, config.Oracle, listener, func(_ http.ResponseWriter, r *http.Request) {
		if served.Add(1) <= kept {
			known.Store(r.RemoteAddr, true)
			arrived.Done()
			arrived.Wait()
		} else if _, isForgotten := known.Load(r.RemoteAddr); isForgotten {
			// A host that has lost power ends each connection only when it is next used.
			panic(http.ErrAbortHandler)
		}
	})
	for range kept {
		callers.Go(func() {
			if err := askOracle(t, Do, network); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	if err := askOracle(t, DoRepeatable, network); err != nil || served.Load() != kept+2 {
		t.Errorf("the call ended with %v after %d tries, where the second should be served", err, served.Load()-kept)
	}
}

func TestAHandshakeOutlastsACallThatIsAbandoned(t *testing.T) {
	network, listener := becomeGateway(t)
	ctx, abandon := context.WithCancel(t.Context())
	defer abandon()
	var call sync.WaitGroup
	call.Go(func() {
		Do(must(http.NewRequestWithContext(ctx, http.MethodGet, network.CallURL("oracle")(), nil)), http.DefaultClient)
	})
	settings := must(network.Identity("oracle")).TLS()
	settings.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		abandon()
		call.Wait()
		return nil, nil
	}
	conn := tls.Server(must(listener.Accept()), settings)
	defer conn.Close()
	if err := conn.Handshake(); err != nil {
		t.Error(err)
	}
}

func BenchmarkCall(b *testing.B) {
	network, listener := becomeGateway(b)
	serveAs(b, network, config.Oracle, listener, func(http.ResponseWriter, *http.Request) {})
	for _, security := range []string{"TLS", "plain"} {
		for _, connection := range []string{"keep-alive", "close"} {
			b.Run(security+"/"+connection, func(b *testing.B) {
				for b.Loop() {
					must(0, askOracle(b, Do, network, connection))
				}
			})
		}
		own().Store(nil)
	}
}
