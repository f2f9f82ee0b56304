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

// A restarted node is asked every readyEvery whether it is ready, for at most readyLimit.
const (
	readyEvery = 20 * time.Millisecond
	readyLimit = time.Minute
)

// inflict does a fault at its time, unless the load was ended early, and undoes it at its time.
func (s *session) inflict(ctx, loaded context.Context, f workload.Fault) error {
	if !s.await(loaded, f.At) {
		return nil
	}
	nodes, undo, err := s.Local.Inject(ctx, devnet.Fault{Do: f.Do, Target: f.Target, Ms: f.Ms})
	if err != nil {
		return err
	}
	s.watcher.Faulted(nodes, 1)
	s.mu.Lock()
	index := len(s.run.Faults)
	s.run.Faults = append(s.run.Faults, history.Fault{Fault: f, Nodes: nodes})
	s.mu.Unlock()
	s.say("%6.1f s  %s %s", time.Since(s.run.Start()).Seconds(), f.Do, strings.Join(nodes, ", "))
	if f.For == nil || !s.await(ctx, f.At+*f.For) {
		return nil
	}
	before, undoneAt := s.Local.Nodes(), time.Now()
	if err := undo(ctx); err != nil {
		return err
	}
	s.watcher.Faulted(nodes, -1)
	s.say("%6.1f s  undid %s %s", time.Since(s.run.Start()).Seconds(), f.Do, strings.Join(nodes, ", "))
	if restarted := restartedAmong(nodes, before, s.Local.Nodes()); len(restarted) > 0 {
		s.timeRestart(ctx, index, restarted, undoneAt)
	}
	return nil
}

// restartedAmong returns the named nodes that have a new process. A node that another fault holds down has none.
func restartedAmong(names []string, before, after []devnet.Node) (restarted []devnet.Node) {
	for i, node := range after {
		if slices.Contains(names, node.Name) && node.PID != before[i].PID {
			restarted = append(restarted, node)
		}
	}
	return restarted
}

// timeRestart sets the ReadyMs of the run's fault with that index, once all of nodes have been ready.
func (s *session) timeRestart(ctx context.Context, index int, nodes []devnet.Node, restartedAt time.Time) {
	ctx, cancel := context.WithTimeout(ctx, readyLimit)
	defer cancel()
	var polls errgroup.Group
	for _, node := range nodes {
		polls.Go(func() error { return awaitReady(ctx, node) })
	}
	if err := polls.Wait(); err != nil {
		s.say("%6.1f s  %v", time.Since(s.run.Start()).Seconds(), err)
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
		case <-time.After(readyEvery):
		}
	}
	return nil
}

// await reports whether the run got to that second before ctx ended.
func (s *session) await(ctx context.Context, seconds float64) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(time.Until(s.run.Start().Add(workload.Seconds(seconds)))):
		return true
	}
}
