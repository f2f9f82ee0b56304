package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// standbyWait is how long a local standby may take to fetch its chain's accounts and history.
const standbyWait = 5 * time.Minute

type addStandbyCmd struct {
	Chain    string `arg:"" help:"The chain's name."`
	Host     string `help:"The name or IP address of the standby's machine. It is required with --config."`
	Zone     string `help:"The zone of a new host, if the network has zones."`
	HTTPPort uint16 `name:"http-port" placeholder:"P" help:"The standby's port for HTTP (default: the first that is free on that host)."`
	PeerPort uint16 `placeholder:"P" help:"The standby's port for other nodes (default: the first that is free on that host)."`
}

func (c *addStandbyCmd) Run(ctx context.Context, parent *adminCmd) error {
	place := addChainCmd{Host: c.Host, Zone: c.Zone, HTTPPort: c.HTTPPort, PeerPort: c.PeerPort}
	wanted, err := place.node(parent.Dir != "")
	if err != nil {
		return err
	}
	network, err := parent.networkWithChain(c.Chain)
	if err != nil {
		return err
	}
	names := network.NodesOfChain(c.Chain)
	lacksOnlyStart := len(names) > 1 && parent.Dir != "" && !devnet.HasStarted(parent.Dir, names[1])
	if len(names) > 1 && !lacksOnlyStart {
		return fmt.Errorf("%s has the standby %s, and can have only one", c.Chain, names[1])
	}
	nodes := monitor.New(network, 2*time.Second)
	if err := nodes.Poll(ctx).CheckIsUpgraded(); err != nil {
		return err
	}
	wanted.Name = network.NextStandbyName(c.Chain)
	var added config.Node
	if lacksOnlyStart { // An earlier run was interrupted.
		added, _ = network.Node(names[1])
	} else if added, err = config.AddNode(network.Dir, wanted); err != nil {
		return err
	}
	if parent.Dir == "" {
		fmt.Printf("Added %s. Copy the new %s to every host, and to the standby's last.\n", added.Name, config.TopologyFile)
		err := printInstructions(network.Dir, []config.Node{added})
		printEngineInstructions(network.Current(), network.Nodes, []config.Node{added})
		return err
	}
	// A node that lacks the file does no harm, and keelhaul status names it.
	_ = nodes.AwaitFile(ctx)
	if _, err := devnet.StartNodeAt(ctx, parent.Dir, added.Name); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, standbyWait)
	defer cancel()
	for !isNodeReady(nodes.Poll(ctx), added.Name) {
		if rpcclient.Sleep(ctx, chainPollInterval); ctx.Err() != nil {
			return fmt.Errorf("%s runs, but is not ready yet; see keelhaul status", added.Name)
		}
	}
	fmt.Printf("Added %s. %s now goes on if either of its nodes is lost.\n", added.Name, c.Chain)
	return nil
}

type removeStandbyCmd struct {
	Chain string `arg:"" help:"The chain's name."`
}

func (c *removeStandbyCmd) Run(ctx context.Context, parent *adminCmd) error {
	network, err := parent.networkWithChain(c.Chain)
	if err != nil {
		return err
	}
	names := network.NodesOfChain(c.Chain)
	if len(names) == 1 {
		return fmt.Errorf("%s has no standby", c.Chain)
	}
	standby := names[1]
	alone := monitor.Reliance{Nodes: names[:1], Needed: 1, Leaving: standby}
	if err := monitor.New(network, 2*time.Second).CheckFit(ctx, alone); err != nil {
		return fmt.Errorf("nothing was changed, because the chain depends on %s; mend or replace %s first: %w", standby, c.Chain, err)
	}
	if parent.Dir != "" {
		if err := devnet.StopNodeAt(ctx, parent.Dir, standby); err != nil {
			return err
		}
	}
	if err := config.RemoveNode(network.Dir, standby); err != nil {
		return err
	}
	fmt.Printf("Removed %s.\n", standby)
	if parent.Dir == "" {
		fmt.Printf("Stop it, and then copy the new %s to every host.\n", config.TopologyFile)
	}
	return nil
}

// networkWithChain loads the configuration, which must list a node for the chain. A local network must be running.
func (c *adminCmd) networkWithChain(chain string) (network *config.Network, err error) {
	if c.Dir != "" {
		network, err = devnet.LoadRunning(c.Dir)
	} else {
		network, err = loadNetwork(c.Config)
	}
	if err == nil && !slices.Contains(network.ChainNames(), chain) {
		err = fmt.Errorf("there is no chain %q; use one of %v", chain, network.ChainNames())
	}
	return network, err
}

func isNodeReady(overview *monitor.Overview, name string) bool {
	return slices.ContainsFunc(overview.Nodes, func(n monitor.Node) bool { return n.Name == name && n.State == monitor.Ready })
}

// standbyHosts returns a host for the standby of each chain, whose own hosts are given. It takes c.Standbys in turn, and
// skips those that would fail together with the chain's.
func (c *initCmd) standbyHosts(chainHosts []string) (hosts []string) {
	next := 0
	for _, own := range chainHosts {
		inTurn := slices.Concat(c.Standbys[next:], c.Standbys[:next])
		skipped := slices.IndexFunc(inTurn, func(host string) bool { return c.Zone[host] != c.Zone[own] })
		if skipped < 0 {
			skipped = max(0, slices.IndexFunc(inTurn, func(host string) bool { return host != own }))
		}
		hosts, next = append(hosts, inTurn[skipped]), (next+skipped+1)%len(inTurn)
	}
	return hosts
}

// checkZones returns why the nodes may not run in the zones of --zone, or nil.
func (c *initCmd) checkZones(nodes []config.Node) error {
	for host := range c.Zone {
		if !slices.ContainsFunc(nodes, func(n config.Node) bool { return n.Host() == host }) {
			return fmt.Errorf("--zone names %q, which is the host of no node; write it as HOST=ZONE", host)
		}
	}
	return (&config.Topology{Nodes: nodes, Zones: c.Zone}).CheckZones()
}
