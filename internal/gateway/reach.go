package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
)

const (
	// probeTimeout allows for one lost packet, which Linux sends again after a second.
	probeTimeout = 1500 * time.Millisecond
	// probeInterval is the pause after a probe that succeeded. The pause after a failure is short, so that a node which
	// has just started is not reported as unreachable.
	probeInterval      = 5 * time.Second
	probeRetryInterval = 100 * time.Millisecond
)

// A portProber finds out which of the HTTP ports that a gateway relays to it can connect to. A gateway that reaches
// only the peer ports follows a leader, and yet no client can use it.
type portProber struct {
	reached sync.Map // reached says for each name whether its last probe succeeded.
}

// startProbing probes the ports of the chains, the settlement members and the oracles until ctx ends.
func startProbing(ctx context.Context, n *node.Node) *portProber {
	p := new(portProber)
	probeNewNodes := func(t *config.Topology) {
		for _, name := range slices.Concat(t.Names(config.ChainRole), t.Names(config.Settlement), t.Names(config.Oracle)) {
			if _, isKnown := p.reached.LoadOrStore(name, false); !isKnown {
				go p.probe(ctx, n.Net, name)
			}
		}
	}
	probeNewNodes(&n.Net.Topology)
	go n.Net.Follow(ctx.Done(), probeNewNodes)
	return p
}

func (p *portProber) probe(ctx context.Context, network *config.Network, name string) {
	defer p.reached.Delete(name)
	for !network.IsRemoved(name) {
		pause := probeRetryInterval
		dialling, cancel := context.WithTimeout(ctx, probeTimeout)
		conn, err := nodecall.Dial(dialling, network, name)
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

// unreachable returns the nodes whose last probe failed, or whose first has not ended.
func (p *portProber) unreachable() []string {
	names := []string{}
	for name, reached := range p.reached.Range {
		if reached != true {
			names = append(names, name.(string))
		}
	}
	slices.Sort(names)
	return names
}
