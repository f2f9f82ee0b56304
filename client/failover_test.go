//go:build linux

package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
)

var urgent = method{name: "who", ifUnanswered: ErrUnavailable, isUrgent: true}

// namedGateway starts a gateway that answers the method "who" with its name. Each request first passes through before.
func namedGateway(t *testing.T, name string, before func(*http.Request)) string {
	return gatewayWithTiming(t, name, before, func() string { return "" })
}

// gatewayWithTiming is namedGateway with a Server-Timing header.
func gatewayWithTiming(t *testing.T, name string, before func(*http.Request), timing func() string) string {
	methods := handlerOf(jsonrpc.Methods{"who": scripted(name), "keelhaul_slots": scripted([]object{{"accepting": true}})})
	server := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		before(r)
		w.Header().Set("Server-Timing", timing())
		methods.ServeHTTP(w, r)
	}))
	return server.URL
}

func TestAClientLeavesASilentGatewayEarlyAndComesBack(t *testing.T) {
	inBubble(t, func(t *testing.T) {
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
	})
}

func TestAGatewayIsNotSilentWhileNoOtherDoesBetter(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		slowLink := func(*http.Request) { time.Sleep(5 * rpcclient.SuspectAfter) }
		urls := []string{namedGateway(t, "own", slowLink), namedGateway(t, "other", slowLink)}
		if new(rpcclient.Silences).IsSilent(urls[0], urls) {
			t.Fatal("a slow link to all gateways is taken for one's silence")
		}
	})
}

func TestWhichGatewayLimps(t *testing.T) {
	type way struct{ ToGatewayMs, ToLeaderMs int }
	of := func(w way) rpcclient.Way {
		return rpcclient.Way{ToGateway: time.Duration(w.ToGatewayMs) * time.Millisecond, ToLeader: time.Duration(w.ToLeaderMs) * time.Millisecond}
	}
	for _, c := range readCases[struct {
		About      string
		Own, Other way
		Limps      bool
		IsFit      bool
	}](t, "limps.json") {
		if got := of(c.Own).LimpsBeside(of(c.Other)); got != c.Limps {
			t.Errorf("%s, and it limps: %t", c.About, got)
		}
		if got := of(c.Own).IsFitBeside(of(c.Other)); got != c.IsFit {
			t.Errorf("%s, and it is fit: %t", c.About, got)
		}
	}
}

func TestAClientLeavesALimpingGatewayAndComesBack(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var ownTiming atomic.Value
		ownTiming.Store("proxy;dur=1, leader;dur=60000")
		urls := []string{
			gatewayWithTiming(t, "own", func(*http.Request) { time.Sleep(10 * time.Millisecond) }, func() string { return ownTiming.Load().(string) }),
			gatewayWithTiming(t, "other", func(*http.Request) {}, func() string { return "leader;dur=0.4" }),
		}
		e := newEndpoints(urls[:1])
		e.setListed(urls)
		awaitAnswerOf := func(want string) {
			var name string
			for began := time.Now(); name != want; time.Sleep(10 * time.Millisecond) {
				write := method{name: "who", ifUnanswered: ErrOutcomeUnknown, isUrgent: true}
				if err := e.call(t.Context(), write, &name); err != nil || time.Since(began) > time.Minute {
					t.Fatalf("%s gets no call: %v", want, err)
				}
			}
		}
		awaitAnswerOf("other")
		for began := time.Now(); rpcclient.IsWorthReturning(e.urls()[0], e.urls()[1]); { // A probe may time out.
			if time.Since(began) > time.Minute {
				t.Fatal("the client would go back to a gateway that still limps")
			}
		}
		ownTiming.Store("leader;dur=0.4")
		awaitAnswerOf("own")
	})
}

// A delay at the leader adds to the round trips of both gateways, so that neither is three times as near any more (bug 3360).
func TestABusyLeaderSendsNoClientBackToADistantGateway(t *testing.T) {
	t.Parallel()
	at := func(timing string) string {
		return gatewayWithTiming(t, "", func(*http.Request) {}, func() string { return timing })
	}
	if rpcclient.IsWorthReturning(at("leader;dur=120000"), at("leader;dur=50000")) {
		t.Fatal("the client would go back")
	}
}
