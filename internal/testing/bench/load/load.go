// Package load runs the clients of a workload against a network's gateways.
//
// The load is open-loop: requests are sent on schedule, whether or not earlier ones have been answered. A request's
// latency counts from its scheduled time, so any delay in the generator itself counts against the network. That delay
// is also recorded separately, as lateness. Every request that is made ends exactly once.
//
// pace.go schedules the requests, draft.go signs them ahead, and client.go sends them over socket.go. wallet.go tracks nonces and pending
// requests, compose.go encodes requests, and keys.go signs them. answers.go reads the answers, and verify.go checks them.
package load

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"

	"github.com/ethereum/go-ethereum/common"
	"github.com/keelhaul/keelhaul/internal/core/genesis"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	timeout              = history.Time(history.Timeout / time.Microsecond)
	timeoutCheckInterval = 50 * time.Millisecond
	// endedQueueLength holds three seconds of the heaviest workload, so that a stall of the history's disk does not
	// block the clients.
	endedQueueLength   = 1 << 18
	maxConcurrentDials = 64
)

// A Generator sends one share of a run's load. A sender uses the connection whose index is the sender's number modulo
// the number of connections. Connection i belongs to share i modulo the number of shares.
type Generator struct {
	// Enough ends the arrivals early, once it holds a signal.
	Enough <-chan os.Signal
	// Stay keeps the clients at a gateway that limps or is overloaded.
	Stay bool
	// Lasted is how long the arrivals went on. It is valid once Run has returned.
	Lasted time.Duration

	run          *history.Run
	gateways     []string
	domain       promise.Domain
	keys         *keyring
	tokens       []common.Address // by chain
	addedSigners addedSigners
	clients      []*client
	checkers     []*checker
	poller       *poll.Poller
	silences     rpcclient.Silences
	funds        *uint256.Int  // what each account starts with
	news         []gatewayNews // by gateway

	nonceQuestions errgroup.Group

	start      atomic.Pointer[time.Time]
	open       atomic.Int64 // requests that are scheduled and have not ended
	ended      chan *history.Request
	goroutines sync.WaitGroup
}

// New returns a generator whose accounts are derived from label. No two runs on a network may have the same label,
// because every account starts from nonce 0. All the shares of one run must have the same label, so that they agree on
// the recipients.
func New(run *history.Run, gateways []string, label string) *Generator {
	w := run.Workload
	chains := len(run.Genesis.Chains)
	g := &Generator{
		addedSigners: addedSigners{known: map[common.Address]bool{}},
		run:          run, gateways: gateways, domain: run.Genesis.Domain(), keys: newKeyring(label, w.Accounts),
		ended: make(chan *history.Request, endedQueueLength),
	}
	if g.funds = run.Genesis.InitialBalance; w.Network.Public {
		g.funds = genesis.Ether(publicEther)
	}
	g.tokens = make([]common.Address, chains)
	g.news = make([]gatewayNews, len(gateways))
	for i := range g.news {
		g.news[i].limps = make([]limpCheck, len(gateways))
	}
	g.nonceQuestions.SetLimit(maxNonceQuestions)
	g.start.Store(new(time.Now()))
	for range 1 + int(w.PeakRate())/run.Shares/ratePerChecker {
		g.checkers = append(g.checkers, &checker{Generator: g, signatures: map[signedBatch]error{}})
	}
	// Unlike make, Repeat touches every page now, so that the page faults do not happen during the run.
	next := slices.Repeat([]uint32{0}, w.Accounts*chains)
	for i := run.Share; i < w.Connections; i += run.Shares {
		c := &client{
			Generator: g,
			dialer:    dialerOf(i, w.Addresses),
			checker:   g.checkers[len(g.clients)%len(g.checkers)],
			wake:      make(chan struct{}, 1),
			route:     newRoute(len(g.clients)%len(gateways), gateways),
			gateway:   len(g.clients) % len(gateways),
			wallet:    wallet{nonces: nonces{chains, next}, drafted: map[*uint32]uint32{}},
		}
		g.clients = append(g.clients, c)
	}
	for i, c := range g.clients {
		c.neighbour = g.clients[(i+1)%len(g.clients)]
	}
	return g
}

// dialerOf returns the dialer of a connection. If addresses is above zero, it dials from one of that many addresses in
// 127.1.0.0/16, and so can reach only this machine.
func dialerOf(connection, addresses int) (dialer net.Dialer) {
	if addresses > 0 {
		number := connection % addresses
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 1, byte(number>>8), byte(number))}
	}
	return dialer
}

// Connect opens the connections, which last until ctx ends.
func (g *Generator) Connect(ctx context.Context) (err error) {
	if g.poller, err = poll.Start(ctx, readSpacing, nil); err != nil {
		return err
	}
	dials, failed := errgroup.WithContext(ctx)
	dials.SetLimit(maxConcurrentDials)
	for _, c := range g.clients {
		if failed.Err() == nil {
			dials.Go(func() error { return c.dial(ctx, history.Timeout) })
		}
	}
	err = dials.Wait()
	context.AfterFunc(ctx, g.disconnect)
	if err != nil {
		return fmt.Errorf("%w; check that the gateways run, and that ulimit -n allows %d connections",
			err, len(g.clients))
	}
	return nil
}

func (g *Generator) disconnect() {
	for _, c := range g.clients {
		if conn := c.connection(); conn != nil {
			conn.close()
		}
		c.wakeWriter()
	}
}

// Ended returns a channel that delivers each request as it ends, and is closed when Run returns. The caller must drain
// it.
func (g *Generator) Ended() <-chan *history.Request { return g.ended }

// Run sends the workload, beginning at the run's start. It returns once every request has ended, or ctx has ended.
func (g *Generator) Run(ctx context.Context) {
	defer close(g.ended)
	g.start.Store(new(g.run.Start()))
	ctx, cancel := context.WithCancel(ctx)
	for _, c := range g.clients {
		g.goroutines.Go(func() { c.write(ctx) })
	}
	for _, k := range g.checkers {
		g.goroutines.Go(func() { k.run(ctx) })
	}
	var paced atomic.Bool
	g.goroutines.Go(func() {
		g.pace(ctx)
		g.Lasted = g.now().Duration()
		paced.Store(true)
	})
	busy := func() bool { return !paced.Load() || g.open.Load() > 0 }
	for ctx.Err() == nil && busy() {
		time.Sleep(timeoutCheckInterval)
		for _, c := range g.clients {
			c.checkTimeouts(ctx, history.Time(c.checker.readThrough.Load()))
		}
	}
	cancel()
	g.disconnect()
	g.goroutines.Wait()
	_ = g.nonceQuestions.Wait() // None fails.
}

func (g *Generator) now() history.Time { return history.TimeOf(time.Since(*g.start.Load())) }

// end delivers a request that has ended to the channel of Ended.
func (g *Generator) end(r *history.Request) {
	g.ended <- r
	g.open.Add(-1)
}
