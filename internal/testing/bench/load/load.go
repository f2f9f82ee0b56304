// Package load plays the clients of a workload against a network's gateways.
//
// The load is open. A request's clock starts at its scheduled time, so any delay in the generator itself counts
// against the network, and is also recorded apart, as lateness. Every request that is made ends exactly once.
package load

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	timeout      = history.Time(history.Timeout / time.Microsecond)
	inspectEvery = 50 * time.Millisecond
	// endedQueue is three seconds of the heaviest workload, for a disk that stalls.
	endedQueue  = 1 << 18
	dialsAtOnce = 64
)

// A Generator plays one share of a run. Connection i has the senders whose number is i modulo the number of
// connections, and belongs to share i modulo the number of shares.
type Generator struct {
	// Enough, once it holds a signal, ends the arrivals early. Lasted is how long they went on, once Run has returned.
	Enough <-chan os.Signal
	Lasted time.Duration

	run        *history.Run
	gateways   []string
	domain     promise.Domain
	keys       *keyring
	signatures signatures
	clients    []*client

	start      atomic.Pointer[time.Time]
	open       atomic.Int64 // requests that are scheduled and have not ended
	ended      chan *history.Request
	goroutines sync.WaitGroup
}

// New derives the accounts that belong to label. No two runs on a network may have the same label, because every
// account starts from nonce 0; all the shares of a run must, so that they mean the same recipients.
func New(run *history.Run, gateways []string, label string) *Generator {
	w, chains := run.Workload, len(run.Genesis.Chains)
	g := &Generator{
		run: run, gateways: gateways, domain: run.Genesis.Domain(), keys: newKeyring(label, w.Accounts),
		ended: make(chan *history.Request, endedQueue),
	}
	g.start.Store(new(time.Now()))
	next := slices.Repeat([]uint32{0}, w.Accounts*chains) // unlike make, this takes its page faults now
	for i := run.Share; i < w.Connections; i += run.Shares {
		c := &client{Generator: g, wake: make(chan struct{}, 1), gateway: len(g.clients), wallet: wallet{nonces: nonces{chains, next}}}
		c.http = httpClientOf(i, w.Addresses)
		g.clients = append(g.clients, c)
	}
	for i, c := range g.clients {
		c.neighbour = g.clients[(i+1)%len(g.clients)]
	}
	return g
}

// httpClientOf returns the client that dials a connection. With addresses above zero, it dials from one of that many
// in 127.1.0.0/16, and so reaches only this machine.
func httpClientOf(connection, addresses int) *http.Client {
	var dialer net.Dialer
	if addresses > 0 {
		number := connection % addresses
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 1, byte(number>>8), byte(number))}
	}
	return &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}
}

// Connect opens the connections, which last until ctx ends.
func (g *Generator) Connect(ctx context.Context) error {
	dials, failed := errgroup.WithContext(ctx)
	dials.SetLimit(dialsAtOnce)
	for _, c := range g.clients {
		if failed.Err() == nil {
			dials.Go(func() error { return c.dial(ctx, history.Timeout) })
		}
	}
	if err := dials.Wait(); err != nil {
		return fmt.Errorf("%w; check that the gateways run, and that ulimit -n allows %d connections", err, len(g.clients))
	}
	return nil
}

// Ended yields each request as it ends, and is closed when Run returns. It must be drained.
func (g *Generator) Ended() <-chan *history.Request { return g.ended }

// Run sends the workload from the run's start on, and returns once every request has ended, or ctx has.
func (g *Generator) Run(ctx context.Context) {
	defer close(g.ended)
	g.start.Store(new(g.run.Start()))
	ctx, cancel := context.WithCancel(ctx)
	for _, c := range g.clients {
		g.goroutines.Go(func() { c.write(ctx) })
	}
	var paced atomic.Bool
	g.goroutines.Go(func() {
		g.pace(ctx)
		g.Lasted = g.now().Duration()
		paced.Store(true)
	})
	for ctx.Err() == nil && (!paced.Load() || g.open.Load() > 0) {
		time.Sleep(inspectEvery)
		for _, c := range g.clients {
			c.inspect(g.now())
		}
	}
	cancel()
	for _, c := range g.clients {
		if conn := c.connection(); conn != nil {
			conn.CloseNow()
		}
		c.rouse()
	}
	g.goroutines.Wait()
}

// pace hands each arrival to its client at its time. Every share draws all arrivals, and keeps its own.
func (g *Generator) pace(ctx context.Context) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	w, start := g.run.Workload, *g.start.Load()
	for a := range w.Arrivals(g.run.Genesis) {
		connection := int(a.Sender) % w.Connections
		if connection%g.run.Shares != g.run.Share {
			continue
		}
		if len(g.Enough) > 0 || !sleepUntil(ctx, start.Add(a.At)) {
			return
		}
		g.open.Add(1)
		g.clients[connection/g.run.Shares].post(a)
	}
	sleepUntil(ctx, start.Add(w.Duration()))
}

// sleepUntil sleeps in the kernel, because Go's timers wake an idle process up to a millisecond late.
func sleepUntil(ctx context.Context, at time.Time) bool {
	for ctx.Err() == nil {
		wait := time.Until(at)
		if wait <= 0 {
			return true
		}
		span := unix.NsecToTimeval(min(wait, inspectEvery).Nanoseconds())
		_, _ = unix.Select(0, nil, nil, nil, &span) // an interruption only means looking at the clock sooner
	}
	return false
}

func (g *Generator) now() history.Time { return history.TimeOf(time.Since(*g.start.Load())) }

func (g *Generator) end(r *history.Request) {
	g.ended <- r
	g.open.Add(-1)
}
