package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder/forwardertest"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

func TestTheWaitInTheRecoveryQueueCountsTowardsTheTimeLimits(t *testing.T) {
	limits := map[refusal.Reason]time.Duration{
		refusal.Unavailable:    forwarder.UnavailableAfter,
		refusal.OutcomeUnknown: forwarder.UnknownAfter,
	}
	for reason, limit := range limits {
		h := newHarness()
		if reason == refusal.OutcomeUnknown {
			h.Receive(h.now, "a", forwardertest.LeaderHeartbeat(1))
		}
		h.pipeline = pipeline.New(h.gateway, 0)
		request := pipeline.NewRequest(t.Context(), &protocol.Request{Kind: protocol.KindNonce})
		h.pipeline.Enqueue(request, h.now.Add(-time.Second), h.now)
		request.Encode()
		h.submitBatch([]*pipeline.Request{request})
		h.Forwarder.Flush(h.now)

		due := request.Arrived().Add(limit)
		h.Tick(due)
		results := h.Forwarder.Flush(due)
		if len(results) != 1 || results[0].Outcome.Refusal != reason {
			t.Errorf("%v after the request arrived, the results are %v, want %s", limit, results, reason.String())
		}
	}
}

// findsOverdue reports whether the gateway dates a request that it reads now so far back that its pipeline refuses it.
func (h *harness) findsOverdue(ctx context.Context, kind protocol.RequestKind) bool {
	h.pipeline = pipeline.New(h.gateway, 0) // No worker starts, so the request stays in the queue.
	request := pipeline.NewRequest(ctx, &protocol.Request{Kind: kind})
	h.enqueue(request, nil)
	return time.Since(request.Arrived()) >= pipeline.MaxQueueWait
}

func TestARequestThatMayHaveWaitedThroughAStallIsNotForwarded(t *testing.T) {
	for _, hasTickedSince := range []bool{false, true} {
		h := newHarness()
		h.Tick(time.Now().Add(-pipeline.MaxQueueWait))
		if hasTickedSince {
			h.Tick(time.Now().Add(time.Minute)) // The future keeps the test from missing catchUpTime.
		}
		if !h.findsOverdue(t.Context(), protocol.KindNonce) {
			t.Errorf("with a tick since the stall %t, the request counts as new", hasTickedSince)
		}
	}
}

func TestAClientThatComesBackAfterAStallIsNotRefused(t *testing.T) {
	var stalls stallWatch
	stalls.tick(time.Now().Add(-pipeline.MaxQueueWait))
	stalls.tick(time.Now())
	stalls.awaitCatchUp(t.Context())
	now := time.Now()
	if sent := stalls.earliestArrival(now, func() (time.Duration, error) { return 0, nil }); sent.Before(now) {
		t.Errorf("a new request counts as %v old", now.Sub(sent))
	}
}

func TestARequestThatIsReadLongAfterAStallIsNotForwarded(t *testing.T) {
	h := newHarness()
	isOverdue := make(chan bool, 1)
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if h.stalls.ended.IsZero() {
			h.stalls.began, h.stalls.ended = time.Now().Add(-pipeline.MaxQueueWait), time.Now()
			time.Sleep(2 * catchUpTime)
		}
		isOverdue <- h.findsOverdue(r.Context(), protocol.KindPromise)
	})}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go ratelimit.NewPortGuard(config.DefaultLimits(), nil).Serve(server, listener, nil)
	defer server.Close()
	for _, wasWaiting := range []bool{true, false} {
		must(http.Post("http://"+listener.Addr().String(), "application/json", nil)).Body.Close()
		if got := <-isOverdue; got != wasWaiting {
			t.Errorf("the request waited through the stall: %t; it is overdue: %t", wasWaiting, got)
		}
	}
}

