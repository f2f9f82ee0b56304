//go:build linux

package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

var urgent = method{name: "who", ifUnanswered: ErrUnavailable, isUrgent: true}

// namedGateway starts a gateway that answers the method "who" with its name. Each request first passes through before.
func namedGateway(t *testing.T, name string, before func(*http.Request)) string {
	methods := jsonrpc.Handler(jsonrpc.Methods{"who": scripted(name), "keelhaul_slots": scripted([]object{{"accepting": true}})})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		before(r)
		methods.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAClientLeavesASilentGatewayEarlyAndComesBack(t *testing.T) {
	t.Parallel()
	paused, resume := context.WithCancel(t.Context())
	defer resume()
	var wasProbed atomic.Bool
	e := newEndpoints([]string{
		namedGateway(t, "own", func(*http.Request) { <-paused.Done() }),
		namedGateway(t, "other", func(r *http.Request) { wasProbed.CompareAndSwap(false, r.Method == http.MethodGet) }),
	})
	var name string
	if err := e.call(t.Context(), urgent, &name); err != nil || name != "other" || !wasProbed.Load() {
		t.Fatalf("%q answered (%v); probed first: %t", name, err, wasProbed.Load())
	}
	if !e.silences.IsSilent(e.urls()[0], e.urls()) {
		t.Fatal("the paused gateway is not called silent")
	}
	resume()
	for began := time.Now(); name != "own"; time.Sleep(50 * time.Millisecond) {
		if err := e.call(t.Context(), urgent, &name); err != nil || time.Since(began) > time.Minute {
			t.Fatalf("the client stays away: %v", err)
		}
	}
}

func TestAGatewayIsNotSilentWhileNoOtherDoesBetter(t *testing.T) {
	t.Parallel()
	slowLink := func(*http.Request) { time.Sleep(5 * rpcclient.SuspectAfter) }
	urls := []string{namedGateway(t, "own", slowLink), namedGateway(t, "other", slowLink)}
	if new(rpcclient.Silences).IsSilent(urls[0], urls) {
		t.Fatal("a slow link to all gateways is taken for one's silence")
	}
}
