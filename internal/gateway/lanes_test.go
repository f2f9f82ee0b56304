package gateway

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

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
			for range rapid.IntRange(0, 2*lightRequests).Draw(t, "requests") {
				now = now.Add(time.Millisecond)
				p := nonceRequest(now)
				p.client = client
				added[client] = append(added[client], p)
				lanes.add(p)
			}
			take(rapid.IntRange(0, 2*lightRequests).Draw(t, "batch"))
		}
		take(lanes.length())
		if lanes.length() > 0 || len(lanes.counts) > 0 {
			t.Fatalf("%d requests and %d clients are left", lanes.length(), len(lanes.counts))
		}
	})
}

func TestALightClientDoesNotWaitBehindAFloodForTheLeader(t *testing.T) {
	knownbug.Expect(t, 26, func() error {
		model := newLoadModel()
		light := callers(1, nil, 50, 1)
		model.run(time.Second, light, callers(30*servedEachMs, new(int64), 10, 1))
		for i, call := range model.waiting {
			wait := time.Duration(i/servedEachMs) * time.Millisecond
			if call.caller == light[0] && wait > 5*targetDelay {
				return fmt.Errorf("a light client waits %v behind the first second of a flood (G16)", wait)
			}
		}
		return nil
	})
}
