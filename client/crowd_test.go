//go:build linux

package client

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
)

// A crowd is a model of many clients that were all given the same gateways. Each makes a call every callSpacing.
type crowd struct {
	*testing.T
	urls []string

	mu       sync.Mutex
	gateways [3]crowdGateway
	// at has, for each client, the gateway that last served it.
	at                     [crowdSize]int
	calls, attempts, moves int
	refused                int
	// lull is added to callSpacing.
	lull time.Duration
}

const (
	crowdSize   = 150
	callSpacing = 250 * time.Millisecond
)

type crowdGateway struct {
	isDead             bool
	distance, toLeader time.Duration
	refusal            error
	// capacity, if it is set, is how many calls the gateway serves in each callSpacing. served has the times of the latest.
	capacity int
	served   []time.Time
}

func (g *crowdGateway) admit() error {
	g.served = slices.DeleteFunc(g.served, func(at time.Time) bool { return time.Since(at) >= callSpacing })
	if g.capacity > 0 && len(g.served) >= g.capacity {
		return refusal.Overloaded
	}
	g.served = append(g.served, time.Now())
	return g.refusal
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{T: t}
	for i := range c.gateways {
		methods := handlerOf(jsonrpc.Methods{
			"keelhaul_slots": scripted([]object{{"accepting": true}}),
			"who": func(context.Context, jsonrpc.Params) (_ any, err error) {
				var toLeader time.Duration
				c.locked(func() { c.attempts, toLeader, err = c.attempts+1, c.gateways[i].toLeader, c.gateways[i].admit() })
				time.Sleep(toLeader)
				return i, err
			},
		})
		c.urls = append(c.urls, memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var g crowdGateway
			if c.locked(func() { g = c.gateways[i] }); g.isDead {
				panic(http.ErrAbortHandler)
			}
			time.Sleep(g.distance)
			w.Header().Set("Server-Timing", "leader;dur="+strconv.FormatInt(g.toLeader.Milliseconds(), 10))
			methods.ServeHTTP(w, r)
		})).URL)
	}
	return c
}

func (c *crowd) locked(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

// start starts the clients. They are given that many of the gateways, and the network lists the others.
func (c *crowd) start(given int) {
	for i := range crowdSize {
		e := newEndpoints(c.urls[:given])
		e.setListed(c.urls)
		go func() {
			time.Sleep(callSpacing * time.Duration(i) / crowdSize)
			for lull := time.Duration(0); c.Context().Err() == nil; time.Sleep(callSpacing + lull) {
				var gateway int
				c.locked(func() { c.calls, lull = c.calls+1, c.lull })
				err := e.call(c.Context(), method{name: "who", ifUnanswered: ErrOutcomeUnknown, isUrgent: true}, &gateway)
				c.locked(func() {
					if err != nil {
						c.refused++
					} else if c.at[i] != gateway {
						c.at[i], c.moves = gateway, c.moves+1
					}
				})
			}
		}()
	}
}

// run changes the gateways, and counts anew for a while.
func (c *crowd) run(d time.Duration, change func(gateways *[3]crowdGateway)) {
	c.locked(func() {
		if c.calls, c.attempts, c.moves, c.refused = 0, 0, 0, 0; change != nil {
			change(&c.gateways)
		}
	})
	time.Sleep(d)
}

// idle lets time pass with few calls.
func (c *crowd) idle(d time.Duration) {
	const lull = 3 * time.Second
	c.locked(func() { c.lull = lull })
	time.Sleep(d - lull)
	c.locked(func() { c.lull = 0 })
	time.Sleep(lull + 2*callSpacing)
}

func (c *crowd) expect(what string, holds func() bool) {
	c.Helper()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !holds() {
		c.Errorf("expected %s; clients %v, calls %d, attempts %d, refused %d, moves %d", what, c.counts(), c.calls, c.attempts, c.refused, c.moves)
	}
}

func (c *crowd) counts() (counts [3]int) {
	for _, gateway := range c.at {
		counts[gateway]++
	}
	return counts
}

// expectSpread expects all clients at those gateways, and a third of an even share at each. Chance fails that less than once in 10^9.
func (c *crowd) expectSpread(when string, gateways ...int) {
	c.Helper()
	c.expect("an even spread "+when, func() bool {
		for gateway, count := range c.counts() {
			if isUsed := slices.Contains(gateways, gateway); isUsed && count < crowdSize/len(gateways)/3 || !isUsed && count > 0 {
				return false
			}
		}
		return true
	})
}

func TestACrowdSpreadsAtTheStartAndAfterEveryFailure(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCrowd(t)
		c.start(3)
		c.run(2*time.Second, nil)
		c.expectSpread("at the start", 0, 1, 2)
		for range 6 {
			c.run(time.Second, func(g *[3]crowdGateway) { g[0].isDead = true })
			c.expectSpread("without the first gateway", 1, 2)
			c.expect("no failed call", func() bool { return c.refused == 0 })
			c.run(time.Second, func(g *[3]crowdGateway) { g[0].isDead = false })
			c.expect("no rush back", func() bool { return c.moves < crowdSize/4 })
			c.idle(6 * time.Second)
		}
		c.idle(time.Minute)
		c.expectSpread("a minute after the last failure", 0, 1, 2)
	})
}

