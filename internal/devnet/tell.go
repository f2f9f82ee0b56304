package devnet

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/mesh"
)

// toldLinks is what a process was last told. Its successor starts with no faults.
type toldLinks struct {
	mesh.Fault
	process process
}

// wantedLinks sums up the faults in force on m, because each post to /fault replaces the last. The caller holds
// n.mu.
func (m *member) wantedLinks() (l mesh.Fault) {
	for _, f := range m.faults {
		switch f.Do {
		case isolate:
			l.Block = append(l.Block, m.Role)
		case cut:
			l.Block = append(l.Block, config.Rollup)
		case lag:
			l.Delay, l.Ms = config.Sequencer, max(l.Ms, f.Ms)
		}
	}
	return l
}

// tellLinks brings m's links in line with its faults. A node that is down, paused or not listening yet is left
// for watch to tell.
func (n *Network) tellLinks(ctx context.Context, m *member) error {
	m.telling.Lock()
	defer m.telling.Unlock()
	n.mu.Lock()
	want, p := m.wantedLinks(), m.process
	n.mu.Unlock()
	if m.told.process != p {
		m.told = toldLinks{process: p}
	}
	if slices.Equal(want.Block, m.told.Block) && want.Ms == m.told.Ms || !p.awake() {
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
