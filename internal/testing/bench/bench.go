// Package bench runs a workload against a network and leaves a history of it. Package load plays the clients,
// watch collects the network's side, and report judges and measures, from the history alone.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/heap"
	"github.com/keelhaul/keelhaul/internal/testing/bench/load"
	"github.com/keelhaul/keelhaul/internal/testing/bench/watch"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

const (
	// The generator needs about a core for this many requests a second, and some to spare. Given more, Go's
	// scheduler spends them on looking for work, and both the generator and the nodes beside it get slower.
	ratePerCore, spareCores = 8000, 4
	// leadIn lets the pollers see every node before the first request.
	leadIn = time.Second
)

// garbagePerRate is how many bytes of garbage may pile up in the generator for each request a second. A collection
// delays requests for some 30 ms, and this allowance makes one come about every 20 s.
const garbagePerRate = 50 << 10

// maxGarbage bounds that allowance at high rates.
const maxGarbage = 2 << 30

var heapIsPrepared sync.Once

// prepareHeap keeps the generator's own collections and page faults out of the latencies that it measures.
// The first run in a process decides.
func prepareHeap(rate int) {
	heapIsPrepared.Do(func() {
		garbage := min(maxGarbage, rate*garbagePerRate)
		heap.Configure(heap.Settings{GarbageBytes: garbage, HugePageBytes: garbage * 3 / 2})
		heap.Prefault(garbage * 5 / 4)
	})
}

// Options describe one load generator's part in a run.
type Options struct {
	Workload *workload.Workload
	// Config describes a network that is running. Local is the same network if this process owns it, which
	// faults need.
	Config *config.Network
	Local  *devnet.Network
	// Start is when the load begins, rounded up to a slot. Zero is as soon as possible, and suits a single share.
	Start         time.Time
	Share, Shares int // Share counts from 0
	// Enough, once it holds a signal, ends the load before the workload does. The run goes on to its verdicts.
	Enough   <-chan os.Signal
	History  string
	Progress io.Writer
}

// A session is a run in progress.
type session struct {
	Options
	run       *history.Run
	out       *history.Writer
	generator *load.Generator
	watcher   *watch.Watcher // on share 0 only

	mu sync.Mutex // for run.Faults and Progress
}

// Run plays the workload, waits for every verdict, and leaves the history in the directory o.History.
func Run(ctx context.Context, o Options) (err error) {
	if err := o.check(); err != nil {
		return err
	}
	rate := int(o.Workload.PeakRate()) / o.Shares
	prepareHeap(rate)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s := &session{Options: o, run: &history.Run{Genesis: o.Config.Genesis, Workload: o.Workload, Share: o.Share, Shares: o.Shares}}
	if s.out, err = history.Create(o.History, s.run); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.out.Close()) }()
	if err := s.prepare(ctx); err != nil {
		return err
	}
	cores := spareCores + rate/ratePerCore
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(cores, runtime.GOMAXPROCS(0))))
	s.play(ctx, fail)
	s.run.Workload = s.Workload.Until(s.generator.Lasted)
	return context.Cause(ctx)
}

func (o *Options) check() error {
	if o.Local == nil && len(o.Workload.Faults) > 0 {
		return errors.New("faults can be done only to a network that bench starts; remove them from the workload, and do them by other means while it runs")
	}
	if o.Shares > o.Workload.Connections {
		return fmt.Errorf("%d shares need at least as many connections; raise connections in the workload", o.Shares)
	}
	shaped := *o.Config.Genesis
	shaped.Chains = slices.Clone(shaped.Chains)
	o.Workload.Shape(&shaped)
	missing := false
	for name := range o.Workload.Chains {
		missing = missing || shaped.ChainByName(name) < 0
	}
	if missing || shaped.Hash() != o.Config.Genesis.Hash() {
		return errors.New("the network's chains or rules are not the workload's; make it with keelhaul init --workload, and the same --rate")
	}
	return nil
}

// prepare does everything that takes time, and then fixes the start.
func (s *session) prepare(ctx context.Context) (err error) {
	gateways := s.Config.URLs(config.Gateway)()
	// Accounts are named after a time, so that they are new even on a network that has run this workload before.
	named := s.Start
	if named.IsZero() {
		named = time.Now()
	}
	s.say("Making %d accounts, and connecting to %d gateways.", s.Workload.Accounts, len(gateways))
	s.generator = load.New(s.run, gateways, fmt.Sprint(s.Workload.Seed, "@", named.UnixNano()))
	s.generator.Enough = s.Enough
	if err := s.generator.Connect(ctx); err != nil {
		return err
	}
	if slices.ContainsFunc(s.Workload.Faults, func(f workload.Fault) bool { return f.Do == "rewind" }) {
		if err := s.Local.KeepDisks(); err != nil {
			return err
		}
	}
	if s.Share == 0 {
		if s.watcher, err = watch.New(ctx, s.run, s.nodes(), s.out); err != nil {
			return err
		}
	}
	start, g := s.Start, s.Config.Genesis
	if start.IsZero() {
		start = time.Now().Add(leadIn)
	}
	s.run.StartMs = g.TimeMs + (start.UnixMilli()-g.TimeMs+g.SlotMs-1)/g.SlotMs*g.SlotMs
	if late := time.Since(s.run.Start()); late > 0 {
		return fmt.Errorf("this machine was ready %s after the start; choose a later one", late.Round(time.Millisecond))
	}
	return nil
}

func (s *session) nodes() (nodes []devnet.Node) {
	if s.Local != nil {
		return s.Local.Nodes()
	}
	for _, node := range s.Config.Nodes {
		nodes = append(nodes, devnet.Node{Name: node.Name, Role: node.Role, URL: node.URL()})
	}
	return nodes
}

func (s *session) play(ctx context.Context, fail context.CancelCauseFunc) {
	var pollers, follower, players sync.WaitGroup
	watching, stopWatching := context.WithCancel(ctx)
	defer pollers.Wait()
	defer stopWatching()
	pollers.Go(func() { watch.PollSelf(watching, s.run, s.History, s.out) })
	if s.watcher != nil {
		pollers.Go(func() { s.watcher.Poll(watching) })
		follower.Go(func() {
			// The audit reports what is missing, so the run goes on to it.
			if err := s.watcher.Follow(watching); err != nil && ctx.Err() == nil {
				s.say("The history is incomplete: %v", err)
			}
		})
	}
	s.say("Running %s for %s, from %s.", s.Workload.Name, s.Workload.Duration(), s.run.Start().Format(time.TimeOnly))
	loaded, endedEarly := context.WithCancel(ctx)
	defer endedEarly()
	for _, fault := range s.Workload.Faults {
		players.Go(func() {
			if err := s.inflict(ctx, loaded, fault); err != nil {
				fail(fmt.Errorf("the fault %s %s at %g s: %w", fault.Do, fault.Target, fault.At, err))
			}
		})
	}
	players.Go(func() {
		if s.generator.Run(ctx); s.generator.Lasted < s.Workload.Duration() {
			endedEarly()
		}
	})
	s.record(s.generator.Ended())
	players.Wait()
	if s.watcher != nil && ctx.Err() == nil {
		s.say("Waiting for the last verdicts.")
		defer time.AfterFunc(s.watcher.ExpectNoMore(), stopWatching).Stop()
	}
	follower.Wait()
}

func (s *session) say(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintf(s.Progress, format+"\n", args...)
}
