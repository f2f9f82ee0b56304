package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"text/tabwriter"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/dashboard"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

type upCmd struct {
	Dir        string   `required:"" type:"path" placeholder:"D" help:"The network's directory. If the directory already holds a network, that network is resumed."`
	Port       int      `placeholder:"P" help:"The first of up to 100 loopback ports (default: 8545, or those that the network had)."`
	Gateways   int      `placeholder:"N" help:"How many gateways a new network has (default: 2)."`
	Sequencers int      `placeholder:"N" help:"How many sequencers a new network has (default: 3)."`
	Standbys   bool     `help:"Give each chain of a new network a standby."`
	EVM        []string `placeholder:"NAME" help:"The chains of a new network that run contracts, on the go-ethereum that make evm builds."`
}

func (c *upCmd) Run(ctx context.Context) error {
	if err := checkNoRecoveryIsPending(c.Dir); err != nil {
		return err
	}
	network, err := devnet.Up(ctx, devnet.Options{
		Dir: c.Dir, Port: c.Port, Gateways: c.Gateways, Sequencers: c.Sequencers, EVM: c.EVM, Standbys: c.Standbys,
		Log: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	})
	if err != nil {
		if ctx.Err() != nil {
			return nil // The user interrupted the start, and Up has stopped the nodes that it had started.
		}
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, node := range network.Nodes() {
		fmt.Fprintf(table, "  %s\t%s\tpid %d\n", node.Name, node.URL, node.PID)
	}
	table.Flush()
	gateway := network.Config.Of(config.Gateway)[0].URL()
	fmt.Printf("\nPromises are served at %s, and wallets at %[1]s/chain/%s.\n", gateway,
		network.Config.ChainNames()[0])
	fmt.Printf("The dashboard is at %s\n", gateway+dashboard.Path)
	if monitor.New(network.Config, 2*time.Second).Poll(ctx).NeedsUpgrade() {
		fmt.Printf("Under this network's old rules, every request is refused. Run keelhaul admin --dir %s finish-upgrade.\n", c.Dir)
	}
	fmt.Printf("The nodes log to %s. Ctrl-C stops them.\n", devnet.LogFile(c.Dir, "NAME"))

	<-ctx.Done()
	fmt.Println("Stopping, once the promised blocks have sealed.")
	return network.Stop()
}
