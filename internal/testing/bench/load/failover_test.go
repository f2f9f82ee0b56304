package load

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

func TestTheConnectionsOfAFailedGatewaySpreadOverTheOthers(t *testing.T) {
	run := newRun(t, 1)
	run.Workload.Connections = 600
	var next [3]int
	for _, c := range New(run, []string{"a", "b", "c"}, "test").clients {
		if c.gateway == 0 {
			next[c.after(0)]++
		}
	}
	if next[0] > 0 || min(next[1], next[2]) < 40 {
		t.Errorf("the connections go to %v", next)
	}
}

// The first copy of a request is admitted at a gateway that its client has left, and the second is shed (bug 4104).
func TestASenderAsksForItsNonceAfterTheRefusalOfASecondCopy(t *testing.T) {
	admittedOne := func(context.Context, jsonrpc.Params) (any, error) { return "0x1", nil }
	gateway := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{"eth_getTransactionCount": admittedOne}))
	defer gateway.Close()
	for attempts, want := range map[uint32]uint32{1: 0, 2: 1} {
		g := New(newRun(t, 1), []string{gateway.URL}, "test")
		c := g.clients[0]
		send := func() *request {
			r := c.draft(workload.Arrival{Legs: make([]workload.Leg, 1)}).request
			_ = g.nonceQuestions.Wait()
			c.wallet.assignNonces(r.Request)
			c.wallet.add(r)
			return r
		}
		send().Attempts = attempts
		c.takeAnswered(new(answer), 0, refusalDetails{reason: refusal.Overloaded, chain: -1})
		if got := send().Legs[0].Nonce; got != want {
			t.Errorf("after %d attempts the next nonce is %d", attempts, got)
		}
	}
}
