package gateway

import (
	"context"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder/forwardertest"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// These are the kinds of request that a harness's leader distinguishes.
const (
	newRequest = iota
	// The outcome of an oldRepeat is deferred, and its late answer never comes.
	oldRepeat
)

// A harness drives a gateway's load shedder together with its Forwarder. Its leader answers one frame in each tick.
type harness struct {
	*gateway
	now       time.Time
	hasLeader bool
	frames    []*protocol.Submit
	answered  int
}

// newHarness returns a gateway with a fake clock and no network. Its forwarder has EagerFrames set to 2, and an
// arbitrary incarnation.
func newHarness() *harness {
	h := &harness{gateway: newGateway(&node.Node{Net: &config.Network{Genesis: defaults}}), now: time.Unix(1e9, 0)}
	h.Forwarder = forwarder.New[*pipeline.Request](h, 77)
	h.EagerFrames = 2
	return h
}

func (h *harness) Send(_ string, message any) {
	if frame, ok := message.(*protocol.Submit); ok {
		h.frames = append(h.frames, frame)
	}
}

// offer sends requests of one unit, each from a client of its own.
func (h *harness) offer(count int, kind uint64) (refused int) {
	data := wire.AppendBytes(nil, binary.BigEndian.AppendUint64(nil, kind))
	for range count {
		accepted := h.pipeline.Admits(ratelimit.Load{AllConnections: 1, Connection: 1}, 1)
		if !accepted {
			refused++
			continue
		}
		h.Started(-1) // This stands for Enqueue, whose worker would not keep to the fake clock.
		h.Submit(h.now, data,
			&pipeline.Request{Ctx: context.Background(), Terms: &protocol.Request{Kind: protocol.KindNonce}, Units: 1, Reply: func(any, error) {}})
		h.Started(1)
	}
	return refused
}

// answerFrame answers the oldest unanswered frame as sequencer a. Outcomes with the number oldRepeat are marked as
// deferred.
func (h *harness) answerFrame() {
	reply := forwardertest.Answer(h.frames[0])
	h.frames = h.frames[1:]
	for i := range reply.Outcomes {
		reply.Outcomes[i].Deferred = reply.Outcomes[i].Number == oldRepeat
	}
	h.answered += len(reply.Outcomes)
	h.Receive(h.now, "a", reply)
}

// load runs the gateway for the given time, and offers perTick new requests in each tick.
func (h *harness) load(duration time.Duration, perTick int) (refused int) {
	for range duration / tick {
		refused += h.offer(perTick, newRequest)
		if h.hasLeader {
			h.Receive(h.now, "a", forwardertest.LeaderHeartbeat(1))
		}
		if h.hasLeader && len(h.frames) > 0 {
			h.answerFrame()
		}
		h.now = h.now.Add(tick)
		h.Tick(h.now)
		h.Flush(h.now)
	}
	return refused
}

// wantFullCapacity lets every request end, and checks that the backlog is empty.
func (h *harness) wantFullCapacity(t *testing.T) {
	t.Helper()
	h.load(forwarder.UnknownAfter+2*time.Second, 0)
	if backlog := h.pipeline.Backlog(); backlog != 0 {
		t.Fatalf("with nothing under way, the backlog is %d", backlog)
	}
}

func TestRequestsThatExpireFreeTheirCapacity(t *testing.T) {
	h := newHarness()
	h.hasLeader = true
	h.offer(1000, oldRepeat)
	h.load(2*time.Second, 600)
	h.hasLeader = false // Now some are deferred, some are in flight, and some have never been sent.
	h.load(time.Second, 600)
	h.wantFullCapacity(t)
}

// TestRepeatsThatWaitForALateAnswerAreNotOverload holds because the leader answers repeats of old requests separately
// from new requests, so their wait says nothing about the leader's capacity.
func TestRepeatsThatWaitForALateAnswerAreNotOverload(t *testing.T) {
	h := newHarness()
	h.hasLeader = true
	h.offer(8192, oldRepeat)
	refused := h.load(time.Second, 50)
	if h.Backlog() < 8192 || h.Room(h.now) == 0 {
		t.Errorf("beside %d requests that wait for a late answer, there is room for %d", h.Backlog(), h.Room(h.now))
	}
	if refused += h.load(forwarder.UnknownAfter-time.Second, 50); refused > 0 {
		t.Errorf("%d of %d new requests were refused", refused, forwarder.UnknownAfter/tick*50)
	}
	h.wantFullCapacity(t)
}

// TestAMessageThatWaitsForItsOwnMethodsIsNotOverload sends more slow calls than one client may run at once. The message
// waits for those calls, and stays in the backlog meanwhile.
func TestAMessageThatWaitsForItsOwnMethodsIsNotOverload(t *testing.T) {
	h := newHarness()
	h.hasLeader = true
	running := make(chan struct{}, jsonrpc.MaxBatch)
	finish := make(chan struct{})
	server := &jsonrpc.Server{
		LoadShedder: h.gateway,
		Ordered: map[string]jsonrpc.Ordered{
			"ordered": func(context.Context, []*fastjson.Value) (jsonrpc.Start, error) {
				return nil, refusal.BlockFull
			},
		},
		Methods: jsonrpc.Methods{"slow": func(context.Context, jsonrpc.Params) (any, error) {
			running <- struct{}{}
			<-finish
			return nil, nil
		}},
	}
	message := batchOf(jsonrpc.MaxBatch, func(i uint64) string {
		if i == 0 {
			return `{"jsonrpc":"2.0","id":1,"method":"ordered"}`
		}
		return `{"jsonrpc":"2.0","id":1,"method":"slow"}`
	})
	served := make(chan struct{})
	go func() {
		defer close(served)
		server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(message)))
	}()
	<-running

	if refused := h.load(relayTimeout, 25); refused > 0 {
		t.Errorf("%d of others' %d requests were refused", refused, relayTimeout/tick*25)
	}
	close(finish)
	<-served
	h.wantFullCapacity(t)
}

const tick = 5 * time.Millisecond
