package main

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

type engineCmd struct {
	Config string         `required:"" type:"path" placeholder:"DIR" help:"The configuration directory that keelhaul init created."`
	Name   string         `required:"" help:"The name of the chain's node in network.toml."`
	Data   string         `required:"" type:"path" placeholder:"DIR" help:"The directory in which geth keeps its state, and jwt.hex. It is created if it is missing."`
	Listen netip.AddrPort `default:"127.0.0.1:8551" placeholder:"IP:PORT" help:"The loopback address of the Engine API (default: ${default})."`
}

// Run replaces this process with geth, so that signals reach geth itself.
func (c *engineCmd) Run(ctx context.Context) error {
	network, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	g := network.Current()
	chain := g.ChainOfNode(c.Name)
	if chain < 0 || !g.Chains[chain].IsEVM() {
		return fmt.Errorf("%s is no node of an EVM chain", c.Name)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	program, err := geth.Find(self)
	if err != nil {
		return err
	}
	command, err := geth.Command(ctx, program, c.Data, c.Listen, g, chain)
	if err != nil {
		return err
	}
	if err := os.Chdir(command.Dir); err != nil {
		return err
	}
	return syscall.Exec(command.Path, command.Args, command.Env)
}
