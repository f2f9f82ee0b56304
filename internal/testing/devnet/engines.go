package devnet

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Engine is the role of a geth in cluster.json. It is no node of network.toml: only its chain's node talks to it.
const Engine config.Role = "engine"

// EngineName returns the name of the geth of a chain's node.
func EngineName(node string) string { return node + ".engine" }

// useEVM gives the named chains an EVM.
func useEVM(g *genesis.Genesis, names []string) error {
	for _, name := range names {
		chain := g.ChainByName(name)
		if chain < 0 {
			return fmt.Errorf("--evm names %q, which is no chain of the network", name)
		}
		g.Chains[chain].UseEVM()
	}
	return nil
}

// engineAddress returns where the geth of a node listens, if the node has one. It takes the node's own port on the next
// loopback address, and so needs no room in the network's range.
func engineAddress(g *genesis.Genesis, node config.Node) (address netip.AddrPort, hasEngine bool) {
	chain := g.ChainOfNode(node.Name)
	if node.Role != config.ChainRole || chain < 0 || !g.Chains[chain].IsEVM() {
		return address, false
	}
	own, _ := netip.ParseAddrPort(node.HTTP) // keelhaul engine refuses the result if this fails.
	return netip.AddrPortFrom(own.Addr().Next(), own.Port()), true
}

// newMembers returns the member for a node, after that for its geth if it has one.
func (n *Network) newMembers(g *genesis.Genesis, node config.Node) []*member {
	m := n.newMember(node)
	address, hasEngine := engineAddress(g, node)
	if !hasEngine {
		return []*member{m}
	}
	engine := Node{Name: EngineName(node.Name), Role: Engine, DataDir: DataDir(n.dir, EngineName(node.Name))}
	client := geth.ClientOf(engine.DataDir, address)
	engine.URL = client.URL
	engine.Argv = slices.Concat([]string{n.binary},
		NodeArgs(config.Node{Role: Engine, Name: node.Name}, n.Config.Dir, engine.DataDir),
		[]string{"--listen", address.String()})
	m.Argv = append(m.Argv, "--engine", client.URL, "--jwt", client.JWTFile)
	return []*member{{Node: engine}, m}
}

// runsAs reports whether args, without the program's name, are those of m's process. keelhaul engine turns into geth.
func (m *member) runsAs(args []string) bool {
	return slices.Equal(args, m.Argv[1:]) || (m.Role == Engine && geth.RunsIn(args, m.DataDir))
}

// checkEngineFault refuses a fault that needs the help of its target, or knowledge of its files, if that is a geth.
func checkEngineFault(f Fault, targets []*member) error {
	isEngine := func(m *member) bool { return m.Role == Engine }
	if isPossible := f.pauses() || (f.kills() && f.Do != corrupt); !isPossible && slices.ContainsFunc(targets, isEngine) {
		return fmt.Errorf("an engine can be killed, paused, wiped or rewound, but takes no %s", f.Do)
	}
	return nil
}
