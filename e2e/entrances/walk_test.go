// Package entrances lists every way into the public ports, and tries each at every role (G44).
package entrances

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/gethtest"
)

func TestMain(m *testing.M) { harness.Main(m) }

// Guarantees: G44.
func TestEveryEntranceIsChargedBoundedAndCanceled(t *testing.T) {
	if err := os.Symlink(gethtest.Program(t, geth.ProgramName), filepath.Join(filepath.Dir(harness.Binary), geth.ProgramName)); err != nil {
		t.Fatal(err)
	}
	harness.TakeCores(t, harness.BusyNetwork)
	network := harness.Start(t, devnet.Options{
		Gateways: 1, EVM: []string{"quay"},
		Genesis: func(g *genesis.Genesis) { g.Chains = g.Chains[g.ChainByName("quay"):] },
		Tuning:  func(u *config.Tuning) { u.Limits.AddressRate, u.Limits.NodeRate = 500, 500 },
	})
	gateway := network.Gateway(0)
	ports := []string{network.Config.Locate("tallis").URL()}
	for _, role := range config.Roles {
		ports = append(ports, network.Config.Of(role)[0].URL())
	}
	endpoints := append(slices.Clone(ports), gateway+"/chain/quay", gateway+"/chain/quay/early", gateway+"/chain/tallis")

	served := map[string]bool{}
	for _, url := range endpoints {
		expectBounded(t, url, served)
		expectCallsCharged(t, url)
	}
	for name := range methods {
		if !served[name] {
			t.Errorf("no node serves %s; take it off the list", name)
		}
	}
	for _, url := range ports {
		expectRoutesCharged(t, url)
	}
	expectCanceled(t, network, endpoints)
}

// A stranger is a client with a loopback address of its own. It resets a connection to leave.
type stranger struct{ http.Client }

var strangers atomic.Uint32

func newStranger() *stranger {
	n := strangers.Add(1)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(n/250), byte(1+n%250))}}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return conn, conn.(*net.TCPConn).SetLinger(0)
	}
	return &stranger{http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}}
}

// send returns the status and the body of an answer, or the error, as text.
func (s *stranger) send(patience time.Duration, verb, url, body string) string {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, verb, url, strings.NewReader(body))
	response, err := s.Transport.RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return fmt.Sprintf("%d %s", response.StatusCode, text)
}

func (s *stranger) call(patience time.Duration, url, method, params string) string {
	return s.send(patience, http.MethodPost, url, fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":[%s]}`, method, params))
}

// newDebtor returns a stranger who has spent half a minute of each of its rates at a port.
func newDebtor(url string, methods ...string) *stranger {
	s := newStranger()
	for _, method := range methods {
		s.call(harness.Timeout, url, method, strings.Repeat(" ", jsonrpc.MaxMessageBytes-1024))
	}
	return s
}

// expectBounded checks that every call ends, and that an endpoint refuses what is too large. It notes the methods served.
func expectBounded(t *testing.T, url string, served map[string]bool) {
	s := newStranger()
	for name, params := range methods {
		answer := s.call(harness.Timeout, url, name, params)
		if !strings.HasPrefix(answer, "200 ") || strings.Contains(answer, "through a bug") {
			t.Errorf("%s at %s gets %.200s", name, url, answer)
		}
		served[name] = served[name] || !strings.Contains(answer, "does not exist here")
	}
	for _, name := range engineMethods {
		if answer := s.call(harness.Timeout, url, name, ""); !strings.Contains(answer, "does not exist here") {
			t.Errorf("the engine's %s at %s gets %.200s", name, url, answer)
		}
	}
	for _, message := range []string{strings.Repeat("[", 1000), "[" + strings.Repeat("{},", jsonrpc.MaxBatch) + "{}]"} {
		if answer := s.send(harness.Timeout, http.MethodPost, url, message); !strings.Contains(answer, "too_large") {
			t.Errorf("%.9s… at %s gets %.200s", message, url, answer)
		}
	}
}

func expectCallsCharged(t *testing.T, url string) {
	s := newDebtor(url, "keelhaul_getVerdict", "keelhaul_getEvents", "keelhaul_claim", "other")
	for name, params := range methods {
		patience, want := harness.Timeout, "rate_limited"
		if slices.Contains(polls, name) && strings.Contains(url, "/chain/") {
			patience, want = 200*time.Millisecond, context.DeadlineExceeded.Error()
		}
		if name == "eth_chainId" || name == "eth_blockNumber" {
			params = "null" // Without parameters, these only slow their connection.
		}
		if answer := s.call(patience, url, name, params); !strings.Contains(answer, want) {
			t.Errorf("beyond its client's rate, %s at %s gets %.200s", name, url, answer)
		}
	}
}

func expectRoutesCharged(t *testing.T, url string) {
	s := newDebtor(url, "other")
	for _, route := range routes {
		verb, path, _ := strings.Cut(strings.Replace(route, "{chain}", "quay", 1), " ")
		if answer := s.send(harness.Timeout, verb, url+path, ""); !strings.HasPrefix(answer, "429 ") {
			t.Errorf("beyond its client's rate, %s at %s gets %.200s", route, url, answer)
		}
	}
}

// expectCanceled leaves every call while geth, a chain and the oracles are silent. No work for it may stay behind.
func expectCanceled(t *testing.T, network *harness.Network, endpoints []string) {
	for _, target := range append(network.Config.Names(config.Oracle), devnet.EngineName("quay"), "tallis") {
		if _, _, err := network.Inject(t.Context(), devnet.Fault{Do: "pause", Target: target}); err != nil {
			t.Fatal(err)
		}
	}
	var calls sync.WaitGroup
	for _, url := range endpoints {
		s := newStranger()
		for name, params := range methods {
			calls.Go(func() { s.call(time.Second, url, name, params) })
		}
	}
	calls.Wait()
	for _, url := range []string{network.Gateway(0), network.Config.Locate("quay").URL()} {
		harness.Eventually(t, "the calls at "+url+" have ended", func() error {
			stacks := newStranger().send(harness.Timeout, http.MethodGet, url+"/debug/pprof/goroutine?debug=1", "")
			if !strings.HasPrefix(stacks, "200 ") || strings.Contains(stacks, "jsonrpc.(*dispatcher).run") {
				return errors.New(stacks)
			}
			return nil
		})
	}
}
