package watch

import (
	"context"
	"errors"
	"reflect"
	"sync"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

const (
	statusInterval = 250 * time.Millisecond
	// longestSilence is the time without any answer after which a node is down. It is less than the gap that G17 allows.
	longestSilence = 2 * time.Second
	// statusTimeout is how late an answer still counts, such as one from behind a full link.
	statusTimeout = 10 * time.Second
)

// health holds what decides whether a node counts as up. A node that has been ready stays up for as long as it answers.
// A replica may report that it is not ready only because it has no leader, or is behind, and that is exactly the delay that
// the audit must not excuse.
type health struct {
	up      bool // the node answers, and has been fit to serve since it last started or fell silent
	faults  int  // the number of this run's faults that are in force on the node
	stalled bool // the node's disk is stalled by a fault, whoever injected it

	upPID int // the last process that was up
}

func (h health) isHealthy() bool { return h.up && h.faults == 0 && !h.stalled }

// Poll samples every node's status and resources, and records outages, until ctx ends.
func (w *Watcher) Poll(ctx context.Context) {
	var pollers sync.WaitGroup
	for i, node := range w.nodes {
		// The nodes take turns. Dozens that answered at the same moment would take every core from the requests.
		awaitTurn := func(period time.Duration) { time.Sleep(period * time.Duration(i) / time.Duration(len(w.nodes))) }
		pollers.Go(func() {
			awaitTurn(statusInterval)
			w.followStatus(ctx, node, func() (devnet.Status, error) { return node.StatusWithin(ctx, statusTimeout) })
		})
		pollers.Go(func() {
			awaitTurn(usageInterval)
			every(ctx, usageInterval, func() { w.pollUsage(ctx, node) })
		})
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

// followStatus asks for a node's status until ctx ends. No call waits for the one before it, so a node whose answers are
// only late is heard as often as any other. One failed call says nothing, unless no process listens.
func (w *Watcher) followStatus(ctx context.Context, node devnet.Node, ask func() (devnet.Status, error)) {
	type answer struct {
		call   int
		status devnet.Status
		err    error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	answers := make(chan answer)
	ticker, silence := time.NewTicker(statusInterval), time.NewTimer(longestSilence)
	defer ticker.Stop()
	defer silence.Stop()
	var last devnet.Status
	for made, newest := 0, 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			made++
			a := answer{call: made}
			calls.Go(func() {
				a.status, a.err = ask()
				select {
				case answers <- a:
				case <-ctx.Done():
				}
			})
		case <-silence.C:
			w.noteDown(node)
		case a := <-answers:
			switch {
			case a.call < newest: // It was overtaken.
			case a.err == nil:
				w.noteStatus(node, a.status, last)
				newest, last = a.call, a.status
				silence.Reset(longestSilence)
			case errors.Is(a.err, syscall.ECONNREFUSED):
				w.noteDown(node)
				newest = a.call
			}
		}
	}
}

func (w *Watcher) noteDown(node devnet.Node) {
	w.mu.Lock()
	defer w.mu.Unlock()
	h := w.health[node.Name]
	h.up, h.stalled = false, false
	w.health[node.Name] = h
}

// noteStatus updates a node's health, and records a new oracle digest or a new leader.
func (w *Watcher) noteStatus(node devnet.Node, status, last devnet.Status) {
	w.mu.Lock()
	defer w.mu.Unlock()
	h := w.health[node.Name]
	// A quick restart can fall between two polls. Only the PID then shows it.
	isSameProcess := status.PID == h.upPID
	// G17 holds although a failover needs a sequencer that is behind, after a silence or after a restart beside a majority.
	isOnlyBehind := node.Role == config.Sequencer && (isSameProcess || status.Intact && w.hasMajorityWithout(node))
	if h.up = status.Ready || h.up && isSameProcess || isOnlyBehind; h.up {
		h.upPID = status.PID
	}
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
}

// hasMajorityWithout reports whether the other healthy nodes of a node's role are a majority. The caller holds w.mu.
func (w *Watcher) hasMajorityWithout(node devnet.Node) bool {
	all, up := 0, 0
	for _, other := range w.nodes {
		if other.Role != node.Role {
			continue
		}
		all++
		if other.Name != node.Name && w.health[other.Name].isHealthy() {
			up++
		}
	}
	return 2*up > all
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
