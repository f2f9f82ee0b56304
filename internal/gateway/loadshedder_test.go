package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// A loadModel simulates clients in front of a load shedder, and behind the shedder a leader that answers in order. Time
// advances in steps of one millisecond.
type loadModel struct {
	gateway
	capacity  int64         // capacity is the units that the leader answers in a millisecond.
	roundTrip time.Duration // roundTrip is the least time that an answer takes.
	worked    int64         // worked is the units of work that the leader has done on the first request.
	now       time.Time
	waiting   []queuedCall
}

// A queuedCall is a call that waits for the leader.
type queuedCall struct {
	*caller
	since time.Time
}

// A caller is one connection.
type caller struct {
	address *int64 // address points to the load of the connection's IP address.
	every   int    // every is the number of milliseconds between messages.
	calls   int    // calls is the number of calls in each message.
	units   int64  // units is the size of each call.
	window  int64  // window, if set, is the load at which the caller waits for an answer.
	load    int64
}

const servedEachMs = 100

func noneDeferred() int64 { return 0 }

// newLoadModel returns a model with a fake clock, which serves servedEachMs each millisecond.
func newLoadModel() *loadModel { return &loadModel{capacity: servedEachMs, now: time.Unix(1e9, 0)} }

// callers returns connections that send small calls. If address is nil, each has an address of its own.
func callers(count int, address *int64, every, calls int) (all []*caller) {
	for range count {
		from := &caller{address: address, every: every, calls: calls, units: 1}
		if address == nil {
			from.address = new(int64)
		}
		all = append(all, from)
	}
	return all
}

// A runResult sums up one run of a loadModel.
type runResult struct {
	served      int64   // served is in units.
	refused     []int64 // refused counts calls, for each group of callers.
	longestWait time.Duration
}

// run lets the groups of callers send for the given time.
func (model *loadModel) run(duration time.Duration, groups ...[]*caller) runResult {
	result := runResult{refused: make([]int64, len(groups))}
	for ms := range int(duration.Milliseconds()) {
		for g, group := range groups {
			for i, from := range group {
				isDue := (ms+i*from.every/len(group))%from.every == 0
				maySend := from.window == 0 || from.load < from.window
				if !isDue || !maySend {
					continue
				}
				accepted := model.offer(from)
				if !accepted {
					result.refused[g] += int64(from.calls)
				}
			}
		}
		model.now = model.now.Add(time.Millisecond)
		model.answer(&result)
		model.shedder.review(model.now, noneDeferred)
	}
	return result
}

// offer sends one message of a caller, and reports whether the load shedder accepted the message.
func (model *loadModel) offer(from *caller) bool {
	units := int64(from.calls) * from.units
	load := ratelimit.Load{AllConnections: *from.address + units, Connection: from.load + units}
	accepted := model.shedder.accept(load, units)
	if !accepted {
		return false
	}
	defer model.Started(units)
	*from.address += units
	from.load += units
	for range from.calls {
		added := model.shedder.add(from.units)
		if !added {
			panic("the rule let in more than the backlog holds")
		}
		model.waiting = append(model.waiting, queuedCall{from, model.now})
	}
	return true
}

// answer does one millisecond of the leader's work.
func (model *loadModel) answer(result *runResult) {
	var results []forwarder.Result[replyTarget]
	model.worked += model.capacity
	for {
		if len(model.waiting) == 0 || model.now.Sub(model.waiting[0].since) < model.roundTrip {
			model.worked = 0
			break
		}
		first := model.waiting[0]
		if model.worked < first.units {
			break
		}
		model.waiting = model.waiting[1:]
		model.worked -= first.units
		*first.address -= first.units
		first.load -= first.units
		result.served += first.units
		result.longestWait = max(result.longestWait, model.now.Sub(first.since))
		results = append(results, forwarder.Result[replyTarget]{Tag: replyTarget{units: first.units}})
	}
	model.release(results)
}

func TestTheHeaviestClientLosesFirst(t *testing.T) {
	homeLoad := new(int64)
	awayLoad := new(int64)
	for name, scenario := range map[string]struct {
		honest, flood []*caller
		lostAtOnset   int64
	}{
		"16 connections":      {callers(100, homeLoad, 10, 1), callers(16, awayLoad, 5, 100), 0},
		"the largest batches": {callers(100, homeLoad, 10, 1), callers(16, awayLoad, 50, 1000), 0},
		"at the same address": {callers(100, homeLoad, 10, 1), callers(16, homeLoad, 5, 100), 0},
		"many addresses":      {callers(100, nil, 100, 1), callers(100, nil, 1, 3), 0},
		// While the first backlog drains, each flooder is served so little that a market maker can be as heavy.
		"many light connections, beside a market maker's one": {callers(1, homeLoad, 1, 8),
			callers(3000, awayLoad, 10, 1), 32},
	} {
		model := newLoadModel()
		honest := scenario.honest
		flood := scenario.flood
		*homeLoad = 0
		*awayLoad = 0
		onset := model.run(3*time.Second, honest, flood)
		if onset.refused[0] > scenario.lostAtOnset {
			t.Errorf("%s: %d honest calls refused as the flood began", name, onset.refused[0])
		}
		lasting := model.run(2*time.Second, honest, flood)
		if lasting.refused[0] > 0 || lasting.served < 2000*servedEachMs*99/100 || len(model.waiting) > 6144 {
			t.Errorf("%s: %+v, and %d waiting", name, lasting, len(model.waiting))
		}
		model.run(time.Second, honest)
		if model.shedder.withheld.Load() > 0 {
			t.Errorf("%s: the shedding outlasts the flood", name)
		}
	}
}

