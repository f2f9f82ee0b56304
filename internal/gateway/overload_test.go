package gateway

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// A crowd is clients before a door, and behind it a leader that answers in order. Time passes by the millisecond.
type crowd struct {
	gateway
	capacity int64         // units that the leader answers in a millisecond
	trip     time.Duration // the least time that an answer takes
	worked   int64         // units of work that the leader has done on the first request
	now      time.Time
	waiting  []waiter
}

type waiter struct {
	*caller
	since time.Time
}

// A caller is one connection.
type caller struct {
	address *int64 // its load
	every   int    // milliseconds between its messages
	calls   int    // in each
	units   int64  // of each call
	window  int64  // if set, the load at which it waits for an answer
	load    int64
}

const servedEachMs = 100

func noneDeferred() int64 { return 0 }

func newCrowd() *crowd { return &crowd{capacity: servedEachMs, now: time.Unix(1e9, 0)} }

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

// A tally says how a stretch of time went.
type tally struct {
	served      int64   // units
	refused     []int64 // calls, for each group of callers
	longestWait time.Duration
}

func (c *crowd) run(d time.Duration, groups ...[]*caller) tally {
	result := tally{refused: make([]int64, len(groups))}
	for ms := range int(d.Milliseconds()) {
		for g, group := range groups {
			for i, from := range group {
				isDue := (ms+i*from.every/len(group))%from.every == 0
				mayAsk := from.window == 0 || from.load < from.window
				if isDue && mayAsk && !c.offer(from) {
					result.refused[g] += int64(from.calls)
				}
			}
		}
		c.now = c.now.Add(time.Millisecond)
		c.answer(&result)
		c.door.review(c.now, len(c.waiting), noneDeferred)
	}
	return result
}

func (c *crowd) offer(from *caller) bool {
	units := int64(from.calls) * from.units
	if !c.door.reserve(ratelimit.Load{Account: *from.address + units, Connection: from.load + units}, units) {
		return false
	}
	defer c.Started(units)
	*from.address += units
	from.load += units
	for range from.calls {
		if !c.door.enter(from.units) {
			panic("the rule let in more than the backlog holds")
		}
		c.waiting = append(c.waiting, waiter{from, c.now})
	}
	return true
}

func (c *crowd) answer(result *tally) {
	var results []forwarder.Result[ticket]
	c.worked += c.capacity
	for {
		if len(c.waiting) == 0 || c.now.Sub(c.waiting[0].since) < c.trip {
			c.worked = 0
			break
		}
		first := c.waiting[0]
		if c.worked < first.units {
			break
		}
		c.waiting = c.waiting[1:]
		c.worked -= first.units
		*first.address -= first.units
		first.load -= first.units
		result.served += first.units
		result.longestWait = max(result.longestWait, c.now.Sub(first.since))
		results = append(results, forwarder.Result[ticket]{Tag: ticket{units: first.units}})
	}
	c.release(results)
}

func TestTheHeaviestClientLosesFirst(t *testing.T) {
	home, away := new(int64), new(int64)
	for name, cast := range map[string]struct {
		honest, flood []*caller
		lostAtOnset   int64
	}{
		"16 connections":      {callers(100, home, 10, 1), callers(16, away, 5, 100), 0},
		"the largest batches": {callers(100, home, 10, 1), callers(16, away, 50, 1000), 0},
		"at the same address": {callers(100, home, 10, 1), callers(16, home, 5, 100), 0},
		"many addresses":      {callers(100, nil, 100, 1), callers(100, nil, 1, 3), 0},
		// While the flood's first backlog is worked off, it gets so little that a market maker can be as heavy.
		"many light connections, beside a market maker's one": {callers(1, home, 1, 8), callers(3000, away, 10, 1), 32},
	} {
		c, honest, flood := newCrowd(), cast.honest, cast.flood
		*home, *away = 0, 0
		onset := c.run(3*time.Second, honest, flood)
		if onset.refused[0] > cast.lostAtOnset {
			t.Errorf("%s: %d honest calls refused as the flood began", name, onset.refused[0])
		}
		lasting := c.run(2*time.Second, honest, flood)
		if lasting.refused[0] > 0 || lasting.served < 2000*servedEachMs*99/100 || len(c.waiting) > 6144 {
			t.Errorf("%s: %+v, and %d waiting", name, lasting, len(c.waiting))
		}
		c.run(time.Second, honest)
		if c.door.closed.Load() > 0 {
			t.Errorf("%s: the shedding outlasts the flood", name)
		}
	}
}

func TestOverloadByEqualClientsKeepsTheQueueShort(t *testing.T) {
	c := newCrowd()
	got := c.run(5*time.Second, callers(3000, nil, 10, 1))
	if got.served < 5000*servedEachMs*99/100 || len(c.waiting) > 2*servedEachMs*int(targetDelay.Milliseconds()) {
		t.Errorf("%d served and %d waiting", got.served, len(c.waiting))
	}
}

func TestWhatIsLetInAsOverloadBeginsIsAnsweredInTime(t *testing.T) {
	for _, capacity := range []int{5, 20, 100} {
		for _, address := range []*int64{new(int64), nil} {
			c := newCrowd()
			c.capacity = int64(capacity)
			got := c.run(10*time.Second, callers(30*capacity, address, 10, 1))
			if got.longestWait >= forwarder.UnavailableAfter {
				t.Errorf("at %d,000 a second, a request waited for %v", capacity, got.longestWait)
			}
		}
	}
}