func TestAShortStallDoesNotHideTheLongOneBeforeIt(t *testing.T) {
	for _, hasTickedSince := range []bool{false, true} {
		var stalls stallWatch
		sent := time.Now()
		woke := sent.Add(2 * pipeline.MaxQueueWait)
		now := woke.Add(minStall)
		stalls.tick(sent)
		stalls.tick(woke)
		if hasTickedSince {
			stalls.tick(now)
		}
		silence := func() (time.Duration, error) { return now.Sub(sent), nil }
		if arrived := stalls.earliestArrival(now, silence); arrived.After(sent) {
			t.Errorf("with a tick since the second stall %t, the request is %v old", hasTickedSince, now.Sub(arrived))
		}
	}
}

// backlogBytes fits into the two buffers of pausedConnection together, and not into the gateway's alone.
const backlogBytes = 256 << 10

// pausedConnection returns both ends of a connection on which the client has sent backlogBytes.
func pausedConnection(t *testing.T) (client *net.TCPConn, server *poll.Conn) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client = must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	server = poll.NewConn(must(listener.Accept()).(*net.TCPConn))
	t.Cleanup(func() { client.Close(); server.Close() })
	const readBuffer, writeBuffer = 64 << 10, 200 << 10 // Linux doubles both sizes.
	err := errors.Join(server.SetReadBuffer(readBuffer), client.SetWriteBuffer(writeBuffer),
		client.SetDeadline(time.Now().Add(time.Minute)))
	if err != nil {
		t.Fatal(err)
	}
	must(client.Write(make([]byte, backlogBytes)))
	return client, server
}

func TestRequestsThatWaitedOnTheClientsMachineAreDatedBack(t *testing.T) {
	client, server := pausedConnection(t)
	client.Close()
	stalls := stallWatch{began: time.Now().Add(-pipeline.MaxQueueWait), ended: time.Now()}
	time.Sleep(4 * catchUpTime)
	must(io.ReadAll(server))
	if stalls.earliestArrival(time.Now(), server.InputAge).After(stalls.ended) {
		t.Error("the requests of a client that left during a stall count as new")
	}
}

func TestAClientThatHasStayedIsServedBehindItsBacklog(t *testing.T) {
	client, server := pausedConnection(t)
	stalls := stallWatch{began: time.Now().Add(-pipeline.MaxQueueWait), ended: time.Now()}
	time.Sleep(4 * catchUpTime)
	must(io.CopyN(io.Discard, struct{ io.Reader }{server}, backlogBytes))
	buffer := make([]byte, 100)
	for range 2 { // The first read may be the one that finds the socket empty.
		must(server.Write([]byte("refusal")))
		must(client.Read(buffer))
		must(client.Write([]byte("request")))
		must(server.Read(buffer))
	}
	if now := time.Now(); stalls.earliestArrival(now, server.InputAge).Before(now) {
		t.Error("a request that was sent after an answer counts as old")
	}
}

func TestAnHTTPConnectionEndsAfterARequestThatWaitedThroughAStall(t *testing.T) {
	for _, hasStalled := range []bool{false, true} {
		var stalls stallWatch
		if hasStalled {
			stalls.tick(time.Now().Add(-pipeline.MaxQueueWait))
		}
		server := httptest.NewServer(stalls.closingAfterOldRequests(http.NotFoundHandler()))
		response := must(http.Post(server.URL, "application/json", nil))
		response.Body.Close()
		server.Close()
		if response.Close != hasStalled {
			t.Errorf("the gateway has stalled: %t; it ends the connection: %t", hasStalled, response.Close)
		}
	}
}

func TestARequestThatExpiredDuringAStallIsNotSent(t *testing.T) {
	h := newHarness()
	h.Tick(h.now)
	h.offer(1, newRequest)
	h.now = h.now.Add(forwarder.UnavailableAfter)
	h.Receive(h.now, "a", forwardertest.LeaderHeartbeat(1))
	h.Flush(h.now)
	if len(h.frames) > 0 {
		t.Error("it was sent")
	}
}
