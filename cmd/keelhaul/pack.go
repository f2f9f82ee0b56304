package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/term"

	"github.com/keelhaul/keelhaul/internal/ops/pack"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/registry"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

type packCmd struct {
	configFlags
	Host string `arg:"" help:"The host's name or IP address, as network.toml spells it."`
}

func (c *packCmd) Run(ctx context.Context) error {
	if term.IsTerminal(int(os.Stdout.Fd())) {
		return errors.New("the tar file holds secret keys, and goes to standard output; send it to a file or to ssh")
	}
	network, err := c.load()
	if err != nil {
		return err
	}
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	shipment, err := network.ShipmentFor(c.Host)
	if err != nil {
		return err
	}
	engines, err := enginesOf(ctx, network, shipment.Nodes)
	if err != nil {
		return err
	}
	return pack.Write(os.Stdout, shipment, binary, engines)
}

// enginesOf returns the geths that some nodes need.
func enginesOf(ctx context.Context, network *config.Network, names []string) (engines []pack.Engine, err error) {
	for _, name := range names {
		node, _ := network.Node(name)
		if err := learnChainOf(ctx, network, node); err != nil {
			return nil, err
		}
		if devnet.HasEngine(network.Current(), node) {
			engine := engineOnHost(&network.Topology, node)
			if engine.Program, err = findGeth(); err != nil {
				return nil, err
			}
			engines = append(engines, engine)
		}
	}
	return engines, nil
}

// learnChainOf adds a node's chain, if it has one, to the network's current genesis.
func learnChainOf(ctx context.Context, network *config.Network, node config.Node) error {
	if node.Role != config.ChainRole {
		return nil
	}
	isKnown := func() bool { return network.Current().ChainOfNode(node.Name) >= 0 }
	if err := network.LoadChains(); err != nil || isKnown() {
		return err
	}
	if err := registry.Fetch(ctx, network); err != nil || !isKnown() {
		return errors.Join(fmt.Errorf("neither %s nor settlement says whether %s needs an engine", config.ChainsFile, node.Name), err)
	}
	return nil
}