func TestOverloadByEqualClientsKeepsTheQueueShort(t *testing.T) {
	model := newLoadModel()
	got := model.run(5*time.Second, callers(3000, nil, 10, 1))
	if got.served < 5000*servedEachMs*99/100 || len(model.waiting) > 2*servedEachMs*int(targetDelay.Milliseconds()) {
		t.Errorf("%d served and %d waiting", got.served, len(model.waiting))
	}
}

func TestWhatIsAdmittedAsOverloadBeginsIsAnsweredInTime(t *testing.T) {
	for _, capacity := range []int{5, 20, 100} {
		for _, address := range []*int64{new(int64), nil} {
			model := newLoadModel()
			model.capacity = int64(capacity)
			got := model.run(10*time.Second, callers(30*capacity, address, 10, 1))
			if got.longestWait >= forwarder.UnavailableAfter {
				t.Errorf("at %d,000 a second, a request waited for %v", capacity, got.longestWait)
			}
		}
	}
}

func TestABurstIsNotShed(t *testing.T) {
	got := newLoadModel().run(300*time.Millisecond, callers(1, new(int64), 1, 3*servedEachMs))
	if got.refused[0] > 0 {
		t.Errorf("%d refused", got.refused[0])
	}
}

// TestAFailoverIsNotOverloadButASlowLeaderIs uses a leader with an uneven speed and little capacity to spare, so the
// backlog of each failover takes seconds to drain.
func TestAFailoverIsNotOverloadButASlowLeaderIs(t *testing.T) {
	model := newLoadModel()
	clients := callers(400, new(int64), 10, 1)
	random := rand.New(rand.NewPCG(1, 2))
	for failover := range 5 {
		model.capacity = 0
		refused := model.run(1500*time.Millisecond, clients).refused[0]
		for range 500 {
			model.capacity = 25 + random.Int64N(60)
			refused += model.run(10*time.Millisecond, clients).refused[0]
		}
		if refused > 0 || len(model.waiting) > pipelineUnits {
			t.Fatalf("through failover %d, %d refused and %d waiting", failover, refused, len(model.waiting))
		}
	}

	model.capacity = 25
	model.run(4*time.Second, clients)
	slow := model.run(5*time.Second, clients)
	if slow.refused[0] == 0 || slow.served < 5000*model.capacity*99/100 || slow.longestWait > 250*time.Millisecond {
		t.Fatalf("in lasting overload: %+v", slow)
	}
	model.capacity = 50
	model.run(time.Second, clients)
	if refused := model.run(time.Second, clients).refused[0]; refused > 0 {
		t.Fatalf("%d refused after the leader had recovered", refused)
	}
}

// TestTheCapacityOutlastsTheLongestFailover gives one IP address a third of the full load of 40,000 requests a second,
// and one connection from that IP address an eighth of that third. The rates assume that a request takes 1.6 units.
func TestTheCapacityOutlastsTheLongestFailover(t *testing.T) {
	model := newLoadModel()
	address := new(int64)
	model.capacity = 0
	got := model.run(forwarder.UnavailableAfter, callers(210, address, 10, 1), callers(1, address, 1, 3))
	if got.refused[0]+got.refused[1] > 0 {
		t.Errorf("%v were refused", got.refused)
	}
}

func TestRequestsThatExpireDoNotShrinkTheCapacity(t *testing.T) {
	model := newLoadModel()
	for range 10 * burstReviews {
		model.shedder.add(1000)
		model.release([]forwarder.Result[replyTarget]{
			{Tag: replyTarget{units: 10}, Outcome: protocol.Outcome{Refusal: refusal.Unavailable}},
			{Tag: replyTarget{units: 10}, Outcome: protocol.Outcome{Refusal: refusal.OutcomeUnknown}},
		})
		model.now = model.now.Add(reviewInterval)
		model.shedder.review(model.now, noneDeferred)
	}
	if closed := model.shedder.withheld.Load(); closed > 0 {
		t.Errorf("with no leader, the capacity shrank by %d", closed)
	}
}

func TestALongRoundTripAloneIsNotOverload(t *testing.T) {
	model := newLoadModel()
	model.roundTrip = 250 * time.Millisecond
	got := model.run(10*time.Second, callers(150, new(int64), 10, 1))
	if got.refused[0] > 0 {
		t.Errorf("%d refused", got.refused[0])
	}
}

