package chain

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/registry"
	"github.com/keelhaul/keelhaul/internal/platform/witness"
)

// registryRetryDelay is the pause before a node asks again whether its chain has been added.
const registryRetryDelay = time.Second

// findOwnChain returns the index of a node's chain in n.Net.Current. If neither the genesis nor the disk has the chain,
// it waits until the record does.
func findOwnChain(ctx context.Context, n *node.Node) (int, error) {
	saved, err := store.SavedRegistry(disk.OS, n.DataDir)
	if err != nil {
		return 0, err
	}
	n.Net.LearnChains(saved)
	index := func() int { return n.Net.Current().ChainOfNode(n.Name) }
	if index() >= 0 {
		return index(), nil
	}
	defer testify(ctx, n)()
	for err := registry.Fetch(ctx, n.Net); index() < 0; err = registry.Fetch(ctx, n.Net) {
		if ctx.Err() != nil {
			return 0, fmt.Errorf("%s is no chain of the network; add it with keelhaul admin add-chain", n.Name)
		}
		n.Logger.Warn("waiting for settlement to list this chain; keelhaul admin add-chain adds it", "error", err)
		rpcclient.Sleep(ctx, registryRetryDelay)
	}
	return index(), store.SaveRegistry(disk.OS, n.DataDir, n.Net.Current())
}

// testify keeps telling the members how far a node has seen the record, until stop is called. Restarted members may wait for
// that, and list no chains meanwhile.
func testify(ctx context.Context, n *node.Node) (stop func()) {
	seen := protocol.Seen{Attestation: store.SavedAttestation(disk.OS, n.DataDir)}
	ctx, cancel := context.WithCancel(ctx)
	var teller sync.WaitGroup
	teller.Go(func() { witness.KeepTelling(ctx, n.Net, func() protocol.Seen { return seen }) })
	return func() {
		cancel()
		teller.Wait()
	}
}
