package monitor

import (
	"fmt"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// This file says whom the network waits for, and who slows it.

// slowChainMs is by how much a chain's delay must exceed that of the quickest chain before it is called slow.
const slowChainMs = 40

// quoteProblems reports the nodes' own problems, each once. The other nodes' problems may only follow from settlement's, so
// those come first.
func (o *Overview) quoteProblems(nodes []config.Node, statuses []*nodeStatus) {
	var problems []string
	names := map[string][]string{}
	for _, isOfSettlement := range []bool{true, false} {
		for i, s := range statuses {
			if s == nil || s.Problem == "" || (nodes[i].Role == config.Settlement) != isOfSettlement {
				continue
			}
			if !slices.Contains(problems, s.Problem) {
				problems = append(problems, s.Problem)
			}
			names[s.Problem] = append(names[s.Problem], s.Name)
		}
	}
	for _, problem := range problems {
		o.quoted[len(o.Problems)] = strings.Join(names[problem], ", ")
		o.report("%s: %s", strings.Join(names[problem], ", "), problem)
	}
}

// allDown says what to start if no replica of a role runs, and so none can say it. Otherwise it is empty.
func allDown(nodes []config.Node, role config.Role, running map[config.Role][]*nodeStatus) string {
	names := (&config.Topology{Nodes: nodes}).Names(role)
	if len(running[role]) > 0 || len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("; start at least %d of %s", len(names)/2+1, strings.Join(names, ", "))
}

// noteSlowNodes names the replicas and chains that are much slower than the others of their kind.
func (o *Overview) noteSlowNodes(statuses []*nodeStatus) {
	for _, s := range statuses {
		if s != nil && s.Slow != "" {
			o.Notes = append(o.Notes, s.Name+" is slow: "+s.Slow)
		}
	}
	var delays []uint64
	for _, c := range o.Chains {
		if c.DelayMs != nil {
			delays = append(delays, *c.DelayMs)
		}
	}
	for _, c := range o.Chains {
		if c.DelayMs != nil && c.Accepting && *c.DelayMs > slices.Min(delays)+slowChainMs {
			o.Notes = append(o.Notes, fmt.Sprintf("%s is slow: it takes %d ms to hold its legs, and another chain %d ms",
				c.Name, *c.DelayMs, slices.Min(delays)))
		}
	}
}
