package main

import (
	"cmp"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// configFlags are the flags that name a network's configuration.
type configFlags struct {
	Config string `xor:"network" required:"" type:"path" placeholder:"DIR" help:"The network's configuration directory."`
	Dir    string `xor:"network" required:"" type:"path" placeholder:"D" help:"The directory of a local network, instead of --config."`
}

func (f configFlags) configDir() string { return cmp.Or(f.Config, devnet.ConfigDir(f.Dir)) }

func (f configFlags) load() (*config.Network, error) { return loadNetwork(f.configDir()) }

// loadNetwork reads a configuration directory, for a command that calls that network's nodes.
func loadNetwork(dir string) (*config.Network, error) {
	network, err := config.Load(dir)
	if err == nil {
		nodecall.Trust(network)
	}
	return network, err
}
