package config

import (
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// ChainName returns the name of the chain that the node runs, or "" for a node of another role.
func (n Node) ChainName() string {
	if n.Role != ChainRole {
		return ""
	}
	return genesis.ChainNameOfNode(n.Name)
}

// IsStandby reports whether the node is a chain's second node.
func (n Node) IsStandby() bool { return n.Role == ChainRole && n.Name != n.ChainName() }

// NodesOfChain returns the names of a chain's nodes. The first is always the chain's own, and its standby may follow.
func (t *Topology) NodesOfChain(chain string) []string {
	names := []string{chain}
	for _, n := range t.Nodes {
		if n.IsStandby() && n.ChainName() == chain {
			names = append(names, n.Name)
		}
	}
	return names
}

// WitnessesOfChain is NodesOfChain, but empty once the operator has removed the chain's nodes, which nobody hears again. A
// restarted replica may learn of that removal only after its election.
func (t *Topology) WitnessesOfChain(chain string) []string {
	if slices.Contains(t.Revoked, chain) {
		return nil
	}
	return t.NodesOfChain(chain)
}

// ChainNames returns the names of the chains that have a node, in the order of the file.
func (t *Topology) ChainNames() []string {
	return slices.DeleteFunc(t.Names(ChainRole), func(name string) bool { return name != genesis.ChainNameOfNode(name) })
}

func (t *Topology) validateStandbys() error {
	for _, n := range t.Of(ChainRole) {
		if own, _ := t.Node(n.ChainName()); own.Role != ChainRole {
			return fmt.Errorf("%s is the standby of a chain that has no node; remove it first", n.Name)
		}
		if names := t.NodesOfChain(n.ChainName()); len(names) > 2 {
			return fmt.Errorf("%s has the standby %s, and can have only one", names[0], names[1])
		}
	}
	return nil
}

// NextStandbyName returns the first name for a standby of that chain that has never been given.
func (n *Network) NextStandbyName(chain string) string {
	node := Node{Name: chain + genesis.StandbySuffix, Role: ChainRole}
	for number := 2; n.isNameTaken(node); number++ {
		node.Name = fmt.Sprintf("%s%s-%d", chain, genesis.StandbySuffix, number)
	}
	return node.Name
}
