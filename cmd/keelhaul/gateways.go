package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

type addGatewayCmd struct {
	Name     string `help:"The gateway's name, which no gateway may ever have had (default: a random one)."`
	Host     string `help:"The name or IP address of the gateway's machine. It is required with --config."`
	Zone     string `help:"The zone of a new host, if the network has zones."`
	HTTPPort uint16 `name:"http-port" placeholder:"P" help:"The gateway's port for clients (default: the first that is free on that host)."`
}

func (c *addGatewayCmd) Run(ctx context.Context, parent *adminCmd) error {
	if parent.Dir != "" {
		return c.addLocally(ctx, parent.Dir)
	}
	if notAHost(c.Host) {
		return errors.New("give --host as a name or an IP address without a port")
	}
	network, err := loadNetwork(parent.Config)
	if err != nil {
		return err
	}
	if c.Name != "" && slices.Contains(monitor.New(network, 2*time.Second).GatewayNames(ctx), c.Name) {
		return fmt.Errorf("the sequencers know a gateway named %s, and no name is used twice", c.Name)
	}
	wanted := config.NewNode{Name: c.Name, Role: config.Gateway, Host: c.Host, Zone: c.Zone, HTTPPort: int(c.HTTPPort)}
	added, err := config.AddNode(parent.Config, wanted)
	if err != nil {
		return err
	}
	fmt.Printf("Added %s, for %s. The sequencers accept it as soon as it runs.\n", added.Name, added.URL())
	fmt.Printf("Copy the new %s to the other gateways too, so that their dashboards and clients learn of it.\n",
		config.TopologyFile)
	return printInstructions(parent.Config, []config.Node{added})
}

// addLocally adds a gateway to the running local network in dir, which also starts the gateway.
func (c *addGatewayCmd) addLocally(ctx context.Context, dir string) error {
	if c.Name != "" || c.Host != "" || c.Zone != "" || c.HTTPPort != 0 {
		return errors.New("a local network chooses the name and the address; " +
			"leave out --name, --host, --zone and --http-port, or use --config")
	}
	added, err := devnet.AddGatewayAt(ctx, dir)
	if err == nil {
		fmt.Printf("Added %s, which serves at %s.\n", added.Name, added.URL)
	}
	return err
}

type removeGatewayCmd struct {
	Name  string `arg:"" help:"The gateway's name. No other gateway can ever use this name."`
	Force bool   `help:"With --config, remove the gateway although it still runs, for example if it is compromised. The requests that it holds will fail."`
}

func (c *removeGatewayCmd) Run(ctx context.Context, parent *adminCmd) error {
	if parent.Dir != "" {
		err := devnet.RemoveGatewayAt(ctx, parent.Dir, c.Name)
		if err == nil {
			fmt.Printf("Stopped and removed %s. Within two seconds no node accepts its certificate.\n", c.Name)
		}
		return err
	}
	network, err := loadNetwork(parent.Config)
	if err != nil {
		return err
	}
	gateway, err := network.Removable(config.Gateway, c.Name)
	if err != nil {
		return err
	}
	if !c.Force && acceptsConnections(gateway.HTTP) {
		return fmt.Errorf("%s still runs; stop it first, so that it answers the requests that it has accepted, or add --force", c.Name)
	}
	if err := config.RemoveNode(parent.Config, c.Name); err != nil {
		return err
	}
	fmt.Printf("Removed %s. Copy the new %s to every host: a node accepts the old certificate until it has that file.\n", c.Name, config.TopologyFile)
	fmt.Println("keelhaul status names each node that still lacks it.")
	return nil
}

func acceptsConnections(address string) bool {
	conn, err := net.DialTimeout("tcp", address, 2*time.Second)
	if err != nil {
		return false
	}
	conn.Close()
	return true
}
