package monitor

import (
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// An Overview is a network at one moment.
type Overview struct {
	TimeMs      int64    `json:"timeMs"`
	Problems    []string `json:"problems"` // the gravest first
	Leader      string   `json:"leader"`   // empty if no sequencer serves
	Epoch       uint64   `json:"epoch"`
	Sequence    uint64   `json:"sequence"`
	Outstanding uint64   `json:"outstanding"`
	Traffic     *Traffic `json:"traffic"`
	Chains      []Chain  `json:"chains"`
	Game        *Game    `json:"game"` // nil if no oracle or settlement member is ready
	Nodes       []Node   `json:"nodes"`
}

// A State says whether a node serves.
type State string

// The states.
const (
	Ready    State = "ready"
	NotReady State = "not ready"
	Down     State = "down"
)

// A Node is one process.
type Node struct {
	Name   string      `json:"name"`
	Role   config.Role `json:"role"`
	State  State       `json:"state"`
	Leader bool        `json:"leader"` // of the sequencers, or of settlement
	Detail string      `json:"detail"` // how far it has got, for people
}

// A Chain joins the sequencers' word on a chain with its own.
type Chain struct {
	api.ChainHealth
	ChainBlocks
}

// ChainBlocks is what a chain says of itself. It has no blocks while it is down, or unsure of its disk.
type ChainBlocks struct {
	Sealed uint64  `json:"sealed"`
	Final  uint64  `json:"final"`
	Blocks []Block `json:"blocks"`
}

// A Block is a recent block, sealed or open. Full is between 0 and 1.
type Block struct {
	Number uint64  `json:"number"`
	Legs   int     `json:"legs"`
	Full   float64 `json:"full"`
}

// A Game is the verdicts and the collateral after one settlement block.
type Game struct {
	SettlementBlock uint64 `json:"settlementBlock"`
	Digest          string `json:"digest"`
	Honored         uint64 `json:"honored"`
	Broken          uint64 `json:"broken"`
	Pending         uint64 `json:"pending"`
	Ether           Ether  `json:"ether"`
}

// Ether holds amounts to a float's precision. keelhaul_collateral has the exact ones.
type Ether struct {
	Escrow   float64 `json:"escrow"`
	Reserved float64 `json:"reserved"`
	Bond     float64 `json:"bond"`
	Burned   float64 `json:"burned"`
	Debt     float64 `json:"debt"`
	Paid     float64 `json:"paid"`
}

// summarize takes a status for each of the nodes, nil for one that did not answer.
func summarize(network *config.Network, nodes []config.Node, now time.Time, statuses []*status) *Overview {
	o := &Overview{TimeMs: now.UnixMilli(), Problems: []string{}}
	of := map[config.Role][]*status{}
	for i, s := range statuses {
		if role := nodes[i].Role; s != nil {
			of[role] = append(of[role], s)
		}
	}
	for _, chain := range network.Genesis.Chains {
		o.Chains = append(o.Chains, Chain{ChainHealth: api.ChainHealth{Name: chain.Name}})
	}
	for _, s := range of[config.ChainRole] {
		o.Chains[network.Genesis.ChainByName(s.Name)].ChainBlocks = s.ChainBlocks
	}
	o.readSequencers(of[config.Sequencer])
	if !slices.ContainsFunc(of[config.Settlement], func(s *status) bool { return s.Leader }) {
		o.report("settlement has no leader, so nothing becomes final")
	}
	o.readJudges(slices.Concat(of[config.Oracle], of[config.Settlement]))
	o.checkChains(network.Tuning.LagLimit)
	for i, node := range nodes {
		o.addNode(node, statuses[i])
	}
	removed := len(network.Removed())
	for _, s := range statuses {
		if s != nil && s.RemovedGateways < removed {
			o.report("%s has an old %s, and so still accepts a gateway that was removed", s.Name, config.TopologyFile)
		}
	}
	return o
}

func (o *Overview) report(format string, args ...any) {
	o.Problems = append(o.Problems, fmt.Sprintf(format, args...))
}

// readSequencers believes a leader only in the highest epoch, since a deposed one may not know that it is.
func (o *Overview) readSequencers(replicas []*status) {
	var best *status
	for _, s := range replicas {
		if best == nil || s.Epoch > best.Epoch || s.Epoch == best.Epoch && s.Leader {
			best = s
		}
	}
	if best != nil {
		o.Epoch, o.Sequence, o.Outstanding = best.Epoch, best.Sequence, best.Outstanding
		for i, gate := range best.Chains[:min(len(best.Chains), len(o.Chains))] {
			o.Chains[i].ChainHealth = gate
		}
	}
	if best == nil || !best.Leader {
		o.report("no sequencer leads, so no promises are made")
		return
	}
	o.Leader = best.Name
}

func (o *Overview) readJudges(judges []*status) {
	seen := map[uint64]*status{}
	for _, s := range judges {
		if !s.Ready {
			continue
		}
		if other := seen[s.SettlementBlock]; other != nil && other.Digest != s.Digest {
			o.report("%s and %s disagree on the verdicts at settlement block %d", other.Name, s.Name, s.SettlementBlock)
		}
		if seen[s.SettlementBlock] = s; o.Game == nil || s.SettlementBlock > o.Game.SettlementBlock {
			o.Game = &s.Game
		}
	}
	if o.Game != nil && o.Game.Ether.Debt > 0 {
		o.report("penalties of %g ether are owed and cannot be paid", o.Game.Ether.Debt)
	}
}

func (o *Overview) checkChains(lagLimit time.Duration) {
	for _, c := range o.Chains {
		switch {
		case c.Paused:
			o.report("%s is paused", c.Name)
		case c.Accepting || o.Leader == "":
		case c.DelayMs != nil && int64(*c.DelayMs) > lagLimit.Milliseconds():
			o.report("%s lags, and gets no promises", c.Name)
		default:
			o.report("%s gets no promises", c.Name)
		}
	}
}

func (o *Overview) addNode(node config.Node, s *status) {
	n := Node{Name: node.Name, Role: node.Role, State: Down}
	if s != nil {
		n.State, n.Detail = NotReady, s.detail(node.Role)
		n.Leader = node.Name == o.Leader || node.Role == config.Settlement && s.Leader
		if s.Ready {
			n.State = Ready
		}
	}
	if n.State != Ready {
		o.report("%s is %s", n.Name, n.State)
	} else if n.Role == config.Sequencer && !s.Registered {
		o.report("%s cannot lead until settlement confirms its signing key", n.Name)
	}
	o.Nodes = append(o.Nodes, n)
}

func (s *status) detail(role config.Role) string {
	switch role {
	case config.Gateway:
		return fmt.Sprintf("epoch %d", s.Epoch)
	case config.Sequencer:
		return fmt.Sprintf("epoch %d, at promise %d", s.Epoch, s.Sequence)
	case config.ChainRole:
		return fmt.Sprintf("%s, at block %d", s.Phase, s.Sealed)
	}
	return fmt.Sprintf("at settlement block %d", s.SettlementBlock)
}
