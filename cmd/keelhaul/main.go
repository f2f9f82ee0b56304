// Command keelhaul runs every part of a Keelhaul network, and the tools that start, load and check one.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// cli lists the commands. Each lives in a file of its own.
type cli struct {
	Demo  demoCmd  `cmd:"" group:"Try it" help:"See a promise kept, the leader killed, and a broken promise paid."`
	Up    upCmd    `cmd:"" group:"Try it" help:"Make or resume a local network, and run it until interrupted."`
	Fault faultCmd `cmd:"" group:"Try it" help:"Apply a fault to a local network, and undo it."`
	Bench benchCmd `cmd:"" group:"Try it" help:"Run a workload against a network, audit it, and report."`
	Audit auditCmd `cmd:"" group:"Try it" help:"Check the saved history of a bench run against every guarantee."`

	Send    sendCmd    `cmd:"" group:"Use it" help:"Get a promise for a transaction, or a bundle across chains."`
	Verify  verifyCmd  `cmd:"" group:"Use it" help:"Check that a receipt binds the operator."`
	Verdict verdictCmd `cmd:"" group:"Use it" help:"Show whether a promise was honored, or broken and paid."`
	Claim   claimCmd   `cmd:"" group:"Use it" help:"Put a promise in the record, in case the operator hides it."`

	Init       initCmd    `cmd:"" group:"Run it on any hosts" help:"Make the configuration and keys of a network."`
	Key        keyCmd     `cmd:"" group:"Run it on any hosts" help:"Make a new signing key for a sequencer, or an API key."`
	Gateway    nodeCmd    `cmd:"" group:"Run it on any hosts" help:"Run a gateway, which serves clients."`
	Sequencer  nodeCmd    `cmd:"" group:"Run it on any hosts" help:"Run a replica of the sequencer, which makes the promises."`
	Chain      nodeCmd    `cmd:"" group:"Run it on any hosts" help:"Run a rollup chain."`
	Settlement nodeCmd    `cmd:"" group:"Run it on any hosts" help:"Run a member of settlement, which keeps the record."`
	Oracle     nodeCmd    `cmd:"" group:"Run it on any hosts" help:"Run an oracle, which judges the record."`
	Node       nodeCmd    `cmd:"" group:"Run it on any hosts" help:"Run a node in whichever role network.toml gives it."`
	Status     statusCmd  `cmd:"" group:"Run it on any hosts" help:"Show how a network stands, and fail if it has a problem."`
	Targets    targetsCmd `cmd:"" group:"Run it on any hosts" help:"List the nodes for Prometheus."`
	Admin      adminCmd   `cmd:"" group:"Run it on any hosts" help:"Hand over the leadership, pause a chain, add or remove a gateway, replace a machine, or override a disaster."`

	Collateral collateralCmd `cmd:"" group:"The game" help:"Show or move the operator's collateral, and change its signers."`
	Replay     replayCmd     `cmd:"" group:"The game" help:"Judge a stopped network's settlement record afresh."`
	Archive    archiveCmd    `cmd:"" group:"The game" help:"Export the settlement record as immutable, checksummed files."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	command := kong.Parse(new(cli),
		kong.Name("keelhaul"),
		kong.Description("A shared sequencer whose promises of inclusion are kept or paid for."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.ShortUsageOnError(),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	command.FatalIfErrorf(command.Run())
}
