package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// checkRemoteFaults returns an error unless killRemote can do every fault of the workload.
func (o *Options) checkRemoteFaults() error {
	for _, f := range o.Workload.Faults {
		_, isNode := o.Config.Node(f.Target)
		if f.Do != "kill" || (f.Target != "leader" && !isNode) {
			return errors.New("in a network that bench has not started, it can only kill the leader or a named node; remove the other faults from the workload, and do them by other means while it runs")
		}
		if !o.Config.Genesis.Testing {
			return errors.New("this network takes no faults; make it with keelhaul init --testing")
		}
	}
	return nil
}

// killRemote has a node on another host kill itself at the fault's time, unless loadCtx has ended by then. Only that
// host can start the node again, so the fault's duration is recorded as the time until the node is ready.
func (s *runner) killRemote(ctx, loadCtx context.Context, f workload.Fault) error {
	if !s.sleepUntil(loadCtx, f.At) {
		return nil
	}
	name, nodes := f.Target, s.nodes()
	if name == "leader" {
		name = s.watcher.Progress().Leader
	}
	i := slices.IndexFunc(nodes, func(node devnet.Node) bool { return node.Name == name })
	if i < 0 {
		return errors.New("no sequencer has led")
	}
	killedAt := time.Now()
	if err := nodes[i].Kill(ctx, s.Config); err != nil {
		return err
	}
	comesBack := f.For != nil
	f.For = nil
	index := s.noteFault(f, []string{name})
	if !comesBack {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	time.Sleep(readyPollInterval) // The node answers before it dies.
	// From here on, only the node's own status says whether it is down.
	s.watcher.Faulted([]string{name}, -1)
	if err := awaitReady(ctx, nodes[i]); err != nil {
		s.printf("%6.1f s  %v", time.Since(s.run.Start()).Seconds(), err)
		return nil
	}
	s.printf("%6.1f s  %s is ready again", time.Since(s.run.Start()).Seconds(), name)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.run.Faults[index].For = new(time.Since(killedAt).Round(time.Millisecond).Seconds())
	return nil
}
