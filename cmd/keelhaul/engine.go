package main

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/ops/pack"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	"github.com/keelhaul/keelhaul/internal/platform/registry"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

type engineCmd struct {
	configFlags
	Name   string         `required:"" help:"The name of the chain's node in network.toml."`
	Data   string         `required:"" type:"path" placeholder:"DIR" help:"The directory in which the engine keeps its state, and jwt.hex. It is created if it is missing."`
	Listen netip.AddrPort `default:"127.0.0.1:8551" placeholder:"IP:PORT" help:"The loopback address of the Engine API (default: ${default})."`
}

// Run replaces this process with keelhaul-engine, so that signals reach that program itself.
func (c *engineCmd) Run(ctx context.Context) error {
	network, err := config.Load(c.configDir())
	if err != nil {
		return err
	}
	if network.Current().ChainOfNode(c.Name) < 0 { // The chain may have joined later.
		if err := fetchChainsAs(ctx, network, c.Name); err != nil {
			return err
		}
	}
	g := network.Current()
	chain := g.ChainOfNode(c.Name)
	if chain < 0 || !g.Chains[chain].IsEVM() {
		return fmt.Errorf("%s is no node of an EVM chain", c.Name)
	}
	program, err := findGeth()
	if err != nil {
		return err
	}
	command, err := geth.Command(program, c.Data, c.Listen, g, chain)
	if err != nil {
		return err
	}
	return replaceProcess(command.Path, command.Args, os.Environ())
}

func findGeth() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	return geth.Find(self)
}

// engineOnHost returns how a node of an EVM chain and its geth run on their host.
func engineOnHost(topology *config.Topology, n config.Node) pack.Engine {
	listen := netip.AddrPortFrom(netip.MustParseAddr(devnet.Loopback), uint16(topology.EnginePort(n)))
	name := devnet.EngineName(n.Name)
	args, flags := devnet.EngineArgs(n, hostConfigDir, filepath.Join(hostDataDir, name), listen)
	nodeArgs := append(devnet.NodeArgs(n, hostConfigDir, filepath.Join(hostDataDir, n.Name)), flags...)
	return pack.Engine{Name: name, Node: n.Name, Args: args, NodeArgs: nodeArgs}
}

// printEngineInstructions adds to printInstructions what those of some nodes need that belong to EVM chains. all has the
// network's nodes, with or without those.
func printEngineInstructions(g *genesis.Genesis, all, nodes []config.Node) {
	for _, node := range nodes {
		if !slices.Contains(all, node) {
			all = append(slices.Clip(all), node)
		}
		if devnet.HasEngine(g, node) {
			engine := engineOnHost(&config.Topology{Nodes: all}, node)
			fmt.Printf("\n%s runs an EVM, so run `make evm` before `keelhaul pack`. Without systemd, it takes two commands:\n"+
				"  keelhaul %s\n  keelhaul %s\n", node.Name, strings.Join(engine.Args, " "), strings.Join(engine.NodeArgs, " "))
		}
	}
}

// fetchChainsAs asks settlement for the chains in the name of a node, until settlement answers or ctx ends.
func fetchChainsAs(ctx context.Context, network *config.Network, name string) error {
	identity, err := network.Identity(name)
	if err != nil {
		return err
	}
	nodecall.Identify(network, identity)
	for ctx.Err() == nil {
		if err = registry.Fetch(ctx, network); err == nil {
			return nil
		}
		fmt.Fprintln(os.Stderr, "Waiting for settlement to name the chains:", err)
		rpcclient.Sleep(ctx, time.Second)
	}
	return ctx.Err()
}
