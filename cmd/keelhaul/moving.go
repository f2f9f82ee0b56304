package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/chain/moving"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// importFlags let add-chain bring the state of a running EVM chain.
type importFlags struct {
	Import           string      `and:"import" type:"existingfile" placeholder:"FILE" help:"With --evm: begin with the state in this output of geth dump."`
	StateRoot        common.Hash `and:"import" placeholder:"HASH" help:"The stateRoot of the block after which --import was dumped."`
	ClearDelegations bool        `help:"With --import: remove the code that accounts have delegated by EIP-7702."`
}

// read returns the checked state, or nil if the chain brings none.
func (f *importFlags) read(isEVM bool) (*moving.Import, error) {
	switch {
	case f.Import == "" && !f.ClearDelegations:
		return nil, nil
	case f.Import == "" || !isEVM:
		return nil, errors.New("--import needs --evm, and --clear-delegations needs --import")
	}
	file, err := os.Open(f.Import)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	dump, err := evm.ReadDump(file, f.StateRoot, func(accounts int) {
		if accounts%200_000 == 0 {
			fmt.Printf("Read %d accounts.\n", accounts)
		}
	})
	if err == nil {
		err = dump.Adapt(f.ClearDelegations)
	}
	if errors.Is(err, evm.ErrDelegated) {
		err = fmt.Errorf("%w; have its owner revoke that, or add --clear-delegations", err)
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot be imported, and nothing was changed: %w", f.Import, err)
	}
	brought := moving.NewImport(dump)
	fmt.Printf("The state matches its root. %d accounts without code hold %s of the chain's own ether.\n", brought.Senders, inEther(brought.Ether.ToBig()))
	return brought, nil
}

type leaveCmd struct {
	configFlags
	Name string `arg:"" help:"The EVM chain's name."`
	Data string `required:"" type:"existingdir" placeholder:"DIR" help:"The data directory of a stopped node of that chain, or copies/NAME of a member or a backup."`
	Out  string `required:"" type:"path" placeholder:"DIR" help:"The new directory for geth."`

	LoseChainBlocks bool `help:"Do not ask settlement whether --data has the last final block. A network that is gone needs this."`
}

// finalBlockTimeout is how long leave waits for settlement.
const finalBlockTimeout = 6 * time.Second

// finalBlock returns the last final block, which the new directory must have, or nil if it need not.
func (c *leaveCmd) finalBlock(ctx context.Context, network *config.Network, chainID uint64) (*blockstore.ID, error) {
	if c.LoseChainBlocks {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, finalBlockTimeout)
	defer cancel()
	var final struct {
		Number hexutil.Uint64
		Hash   common.Hash
	}
	members := jsonrpc.NewHedgedCaller(finalBlockTimeout/12, network.CallURLs(config.Settlement))
	if err := members.Call(ctx, &final, "keelhaul_getFinalBlock", hexutil.Uint64(chainID)); err != nil {
		return nil, fmt.Errorf("settlement does not say whether %s has the last final block: %w; try again, or if the network is gone, "+
			"take the latest directory and add --lose-chain-blocks", c.Data, err)
	}
	return &blockstore.ID{Number: promise.BlockNumber(final.Number), Hash: final.Hash}, nil
}

func (c *leaveCmd) Run(ctx context.Context) error {
	network, err := config.Load(c.configDir())
	if err != nil {
		return err
	}
	known, err := store.SavedRegistry(disk.OS, c.Data)
	if err = errors.Join(err, network.LoadChains()); err != nil {
		return err
	}
	network.LearnChains(known)
	g := network.Current()
	chain := g.ChainByName(c.Name)
	if chain < 0 || !g.Chains[chain].IsEVM() {
		return fmt.Errorf("%s is no EVM chain of the network", c.Name)
	}
	program, err := findGeth()
	if err != nil {
		return err
	}
	departure := &moving.Departure{Genesis: g, Chain: chain, From: c.Data, ImportDir: network.ImportDir(c.Name), Program: program, Out: c.Out}
	departure.Progress = func(reached, last promise.BlockNumber) { fmt.Printf("Executed block %d of %d.\n", reached, last) }
	if departure.Final, err = c.finalBlock(ctx, network, g.Chains[chain].ChainID); err != nil {
		return err
	}
	head, err := departure.Run(ctx)
	if errors.Is(err, moving.ErrBehind) {
		return fmt.Errorf("%w; stop all of the chain's nodes and take a later directory, or add --lose-chain-blocks", err)
	} else if err != nil {
		return err
	}
	fmt.Printf("%s has the state of %s after its block %d, and ends with block %d, %s. To go on alone, run:\n"+
		"  geth --dev --dev.period 2 --state.scheme hash --history.logs.disable --datadir %[1]s\n", c.Out, c.Name, head.Number-1, head.Number, head.Hash)
	return nil
}
