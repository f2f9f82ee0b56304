package bench

import (
	"context"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/devnet"
	"github.com/keelhaul/keelhaul/internal/history"
	"github.com/keelhaul/keelhaul/internal/workload"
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
	s.run.Faults = append(s.run.Faults, history.Fault{Fault: f, Nodes: nodes})
	s.mu.Unlock()
	s.say("%6.1f s  %s %s", time.Since(s.run.Start()).Seconds(), f.Do, strings.Join(nodes, ", "))
	if f.For == nil || !s.await(ctx, f.At+*f.For) {
		return nil
	}
	if err := undo(ctx); err != nil {
		return err
	}
	s.watcher.Faulted(nodes, -1)
	s.say("%6.1f s  undid %s %s", time.Since(s.run.Start()).Seconds(), f.Do, strings.Join(nodes, ", "))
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