func TestABurstIsNotShed(t *testing.T) {
	got := newCrowd().run(300*time.Millisecond, callers(1, new(int64), 1, 3*servedEachMs))
	if got.refused[0] > 0 {
		t.Errorf("%d refused", got.refused[0])
	}
}

// The leader has little capacity to spare, and an uneven pace, so each backlog takes seconds to work off.
func TestAFailoverIsNotOverloadButASlowLeaderIs(t *testing.T) {
	c, clients := newCrowd(), callers(400, new(int64), 10, 1)
	random := rand.New(rand.NewPCG(1, 2))
	for failover := range 5 {
		c.capacity = 0
		refused := c.run(1500*time.Millisecond, clients).refused[0]
		for range 500 {
			c.capacity = 25 + random.Int64N(60)
			refused += c.run(10*time.Millisecond, clients).refused[0]
		}
		if refused > 0 || len(c.waiting) > pipelineUnits {
			t.Fatalf("through failover %d, %d refused and %d waiting", failover, refused, len(c.waiting))
		}
	}

	c.capacity = 25
	c.run(4*time.Second, clients)
	slow := c.run(5*time.Second, clients)
	if slow.refused[0] == 0 || slow.served < 5000*c.capacity*99/100 || slow.longestWait > 250*time.Millisecond {
		t.Fatalf("in lasting overload: %+v", slow)
	}
	c.capacity = 50
	c.run(time.Second, clients)
	if refused := c.run(time.Second, clients).refused[0]; refused > 0 {
		t.Fatalf("%d refused after the leader had recovered", refused)
	}
}

// One address has a third of the design load, and one of its connections an eighth of that. Requests take 1.6 units.
func TestTheRoomOutlastsTheLongestFailover(t *testing.T) {
	c, address := newCrowd(), new(int64)
	c.capacity = 0
	got := c.run(forwarder.UnavailableAfter, callers(210, address, 10, 1), callers(1, address, 1, 3))
	if got.refused[0]+got.refused[1] > 0 {
		t.Errorf("%v were refused", got.refused)
	}
}

func TestRequestsThatExpireDoNotShrinkTheRoom(t *testing.T) {
	c := newCrowd()
	for range 10 * burstReviews {
		c.door.enter(1000)
		c.release([]forwarder.Result[ticket]{
			{Tag: ticket{units: 10}, Outcome: protocol.Outcome{Refusal: refusal.Unavailable}},
			{Tag: ticket{units: 10}, Outcome: protocol.Outcome{Refusal: refusal.OutcomeUnknown}},
		})
		c.now = c.now.Add(reviewEvery)
		c.door.review(c.now, 0, noneDeferred)
	}
	if closed := c.door.closed.Load(); closed > 0 {
		t.Errorf("with no leader, the room shrank by %d", closed)
	}
}

func TestALongRoundTripAloneIsNotOverload(t *testing.T) {
	c := newCrowd()
	c.trip = 250 * time.Millisecond
	got := c.run(10*time.Second, callers(150, new(int64), 10, 1))
	if got.refused[0] > 0 {
		t.Errorf("%d refused", got.refused[0])
	}
}

// Each flooder waits for its answers, so the backlog does not grow, and holds few requests.
func TestAFloodOfLargeRequestsBearsItsOwnCost(t *testing.T) {
	c, honest, flood := newCrowd(), callers(50, new(int64), 10, 1), callers(5, nil, 10, 1)
	for _, from := range flood {
		from.units = unitsOf(2 << 20)
		from.window = 3 * from.units
	}
	onset := c.run(4*time.Second, honest, flood)
	lasting := c.run(5*time.Second, honest, flood)
	if onset.refused[0]+lasting.refused[0] > 0 || lasting.longestWait > 3*targetDelay {
		t.Errorf("at first %+v, and then %+v", onset, lasting)
	}
}

func TestHeavyClientsLeaveRoomInTheBacklog(t *testing.T) {
	for _, attackers := range []int{1, 5, 50} {
		c, flood := newCrowd(), callers(attackers, nil, 1, 1)
		for _, from := range flood {
			from.units = unitsOf(2 << 20) // the largest request
		}
		c.capacity = 0
		c.run(time.Second, flood)
		backlog := c.door.backlog.Load()
		if backlog < maxBacklog/2-flood[0].units || !c.offer(callers(1, nil, 1, 1)[0]) {
			t.Errorf("%d attackers took %d units of %d", attackers, backlog, maxBacklog)
		}
	}
}

func TestMessagesThatAreStillBeingDecodedLeaveRoomToo(t *testing.T) {
	var d door
	units, admitted := unitsOf(2<<20), int64(0)
	for range 100 {
		if d.reserve(ratelimit.Load{Account: units, Connection: units}, units) {
			admitted += units
		}
	}
	if admitted > maxBacklog-units {
		t.Errorf("%d units were admitted, of %d", admitted, maxBacklog)
	}
}

// These requests pass by the rule, as a wallet's further ones do.
func TestBacklogIsBounded(t *testing.T) {
	for _, c := range []struct{ size, fit int }{{0, maxBacklog}, {1 << 20, 97}} {
		g := newGateway(&node.Node{Net: &config.Network{Genesis: defaults}})
		g.line.attended = true
		request := &protocol.Request{Txs: []ethtx.Tx{{Raw: make([]byte, c.size)}}}
		refused := 0
		for range c.fit + 2 {
			g.forward(request)(func(_ any, err error) {
				if errors.Is(err, refusal.Overloaded) {
					refused++
				}
			})
		}
		if refused != 2 || g.line.length() != c.fit {
			t.Errorf("of requests of %d bytes, %d wait and %d were refused", c.size, g.line.length(), refused)
		}
	}
}
