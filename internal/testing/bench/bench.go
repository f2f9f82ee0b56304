// Package bench runs a workload against a network, and writes the run's history. Package load runs the clients, package
// watch collects the network's side, and package report judges and measures from the history alone.
//
// bench.go sets up and runs the load, faults.go and remote.go inject the workload's faults, and progress.go writes the
// requests to the history and prints the progress.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/cores"
	"github.com/keelhaul/keelhaul/internal/platform/heap"
	"github.com/keelhaul/keelhaul/internal/platform/pauses"
	"github.com/keelhaul/keelhaul/internal/testing/bench/load"
	"github.com/keelhaul/keelhaul/internal/testing/bench/watch"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

const (
	// The generator gets one core for each ratePerCore requests a second, plus extraCores. With fewer, its sleeping
	// pacers hold them all. With many more, Go's scheduler spends them on looking for work.
	ratePerCore = 8000
	extraCores  = 9
	// leadIn lets the pollers see every node before the first request.
	leadIn = time.Second
)

// garbagePerRate is how many bytes of garbage may accumulate in the generator for each request a second. A garbage
// collection delays requests for about 30 ms, and with this allowance one happens about every 20 s.
const garbagePerRate = 50 << 10

// maxGarbage bounds that allowance at high rates.
const maxGarbage = 2 << 30

var heapIsPrepared sync.Once

// prepareHeap keeps the generator's own garbage collections and page faults out of the latencies that it measures. Only
// the first call in a process has an effect.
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
	// Config describes a network that is running.
	Config *config.Network
	// Local is the same network if this process owns it, and otherwise nil. Faults need it.
	Local *devnet.Network
	// Start is when the load begins, rounded up to a slot. Zero means as soon as possible, and suits a single share.
	Start time.Time
	// Shares is the number of load generators in the run, and Share is this one's index, from 0.
	Share, Shares int
	// Enough ends the load early, once it holds a signal. The run still waits for its verdicts.
	Enough <-chan os.Signal
	// Stay keeps the clients at a gateway that limps.
	Stay bool
	// History is the new directory that the history is written to.
	History string
	// Progress receives the lines that show how the run goes.
	Progress io.Writer
}

// A runner holds the state of a run in progress.
type runner struct {
	Options
	run       *history.Run
	out       *history.Writer
	generator *load.Generator
	watcher   *watch.Watcher // on share 0 only

	mu sync.Mutex // guards run.Faults, and writes to Progress
}

// Run sends the workload, waits for every verdict, and writes the history to the directory o.History.
func Run(ctx context.Context, o Options) (err error) {
	if err := o.check(); err != nil {
		return err
	}
	rate := int(o.Workload.PeakRate()) / o.Shares
	prepareHeap(rate)
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s := &runner{Options: o, run: &history.Run{
		Genesis:  o.Config.Genesis,
		Workload: o.Workload,
		Share:    o.Share,
		Shares:   o.Shares,
	}}
	if s.out, err = history.Create(o.History, s.run); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.out.Close()) }()
	if err := s.prepare(ctx); err != nil {
		return err
	}
	cores.ShortenSlices()
	threads := extraCores + rate/ratePerCore
	previous := runtime.GOMAXPROCS(min(threads, runtime.GOMAXPROCS(0)))
	defer runtime.GOMAXPROCS(previous)
	s.play(ctx, fail)
	s.run.Workload = s.Workload.Until(s.generator.Lasted)
	return context.Cause(ctx)
}

// check returns an error if the workload cannot run on this network with these options.
func (o *Options) check() error {
	checkFaults := o.checkTargets
	if o.Local == nil {
		checkFaults = o.checkRemoteFaults
	}
	if err := checkFaults(); err != nil {
		return err
	}
	if o.Shares > o.Workload.Connections {
		return fmt.Errorf("%d shares need at least as many connections; raise connections in the workload", o.Shares)
	}
	if o.Shares > 1 && slices.ContainsFunc(o.Config.Genesis.Chains, func(c genesis.Chain) bool { return c.IsEVM() }) {
		return errors.New("a network with an EVM chain takes only one load generator")
	}
	shaped := *o.Config.Genesis
	shaped.Chains = slices.Clone(shaped.Chains)
	shaped.Alloc = maps.Clone(shaped.Alloc)
	o.Workload.Shape(&shaped)
	load.Fund(o.Workload, &shaped)
	missing := false
	for name := range o.Workload.Chains {
		missing = missing || shaped.ChainByName(name) < 0
	}
	if missing || shaped.Hash() != o.Config.Genesis.Hash() {
		return errors.New("the network's chains or rules are not the workload's; make it with keelhaul init --workload, and the same --rate")
	}
	return nil
}

