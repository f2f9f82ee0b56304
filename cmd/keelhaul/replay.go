package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// witnessTimeout is how long a node may take to answer before it counts as down. A member may need all of
// verdictstore.ProofTimeout to say that it has no such block, and reading the disks may well slow its machine down.
const witnessTimeout = 10 * time.Second

// recordFlags are the flags that say where a network's settlement record is stored.
type recordFlags struct {
	Dir  string   `required:"" type:"path" placeholder:"D" help:"The network's directory, with its configuration in D/config."`
	Data []string `type:"path" placeholder:"DIR" help:"Data directories of settlement members, if they are not D/data/NAME."`
}

// locate returns the network, and the data directories of its settlement members.
func (f *recordFlags) locate() (network *config.Network, dataDirs []string, err error) {
	network, err = config.Load(devnet.ConfigDir(f.Dir))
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
	return network, dataDirs, verdictstore.RequireNetwork(network.Genesis, dataDirs)
}

// expectRunningRecord asks the running nodes how far the record goes, because an old disk looks like that of a network
// which has stopped. It must be called before the disks are read. The result fails if they ended too early.
func expectRunningRecord(ctx context.Context, network *config.Network) func(last uint64) error {
	reached := monitor.New(network, witnessTimeout).SettlementBlock(ctx)
	return func(last uint64) error {
		if last+verdictstore.MaxLag >= reached {
			return nil
		}
		return fmt.Errorf("these disks end with block %d, but the running network has reached block %d; "+
			"for the rest, add the data directory of a member that is up to date", last, reached)
	}
}

// runningWitness returns a function that fails if a running member has another block than the given one, or has none
// of that number. Members that are down or have pruned the block say nothing, nor does another network at their addresses.
func runningWitness(ctx context.Context, network *config.Network) func(number uint64, hash common.Hash) error {
	members := network.Of(config.Settlement)
	isRunning := make([]bool, len(members))
	var questions sync.WaitGroup
	for i, member := range members {
		questions.Go(func() { isRunning[i] = monitor.New(network, witnessTimeout).IsRunning(ctx, member) })
	}
	questions.Wait()
	return func(number uint64, hash common.Hash) error {
		for i, member := range members {
			if !isRunning[i] {
				continue
			}
			var block struct{ Hash common.Hash }
			ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
			err := jsonrpc.Call(ctx, member.URL(), &block, "keelhaul_getSettlementBlock",
				hexutil.Uint64(number), map[string]string{"list": "none"})
			cancel()
			if err == nil && block.Hash != hash {
				return fmt.Errorf("block %d is not in the record of %s, which is running; see Disaster in docs/operating.md",
					number, member.Name)
			}
			if err == nil {
				break
			}
		}
		return nil
	}
}

type replayCmd struct {
	recordFlags
	Archive string  `type:"path" placeholder:"A" help:"Start from the genesis with this archive, even if the network has pruned its old blocks."`
	To      *uint64 `placeholder:"N" help:"Stop at this settlement block."`
	JSON    bool    `help:"Print the result as JSON."`
}

func (c *replayCmd) Run(ctx context.Context) error {
	network, dataDirs, err := c.locate()
	if err != nil {
		return err
	}
	checkEnd := expectRunningRecord(ctx, network)
	replay := verdictstore.Replay{Genesis: network.Genesis, DataDirs: dataDirs, Archive: c.Archive, To: math.MaxUint64}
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
	if err := checkEnd(state.Height); err != nil && c.To == nil {
		fmt.Fprintf(os.Stderr, "This is not the whole record: %v.\n", err) // A backup may well be replayed on purpose.
	}
	if err := runningWitness(ctx, network)(state.Height, state.Hash); err != nil {
		fmt.Fprintf(os.Stderr, "This is a lost history: %v.\n", err) // That too may be replayed on purpose.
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
