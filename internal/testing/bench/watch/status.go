package watch

import (
	"context"
	"reflect"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

const statusInterval = 250 * time.Millisecond

// health holds what decides whether a node counts as up. A node that has been ready stays up for as long as it answers.
// A replica may report that it is not ready only because it has no leader, and that is exactly the delay that the audit
// must not excuse.
type health struct {
	up      bool // the node has been ready since it last started or failed to answer
	faults  int  // the number of this run's faults that are in force on the node
	stalled bool // the node's disk is stalled by a fault, whoever injected it
}

func (h health) isHealthy() bool { return h.up && h.faults == 0 && !h.stalled }

// Poll samples every node's status and resources, and records outages, until ctx ends.
func (w *Watcher) Poll(ctx context.Context) {
	var pollers sync.WaitGroup
	for i, node := range w.nodes {
		// The nodes take turns. Dozens that answered at the same moment would take every core from the requests.
		poll := func(period time.Duration, do func()) {
			time.Sleep(period * time.Duration(i) / time.Duration(len(w.nodes)))
			every(ctx, period, do)
		}
		var last devnet.Status
		pollers.Go(func() { poll(statusInterval, func() { last = w.pollStatus(ctx, node, last) }) })
		pollers.Go(func() { poll(usageInterval, func() { w.pollUsage(ctx, node) }) })
	}
	every(ctx, statusInterval, func() {
		if now := w.now(); w.outage(now) {
			w.out.Observations.Add(&history.Observation{At: now, Subject: w.kindOfOutage()})
		}
	})
	pollers.Wait()
}

// Faulted adds change to the number of faults that are in force on each of the nodes.
func (w *Watcher) Faulted(nodes []string, change int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range nodes {
		h := w.health[name]
		h.faults += change
		w.health[name] = h
	}
}

// pollStatus updates a node's health, records a new oracle digest or a new leader, and returns the node's status.
func (w *Watcher) pollStatus(ctx context.Context, node devnet.Node, last devnet.Status) devnet.Status {
	status, err := node.Status(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	h := w.health[node.Name]
	// A quick restart can fall between two polls, or within one slow poll. Only the PID then shows it.
	stillUp := h.up && status.PID == last.PID
	h.up = err == nil && (stillUp || status.Ready)
	h.stalled = status.StallInjected
	w.health[node.Name] = h
	observation := history.Observation{At: w.now(), Node: node.Name}
	switch {
	case node.Role == config.Oracle && status.Digest != "" && !reflect.DeepEqual(status, last):
		observation.Subject = history.OracleDigest
		observation.Number = status.SettlementBlock
		observation.Hash = common.HexToHash(status.Digest)
		w.out.Observations.Add(&observation)
	case node.Role == config.Sequencer && status.Leader && status.Epoch > w.progress.Epoch:
		w.progress.Leader = node.Name
		w.progress.Epoch = status.Epoch
		observation.Subject = history.Leader
		observation.Number = status.Epoch
		w.out.Observations.Add(&observation)
	}
	return status
}

// outage reports whether a role that promises depend on lacks the nodes that it needs. Promises need a majority of the
// sequencers, a majority of the settlement members, a gateway, and a chain that has traffic in the current phase.
func (w *Watcher) outage(now history.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	phase := w.run.Workload.PhaseAt(now.Duration())
	all := map[config.Role]int{}
	up := map[config.Role]int{}
	for _, node := range w.nodes {
		all[node.Role]++
		idle := node.Role == config.ChainRole && w.run.Workload.Weight(phase, genesis.ChainNameOfNode(node.Name)) == 0
		if w.health[node.Name].isHealthy() && !idle {
			up[node.Role]++
		}
	}
	minority := func(role config.Role) bool { return 2*up[role] <= all[role] }
	lacksMajority := minority(config.Sequencer) || minority(config.Settlement)
	return lacksMajority || up[config.Gateway] == 0 || up[config.ChainRole] == 0
}

// kindOfOutage returns history.Stall if the only nodes that are not healthy are sequencers whose disks are stalled, and
// history.Outage otherwise.
func (w *Watcher) kindOfOutage() history.Subject {
	w.mu.Lock()
	defer w.mu.Unlock()
	kind := history.Outage
	for _, node := range w.nodes {
		switch h := w.health[node.Name]; {
		case h.isHealthy():
		case h.up && h.stalled && h.faults <= 1 && node.Role == config.Sequencer:
			kind = history.Stall
		default:
			return history.Outage
		}
	}
	return kind
}

// every calls do once in each period, until ctx ends.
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