// prepare does all the setup that takes time, and then sets the start time.
func (s *runner) prepare(ctx context.Context) (err error) {
	gateways := s.Config.URLs(config.Gateway)()
	// The accounts' label includes a time, so that they are new even on a network that has run this workload before.
	labelTime := s.Start
	if labelTime.IsZero() {
		labelTime = time.Now()
	}
	label := fmt.Sprint(s.Workload.Seed, "@", labelTime.UnixNano())
	if s.Workload.Network.Public {
		label = load.PublicLabel(s.run.Genesis)
	}
	s.printf("Making %d accounts, and connecting to %d gateways.", s.Workload.Accounts, len(gateways))
	s.generator = load.New(s.run, gateways, label)
	s.generator.Enough, s.generator.Stay = s.Enough, s.Stay
	for i, c := range s.run.Genesis.Chains {
		if s.Workload.Chains[c.Name].Engine == genesis.EVM {
			s.printf("Deploying a token on %s, and funding its holders.", c.Name)
			if err := s.generator.DeployToken(ctx, i); err != nil {
				return err
			}
		}
	}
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
	start := s.Start
	g := s.Config.Genesis
	if start.IsZero() {
		start = time.Now().Add(leadIn)
	}
	// The start is rounded up to a slot boundary.
	s.run.StartMs = g.TimeMs + (start.UnixMilli()-g.TimeMs+g.SlotMs-1)/g.SlotMs*g.SlotMs
	if late := time.Since(s.run.Start()); late > 0 {
		return fmt.Errorf("this machine was ready %s after the start; choose a later one", late.Round(time.Millisecond))
	}
	return nil
}

func (s *runner) nodes() (nodes []devnet.Node) {
	if s.Local != nil {
		return s.Local.Nodes()
	}
	for _, node := range s.Config.Nodes {
		nodes = append(nodes, devnet.Node{Name: node.Name, Role: node.Role, URL: node.URL()})
	}
	return nodes
}

// play runs the load, the faults and the watcher, and returns once the last verdicts have been collected.
func (s *runner) play(ctx context.Context, fail context.CancelCauseFunc) {
	var pollers, follower, players sync.WaitGroup
	watchCtx, stopWatching := context.WithCancel(ctx)
	defer pollers.Wait()
	defer stopWatching()
	pollers.Go(func() { watch.PollSelf(watchCtx, s.run, s.History, s.out) })
	pollers.Go(func() { pauses.Watch(watchCtx, pauses.Hot, slog.New(slog.NewTextHandler(s, nil))) })
	if s.watcher != nil {
		pollers.Go(func() { s.watcher.Poll(watchCtx) })
		follower.Go(func() {
			// The run continues after an error here, because the audit reports what is missing.
			if err := s.watcher.Follow(watchCtx); err != nil && ctx.Err() == nil {
				s.printf("The history is incomplete: %v", err)
			}
		})
	}
	s.printf("Running %s for %s, from %s.", s.Workload.Name, s.Workload.Duration(), s.run.Start().Format(time.TimeOnly))
	loadCtx, endedEarly := context.WithCancel(ctx)
	defer endedEarly()
	faults, inject := s.Workload.Faults, s.injectFault
	if s.Local == nil {
		inject = s.killRemote
	}
	if s.Share > 0 {
		faults = nil
	}
	for _, fault := range faults {
		players.Go(func() {
			if err := inject(ctx, loadCtx, fault); err != nil {
				fail(fmt.Errorf("the fault %s %s at %g s: %w", fault.Do, fault.Target, fault.At, err))
			}
		})
	}
	players.Go(func() {
		s.generator.Run(ctx)
		if s.generator.Lasted < s.Workload.Duration() {
			endedEarly()
		}
	})
	s.recordRequests(s.generator.Ended())
	players.Wait()
	if s.watcher != nil && ctx.Err() == nil {
		s.printf("Waiting for the last verdicts.")
		giveUp := time.AfterFunc(s.watcher.ExpectNoMore(), stopWatching)
		defer giveUp.Stop()
	}
	follower.Wait()
}

func (s *runner) printf(format string, args ...any) { fmt.Fprintf(s, format+"\n", args...) }

// Write adds whole lines to the progress.
func (s *runner) Write(lines []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.Progress.Write(lines)
}
