package gateway

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestALightClientDoesNotWaitBehindAFloodForRecovery(t *testing.T) {
	now := time.Now()
	queue := recoveryQueue{hasWorker: true} // No worker starts, so the requests stay in the queue.
	for i := range 10 * maxRecoveryBatch {
		request := nonceRequest(now)
		request.client = i % 4
		queue.enqueue(request)
	}
	light := nonceRequest(now)
	light.client = "light"
	queue.enqueue(light)
	_, batch := queue.takeBatch(now)
	for _, request := range batch {
		if request == light {
			return
		}
	}
	t.Error("the light client's request is not in the next batch")
}

func TestRequestsLeaveInEachClientsOrderAndInTheOrderOfTheirTimeLimits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var lanes waitingLanes
		now := time.Unix(1e9, 0)
		var lastLimit time.Time
		added, taken := map[any][]*pendingRequest{}, map[any]int{}
		take := func(most int) {
			for _, p := range lanes.takeNext(most) {
				if p != added[p.client][taken[p.client]] || p.arrived.Before(lastLimit) {
					t.Fatalf("request %d of client %v is out of order", taken[p.client], p.client)
				}
				taken[p.client]++
				lastLimit = p.arrived
			}
		}
		for range 30 {
			client := rapid.IntRange(0, 3).Draw(t, "client")
			load := rapid.Int64Range(0, 2*lightLoad).Draw(t, "load")
			for range rapid.IntRange(0, 2*lightRequests).Draw(t, "requests") {
				now = now.Add(time.Millisecond)
				p := nonceRequest(now)
				p.client, p.clientLoad = client, load
				added[client] = append(added[client], p)
				lanes.add(p)
			}
			lanes.holdsHeavy = rapid.Bool().Draw(t, "holds")
			take(rapid.IntRange(0, 2*lightRequests).Draw(t, "batch"))
		}
		lanes.holdsHeavy = false
		take(lanes.length())
		if lanes.length() > 0 || len(lanes.counts) > 0 {
			t.Fatalf("%d requests and %d clients are left", lanes.length(), len(lanes.counts))
		}
	})
}

// A floodedGateway is a harness whose requests pass through the recovery queue. Its leader answers a frame in each
// tick. It needs the fake clock of package synctest.
type floodedGateway struct {
	*harness
	// floodRefused counts the flood's requests that were refused.
	floodRefused atomic.Int64
}

// newFloodedGateway returns a gateway that has accepted a flood, for which its leader needs a second longer than a
// request may wait unsent.
func newFloodedGateway() *floodedGateway {
	g := &floodedGateway{harness: newHarness()}
	g.now, g.hasLeader = time.Now(), true
	g.recovery.hasWorker = true // Only step processes the queue.
	g.recovery.onBatch = func(batch []*pendingRequest) {
		for _, p := range batch {
			p.data = wire.AppendBytes(nil, binary.BigEndian.AppendUint64(nil, newRequest))
			if p.err != nil {
				p.reply(nil, p.err)
			}
		}
		g.submitBatch(batch)
		g.Flush(g.now)
	}
	g.ask("flood", func(any, error) {})
	g.step()
	g.step() // The leader has now answered once.
	for range (forwarder.UnavailableAfter + time.Second) / tick * protocol.MaxFrameRequests {
		g.ask("flood", func(_ any, err error) {
			if err != nil {
				g.floodRefused.Add(1)
			}
		})
	}
	g.step()
	return g
}

func (g *floodedGateway) ask(client string, reply jsonrpc.Reply) {
	p := nonceRequest(g.now)
	p.client, p.reply = client, reply
	g.recovery.enqueue(p)
}

func (g *floodedGateway) step() {
	for g.recovery.waiting.hasWork(g.now) {
		g.recovery.processBatch()
	}
	time.Sleep(tick)
	g.load(tick, 0)
	synctest.Wait()
}

// askAsLightClient returns the outcome of a light client's request, and how long it took.
func (g *floodedGateway) askAsLightClient() (time.Duration, error) {
	began, answered := g.now, make(chan error, 1)
	g.ask("light", func(_ any, err error) { answered <- err })
	for len(answered) == 0 {
		g.step()
	}
	return g.now.Sub(began), <-answered
}

func TestALightClientDoesNotWaitBehindAFloodForTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFloodedGateway()
		for began := g.now; g.now.Sub(began) < maxQueueWait+time.Second; {
			if wait, err := g.askAsLightClient(); err != nil || wait > 5*targetDelay {
				t.Fatalf("a light client waits %v, and gets the error %v", wait, err)
			}
		}
		if g.floodRefused.Load() == 0 || g.recovery.length()+g.Backlog() > 0 {
			t.Errorf("of the flood, %d are refused and %d still wait", g.floodRefused.Load(), g.recovery.length())
		}
	})
}

func TestASteadyFloodIsHeldBackThoughFewOfItsRequestsWaitForRecovery(t *testing.T) {
	now := time.Now()
	lanes := waitingLanes{holdsHeavy: true}
	steady, light := nonceRequest(now), nonceRequest(now)
	steady.client, steady.clientLoad = "flood", lightLoad+1
	lanes.add(steady)
	lanes.add(light)
	if taken := lanes.takeNext(2); len(taken) != 1 || taken[0] != light {
		t.Errorf("%d requests leave, and only the light client's should", len(taken))
	}
}

func TestNoRequestIsHeldBackForALeaderThatHasStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFloodedGateway()
		for began := g.now; g.now.Sub(began) < maxQueueWait+10*tick; g.step() {
			g.frames = nil
		}
		if refused := g.floodRefused.Load(); refused > 0 {
			t.Errorf("%d requests are refused before they have waited as long as a failover may take", refused)
		}
	})
}

func TestALightClientDoesNotWaitBehindTheFramesThatHaveBeenSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newFloodedGateway()
		knownbug.Expect(t, 26, func() error {
			if wait, _ := g.askAsLightClient(); wait > targetDelay {
				return fmt.Errorf("a light client waits %v for the frames of a flood (G16)", wait)
			}
			return nil
		})
	})
}
