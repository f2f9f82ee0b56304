package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder/forwardertest"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// nonceRequest returns a pending request for a nonce, which arrived at the given time.
func nonceRequest(arrived time.Time) *pendingRequest {
	request := newPendingRequest(context.Background(), &protocol.Request{Kind: protocol.KindNonce})
	request.arrived = arrived
	return request
}

func TestOverdueRequestsAreRefusedWithoutRecovery(t *testing.T) {
	var passed []*pendingRequest
	queue := recoveryQueue{allowed: maxBacklog, onBatch: func(batch []*pendingRequest) { passed = append(passed, batch...) }}
	const overdue = 3 * maxFresh
	for range overdue {
		// Recovery would fail on this transaction, with another reason.
		request := newPendingRequest(t.Context(),
			&protocol.Request{Kind: protocol.KindPromise, Txs: make([]ethtx.Tx, 1)})
		request.arrived = time.Now().Add(-maxQueueWait)
		queue.waiting.add(time.Now(), request)
	}
	queue.waiting.add(time.Now(), nonceRequest(time.Now().Add(time.Hour)))

	queue.complete(queue.takeBatch(time.Now(), maxPasses))
	if len(passed) != overdue+1 {
		t.Fatalf("%d of %d requests were passed on", len(passed), overdue+1)
	}
	for _, request := range passed[:overdue] {
		if !errors.Is(request.err, refusal.Overloaded) || request.data != nil {
			t.Fatalf("an overdue request has the error %v and %d bytes to forward", request.err, len(request.data))
		}
	}
	if last := passed[overdue]; last.err != nil || last.data == nil {
		t.Fatalf("the request behind them has the error %v and %d bytes to forward", last.err, len(last.data))
	}
}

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
		request := nonceRequest(h.now.Add(-time.Second))
		encodeRequests([]*pendingRequest{request})
		h.submitBatch([]*pendingRequest{request})
		h.Forwarder.Flush(h.now)

		due := request.arrived.Add(limit)
		h.Tick(due)
		results := h.Forwarder.Flush(due)
		if len(results) != 1 || results[0].Outcome.Refusal != reason {
			t.Errorf("%v after the request arrived, the results are %v, want %s", limit, results, reason.String())
		}
	}
}

func TestARequestThatMayHaveWaitedThroughAStallIsNotForwarded(t *testing.T) {
	for _, hasTickedSince := range []bool{false, true} {
		h := newHarness()
		h.Tick(time.Now().Add(-maxQueueWait))
		if hasTickedSince {
			h.Tick(time.Now().Add(time.Minute)) // The future keeps the test from missing catchUpTime.
		}
		h.recovery.freeWorkers = 0 // No worker starts, so the request stays in the queue.
		h.forward(t.Context(), &protocol.Request{Kind: protocol.KindNonce})(nil)
		if overdue := h.recovery.takeBatch(time.Now(), 1).overdue; len(overdue) != 1 {
			t.Errorf("with a tick since the stall %t, the request counts as new", hasTickedSince)
		}
	}
}

func TestAClientThatComesBackAfterAStallIsNotRefused(t *testing.T) {
	var stalls stallWatch
	stalls.tick(time.Now().Add(-maxQueueWait))
	stalls.tick(time.Now())
	stalls.awaitCatchUp(t.Context())
	now := time.Now()
	if sent := stalls.earliestArrival(now, func() (time.Duration, error) { return 0, nil }); sent.Before(now) {
		t.Errorf("a new request counts as %v old", now.Sub(sent))
	}
}