// TestAFloodOfLargeRequestsBearsItsOwnCost has each flooder wait for its answers, so the backlog does not grow and
// holds few requests.
func TestAFloodOfLargeRequestsBearsItsOwnCost(t *testing.T) {
	model := newLoadModel()
	honest := callers(50, new(int64), 10, 1)
	flood := callers(5, nil, 10, 1)
	for _, from := range flood {
		from.units = unitsOf(2 << 20)
		from.window = 3 * from.units
	}
	onset := model.run(4*time.Second, honest, flood)
	lasting := model.run(5*time.Second, honest, flood)
	if onset.refused[0]+lasting.refused[0] > 0 || lasting.longestWait > 3*targetDelay {
		t.Errorf("at first %+v, and then %+v", onset, lasting)
	}
}

func TestHeavyClientsLeaveCapacityFree(t *testing.T) {
	for _, attackers := range []int{1, 5, 50} {
		model := newLoadModel()
		flood := callers(attackers, nil, 1, 1)
		for _, from := range flood {
			from.units = unitsOf(2 << 20) // the largest request
		}
		model.capacity = 0
		model.run(time.Second, flood)
		backlog := model.shedder.backlog.Load()
		if backlog < maxBacklog/2-flood[0].units || !model.offer(callers(1, nil, 1, 1)[0]) {
			t.Errorf("%d attackers took %d units of %d", attackers, backlog, maxBacklog)
		}
	}
}

func TestMessagesThatAreStillBeingDecodedLeaveCapacityFreeToo(t *testing.T) {
	var shedder loadShedder
	units := unitsOf(2 << 20)
	acceptedUnits := int64(0)
	for range 100 {
		accepted := shedder.accept(ratelimit.Load{AllConnections: units, Connection: units}, units)
		if accepted {
			acceptedUnits += units
		}
	}
	if acceptedUnits > maxBacklog-units {
		t.Errorf("%d units were admitted, of %d", acceptedUnits, maxBacklog)
	}
}

// TestBacklogIsBounded sends requests that bypass the rule in accept, as the further requests of a wallet's call do.
func TestBacklogIsBounded(t *testing.T) {
	for _, c := range []struct{ size, fit int }{{0, maxBacklog}, {1 << 20, 97}} {
		g := newGateway(&node.Node{Net: &config.Network{Genesis: defaults}})
		g.recovery.hasWorker = true // No worker starts, so the requests stay in the queue.
		request := &protocol.Request{Txs: []ethtx.Tx{{Raw: make([]byte, c.size)}}}
		refused := 0
		for range c.fit + 2 {
			g.forward(t.Context(), request)(func(_ any, err error) {
				if errors.Is(err, refusal.Overloaded) {
					refused++
				}
			})
		}
		if refused != 2 || g.recovery.length() != c.fit {
			t.Errorf("of requests of %d bytes, %d wait and %d were refused", c.size, g.recovery.length(), refused)
		}
	}
}

func TestAFewLargerRequestsWithALongRoundTripAreNotOverload(t *testing.T) {
	for _, units := range []int64{4, unitsOf(128 << 10)} {
		model := newLoadModel()
		model.roundTrip = 80 * time.Millisecond
		client := callers(1, nil, 10, 1)
		client[0].units = units
		if refused := model.run(10*time.Second, client).refused[0]; refused > 0 {
			t.Errorf("%d of 1,000 requests of %d units were refused", refused, units)
		}
	}
}

// TestTheCapacityReturnsSoonAfterAnyFlood uses a flood that is not refused, as the further requests of wallets are not.
func TestTheCapacityReturnsSoonAfterAnyFlood(t *testing.T) {
	model := newLoadModel()
	model.shedder.add(10 * pipelineUnits)
	for range time.Minute / reviewInterval {
		model.shedder.add(pipelineUnits)
		model.release([]forwarder.Result[replyTarget]{{Tag: replyTarget{units: pipelineUnits}}})
		model.now = model.now.Add(reviewInterval)
		model.shedder.review(model.now, noneDeferred)
	}
	model.shedder.remove(10 * pipelineUnits)
	model.run(2 * reviewInterval)
	if refused := model.run(time.Second, callers(1, nil, 10, 1)).refused[0]; refused > 0 {
		t.Errorf("an idle gateway refused %d requests", refused)
	}
}

func TestAReadOfThePendingNoncePassesTheLoadShedder(t *testing.T) {
	g := newGateway(&node.Node{Net: &config.Network{Genesis: defaults}})
	g.recovery.hasWorker = true // No worker starts, so a request would stay in the queue.
	g.shedder.withheld.Store(maxBacklog)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := g.Nonce(ctx, 0, txtest.Sender); !errors.Is(err, refusal.Overloaded) || g.recovery.length() > 0 {
		t.Errorf("with no capacity, got %v", err)
	}
}
