package chain

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/registry"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

const (
	// registryFile holds, for a chain that is not in the genesis, a list of chains that has it. So the node can restart
	// while settlement is down.
	registryFile = "registry"
	// registryRetryDelay is the pause before a node asks again whether its chain has been added.
	registryRetryDelay = time.Second
)

// findOwnChain returns the index of a node's chain in n.Net.Current. If neither the genesis nor the disk has the chain,
// it waits until the record does.
func findOwnChain(ctx context.Context, n *node.Node) (int, error) {
	saved, err := SavedRegistry(disk.OS, n.DataDir)
	if err != nil {
		return 0, err
	}
	n.Net.LearnChains(saved)
	index := func() int { return n.Net.Current().ChainOfNode(n.Name) }
	if index() >= 0 {
		return index(), nil
	}
	stopTestifying, err := testify(ctx, n)
	if err != nil {
		return 0, err
	}
	defer stopTestifying()
	for err := registry.Fetch(ctx, n.Net); index() < 0; err = registry.Fetch(ctx, n.Net) {
		if ctx.Err() != nil {
			return 0, fmt.Errorf("%s is no chain of the network; add it with keelhaul admin add-chain", n.Name)
		}
		n.Logger.Warn("waiting for settlement to list this chain; keelhaul admin add-chain adds it", "error", err)
		rpcclient.Sleep(ctx, registryRetryDelay)
	}
	return index(), disk.WriteFile(filepath.Join(n.DataDir, registryFile), registryWriter(n.Net.Current()))
}

// testify keeps telling the members how far a node has seen the record, until stop is called. Restarted members wait for
// that, and list no chains meanwhile.
func testify(ctx context.Context, n *node.Node) (stop func(), err error) {
	link, err := transport.New(n.Net, n.Name, n.Logger)
	if err != nil {
		return nil, err
	}
	report := &protocol.WantSettlementStatus{Attestation: loadProof[protocol.Attestation](n.DataDir, "attestation").newest.Load()}
	ctx, cancel := context.WithCancel(ctx)
	var teller sync.WaitGroup
	teller.Go(func() {
		defer link.Close()
		for ; ctx.Err() == nil; rpcclient.Sleep(ctx, registryRetryDelay) {
			for _, member := range n.Net.Names(config.Settlement) {
				link.Send(member, report)
			}
		}
	})
	return func() {
		cancel()
		teller.Wait()
	}, nil
}

func registryWriter(g *genesis.Genesis) func(io.Writer) error {
	return func(w io.Writer) error { return json.NewEncoder(w).Encode(g.Registry()) }
}

// SavedRegistry returns the list of chains in a chain's data directory. It is empty if it is missing or damaged.
func SavedRegistry(fsys disk.FS, dir string) (*genesis.Registry, error) {
	saved := new(genesis.Registry)
	err := disk.ReadFileOn(fsys, filepath.Join(dir, registryFile), func(in *bufio.Reader) error {
		return json.NewDecoder(in).Decode(saved)
	})
	if copies.IsLost(err) {
		return new(genesis.Registry), nil
	}
	return saved, err
}

// Ended returns the remains of a chain that has left with that block, of which nothing is needed or written.
func (s Salvage) Ended(last protocol.Header) *Remains {
	state := stateAt(s.Genesis, s.Chain, last, NewState(s.Genesis, s.Chain).accounts, 0)
	return &Remains{Salvage: s, state: state, proven: last.Number}
}

// Receive gives the chain a message, and before it the list of chains that the message may rest on.
func (p *process) Receive(now time.Time, from string, message any) {
	p.state.latestRules = p.network.Current()
	p.Chain.Receive(now, from, message)
}
