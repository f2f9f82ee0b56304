package config

import (
	"fmt"
	"net"
	"strconv"
)

// An EVM chain's engine listens on its node's host, and network.toml does not list its port.
const (
	enginePortOffset = 100
	// enginePortStep leads on to the next port, if a node or another engine has that one.
	enginePortStep = 1000
)

func portOf(address string) int {
	_, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text) // An empty address has the port 0.
	return port
}

// EnginePort returns the port for the engine of a chain's node. No node of its host has that, and no other chain's engine would.
func (t *Topology) EnginePort(node Node) int {
	isTaken, chains := map[int]bool{}, []Node{}
	for _, other := range t.Nodes {
		if other.Host() == node.Host() {
			isTaken[portOf(other.HTTP)], isTaken[portOf(other.Peer)] = true, true
			if other.Role == ChainRole {
				chains = append(chains, other)
			}
		}
	}
	const lowest, end = 1024, 1 << 16
	ports := map[string]int{}
	for _, mayStep := range []bool{false, true} { // No engine takes the usual port of a later one.
		for _, chain := range chains {
			port := portOf(chain.HTTP) + enginePortOffset
			for mayStep && (isTaken[port] || port >= end) {
				if port += enginePortStep; port >= end {
					port = lowest + (port-lowest)%(end-lowest)
				}
			}
			if ports[chain.Name] == 0 && !isTaken[port] && port < end {
				ports[chain.Name], isTaken[port] = port, true
			}
		}
	}
	return ports[node.Name]
}

// checkEnginePortsFree returns an error if a node that is to be added or moved would take the port of an engine that may be running.
func (n *Network) checkEnginePortsFree(node Node) error {
	g := n.Current()
	for _, other := range n.Of(ChainRole) {
		chain := g.ChainOfNode(other.Name)
		if other.Name == node.Name || other.Host() != node.Host() || chain >= 0 && !g.Chains[chain].IsEVM() {
			continue
		}
		if port := n.EnginePort(other); port == portOf(node.HTTP) || port == portOf(node.Peer) {
			return fmt.Errorf("the engine of %s has the port %d; choose others with --http-port and --peer-port", other.Name, port)
		}
	}
	return nil
}
