package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/sequencer/admin"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// adminCmd groups the operator's commands for a running network. Its subcommands receive it as their parent.
type adminCmd struct {
	Config string `xor:"network" required:"" type:"path" placeholder:"DIR" help:"The configuration directory, with the operator's keys."`
	Dir    string `xor:"network" required:"" type:"path" placeholder:"D" help:"The directory of a local network, instead of --config."`

	HandOver handOverCmd `cmd:"" help:"Pass the leadership to a sequencer that is ready."`
	Pause    pauseCmd    `cmd:"" help:"Make no new promises on a chain. Promises that were already made are still delivered."`
	Resume   pauseCmd    `cmd:"" help:"Make promises on a paused chain again."`
	Replace  replaceCmd  `cmd:"" help:"Move a node to another machine."`
	Waive    waiveCmd    `cmd:"" help:"Let restarted members and sequencers go on without nodes that cannot be started."`
	Override overrideCmd `cmd:"" help:"Start the sequencers on a new log, because promises may be lost."`

	FinishUpgrade finishUpgradeCmd `cmd:"" help:"Start the rules of the release that all nodes run. No node can go back afterwards."`

	SetOperator setOperatorCmd `cmd:"" help:"Replace the operator's key, by one in a file, at a remote signer or offline."`

	AddChain    addChainCmd    `cmd:"" help:"Add a rollup to the running network, and issue its node's certificate."`
	SetChain    setChainCmd    `cmd:"" help:"Change a chain's gas limit or fee recipient."`
	RemoveChain removeChainCmd `cmd:"" help:"Close a chain, wait until its promises are judged, and remove it."`

	AddStandby    addStandbyCmd    `cmd:"" help:"Give a chain a second node, so that it goes on when either is lost."`
	RemoveStandby removeStandbyCmd `cmd:"" help:"Remove a chain's second node, and revoke its certificate."`

	AddSequencer    addReplicaCmd    `cmd:"" help:"Add a sequencer to the running network. It gets its vote once it has caught up."`
	RemoveSequencer removeReplicaCmd `cmd:"" help:"Remove a sequencer from the running network, retire its signer and revoke its certificate."`
	AddMember       addReplicaCmd    `cmd:"" help:"Add a settlement member to the running network. It gets its vote once it has caught up."`
	RemoveMember    removeReplicaCmd `cmd:"" help:"Remove a settlement member from the running network, and revoke its certificate."`

	AddGateway    addGatewayCmd    `cmd:"" help:"Add a gateway to the running network, and issue its certificate."`
	RemoveGateway removeGatewayCmd `cmd:"" help:"Remove a gateway from the running network, and revoke its certificate."`
}

func (c *adminCmd) configDir() string { return cmp.Or(c.Config, devnet.ConfigDir(c.Dir)) }

// operator returns the client for the network's sequencers.
func (c *adminCmd) operator() (*admin.Operator, error) {
	network, err := loadNetwork(c.configDir())
	if err != nil {
		return nil, err
	}
	return admin.New(network)
}

type handOverCmd struct {
	To string `placeholder:"NAME" help:"The new leader (default: the sequencer whose log is furthest along)."`
}

func (c *handOverCmd) Run(ctx context.Context, parent *adminCmd) error {
	operator, err := parent.operator()
	if err != nil {
		return err
	}
	leader, err := operator.HandOver(ctx, c.To)
	if err == nil {
		fmt.Printf("%s leads, in epoch %d.\n", leader.Name, leader.Epoch)
	}
	return err
}

type replaceCmd struct {
	Name     string `arg:"" help:"The node's name in network.toml. The node keeps its name and its keys."`
	Host     string `required:"" help:"The name or IP address of the new machine."`
	Zone     string `help:"The zone of a new host, if the network has zones."`
	HTTPPort uint16 `name:"http-port" placeholder:"P" help:"The node's port for HTTP (default: as before)."`
	PeerPort uint16 `placeholder:"P" help:"The node's port for other nodes (default: as before)."`
}

func (c *replaceCmd) Run(ctx context.Context, parent *adminCmd) error {
	if notAHost(c.Host) {
		return errors.New("give --host as a name or an IP address without a port")
	}
	node, err := config.MoveNodeToZone(parent.configDir(), c.Name, c.Host, c.Zone, c.HTTPPort, c.PeerPort)
	if err != nil {
		return err
	}
	network, err := loadNetwork(parent.configDir())
	if err != nil {
		return err
	}
	errOfChain := learnChainOf(ctx, network, node)
	fmt.Printf("Make sure that the old %s is stopped for good: two processes must never share a name.\n", c.Name)
	fmt.Printf("Copy the new %s to every host. Running nodes pick it up within a second.\n", config.TopologyFile)
	if node.Role == config.ChainRole {
		fmt.Printf("If the old disk can be read, copy %s's data directory first: only it has the older transactions.\n",
			c.Name)
	}
	if devnet.HasEngine(network.Current(), node) {
		fmt.Printf("Stop %s too, and copy its directory: only that has the older receipts and logs.\n", devnet.EngineName(c.Name))
	}
	if node.HTTPS {
		fmt.Printf("If %s has a generated certificate, its clients and the other gateways need the new %s.\n", c.Name,
			config.TrustFile)
	}
	err = printInstructions(network.Dir, []config.Node{node})
	printEngineInstructions(network.Current(), network.Nodes, []config.Node{node})
	return errors.Join(err, errOfChain)
}

type overrideCmd struct {
	AcceptLostPromises bool `help:"Confirm the override. Lost promises still bind the operator, who pays the penalty for each one that breaks."`

	Without []string `placeholder:"NAME" help:"Sequencers not to wait for if they do not answer."`
}

func (c *overrideCmd) Run(ctx context.Context, parent *adminCmd) error {
	if !c.AcceptLostPromises {
		return errors.New("an override gives up whatever only the missing disks hold; if they cannot come back, add --accept-lost-promises")
	}
	operator, err := parent.operator()
	if err != nil {
		return err
	}
	members, err := (&settlementFlags{configFlags{Config: parent.configDir()}}).connect()
	if err != nil {
		return err
	}
	leader, err := operator.Override(ctx, members.signOverride, c.Without...)
	if err == nil {
		fmt.Printf("%s leads, in epoch %d. Each chain takes promises again once every block that may have been open is final.\n", leader.Name, leader.Epoch)
	}
	return err
}
