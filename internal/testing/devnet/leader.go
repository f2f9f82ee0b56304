package devnet

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// findLeader returns the sequencer that leads now and its status, or nil. A deposed leader may still believe that it
// leads, so its answer counts only if no other answer has a higher epoch. Once a majority has answered, no other
// sequencer can have led in a higher epoch, so findLeader does not wait for a slow replica.
func (n *Network) findLeader(ctx context.Context) (leader *member, status Status) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		from   *member
		status Status
		err    error
	}
	sequencers := n.of(config.Sequencer)
	answers := make(chan answer, len(sequencers))
	asked := 0
	for _, m := range sequencers {
		if n.paused(m) {
			continue
		}
		asked++
		go func() {
			s, err := statusAt(ctx, m.URL)
			answers <- answer{m, s, err}
		}()
	}
	answered := 0
	for range asked {
		if leader != nil && answered > len(sequencers)/2 {
			break
		}
		a := <-answers
		if a.err != nil {
			continue
		}
		answered++
		if a.status.Epoch > status.Epoch {
			leader = nil
			status = a.status
		}
		if a.status.Leader && a.status.Epoch == status.Epoch {
			leader = a.from
			status = a.status
		}
	}
	return leader, status
}

// paused reports whether m's last known process is paused. It does not search for a node that was restarted by hand,
// because findLeader must be quick.
func (n *Network) paused(m *member) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return m.isPaused()
}

// isPaused reports whether m is stopped for longer than starving stops it. The caller holds n.mu.
func (m *member) isPaused() bool {
	return m.process.state() == statePaused && (m.hasFault(Fault.pauses) || !m.hasFault(Fault.starves))
}

// noteLeader brings n.lastLeader up to date.
func (n *Network) noteLeader(ctx context.Context) {
	if leader, _ := n.findLeader(ctx); leader != nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.lastLeader = leader
	}
}
