package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

// The load's clients change gateways as the Go client does: they leave one that is silent while another answers, that limps or
// that is overloaded, and go back to their own once it works. Each has its own order, and its own time to leave. They share
// what they learn about a gateway, since thousands of probes would change the load.

const (
	// findingLife is how long clients act on what they have learned about a gateway.
	findingLife = time.Second
	// maxDrain is how long a client that leaves a limping gateway waits for a moment at which that owes no answer.
	maxDrain = 200 * time.Millisecond
)

// gatewayNews is what all clients share about one gateway.
type gatewayNews struct {
	// limps is indexed by the gateway that a client would try next.
	limps []limpCheck
	// shedAt is the history.Time of the latest overloaded, or zero.
	shedAt atomic.Uint64
}

type limpCheck struct {
	rpcclient.Limps
	// found is the latest gateway that a check found to be better, or nil.
	found atomic.Pointer[betterGateway]
}

type betterGateway struct {
	index int
	at    time.Time
}

// A route is one client's way through the gateways.
type route struct {
	own int // the gateway with which the client began
	// order has the gateways' indexes, as the client tries them, and urls their URLs.
	order []int
	urls  []string
	// patience is how long after a finding the client leaves a limping gateway.
	patience     time.Duration
	toOwn        rpcclient.Return
	fromOverload rpcclient.Occasions
	wasShed      atomic.Bool
}

func newRoute(own int, gateways []string) *route {
	r := &route{own: own, order: rand.Perm(len(gateways)), patience: rand.N(findingLife - 2*timeoutCheckInterval)}
	for _, gateway := range r.order {
		r.urls = append(r.urls, gateways[gateway])
	}
	return r
}

// after returns the gateway to try after one has failed.
func (r *route) after(gateway int) int {
	return r.order[(slices.Index(r.order, gateway)+1)%len(r.order)]
}

// leaveIfLimping is told for how long a request has waited. It moves to a better gateway if a check has lately found one.
func (c *client) leaveIfLimping(ctx context.Context, old *socket, gateway int, waited time.Duration) {
	check := &c.news[gateway].limps[c.after(gateway)]
	check.Note(waited, c.gateways[gateway], c.urls, func(better string) {
		check.found.Store(&betterGateway{slices.Index(c.gateways, better), time.Now()})
	})
	if better := check.found.Load(); better != nil && time.Since(better.at) >= c.patience && time.Since(better.at) <= findingLife {
		c.inBackground(func() { c.move(ctx, old, better.index, true) })
	}
}

// noteShed is told that the client's gateway has answered overloaded. The caller holds c.mu.
func (c *client) noteShed(at history.Time) {
	c.news[c.gateway].shedAt.Store(uint64(at))
	c.wasShed.Store(true)
}

func (g *Generator) isShedding(gateway int) bool {
	at := history.Time(g.news[gateway].shedAt.Load())
	return at != 0 && g.now().Since(at).Duration() < findingLife
}

// leaveIfOverloaded moves a client that keeps being refused to a gateway that refuses nobody.
func (c *client) leaveIfOverloaded(ctx context.Context, old *socket, gateway int) {
	if !c.wasShed.Swap(false) || !c.fromOverload.IsDue(time.Now()) {
		return
	}
	for other := c.after(gateway); other != gateway; other = c.after(other) {
		if !c.isShedding(other) {
			c.inBackground(func() {
				if rpcclient.IsWorthReturning(c.gateways[other], c.gateways[gateway]) {
					c.move(ctx, old, other, false)
				}
			})
			return
		}
	}
}

// leaveIfSilent abandons a connection if its gateway turns out to be silent.
func (c *client) leaveIfSilent(conn *socket, gateway int) {
	c.inBackground(func() {
		if c.silences.IsSilent(c.gateways[gateway], c.urls) {
			c.abandon(conn)
		}
	})
}

// returnIfDue goes back to the client's own gateway if that works again.
func (c *client) returnIfDue(ctx context.Context, old *socket, current int) {
	if !c.toOwn.IsDue(time.Now()) || c.isShedding(c.own) {
		return
	}
	c.goroutines.Go(func() {
		if rpcclient.IsWorthReturning(c.gateways[c.own], c.gateways[current]) && c.move(ctx, old, c.own, false) {
			c.toOwn.Done(time.Now())
		}
	})
}

// inBackground starts a check or a move, unless one is under way.
func (c *client) inBackground(work func()) {
	if c.isChecking.CompareAndSwap(false, true) {
		c.goroutines.Go(func() {
			defer c.isChecking.Store(false)
			work()
		})
	}
}

// move replaces a connection with one to another gateway, at a moment when no answer is owed. If none comes, an urgent move
// sends the unanswered requests again, and any other reports false.
func (c *client) move(ctx context.Context, old *socket, gateway int, isUrgent bool) bool {
	attempt, cancel := context.WithTimeout(ctx, silenceTimeout.Duration()/2)
	defer cancel()
	conn, err := c.connect(attempt, gateway)
	if err != nil {
		return false
	}
	for began := time.Now(); attempt.Err() == nil; rpcclient.Sleep(attempt, time.Millisecond) {
		if c.replace(old, conn, gateway, isUrgent && time.Since(began) >= maxDrain) {
			old.close()
			c.wakeWriter()
			return true
		}
	}
	conn.close()
	return false
}

func (c *client) replace(old, conn *socket, gateway int, mayResend bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conn != old || c.wallet.awaiting() && !mayResend {
		return false
	}
	c.conn, c.gateway = conn, gateway
	c.wallet.resend()
	return true
}
