package devnet

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// A postedFault is the fault that was last posted to a process. A restarted node starts with no faults.
type postedFault struct {
	node.Fault
	process process
}

// wantedFault combines the faults in force on m into one, because each post to /fault replaces the previous post. The
// caller holds n.mu.
func (m *member) wantedFault() (want node.Fault) {
	for _, f := range m.faults {
		switch f.Do {
		case isolate:
			want.Block = append(want.Block, m.Role)
		case cut:
			want.Block = append(want.Block, config.ChainRole)
		case lag:
			want.Delay = config.Sequencer
			want.Ms = max(want.Ms, f.Ms)
		case stall:
			want.Stall = true
		}
	}
	return want
}

// postFault posts to m the faults that a node applies to itself: stalls and network faults. If the node is down, paused
// or not listening yet, monitor posts them later.
func (n *Network) postFault(ctx context.Context, m *member) error {
	m.postMu.Lock()
	defer m.postMu.Unlock()
	n.mu.Lock()
	want := m.wantedFault()
	p := m.process
	n.mu.Unlock()
	if m.posted.process != p {
		m.posted = postedFault{process: p}
	}
	unchanged := slices.Equal(want.Block, m.posted.Block) && want.Ms == m.posted.Ms && want.Stall == m.posted.Stall
	if unchanged || !p.awake() {
		return nil
	}
	err := httpJSON(ctx, m.URL+"/fault", want, nil)
	if err == nil {
		m.posted.Fault = want
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		return nil
	}
	return err
}

// Kill has the node, which may be on another host, send itself SIGKILL.
func (n Node) Kill(ctx context.Context) error {
	return httpJSON(ctx, n.URL+"/fault", node.Fault{Kill: true}, nil)
}
