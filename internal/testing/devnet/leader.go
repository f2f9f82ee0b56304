package devnet

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// findLeader returns the sequencer that leads now and its status, or nil. A deposed leader may not know it, so a
// claim counts only if nobody who answered has a higher epoch. Once a majority has answered, nobody else can
// have led in a higher one, and a slow replica is not waited for.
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
	for heard := 0; asked > 0 && (leader == nil || heard <= len(sequencers)/2); asked-- {
		a := <-answers
		if a.err != nil {
			continue
		}
		heard++
		if a.status.Epoch > status.Epoch {
			leader, status = nil, a.status
		}
		if a.status.Leader && a.status.Epoch == status.Epoch {
			leader, status = a.from, a.status
		}
	}
	return leader, status
}

// paused does not search for a node that was restarted by hand, because findLeader must be quick.
func (n *Network) paused(m *member) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return m.process.state() == statePaused
}

// noteLeader brings n.lastLeader up to date.
func (n *Network) noteLeader(ctx context.Context) {
	if leader, _ := n.findLeader(ctx); leader != nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.lastLeader = leader
	}
}
