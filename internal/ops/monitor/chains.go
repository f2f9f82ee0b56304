package monitor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/registry"
)

// hasLaterChains reports whether some node knows a later list of chains than g has.
func hasLaterChains(statuses []*nodeStatus, g *genesis.Genesis) bool {
	return slices.ContainsFunc(statuses, func(s *nodeStatus) bool { return s != nil && s.RegistryVersion > g.RegistryVersion })
}

// learnChains fetches the list of chains if it has changed.
func (m *Monitor) learnChains(ctx context.Context, statuses []*nodeStatus) {
	if hasLaterChains(statuses, m.network.Current()) {
		ctx, cancel := context.WithTimeout(ctx, m.client.Timeout)
		defer cancel()
		_ = registry.Fetch(ctx, m.network) // The Overview says what ails settlement.
	}
}

// addChains lists the open chains. If the list in g may be old, it goes by the nodes instead. Otherwise it reports where
// the two disagree.
func (o *Overview) addChains(g *genesis.Genesis, nodes []config.Node, isCurrent bool) {
	add := func(name string) { o.Chains = append(o.Chains, Chain{ChainHealth: api.ChainHealth{Name: name}}) }
	served := (&config.Topology{Nodes: nodes}).ChainNames()
	for _, c := range g.Chains {
		switch hasNode := slices.Contains(served, c.Name); {
		case c.IsOpen() && (hasNode || isCurrent):
			if add(c.Name); !hasNode && g.RegistryVersion > 0 {
				o.report("%s has no node in this %s; copy the latest, or repeat keelhaul admin add-chain", c.Name, config.TopologyFile)
			}
		case !c.IsOpen() && !c.HasLeft():
			o.report("%s is closed but has not left, so its ether cannot move; unless keelhaul admin remove-chain still runs, "+
				"repeat it", c.Name)
		case c.HasLeft() && hasNode:
			o.report("%s has left, but is still in this %s; copy the latest, or repeat keelhaul admin remove-chain", c.Name,
				config.TopologyFile)
		}
	}
	for _, name := range served {
		if g.ChainByName(name) < 0 {
			add(name)
		}
	}
}

// chain returns the entry of the chain with a name. For a chain that is not listed, it returns one that is not kept.
func (o *Overview) chain(name string) *Chain {
	if i := slices.IndexFunc(o.Chains, func(c Chain) bool { return c.Name == name }); i >= 0 {
		return &o.Chains[i]
	}
	return new(Chain)
}

// chainsPatience is how long the gateways may take to learn of a change. It allows for an election of settlement's leader.
const chainsPatience = 15 * time.Second

// AwaitChains waits until every gateway that has a leader knows the chains that the Monitor's network does. A gateway
// learns them from the sequencers, once those act on them.
func (m *Monitor) AwaitChains(ctx context.Context) error {
	knowsChains := func(s *nodeStatus) bool {
		serves := s.Ready && m.network.Locate(s.Name).Role == config.Gateway
		return !serves || s.RegistryVersion >= m.network.Current().RegistryVersion
	}
	for began := time.Now(); ctx.Err() == nil; {
		lacking := m.await(ctx, knowsChains)
		if lacking == "" {
			break
		}
		if time.Since(began) > chainsPatience {
			return fmt.Errorf("the change is in the record, but has not reached %s; see keelhaul status", lacking)
		}
	}
	return ctx.Err()
}
