package watch

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

const statusEvery = 250 * time.Millisecond

// health says whether a node counts as up. One that has been ready stays up while it answers, because a replica
// may call itself unready for want of a leader, which is just the delay that the audit must not excuse.
type health struct {
	trusted bool // has been ready since it last failed to answer, or started
	faults  int  // that this run has injected
	stalled bool // by a fault that anyone has injected
}

// Poll samples every node's status and resources, until ctx ends.
func (w *Watcher) Poll(ctx context.Context) {
	var pollers sync.WaitGroup
	for _, node := range w.nodes {
		var last devnet.Status
		pollers.Go(func() { every(ctx, statusEvery, func() { last = w.pollStatus(ctx, node, last) }) })
		pollers.Go(func() { every(ctx, usageEvery, func() { w.pollUsage(ctx, node) }) })
	}
	every(ctx, statusEvery, func() {
		if now := w.now(); w.outage(now) {
			w.out.Sightings.Add(&history.Observation{At: now, Subject: history.Outage})
		}
	})
	pollers.Wait()
}

// Faulted adds to the number of faults that are in force on each of the nodes.
func (w *Watcher) Faulted(nodes []string, change int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range nodes {
		h := w.health[name]
		h.faults += change
		w.health[name] = h
	}
}

func (w *Watcher) pollStatus(ctx context.Context, node devnet.Node, last devnet.Status) devnet.Status {
	status, err := node.Status(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	h := w.health[node.Name]
	// A quick restart can fall between two polls, or within one that waits.
	h.trusted = err == nil && (h.trusted && status.PID == last.PID || status.Ready)
	h.stalled = status.StallInjected
	w.health[node.Name] = h
	switch sighting := (history.Observation{At: w.now(), Node: node.Name}); {
	case node.Role == config.Oracle && status.Digest != "" && status != last:
		sighting.Subject, sighting.Number, sighting.Hash = history.OracleDigest, status.SettlementBlock, common.HexToHash(status.Digest)
		w.out.Sightings.Add(&sighting)
	case node.Role == config.Sequencer && status.Leader && status.Epoch > w.progress.Epoch:
		w.progress.Leader, w.progress.Epoch = node.Name, status.Epoch
		sighting.Subject, sighting.Number = history.Leader, status.Epoch
		w.out.Sightings.Add(&sighting)
	}
	return status
}

// outage reports whether a role that promises depend on lacks the nodes that it needs.
func (w *Watcher) outage(now history.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	phase := w.run.Workload.PhaseAt(now.Duration())
	all, up := map[config.Role]int{}, map[config.Role]int{}
	for _, node := range w.nodes {
		all[node.Role]++
		idle := node.Role == config.ChainRole && w.run.Workload.Weight(phase, node.Name) == 0
		if h := w.health[node.Name]; h.trusted && h.faults == 0 && !h.stalled && !idle {
			up[node.Role]++
		}
	}
	minority := func(role config.Role) bool { return 2*up[role] <= all[role] }
	return minority(config.Sequencer) || minority(config.Settlement) || up[config.Gateway] == 0 || up[config.ChainRole] == 0
}

func every(ctx context.Context, period time.Duration, do func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			do()
		}
	}
}
