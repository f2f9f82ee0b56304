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
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

// The kinds of request that a desk's leader knows.
const (
	newRequest = iota
	oldRepeat  // its outcome is deferred, and the late answer never comes
)

// A desk is a gateway's door together with its Forwarder. The leader answers one frame in each tick.
type desk struct {
	*gateway
	now      time.Time
	isLed    bool
	frames   []*protocol.Submit
	answered int
}

func newDesk() *desk {
	d := &desk{gateway: newGateway(&node.Node{Net: &config.Network{Genesis: defaults}}), now: time.Unix(1e9, 0)}
	d.Forwarder = forwarder.New[ticket](d, 77)
	d.EagerFrames = 2
	return d
}

func (d *desk) Send(_ string, message any) { d.frames = append(d.frames, message.(*protocol.Submit)) }

// offer sends requests of one unit, each from a client of its own.
func (d *desk) offer(count int, kind uint64) (refused int) {
	data := wire.AppendBytes(nil, binary.BigEndian.AppendUint64(nil, kind))
	for range count {
		if !d.door.reserve(ratelimit.Load{Account: 1, Connection: 1}, 1) {
			refused++
			continue
		}
		d.door.enter(1)
		d.Submit(d.now, data, ticket{ask: protocol.KindNonce, units: 1, reply: func(any, error) {}})
		d.Started(1)
	}
	return refused
}

func (d *desk) answerFrame() {
	reply := answer(d.frames[0])
	d.frames = d.frames[1:]
	for i := range reply.Outcomes {
		reply.Outcomes[i].Deferred = reply.Outcomes[i].Number == oldRepeat
	}
	d.answered += len(reply.Outcomes)
	d.Receive(d.now, "a", reply)
}

// load offers perTick new requests in each tick.
func (d *desk) load(duration time.Duration, perTick int) (refused int) {
	for range duration / tick {
		refused += d.offer(perTick, newRequest)
		if d.isLed {
			d.Receive(d.now, "a", leading(1))
		}
		if d.isLed && len(d.frames) > 0 {
			d.answerFrame()
		}
		d.now = d.now.Add(tick)
		d.Tick(d.now)
		d.Flush(d.now)
	}
	return refused
}

func (d *desk) wantAllRoomBack(t *testing.T) {
	t.Helper()
	d.load(forwarder.UnknownAfter+2*time.Second, 0)
	if backlog, room := d.door.backlog.Load(), d.door.room(); backlog != 0 || room != maxBacklog {
		t.Fatalf("with nothing under way, the backlog is %d and the room %d", backlog, room)
	}
}

func TestTheDoorKeepsTheForwarderBusyAndItsQueueShort(t *testing.T) {
	d := newDesk()
	refused := d.load(1200*time.Millisecond, 100)
	d.isLed = true
	refused += d.load(2*time.Second, 100)
	if refused > 0 || d.Backlog() > forwarder.MaxFrameRequests {
		t.Fatalf("through a failover, %d refused and %d waiting", refused, d.Backlog())
	}

	d.load(3*time.Second, 400)
	d.answered = 0
	for range 100 {
		refused += d.load(10*tick, 400)
		if d.Backlog() > 18_750 {
			t.Fatalf("in lasting overload, %d wait", d.Backlog())
		}
	}
	if refused == 0 || d.answered < 1000*forwarder.MaxFrameRequests*9/10 {
		t.Fatalf("in lasting overload, %d refused and %d served", refused, d.answered)
	}

	d.load(time.Second, 100)
	if refused := d.load(time.Second, 100); refused > 0 {
		t.Fatalf("%d refused after the load fell", refused)
	}
	d.wantAllRoomBack(t)
}

func TestRequestsThatExpireGiveTheirRoomBack(t *testing.T) {
	d := newDesk()
	d.isLed = true
	d.offer(1000, oldRepeat)
	d.load(2*time.Second, 600)
	d.isLed = false // Now some are deferred, some are in flight, and some have never been sent.
	d.load(time.Second, 600)
	d.wantAllRoomBack(t)
}

// The leader answers old repeats apart from new requests, so their wait says nothing about its capacity.
func TestRepeatsThatWaitForALateAnswerAreNotOverload(t *testing.T) {
	d := newDesk()
	d.isLed = true
	d.offer(2*pipelineUnits, oldRepeat)
	if refused := d.load(forwarder.UnknownAfter, 50); refused > 0 {
		t.Errorf("%d of %d new requests were refused", refused, forwarder.UnknownAfter/tick*50)
	}
	d.wantAllRoomBack(t)
}

// A client may run only so many methods at once. Its message waits for them, and holds its reservation meanwhile.
func TestAMessageThatWaitsForItsOwnMethodsIsNotOverload(t *testing.T) {
	d := newDesk()
	d.isLed = true
	running, finish := make(chan struct{}, jsonrpc.MaxBatch), make(chan struct{})
	server := &jsonrpc.Server{
		LoadShedder: d.gateway,
		Ordered: map[string]jsonrpc.Ordered{
			"ordered": func(context.Context, []*fastjson.Value) (jsonrpc.Start, error) { return nil, refusal.BlockFull },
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

	if refused := d.load(relayTimeout, 25); refused > 0 {
		t.Errorf("%d of others' %d requests were refused", refused, relayTimeout/tick*25)
	}
	close(finish)
	<-served
	d.wantAllRoomBack(t)
}

const tick = 5 * time.Millisecond

func leading(epoch promise.Epoch) *protocol.Heartbeat {
	return &protocol.Heartbeat{Epoch: epoch, Leading: true}
}

func numbers(s *protocol.Submit) (all []uint64) {
	for in := (wire.Reader{Rest: s.Requests}); in.More(); {
		data := in.Bytes()
		all = append(all, binary.BigEndian.Uint64(data[len(data)-8:]))
	}
	return all
}

// answer gives each request its own number as the outcome.
func answer(s *protocol.Submit) *protocol.Answer {
	a := &protocol.Answer{Incarnation: s.Incarnation, Session: s.Session, Frame: s.Frame}
	for _, n := range numbers(s) {
		a.Outcomes = append(a.Outcomes, protocol.Outcome{Number: n})
	}
	return a
}
