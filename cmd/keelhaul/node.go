package main

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"

	"github.com/alecthomas/kong"

	"github.com/keelhaul/keelhaul/internal/chain"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/gateway"
	"github.com/keelhaul/keelhaul/internal/ops/dashboard"
	"github.com/keelhaul/keelhaul/internal/oracle"
	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/waiver"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/sequencer"
	"github.com/keelhaul/keelhaul/internal/settlement"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// roles maps each role to the function that runs a node of that role.
var roles = map[config.Role]func(context.Context, *node.Node) error{
	config.Gateway:    runGateway,
	config.Sequencer:  sequencer.Run,
	config.ChainRole:  chain.Run,
	config.Settlement: settlement.Run,
	config.Oracle:     oracle.Run,
}

// runGateway runs a gateway that also serves the dashboard. The two are joined here, so that the gateway imports no
// operator's tool and the dashboard imports no fault injector.
func runGateway(ctx context.Context, n *node.Node) error {
	dashboard.Mount(n.Mux, n.Net, devnet.ControlsOf(n.Net))
	return gateway.Run(ctx, n)
}

// nodeCmd implements the five commands that are named after a role, and the command that is named after node.AnyRole.
// The name of the selected command gives the role.
type nodeCmd struct {
	configFlags
	Name   string `required:"" help:"The node's name in network.toml."`
	Data   string `required:"" type:"path" placeholder:"DIR" help:"The directory in which the node keeps its state. It is created if it is missing."`
	Engine string `and:"engine" placeholder:"URL" help:"For an EVM chain, the Engine API of its engine, which keelhaul engine runs on the same host."`
	JWT    string `and:"engine" type:"path" placeholder:"FILE" help:"For an EVM chain, the file jwt.hex in the directory of its engine."`
	Listen string `env:"KEELHAUL_LISTEN" placeholder:"HOST" help:"Listen also on this address of the machine, or with 0.0.0.0 on all, as behind NAT. A node whose host in network.toml is a loopback one does not."`
	anchorsFlag
	archiveFlag
	Waive []string `placeholder:"NODE" help:"For a settlement member: hold the first election after this start without these nodes. If a member's disk was rolled back, this can fork the record. It counts again only after a start without it."`
}

// waive gives a member the witnesses that it is to do without, unless it was given those at its last start too. That is noted
// beside its anchor, where no restored disk can undo it.
func waive(n *node.Node, witnesses []string) error {
	note := anchor.Path(n.AnchorDir, n.Net.Genesis.Hash(), n.Name) + ".waived"
	isNew, err := waiver.Spend(disk.OS, note, witnesses)
	if isNew {
		n.Waived = witnesses
	} else if err == nil && len(witnesses) > 0 {
		n.Logger.Warn("--waive has been used at an earlier start, and is ignored; to waive again, first start once without it")
	}
	return err
}

// archiveFlag is the flag that makes an oracle, or a node of an EVM chain, keep its history.
type archiveFlag struct {
	Archive bool `help:"For an oracle: prune the record only beyond tuning.archive_mib and archive_for, if they are set. For a node of an EVM chain: prune no block or state. An oracle's lasts until you delete record-archive in its data directory. A chain's lasts until you delete chain-archive there and in the engine's geth, and NAME.archive in the configuration."`
}

func (f archiveFlag) applyTo(n *node.Node) error {
	switch {
	case !f.Archive:
		return nil
	case n.Role != config.Oracle:
		return errors.New("--archive is only for an oracle, or a node of an EVM chain")
	}
	return verdictstore.KeepForGood(disk.OS, n.DataDir)
}

// anchorsFlag is the flag that says where settlement members and sequencers keep their anchors.
type anchorsFlag struct {
	Anchors string `env:"KEELHAUL_ANCHORS" type:"path" placeholder:"DIR" help:"Where settlement members and sequencers keep their anchors, which must never be backed up or restored (default: ~/.local/state/keelhaul/anchors)."`
}

func (f anchorsFlag) anchorDir() (string, error) {
	if f.Anchors != "" {
		return f.Anchors, nil
	}
	return anchor.DefaultDir()
}

func (c *nodeCmd) Run(ctx context.Context, command *kong.Context) error {
	defer node.FlushLog()
	if err := checkNoRecoveryIsPending(filepath.Dir(c.configDir())); err != nil {
		return err
	}
	if c.Listen != "" && notAHost(c.Listen) {
		return errors.New("give --listen or KEELHAUL_LISTEN as a name or an IP address without a port")
	}
	network, err := config.Load(c.configDir())
	if err != nil {
		return err
	}
	network.ListenHost = c.Listen
	n, err := node.OpenIn(network, c.Name, c.Data, config.Role(command.Command()))
	if err != nil {
		return err
	}
	if len(c.Waive) > 0 && n.Role != config.Settlement {
		return errors.New("--waive is only for a settlement member")
	}
	if c.Archive && c.Engine != "" {
		err = store.KeepForGood(n.DataDir)
	} else {
		err = c.applyTo(n)
	}
	if err != nil {
		return err
	}
	// With this default, the logs of packages that have no logger of their own name the node too.
	slog.SetDefault(n.Logger)
	n.TuneProcess()
	n.IdentifyProcess()
	n.ConfigureRecovery()
	if n.Role == config.Settlement || n.Role == config.Sequencer {
		if n.AnchorDir, err = c.anchorDir(); err != nil {
			return err
		}
	}
	if n.Role == config.Settlement {
		if err := anchor.Claim(disk.OS, n.AnchorDir, n.Net.Genesis); err != nil {
			return err
		}
		if err := waive(n, c.Waive); err != nil {
			return err
		}
	}
	if n.Role == config.Settlement || n.Role == config.Oracle {
		if err := n.Net.LoadInheritance(); err != nil {
			return err
		}
		n.Net.ServeInheritance(n.Mux)
	}
	if c.Engine != "" {
		return chain.RunWithGeth(ctx, n, geth.Client{URL: c.Engine, JWTFile: c.JWT})
	}
	return roles[n.Role](ctx, n)
}
