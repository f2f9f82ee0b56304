package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record/archive"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// witnessTimeout is how long a node may take to answer before it counts as down. A member may need all of
// query.ProofTimeout to say that it has no such block, and reading the disks may well slow its machine down.
const witnessTimeout = 10 * time.Second

// recordFlags are the flags that say where a network's settlement record is stored.
type recordFlags struct {
	Dir  string   `required:"" type:"path" placeholder:"D" help:"The network's directory, with its configuration in D/config."`
	Data []string `type:"path" placeholder:"DIR" help:"Data directories of settlement members or oracles, if they are not the members' D/data/NAME."`
	To   *uint64  `placeholder:"N" help:"Stop at this settlement block. Without it, a running member or the anchors of all members must prove where the record ends."`
	anchorsFlag
}

// locate returns where the record is and where it ends, and a witness of the running network's blocks.
func (f *recordFlags) locate(ctx context.Context) (source archive.Source, witness archive.Witness, err error) {
	network, err := loadNetwork(devnet.ConfigDir(f.Dir))
	if err == nil {
		err = network.LoadInheritance()
	}
	if err != nil {
		return source, nil, err
	}
	for _, dir := range f.Data {
		if files, err := os.ReadDir(filepath.Join(dir, verdictstore.RecordDir)); len(files) == 0 {
			missing := fmt.Errorf("%w in %s; name a settlement member's data directory", verdictstore.ErrNoRecord, dir)
			return source, nil, errors.Join(missing, err)
		}
	}
	source = archive.Source{Genesis: network.Genesis, DataDirs: f.Data, To: f.To}
	if len(f.Data) == 0 {
		for _, name := range network.Names(config.Settlement) {
			source.DataDirs = append(source.DataDirs, devnet.DataDir(f.Dir, name))
		}
	}
	running := findRunningMembers(ctx, network)
	if source.End = running.block(ctx, "latest"); source.End == nil {
		source.End = f.anchoredEnd(network)
	}
	return source, func(number uint64, hash common.Hash) error {
		if block := running.block(ctx, hexutil.Uint64(number)); block != nil && block.Hash != hash {
			return fmt.Errorf("block %d is not in the record of the running network: %w", number, verdictstore.ErrFork)
		}
		return nil
	}, nil
}

// anchoredEnd returns the last block that any member has published, or nil unless all their present anchors are at hand.
func (f *recordFlags) anchoredEnd(network *config.Network) *archive.End {
	dir, err := f.anchorDir()
	if err != nil {
		return nil
	}
	var end anchor.Point
	stamps := map[string][]anchor.Stamp{}
	for _, name := range network.Names(config.Settlement) {
		point, stamp, err := anchor.ReadStamped(disk.OS, anchor.Path(dir, network.Genesis.Hash(), name))
		if err != nil {
			return nil
		}
		if point.Height > end.Height {
			end = point
		}
		stamps[name] = []anchor.Stamp{stamp}
	}
	if len(anchor.Present(network, stamps)) < len(stamps) {
		return nil
	}
	return new(archive.End(end))
}

// runningMembers are the settlement members that answer. Another network at their addresses does not count.
type runningMembers []config.Node

func findRunningMembers(ctx context.Context, network *config.Network) (running runningMembers) {
	var mu sync.Mutex
	var questions sync.WaitGroup
	for _, member := range network.Of(config.Settlement) {
		questions.Go(func() {
			if monitor.New(network, witnessTimeout).IsRunning(ctx, member) {
				mu.Lock()
				defer mu.Unlock()
				running = append(running, member)
			}
		})
	}
	questions.Wait()
	return running
}

// block returns the block with a number, or the "latest", as the first member gives it that can. A member first proves
// that it has every block that any node has. The result is zero if there is no such block, and nil if no member knows.
func (members runningMembers) block(ctx context.Context, tag any) *archive.End {
	for _, member := range members {
		var block struct {
			Number hexutil.Uint64
			Hash   common.Hash
		}
		ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
		err := jsonrpc.Call(ctx, member.URL(), &block, "keelhaul_getSettlementBlock", tag, map[string]string{"list": "none"})
		cancel()
		if err == nil {
			return &archive.End{Height: uint64(block.Number), Hash: block.Hash}
		}
	}
	return nil
}

type replayCmd struct {
	recordFlags
	Archive string `type:"path" placeholder:"A" help:"Start from the genesis with this archive, even if the network has pruned its old blocks."`
	JSON    bool   `help:"Print the result as JSON."`
}

func (c *replayCmd) Run(ctx context.Context) error {
	source, witness, err := c.locate(ctx)
	if err != nil {
		return err
	}
	state, from, err := source.Replay(ctx, c.Archive)
	if err != nil {
		return err
	}
	if err := witness(state.Height, state.Hash); err != nil {
		return err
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
