package nodecall

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

const (
	// probeTimeout allows for one lost packet, which Linux sends again after a second.
	probeTimeout = 1500 * time.Millisecond
	// probeInterval is the pause after a probe that succeeded. The pause after a failure is short, so that a node which
	// has just started is not reported as unreachable.
	probeInterval      = 5 * time.Second
	probeRetryInterval = 100 * time.Millisecond
)

// A Prober finds out to which of the HTTP ports that a node needs it can connect. A gateway that reaches only the peer ports
// follows a leader, and yet no client can use it. An oracle that reaches one member works only until that one fails.
type Prober struct {
	reached sync.Map // reached says for each name whether its last probe succeeded.
}

// StartProbing probes the ports of the nodes of some roles, except its own, until ctx ends.
func StartProbing(ctx context.Context, network *config.Network, self string, roles ...config.Role) *Prober {
	p := new(Prober)
	probeNewNodes := func(t *config.Topology) {
		for _, node := range t.Nodes {
			if node.Name == self || !slices.Contains(roles, node.Role) {
				continue
			}
			if _, isKnown := p.reached.LoadOrStore(node.Name, false); !isKnown {
				go p.probe(ctx, network, node.Name)
			}
		}
	}
	probeNewNodes(&network.Topology)
	go network.Follow(ctx.Done(), probeNewNodes)
	return p
}

func (p *Prober) probe(ctx context.Context, network *config.Network, name string) {
	defer p.reached.Delete(name)
	for !network.IsRemoved(name) {
		pause := probeRetryInterval
		dialling, cancel := context.WithTimeout(ctx, probeTimeout)
		conn, err := Dial(dialling, network, name)
		cancel()
		if err == nil {
			conn.Close()
			pause = probeInterval
		}
		p.reached.Store(name, err == nil)
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

// Unreachable returns the nodes whose last probe failed, or whose first has not ended.
func (p *Prober) Unreachable() []string {
	names := []string{}
	for name, reached := range p.reached.Range {
		if reached != true {
			names = append(names, name.(string))
		}
	}
	slices.Sort(names)
	return names
}