func TestARequestThatIsReadLongAfterAStallIsNotForwarded(t *testing.T) {
	h := newHarness()
	h.recovery.freeWorkers = 0 // No worker starts, so the request stays in the queue.
	isOverdue := make(chan bool, 1)
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if h.stalls.ended.IsZero() {
			h.stalls.began, h.stalls.ended = time.Now().Add(-maxQueueWait), time.Now()
			time.Sleep(2 * catchUpTime)
		}
		now := time.Now()
		h.forward(r.Context(), &protocol.Request{Kind: protocol.KindPromise})(nil)
		overdue := h.recovery.takeBatch(now, 1).overdue
		isOverdue <- len(overdue) == 1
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
		woke := sent.Add(2 * maxQueueWait)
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
	stalls := stallWatch{began: time.Now().Add(-maxQueueWait), ended: time.Now()}
	time.Sleep(4 * catchUpTime)
	must(io.ReadAll(server))
	if stalls.earliestArrival(time.Now(), server.InputAge).After(stalls.ended) {
		t.Error("the requests of a client that left during a stall count as new")
	}
}

func TestAClientThatHasStayedIsServedBehindItsBacklog(t *testing.T) {
	client, server := pausedConnection(t)
	stalls := stallWatch{began: time.Now().Add(-maxQueueWait), ended: time.Now()}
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
			stalls.tick(time.Now().Add(-maxQueueWait))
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

func TestAnOldRequestIsOverdueBehindANewOne(t *testing.T) {
	now := time.Now()
	queue := recoveryQueue{allowed: maxBacklog} // No worker starts, so the requests stay in the queue.
	const pairs = 32
	for range pairs {
		queue.enqueue(nonceRequest(now))
		queue.enqueue(nonceRequest(now.Add(-maxQueueWait)))
	}
	overdue, batch := queue.waiting.take(now, maxBacklog, 2*pairs)
	if len(overdue) != pairs || len(batch) != pairs {
		t.Errorf("%d requests are overdue and %d go on, want %d of each", len(overdue), len(batch), pairs)
	}
	for _, request := range batch {
		if !request.arrived.Equal(now) {
			t.Fatal("an old request goes on")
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

// Guarantees: G12.
func TestBatchesThatAreRecoveredOutOfOrderArePassedOnInOrder(t *testing.T) {
	var enqueued, passed []*pendingRequest
	queue := recoveryQueue{allowed: maxBacklog, onBatch: func(batch []*pendingRequest) { passed = append(passed, batch...) }}
	var batches []*recoveryBatch
	for i := range 3 {
		enqueued = append(enqueued, nonceRequest(time.Now().Add(time.Hour)))
		queue.enqueue(enqueued[i])
		batches = append(batches, queue.takeBatch(time.Now(), 1))
	}
	for _, step := range []struct{ completed, passed int }{{2, 0}, {0, 1}, {1, 3}} {
		if queue.complete(batches[step.completed]); !slices.Equal(passed, enqueued[:step.passed]) {
			t.Fatalf("after batch %d, %d requests are passed on, want the first %d", step.completed, len(passed), step.passed)
		}
	}
	if first, last := passed[0].request.Origin, passed[2].request.Origin; last.Number != first.Number+2 {
		t.Errorf("the origins go from %v to %v", first, last)
	}
}

func TestWhatAPollRoundLeavesGoesWithTheNextEvenIfNothingArrives(t *testing.T) {
	for count := 1; count <= 20*signaturesPerPass(); count++ {
		synctest.Test(t, func(t *testing.T) {
			var enqueued, passed []*pendingRequest
			queue := recoveryQueue{allowed: maxBacklog, freeWorkers: 1 + count%3}
			queue.onBatch = func(batch []*pendingRequest) { passed = append(passed, batch...) }
			read := func() {
				for len(enqueued) < count {
					enqueued = append(enqueued, nonceRequest(time.Now()))
					queue.enqueue(enqueued[len(enqueued)-1])
				}
			}
			for sequel := (poll.Sequel{WantsRound: true}); sequel.WantsRound; synctest.Wait() {
				if sequel = queue.runPollRound(read); sequel.Work != nil {
					sequel.Work()
				}
			}
			if !slices.Equal(passed, enqueued) || queue.passed != int64(count) || queue.freeWorkers != 1+count%3 {
				t.Errorf("of %d requests, %d were passed on as %d units, and %d workers are free",
					count, len(passed), queue.passed, queue.freeWorkers)
			}
		})
	}
}