func TestACrowdLeavesALimpingGatewayBitByBitAndNotAllForTheNearest(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCrowd(t)
		c.run(0, func(g *[3]crowdGateway) { g[0].toLeader, g[2].distance = 40*time.Millisecond, time.Millisecond })
		c.start(1)
		c.run(1500*time.Millisecond, nil)
		c.expect("only some to have left", func() bool { return c.moves > 0 && c.moves < crowdSize*2/3 })
		c.run(3*time.Second, nil)
		c.expectSpread("beside the limping gateway", 1, 2)
	})
}

func TestACrowdThatIsGivenAllGatewaysLeavesALimpingOneAndComesBack(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCrowd(t)
		c.start(3)
		c.run(2*time.Second, nil)
		c.run(6*time.Second, func(g *[3]crowdGateway) { g[0].toLeader = 40 * time.Millisecond })
		c.expectSpread("beside the limping gateway", 1, 2)
		c.run(0, func(g *[3]crowdGateway) { g[0].toLeader = 0 })
		c.idle(time.Minute)
		c.expectSpread("a minute after the limp", 0, 1, 2)
	})
}

func TestACrowdSettlesAtNoDistantGateway(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCrowd(t)
		c.run(0, func(g *[3]crowdGateway) { g[1].distance = 20 * time.Millisecond })
		c.start(3)
		c.run(5*time.Second, nil)
		c.expectSpread("over the near gateways", 0, 2)
		c.run(time.Second, func(g *[3]crowdGateway) { g[0].isDead = true })
		var first int
		c.locked(func() { first = c.counts()[1] })
		c.idle(40 * time.Second)
		c.expect("clients to leave the distant gateway", func() bool { return c.counts()[1] < first })
	})
}

// Guarantees: G16.
func TestACrowdLeavesAnOverloadedGatewayAndComesToRest(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCrowd(t)
		c.run(0, func(g *[3]crowdGateway) { g[0].capacity = crowdSize / 3 })
		c.start(1)
		c.run(5*time.Second, nil)
		c.expectSpread("after the overload", 0, 1, 2)
		c.run(10*time.Second, nil)
		c.expect("rest", func() bool { return c.refused == 0 && c.moves == 0 })
		c.run(0, func(g *[3]crowdGateway) { g[0].capacity = 0 })
		c.idle(time.Minute)
		c.expectSpread("a minute after the overload", 0)
	})
}

// Guarantees: G16.
func TestACrowdDoesNotAmplifyAFloodOrAnOutage(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := newCrowd(t)
		refuseAll := func(err error) func(*[3]crowdGateway) {
			return func(g *[3]crowdGateway) { g[0].refusal, g[1].refusal, g[2].refusal = err, err, err }
		}
		c.run(0, refuseAll(refusal.Overloaded)) // A later run would race with the first call, and count only its attempt.
		c.start(3)
		time.Sleep(4 * time.Second)
		c.expect("one attempt for each call", func() bool { return c.attempts <= c.calls })
		c.run(callTimeout, refuseAll(refusal.Unavailable))
		c.expect("at most 25 rounds for each client", func() bool { return c.attempts <= 25*len(c.urls)*crowdSize })
	})
}
