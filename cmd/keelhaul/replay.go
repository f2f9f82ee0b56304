package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/oracle/verdictstore"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// recordFlags are the flags that say where a network's settlement record is stored.
type recordFlags struct {
	Dir  string   `required:"" type:"path" placeholder:"D" help:"The network's directory, with its configuration in D/config."`
	Data []string `type:"path" placeholder:"DIR" help:"Data directories of settlement members, if they are not D/data/NAME."`
}

// locate returns the network's genesis, and the data directories of its settlement members.
func (f *recordFlags) locate() (g *genesis.Genesis, dataDirs []string, err error) {
	network, err := config.Load(devnet.ConfigDir(f.Dir))
	if err != nil {
		return nil, nil, err
	}
	if err := verdictstore.RequireRecords(f.Data); err != nil {
		return nil, nil, err
	}
	dataDirs = f.Data
	if len(f.Data) == 0 {
		for _, name := range network.Names(config.Settlement) {
			dataDirs = append(dataDirs, devnet.DataDir(f.Dir, name))
		}
	}
	return network.Genesis, dataDirs, verdictstore.RequireNetwork(network.Genesis, dataDirs)
}

type replayCmd struct {
	recordFlags
	Archive string  `type:"path" placeholder:"A" help:"Start from the genesis with this archive, even if the network has pruned its old blocks."`
	To      *uint64 `placeholder:"N" help:"Stop at this settlement block."`
	JSON    bool    `help:"Print the result as JSON."`
}

func (c *replayCmd) Run(ctx context.Context) error {
	g, dataDirs, err := c.locate()
	if err != nil {
		return err
	}
	replay := verdictstore.Replay{Genesis: g, DataDirs: dataDirs, Archive: c.Archive, To: math.MaxUint64}
	if c.To != nil {
		replay.To = *c.To
	}
	state, from, err := replay.Run(ctx)
	if err != nil {
		return err
	}
	if c.To != nil && state.Height < *c.To {
		return fmt.Errorf("the record ends with block %d; set --to no higher", state.Height)
	}
	if from > 0 {
		fmt.Fprintf(os.Stderr, "Older history is pruned, so this started from the checkpoint at block %d. Use --archive to start from the genesis.\n", from)
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(map[string]any{
			"settlementBlock": state.Height, "digest": state.Digest, "honored": state.Honored,
			"broken": state.Broken, "paid": state.Paid.Dec(),
		})
	}
	fmt.Printf("settlement block  %d\ndigest            %s\nhonored           %d\nbroken            %d\npaid              %s wei\n",
		state.Height, state.Digest, state.Honored, state.Broken, state.Paid.Dec())
	return nil
}
