package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// A restarted node's readiness is polled every readyPollInterval, for at most readyTimeout.
const (
	readyPollInterval = 20 * time.Millisecond
	readyTimeout      = time.Minute
)

// checkTargets returns an error if a fault of the workload names a target that the local network lacks.
func (o *Options) checkTargets() error {
	for i, f := range o.Workload.Faults {
		if err := o.Local.CheckTarget(f.Target); err != nil {
			return fmt.Errorf("faults[%d]: %w", i, err)
		}
	}
	return nil
}

// injectFault injects a fault at its time, unless loadCtx has ended by then, and undoes the fault when its duration is
// over.
func (s *runner) injectFault(ctx, loadCtx context.Context, f workload.Fault) error {
	fault := devnet.Fault{Do: f.Do, Target: f.Target, Ms: f.Ms, Percent: f.Percent}
	if !s.sleepUntil(loadCtx, f.At-fault.Notice().Seconds()) {
		return nil
	}
	nodes, undo, err := s.Local.Inject(ctx, fault)
	if err != nil {
		return err
	}
	index := s.noteFault(f, nodes)
	if f.For == nil || !s.sleepUntil(ctx, f.At+*f.For) {
		return nil
	}
	before := s.Local.Nodes()
	undoneAt := time.Now()
	if err := undo(ctx); err != nil {
		return err
	}
	if !f.OnlySlows() {
		s.watcher.Faulted(nodes, -1)
	}
	s.printf("%6.1f s  undid %s %s", time.Since(s.run.Start()).Seconds(), f.Do, strings.Join(nodes, ", "))
	if restarted := restartedAmong(nodes, before, s.Local.Nodes()); len(restarted) > 0 {
		s.timeRestart(ctx, index, restarted, undoneAt)
	}
	return nil
}

// noteFault records that a fault has hit the nodes, and returns its index among the run's faults.
func (s *runner) noteFault(f workload.Fault, nodes []string) int {
	if !f.OnlySlows() {
		s.watcher.Faulted(nodes, 1)
	}
	s.mu.Lock()
	index := len(s.run.Faults)
	s.run.Faults = append(s.run.Faults, history.Fault{Fault: f, Nodes: nodes})
	s.mu.Unlock()
	s.printf("%6.1f s  %s %s", time.Since(s.run.Start()).Seconds(), f.Do, strings.Join(nodes, ", "))
	return index
}

// restartedAmong returns the named nodes that have a new process. A node that another fault keeps down has none.
// An engine is left out, since it has no /readyz.
func restartedAmong(names []string, before, after []devnet.Node) (restarted []devnet.Node) {
	for _, node := range after {
		isSame := slices.ContainsFunc(before, func(n devnet.Node) bool { return n.PID == node.PID })
		if slices.Contains(names, node.Name) && !isSame && node.Role != devnet.Engine {
			restarted = append(restarted, node)
		}
	}
	return restarted
}

// timeRestart sets the ReadyMs of the run's fault with that index, once all of nodes have been ready.
func (s *runner) timeRestart(ctx context.Context, index int, nodes []devnet.Node, restartedAt time.Time) {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	var polls errgroup.Group
	for _, node := range nodes {
		polls.Go(func() error { return awaitReady(ctx, node) })
	}
	if err := polls.Wait(); err != nil {
		s.printf("%6.1f s  %v", time.Since(s.run.Start()).Seconds(), err)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.run.Faults[index].ReadyMs = new(float64(time.Since(restartedAt).Milliseconds()))
}

func awaitReady(ctx context.Context, node devnet.Node) error {
	for node.Ready(ctx) != nil {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s did not get ready after its restart: %w", node.Name, ctx.Err())
		case <-time.After(readyPollInterval):
		}
	}
	return nil
}

// sleepUntil waits until the given second of the run, and reports whether that came before ctx ended.
func (s *runner) sleepUntil(ctx context.Context, seconds float64) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(s.run.Start().Add(workload.Seconds(seconds)))):
		return true
	}
}
