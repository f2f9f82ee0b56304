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
func EngineName(node string) string { return node + geth.DirSuffix }

// UseEVM gives the named chains an EVM.
func UseEVM(g *genesis.Genesis, names []string) error {
	for _, name := range names {
		chain := g.ChainByName(name)
		if chain < 0 {
			return fmt.Errorf("--evm names %q, which is no chain of the network", name)
		}
		g.Chains[chain].UseEVM()
	}
	return nil
}

// HasEngine reports whether a node belongs to an EVM chain, and so needs a geth.
func HasEngine(g *genesis.Genesis, node config.Node) bool {
	chain := g.ChainOfNode(node.Name)
	return node.Role == config.ChainRole && chain >= 0 && g.Chains[chain].IsEVM()
}

// EngineArgs returns the arguments of the keelhaul command that runs a node's geth, and the flags that the node needs.
func EngineArgs(node config.Node, configDir, dataDir string, listen netip.AddrPort) (engine, nodeFlags []string) {
	client := geth.ClientOf(dataDir, listen)
	engine = append(NodeArgs(config.Node{Role: Engine, Name: node.Name}, configDir, dataDir), "--listen", listen.String())
	return engine, []string{"--engine", client.URL, "--jwt", client.JWTFile}
}

// EngineAddress returns where a node's geth listens. It takes the node's own port on the next loopback address, and so
// needs no room in the network's range.
func EngineAddress(node config.Node) netip.AddrPort {
	own, _ := netip.ParseAddrPort(node.HTTP) // keelhaul engine refuses the result if this fails.
	return netip.AddrPortFrom(own.Addr().Next(), own.Port())
}

// newMembers returns the member for a node, after that for its geth if it has one.
func (n *Network) newMembers(g *genesis.Genesis, node config.Node) []*member {
	m := n.newMember(node)
	saved := config.Network{Dir: n.Config.Dir, Genesis: g}
	if err := saved.LoadChains(); err != nil {
		n.log.Warn("cannot tell whether an added chain needs a geth", "error", err)
	}
	if !HasEngine(saved.Current(), node) {
		return []*member{m}
	}
	listen, name := EngineAddress(node), EngineName(node.Name)
	args, nodeFlags := EngineArgs(node, n.Config.Dir, DataDir(n.dir, name), listen)
	engine := Node{Name: name, Role: Engine, URL: "http://" + listen.String(), DataDir: DataDir(n.dir, name)}
	engine.Argv, m.Argv = append([]string{n.binary}, args...), append(m.Argv, nodeFlags...)
	return []*member{{Node: engine}, m}
}

// runsAs reports whether args, without the program's name, are those of m's process. keelhaul engine turns into geth.
func (m *member) runsAs(args []string) bool {
	return slices.Equal(args, m.Argv[1:]) || (m.Role == Engine && geth.RunsIn(args, m.DataDir))
}

// checkEngineFault refuses a fault that needs the help of its target, or knowledge of its files, if that is a geth.
func checkEngineFault(f Fault, targets []*member) error {
	isEngine := func(m *member) bool { return m.Role == Engine }
	if isPossible := f.pauses() || f.starves() || (f.kills() && f.Do != corrupt); !isPossible && slices.ContainsFunc(targets, isEngine) {
		return fmt.Errorf("an engine can be killed, paused, starved, wiped or rewound, but takes no %s", f.Do)
	}
	return nil
}
