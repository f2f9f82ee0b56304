package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/oracle"
	"github.com/keelhaul/keelhaul/internal/outsider"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// followCmd groups the commands that need nothing but a gateway's URL.
type followCmd struct {
	URL string `env:"KEELHAUL_URL" default:"http://127.0.0.1:8545" help:"The URL of a gateway."`

	Record followRecordCmd `cmd:"" help:"Run an oracle of your own, which judges every promise in the record."`
	Chain  followChainCmd  `cmd:"" help:"Execute a chain's final blocks, and check the state against the record."`
}

type followRecordCmd struct {
	Data   string `required:"" type:"path" placeholder:"DIR" help:"The directory in which the oracle keeps the record. It is created if it is missing."`
	Listen string `default:"127.0.0.1:8645" placeholder:"HOST:PORT" help:"Where the oracle answers JSON-RPC and /status (default: ${default})."`
	archiveFlag
}

func (c *followRecordCmd) Run(ctx context.Context, parent *followCmd) error {
	defer node.FlushLog()
	if _, _, err := net.SplitHostPort(c.Listen); err != nil {
		return errors.New("give --listen as HOST:PORT")
	}
	gateway, err := outsider.At(parent.URL)
	if err != nil {
		return err
	}
	network, err := gateway.OracleNetwork(ctx, c.Data, c.Listen)
	if err != nil {
		return err
	}
	n, err := node.OpenIn(network, outsider.OracleName, c.Data, config.Oracle)
	if err != nil {
		return err
	}
	if err := c.applyTo(n); err != nil {
		return err
	}
	slog.SetDefault(n.Logger)
	fmt.Printf("Following the network whose receipts have the salt %s. The oracle answers at %s.\n", network.Genesis.Hash(), n.URL())
	watching, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		if err := gateway.AwaitReplacement(watching, network.Genesis); err != nil {
			n.Fail(fmt.Errorf("%w; to follow it, give a new --data", err))
		}
	}()
	return oracle.Run(ctx, n)
}

// onceTimeout is how long follow chain --once tries without getting a block.
const onceTimeout = time.Minute

type followChainCmd struct {
	Name    string           `arg:"" help:"The chain's name."`
	Oracle  string           `placeholder:"URL" help:"The oracle that says which block is final, such as that of keelhaul follow record (default: the gateway's)."`
	Account []checkedAddress `placeholder:"ADDRESS" help:"Also show this account."`
	Once    bool             `help:"Stop at the block that is final now."`
}

func (c *followChainCmd) Run(ctx context.Context, parent *followCmd) error {
	gateway, err := outsider.At(parent.URL)
	if err != nil {
		return err
	}
	if _, err := outsider.At(cmp.Or(c.Oracle, parent.URL)); err != nil {
		return errors.New("give --oracle as http://host:port")
	}
	follower, err := gateway.Follow(ctx, c.Name, cmp.Or(c.Oracle, parent.URL))
	if err != nil {
		return err
	}
	trying, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() { giveUp(gateway.AwaitReplacement(trying, follower.Rules())) }()
	var warnedAt, stuckSince time.Time
	var stuckAt common.Hash
	follower.OnDelay = func(err error) {
		if _, head := follower.Head(); head != stuckAt {
			stuckAt, stuckSince = head, time.Now()
		}
		if c.Once && time.Since(stuckSince) > onceTimeout {
			giveUp(err)
		} else if time.Since(warnedAt) > 10*time.Second {
			fmt.Fprintln(os.Stderr, "Trying again:", err)
			warnedAt = time.Now()
		}
	}
	for {
		if err := follower.Advance(trying); err != nil {
			if ctx.Err() != nil && !c.Once {
				return nil
			}
			return cmp.Or(context.Cause(trying), err)
		}
		if c.show(follower); c.Once {
			return nil
		}
	}
}

func (c *followChainCmd) show(follower *outsider.Follower) {
	header, hash := follower.Head()
	fmt.Printf("Block %d, %s, is final. %d transactions gave its state, %s.\n", header.Number, hash, follower.Txs, header.StateDigest)
	for _, address := range c.Account {
		account := follower.Account(common.Address(address))
		if account.BroughtCode {
			fmt.Printf("  %s is a contract that the chain has brought, and the blocks do not say how much ether it has.\n", common.Address(address))
			continue
		}
		if follower.MayBeContract(common.Address(address)) {
			fmt.Printf("  %s has at most %s wei. It has sent no transaction, and the blocks do not say what a contract spends.\n",
				common.Address(address), account.Balance.Dec())
			continue
		}
		fmt.Printf("  %s has %s wei, and the nonce %d.\n", common.Address(address), account.Balance.Dec(), account.Nonce)
	}
}
