// Command keelhaul runs every node of a Keelhaul network, and the tools that start, load and check a network.
//
// The command line is parsed by kong. Each command is a struct, whose fields are the command's flags and arguments, and
// whose Run method executes the command. The cli struct in main.go lists the commands. Most commands have a file with
// their own name; node.go runs the nodes of all five roles, and gateways.go and search.go hold parts of admin and
// bench. receipt.go, report.go and ether.go hold what several commands share.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// cli lists the commands, in the order in which the help shows them.
type cli struct {
	Demo  demoCmd  `cmd:"" group:"Try it" help:"Show a promise being honored, a failover of the leader, and the payment for a broken promise."`
	Up    upCmd    `cmd:"" group:"Try it" help:"Create or resume a local network, and run it until interrupted."`
	Fault faultCmd `cmd:"" group:"Try it" help:"Inject a fault into a local network, and undo the fault after a while."`
	Bench benchCmd `cmd:"" group:"Try it" help:"Run a workload against a network, audit the run, and print a report."`
	Audit auditCmd `cmd:"" group:"Try it" help:"Check the saved history of a bench run against the guarantees that a client can observe."`

	Send    sendCmd    `cmd:"" group:"Use it" help:"Get a promise for a transaction, or a bundle across chains."`
	Verify  verifyCmd  `cmd:"" group:"Use it" help:"Check that a receipt binds the operator."`
	Verdict verdictCmd `cmd:"" group:"Use it" help:"Show whether a promise was honored, or broken and paid."`
	Claim   claimCmd   `cmd:"" group:"Use it" help:"Put a promise in the record, in case the operator hides it."`

	Cancel  cancelCmd     `cmd:"" group:"Use it" help:"Stop signed transactions by using their nonces up, and show which have landed."`
	Replace replaceTxsCmd `cmd:"" group:"Use it" help:"Sign other transactions with the same nonces, and show which have landed."`

	ReportSplit reportSplitCmd `cmd:"" group:"Use it" help:"Collect the penalty for a bound leg that was included without its bundle."`

	Sequenced    sequencedCmd    `cmd:"" group:"Use it" help:"Print the receipt of everybody's promises as they are made, one line of JSON for each."`
	Results      resultsCmd      `cmd:"" group:"Use it" help:"Print what everybody's legs do on an EVM chain as they are executed, one line of JSON for each update."`
	Lookup       lookupCmd       `cmd:"" group:"Use it" help:"Find a transaction's promise by its hash, and show how far it has come."`
	OpenPromises openPromisesCmd `cmd:"" group:"Use it" help:"List a sender's promises that have no verdict yet, with their receipts."`
	Statement    statementCmd    `cmd:"" group:"Use it" help:"List an address's promises, verdicts, penalties and payouts."`

	Payout   payoutCmd       `cmd:"" group:"Use it" help:"Turn a balance in the ledger, such as paid penalties, into one on a chain."`
	Withdraw userWithdrawCmd `cmd:"" group:"Use it" help:"Take ether off a chain, to its owner's balance in the ledger."`

	Init       initCmd    `cmd:"" group:"Run it on any hosts" help:"Create the configuration and keys of a network."`
	Pack       packCmd    `cmd:"" group:"Run it on any hosts" help:"Write the tar file that installs one host's nodes, with their keys and no others."`
	Key        keyCmd     `cmd:"" group:"Run it on any hosts" help:"Create a new signing key for a sequencer or the operator, or an API key."`
	Gateway    nodeCmd    `cmd:"" group:"Run it on any hosts" help:"Run a gateway, which serves clients."`
	Sequencer  nodeCmd    `cmd:"" group:"Run it on any hosts" help:"Run a replica of the sequencer, which makes the promises."`
	Chain      nodeCmd    `cmd:"" group:"Run it on any hosts" help:"Run a rollup chain."`
	Engine     engineCmd  `cmd:"" group:"Run it on any hosts" help:"Run go-ethereum for a node of an EVM chain."`
	Settlement nodeCmd    `cmd:"" group:"Run it on any hosts" help:"Run a member of the settlement chain, whose blocks are the record."`
	Oracle     nodeCmd    `cmd:"" group:"Run it on any hosts" help:"Run an oracle, which judges the promises in the record."`
	Node       nodeCmd    `cmd:"" group:"Run it on any hosts" help:"Run a node in whichever role network.toml gives it."`
	Status     statusCmd  `cmd:"" group:"Run it on any hosts" help:"Show the status of a network, and fail if the network has a problem."`
	Targets    targetsCmd `cmd:"" group:"Run it on any hosts" help:"List the nodes as scrape targets for Prometheus."`
	Admin      adminCmd   `cmd:"" group:"Run it on any hosts" help:"Hand over the leadership, pause a chain, add or remove a chain or a gateway, replace a machine, or resume after the loss of most sequencers' disks."`
	Leave      leaveCmd   `cmd:"" group:"Run it on any hosts" help:"Turn one disk of an EVM chain into a directory on which stock geth goes on, without the network."`
	Backup     backupCmd  `cmd:"" group:"Run it on any hosts" help:"Copy the record and every chain from a running network."`
	Recover    recoverCmd `cmd:"" group:"Run it on any hosts" help:"Bring back a stopped network whose settlement disks are lost, damaged or rolled back."`

	Collateral collateralCmd `cmd:"" group:"The game" help:"Show, deposit or withdraw the operator's collateral, and change the operator's signers."`
	Follow     followCmd     `cmd:"" group:"The game" help:"From a gateway's URL alone, run an oracle or execute a chain's blocks."`
	Replay     replayCmd     `cmd:"" group:"The game" help:"Recompute all verdicts from a network's settlement record."`
	Archive    archiveCmd    `cmd:"" group:"The game" help:"Export the settlement record as immutable, checksummed files."`

	Version versionCmd `cmd:"" help:"Print the version of this program."`
}

func main() {
	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	command := kong.Parse(new(cli), append(decimalNumbers(),
		cleanPaths(),
		kong.Name("keelhaul"),
		kong.Description("A shared sequencer whose promises of inclusion are kept or paid for."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.ShortUsageOnError(),
		kong.Writers(os.Stdout, withoutURLSecrets{os.Stderr}),
	)...)
	// Parsing opens the files that are named, which can block. So signals are caught only from here on.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command.BindTo(ctx, (*context.Context)(nil))
	command.FatalIfErrorf(command.Run())
}
