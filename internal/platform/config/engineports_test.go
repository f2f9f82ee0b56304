package config

import (
	"fmt"
	"testing"
)

func TestNoEngineGetsThePortOfANodeOrOfAnotherEngine(t *testing.T) {
	for _, first := range []int{8545, 65300} {
		var topology Topology
		owners := map[int]string{}
		for i := range 120 {
			port := first + i/49*100 + i%49
			node := Node{Name: fmt.Sprint("chain-", i), Role: ChainRole, HTTP: fmt.Sprint("a:", port), Peer: fmt.Sprint("a:", port+50)}
			topology.Nodes, owners[port], owners[port+50] = append(topology.Nodes, node), node.Name, node.Name
		}
		for _, node := range topology.Nodes {
			port, usual := topology.EnginePort(node), portOf(node.HTTP)+enginePortOffset
			if owners[port] != "" || port < 1024 || port > 65535 || port != usual && owners[usual] == "" && usual <= 65535 {
				t.Errorf("the engine of %s gets the port %d, which is that of %q", node.Name, port, owners[port])
			}
			owners[port] = "the engine of " + node.Name
		}
	}
}
