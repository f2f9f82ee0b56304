package monitor

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// A survey is what all running nodes said at one moment. It decides whether some nodes can be relied on, for keelhaul
// status and for the commands that add or remove a replica or a standby.
type survey struct {
	nodes    []config.Node
	statuses map[string]*nodeStatus
	// chains names the chains that any member keeps, and fed those whose new blocks any member gets.
	chains, fed []string
	// final has each chain's last final block, by the member that knows the latest.
	final map[string]uint64
}

func newSurvey(nodes []config.Node, statuses []*nodeStatus) *survey {
	v := &survey{statuses: map[string]*nodeStatus{}, final: map[string]uint64{}}
	for i, s := range statuses {
		if s == nil {
			continue
		}
		v.nodes, v.statuses[s.Name] = append(v.nodes, nodes[i]), s
		for _, c := range s.Copies {
			// A member that is catching up may list a chain that has left.
			if (s.Ready || c.Final > 0) && !slices.Contains(v.chains, c.Chain) {
				v.chains = append(v.chains, c.Chain)
			}
			if c.IsFed {
				v.fed = append(v.fed, c.Chain)
			}
			v.final[c.Chain] = max(v.final[c.Chain], c.Final)
		}
	}
	return v
}

// defects lists why a node that runs could not take over from the others of its kind. needed has, by chain, a final
// block that the node must hold. Without one it may be a few seconds behind.
func (v *survey) defects(node config.Node, needed map[string]uint64) (defects []string) {
	add := func(format string, args ...any) { defects = append(defects, fmt.Sprintf(format, args...)) }
	s := v.statuses[node.Name]
	var cutOff []string
	for _, other := range v.nodes {
		if slices.Contains(v.statuses[other.Name].Unlinked, node.Name) || slices.Contains(s.Unlinked, other.Name) {
			cutOff = append(cutOff, other.Name)
		}
	}
	if len(cutOff) > 0 {
		add("%s lacks a link with %s", node.Name, strings.Join(cutOff, ", "))
	}
	if block := needed[node.ChainName()]; node.Role == config.ChainRole && s.Final < block {
		add("%s lacks the final block %d", node.Name, block)
	}
	if s.Copies == nil {
		return defects
	}
	for _, chain := range v.chains {
		i := slices.IndexFunc(s.Copies, func(c api.Copy) bool { return c.Chain == chain })
		switch {
		case i < 0 || !s.Copies[i].IsWhole || s.Copies[i].Through < needed[chain]:
			add("%s has no whole copy of %s", node.Name, chain)
		case !s.Copies[i].IsFed && slices.Contains(v.fed, chain):
			add("%s gets no new blocks from %s", node.Name, chain)
		}
	}
	return defects
}

// checkFitness reports each node that runs, but could not take over from another.
func (o *Overview) checkFitness(v *survey) {
	for _, node := range v.nodes {
		o.Problems = append(o.Problems, v.defects(node, nil)...)
	}
}

// A Reliance names the nodes on which the network depends after a change.
type Reliance struct {
	Nodes []string
	// Needed is how many of them must be fit.
	Needed int
	// Leaving is the node that the change removes, if any. Its links do not matter.
	Leaving string
}

// check returns nil if enough of the nodes are ready, have their links, and hold the needed final blocks.
func (v *survey) check(r Reliance, needed map[string]uint64) error {
	rest := *v
	rest.nodes = slices.DeleteFunc(slices.Clone(v.nodes), func(n config.Node) bool { return n.Name == r.Leaving })
	var objections []string
	fit, ready := 0, 0
	for _, name := range r.Nodes {
		defects := []string{name + " is not ready"}
		if i := slices.IndexFunc(rest.nodes, func(n config.Node) bool { return n.Name == name }); i >= 0 && v.statuses[name].Ready {
			defects, ready = rest.defects(rest.nodes[i], needed), ready+1
		}
		if objections = append(objections, defects...); len(defects) == 0 {
			fit++
		}
	}
	if fit >= r.Needed {
		return nil
	}
	return &UnfitError{objections, ready >= r.Needed}
}

// An UnfitError says why some nodes cannot be relied on.
type UnfitError struct {
	objections []string
	// AreReady says that enough of them are ready, and have another defect.
	AreReady bool
}

func (e *UnfitError) Error() string {
	return strings.Join(e.objections, "; ") + "; see keelhaul status"
}

// fitnessPatience is how long nodes get to reach the blocks that have only just become final.
const fitnessPatience = 3 * time.Second

// CheckFit returns nil if enough of some nodes can serve, and hold every block that was final when it was called.
// Otherwise it says why not.
func (m *Monitor) CheckFit(ctx context.Context, r Reliance) error {
	v := m.survey(ctx)
	needed := v.final
	for began := time.Now(); ctx.Err() == nil; v = m.survey(ctx) {
		if err := v.check(r, needed); err == nil || time.Since(began) > fitnessPatience {
			return err
		}
		rpcclient.Sleep(ctx, 100*time.Millisecond)
	}
	return ctx.Err()
}

func (m *Monitor) survey(ctx context.Context) *survey {
	nodes := m.network.CurrentNodes()
	return newSurvey(nodes, new(Overview).dropOtherNetworks(m.network.Genesis.Hash(), m.statuses(ctx, nodes)))
}
