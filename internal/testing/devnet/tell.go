package devnet

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// toldFault is what a process was last told. Its successor starts with no faults.
type toldFault struct {
	node.Fault
	process process
}

// wantedFault sums up the faults in force on m, because each post to /fault replaces the last. The caller holds
// n.mu.
func (m *member) wantedFault() (want node.Fault) {
	for _, f := range m.faults {
		switch f.Do {
		case isolate:
			want.Block = append(want.Block, m.Role)
		case cut:
			want.Block = append(want.Block, config.ChainRole)
		case lag:
			want.Delay, want.Ms = config.Sequencer, max(want.Ms, f.Ms)
		case stall:
			want.Stall = true
		}
	}
	return want
}

// tellFault posts to m the faults that a node does to itself. A node that is down, paused or not listening yet is
// left for watch to tell.
func (n *Network) tellFault(ctx context.Context, m *member) error {
	m.telling.Lock()
	defer m.telling.Unlock()
	n.mu.Lock()
	want, p := m.wantedFault(), m.process
	n.mu.Unlock()
	if m.told.process != p {
		m.told = toldFault{process: p}
	}
	unchanged := slices.Equal(want.Block, m.told.Block) && want.Ms == m.told.Ms && want.Stall == m.told.Stall
	if unchanged || !p.awake() {
		return nil
	}
	err := ask(ctx, m.URL+"/fault", want, nil)
	if err == nil {
		m.told.Fault = want
	} else if errors.Is(err, syscall.ECONNREFUSED) {
		return nil
	}
	return err
}
