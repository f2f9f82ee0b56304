package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/chain/moving"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

type leaveCmd struct {
	configFlags
	Name string `arg:"" help:"The EVM chain's name."`
	Data string `required:"" type:"existingdir" placeholder:"DIR" help:"The data directory of a stopped node of that chain, or copies/NAME of a member or a backup."`
	Out  string `required:"" type:"path" placeholder:"DIR" help:"The new directory for geth."`

	LoseChainBlocks bool `help:"Go on even if settlement does not say that --data has the last final block. A network that is gone needs this."`
}

const (
	// finalBlockTimeout is how long leave waits for an answer of settlement.
	finalBlockTimeout = 6 * time.Second
	// restBlocks is within how many settlement blocks all becomes final that a chain's nodes have sent before they stopped.
	restBlocks = 3
)

// A leavingChain tells where the record ends a chain.
type leavingChain struct {
	network *config.Network
	*genesis.Chain
}

// final returns the chain's last final block, and the settlement block that says so.
func (c leavingChain) final(ctx context.Context) (id blockstore.ID, height uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, finalBlockTimeout)
	defer cancel()
	var final struct {
		Number, SettlementBlock hexutil.Uint64
		Hash                    common.Hash
	}
	members := jsonrpc.NewHedgedCaller(finalBlockTimeout/12, c.network.CallURLs(config.Settlement))
	if err := members.Call(ctx, &final, "keelhaul_getFinalBlock", hexutil.Uint64(c.ChainID)); err != nil {
		return id, 0, fmt.Errorf("settlement does not say which block of %s is final: %w; try again, or if the network is gone, "+
			"take the latest directory and add --lose-chain-blocks", c.Name, err)
	}
	return blockstore.ID{Number: promise.BlockNumber(final.Number), Hash: final.Hash}, uint64(final.SettlementBlock), nil
}

// lastFinal is final, once no block of a stopped chain is on its way to the record.
func (c leavingChain) lastFinal(ctx context.Context) (blockstore.ID, error) {
	id, since, err := c.final(ctx)
	if err != nil || c.HasLeft() || c.checkStopped(ctx) != nil {
		return id, err
	}
	blockTime := time.Duration(c.network.Genesis.SettlementBlockMs) * time.Millisecond
	deadline := time.Now().Add(finalBlockTimeout + 4*restBlocks*blockTime)
	for height := since; height < since+restBlocks && err == nil; {
		if time.Now().After(deadline) {
			return id, fmt.Errorf("the last final block of %s is not certain yet, since settlement makes no blocks or the chain still does; "+
				"see keelhaul status, and try again", c.Name)
		}
		rpcclient.Sleep(ctx, blockTime/2)
		before := id
		if id, height, err = c.final(ctx); id != before {
			since = height
		}
	}
	return id, err
}

// checkStopped fails if a node may run that could make a further block final. Only a refused connection shows that it does not,
// since a node that hangs, or is cut off, may go on later.
func (c leavingChain) checkStopped(ctx context.Context) error {
	for _, node := range c.network.Of(config.ChainRole) {
		if node.ChainName() != c.Name || c.HasLeft() {
			continue
		}
		conn, err := (&net.Dialer{Timeout: finalBlockTimeout}).DialContext(ctx, "tcp", node.HTTP)
		if err == nil {
			return errors.Join(fmt.Errorf("%s still runs: %w", node.Name, moving.ErrBehind), conn.Close())
		}
		if !errors.Is(err, syscall.ECONNREFUSED) {
			return fmt.Errorf("%s may still run (%v), and then %w", node.Name, err, moving.ErrBehind)
		}
	}
	return nil
}

// checkEndsWith fails unless the record ends the chain with a block, and no node could change that.
func (c leavingChain) checkEndsWith(ctx context.Context, last blockstore.ID) error {
	if err := c.checkStopped(ctx); err != nil {
		return err
	}
	final, _, err := c.final(ctx)
	if err == nil && final != last {
		err = fmt.Errorf("block %d has become final meanwhile: %w", final.Number, moving.ErrBehind)
	}
	return err
}

func (c *leaveCmd) Run(ctx context.Context) error {
	network, err := c.load()
	if err != nil {
		return err
	}
	known, err := store.SavedRegistry(disk.OS, c.Data)
	if err = errors.Join(err, network.LoadChains()); err != nil {
		return err
	}
	network.LearnChains(known)
	g := network.Current()
	index := g.ChainByName(c.Name)
	if index < 0 || !g.Chains[index].IsEVM() {
		return fmt.Errorf("%s is no EVM chain of the network", c.Name)
	}
	program, err := findGeth()
	if err != nil {
		return err
	}
	departure := &moving.Departure{
		Genesis: g, Chain: index, From: c.Data, ImportDir: network.ImportDir(c.Name), Program: program, Out: c.Out, MayLoseBlocks: c.LoseChainBlocks,
	}
	departure.Progress = func(reached, last promise.BlockNumber) { fmt.Printf("Executed block %d of %d.\n", reached, last) }
	chain := leavingChain{network, &g.Chains[index]}
	final, err := chain.lastFinal(ctx)
	if err == nil {
		departure.Final = &final
	} else if !c.LoseChainBlocks {
		return err
	}
	if !c.LoseChainBlocks {
		departure.Confirm = func(ctx context.Context) error { return chain.checkEndsWith(ctx, final) }
	}
	left, err := departure.Run(ctx)
	if errors.Is(err, moving.ErrBehind) {
		return fmt.Errorf("%w; stop all of the chain's nodes and take a later directory, or add --lose-chain-blocks", err)
	} else if err != nil {
		return err
	}
	fmt.Printf("%s has the state of %s after its block %d, and ends with block %d, %s. To go on alone, run:\n"+
		"  geth --dev --dev.period 2 --state.scheme hash --history.logs.disable --history.transactions 0 --datadir %[1]s\n", c.Out, c.Name, left.Last, left.Head.Number, left.Head.Hash)
	fmt.Printf("Its fees go to %s, whose key is in the directory keystore there, without a password.\n", left.FeeRecipient)
	if left.First > 1 {
		fmt.Printf("It has blocks, receipts and logs only from block %d on. An archive node's directory may give earlier ones, as may any "+
			"node's that has its engine's beside it.\n", left.First)
	}
	for _, doubt := range left.Doubts {
		fmt.Printf("The ledger may not know that %s, since that block may not be final.\n", doubt)
	}
	return nil
}
