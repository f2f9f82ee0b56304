package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/ops/replicas"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// openGroup returns the replicas that the selected command is about: the sequencers, or settlement's members.
func (c *adminCmd) openGroup(command *kong.Context) (config.Role, *replicas.Group, error) {
	role := config.Settlement
	if strings.HasSuffix(command.Selected().Name, string(config.Sequencer)) {
		role = config.Sequencer
	}
	if c.Dir != "" {
		if _, err := devnet.LoadRunning(c.Dir); err != nil {
			return role, nil, err
		}
	}
	group, err := replicas.Open(c.configDir(), role)
	return role, group, err
}

// addReplicaCmd implements add-sequencer and add-member.
type addReplicaCmd struct {
	Host     string `help:"The name or IP address of the node's machine. It is required with --config."`
	Zone     string `help:"The host's zone, if the network has zones and the host is new."`
	Name     string `help:"The node's name, which no node may ever have had (default: the next number)."`
	HTTPPort uint16 `name:"http-port" placeholder:"P" help:"The node's port for HTTP (default: the first that is free on that host)."`
	PeerPort uint16 `placeholder:"P" help:"The node's port for other nodes (default: the first that is free on that host)."`
}

func (c *addReplicaCmd) Run(ctx context.Context, parent *adminCmd, command *kong.Context) error {
	wanted := config.NewNode{Name: c.Name, Host: c.Host, Zone: c.Zone, HTTPPort: int(c.HTTPPort), PeerPort: int(c.PeerPort)}
	if parent.Dir != "" {
		wanted.Host = cmp.Or(c.Host, devnet.Loopback)
		if wanted.Host != "localhost" && !net.ParseIP(wanted.Host).IsLoopback() {
			return errors.New("a local network runs its nodes on this machine; leave out --host, or use --config")
		}
	}
	if wanted.Host != "" && notAHost(wanted.Host) {
		return errors.New("give --host as a name or an IP address without a port")
	}
	_, group, err := parent.openGroup(command)
	if err != nil {
		return err
	}
	defer group.Close()
	node, err := group.Enlist(ctx, wanted)
	if err != nil {
		return err
	}
	if parent.Dir == "" && !group.IsRunning(ctx, node) {
		fmt.Printf("%s has its entry and its keys, and no vote yet.\n", node.Name)
		fmt.Printf("Ship the new %s and ca.crt to every host, start %s, and repeat this command.\n", config.TopologyFile, node.Name)
		return printInstructions(parent.configDir(), []config.Node{node})
	}
	list, err := join(ctx, parent, group, node)
	if err != nil {
		return fmt.Errorf("%w\n%s has not finished joining; repeat this command, or remove that node", err, node.Name)
	}
	fmt.Printf("Added %s. %s\n", node.Name, describeVoters(list))
	return nil
}

// join takes a replica that network.toml has through the other steps.
func join(ctx context.Context, parent *adminCmd, group *replicas.Group, node config.Node) (*protocol.ReplicaList, error) {
	if parent.Dir != "" {
		if _, err := devnet.StartNodeAt(ctx, parent.Dir, node.Name); err != nil {
			return nil, err
		}
	}
	if node.Role == config.Sequencer {
		if err := addSigner(ctx, parent.configDir(), node.Name); err != nil {
			return nil, err
		}
	}
	fmt.Printf("Waiting for %s to catch up.\n", node.Name)
	return group.Join(ctx, node)
}

// removeReplicaCmd implements remove-sequencer and remove-member.
type removeReplicaCmd struct {
	Name string `arg:"" help:"The node's name. No other node can ever use this name."`
}

func (c *removeReplicaCmd) Run(ctx context.Context, parent *adminCmd, command *kong.Context) error {
	role, group, err := parent.openGroup(command)
	if err != nil {
		return err
	}
	defer group.Close()
	s, err := (&settlementFlags{configFlags{Config: parent.configDir()}}).connect()
	if err != nil {
		return err
	}
	var keys signingKeys
	if role == config.Sequencer {
		keys = s.findSigningKeys(ctx, c.Name)
	}
	list, err := group.Leave(ctx, c.Name)
	if err != nil {
		return err
	}
	if err := c.dismiss(ctx, parent, s, keys.leaving); err != nil {
		return fmt.Errorf("%w\n%s has lost its vote, but not its keys; repeat this command", err, c.Name)
	}
	fmt.Printf("Removed %s. %s\n", c.Name, describeVoters(list))
	if parent.Dir == "" {
		fmt.Printf("Stop it for good, and ship the new %s to every host, which revokes its certificate.\n", config.TopologyFile)
	}
	if role == config.Sequencer {
		return s.checkNoOtherSigner(ctx, keys.staying)
	}
	return nil
}

// dismiss stops a replica that has left its log's list, and takes the power from its keys.
func (c *removeReplicaCmd) dismiss(ctx context.Context, parent *adminCmd, s *settlementClient, signers []common.Address) error {
	network := s.Network
	if parent.Dir != "" && !network.IsRemoved(c.Name) {
		if err := devnet.StopNodeAt(ctx, parent.Dir, c.Name); err != nil {
			return err
		}
	}
	for _, signer := range signers {
		if err := s.changeSigner(ctx, signer, record.RetireSigner); err != nil {
			return err
		}
	}
	if network.IsRemoved(c.Name) {
		return nil
	}
	if _, isListed := network.Node(c.Name); !isListed {
		return config.RevokeName(network.Dir, c.Name)
	}
	return config.RemoveNode(network.Dir, c.Name)
}

func describeVoters(list *protocol.ReplicaList) string {
	return fmt.Sprintf("The voters are %s, of which %d may fail.", strings.Join(list.Voters, ", "), len(list.Voters)-list.Majority())
}
