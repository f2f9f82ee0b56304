package copies

import (
	"bufio"
	"context"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
)

// Dir returns where the node with that data directory keeps its copy of a chain.
func Dir(dataDir, chain string) string { return filepath.Join(dataDir, "copies", chain) }

// operatorTransfer returns the name under which the operator, or another keeper, gets one of a chain's transfers.
func operatorTransfer(name, chain string) string { return name + "/" + chain }

// AsChain lets the operator or a keeper, whose Fetch it is given, ask the keepers for what that chain may ask.
func AsChain(fetch Fetch, chain string) Fetch {
	return func(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error {
		return fetch(ctx, from, operatorTransfer(name, chain), argument, read)
	}
}

// A host runs a node's keepers, one for each chain that has not left.
type host struct {
	node     *node.Node
	loadTurn chan struct{}
	record   Record
	pages    *pagestore.Store
	workers  sync.WaitGroup
	// keepers holds each running *Keeper, by its chain's name.
	keepers sync.Map
	// stops holds the function that stops each of them, and waits for its end. Only update uses it.
	stops map[string]func()
}

// keeperTransfers lists what a keeper serves, by the name of the transfer.
var keeperTransfers = map[string]func(*Keeper, []byte, io.Writer) error{
	protocol.OldBlocks:       (*Keeper).ServeOldBlocks,
	protocol.BlockRemains:    (*Keeper).ServeRemains,
	protocol.PrunedTables:    (*Keeper).ServeIndex,
	protocol.PrunedBefore:    (*Keeper).ServeFloor,
	protocol.OldestCopied:    (*Keeper).ServeOldest,
	protocol.CopiedBefore:    (*Keeper).ServeLastBefore,
	protocol.ChainCheckpoint: (*Keeper).ServeCheckpoint,
	protocol.EngineState:     (*Keeper).ServeState,
}

// A Record returns the last final block of each chain, or nil while its node has not caught up. Any goroutine may call it.
type Record func() []protocol.ChainFinality

// An Inventory is Keeper.Describe for every chain that the record has, and that has not left.
type Inventory func() (copies []api.Copy, hasCaughtUp bool)

// Host makes a node of any role a keeper of the network's chains, as they come and go, until stop is called. The copy
// of a chain that has left is erased. A failure of the disk stops the node. Call Host before the node runs.
// pages and loadTurn are those of Config.
func Host(n *node.Node, record Record, pages *pagestore.Store, loadTurn chan struct{}) (inventory Inventory, hear Listener, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	h := &host{node: n, record: record, pages: pages, loadTurn: loadTurn, stops: map[string]func(){}}
	for name, serve := range keeperTransfers {
		n.Transport.Offer(name, func(asker config.Node, argument []byte, w io.Writer) error {
			if k, isKept := h.keepers.Load(asker.ChainName()); isKept {
				return serve(k.(*Keeper), argument, w)
			}
			return transport.ErrForbidden
		})
	}
	changed := n.Net.ChainsChanged()
	h.update(ctx)
	h.workers.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-changed:
				changed = n.Net.ChainsChanged()
				h.update(ctx)
			}
		}
	})
	return h.inventory, h.hear, func() {
		cancel()
		h.workers.Wait()
	}
}

func (h *host) inventory() (copies []api.Copy, hasCaughtUp bool) {
	recorded, chains := h.record(), h.node.Net.Current().Chains
	copies, hasCaughtUp = []api.Copy{}, len(chains) >= len(recorded)
	for _, chain := range chains {
		if chain.HasLeft() {
			continue
		}
		described, isCurrent := api.Copy{Chain: chain.Name}, false
		if k, isKept := h.keepers.Load(chain.Name); isKept {
			described, isCurrent = k.(*Keeper).Describe()
		}
		copies, hasCaughtUp = append(copies, described), hasCaughtUp && isCurrent
	}
	return copies, hasCaughtUp
}

// finalOf returns Config.Final for the chain with that index.
func (h *host) finalOf(chain int) func() (blockstore.ID, bool) {
	return func() (blockstore.ID, bool) {
		recorded := h.record()
		if chain >= len(recorded) {
			return blockstore.ID{}, false
		}
		return blockstore.ID{Number: recorded[chain].Final, Hash: recorded[chain].FinalHash}, true
	}
}

func (h *host) peers() []string {
	members := (&config.Topology{Nodes: h.node.Net.CurrentNodes()}).Names(config.Settlement)
	return slices.DeleteFunc(members, func(name string) bool { return name == h.node.Name })
}

// A Listener must be told whenever a node asks for the settlement status, with the progress that it reports, or nil.
type Listener func(now time.Time, node string, progress *protocol.NodeProgress)

func (h *host) hear(now time.Time, node string, progress *protocol.NodeProgress) {
	if k, isKept := h.keepers.Load(genesis.ChainNameOfNode(node)); isKept {
		k.(*Keeper).hear(now, node, progress)
	}
}

// update starts and stops keepers to match the list of chains.
func (h *host) update(ctx context.Context) {
	g := h.node.Net.Current()
	for _, c := range g.Chains {
		switch {
		case c.HasLeft():
			h.retire(c.Name, c.IsEVM() || !g.HasFreeEther())
		case h.stops[c.Name] == nil:
			h.start(ctx, g, c.Name)
		}
	}
}

// retire stops copying a chain that has left, also if that happened while this node was down. The copy is kept if it may be
// the last proof of contracts, or of whose ether the chain did not return.
func (h *host) retire(chain string, keepsCopy bool) {
	if stop := h.stops[chain]; stop != nil {
		stop()
	}
	if keepsCopy {
		return
	}
	if err := disk.RemoveTree(disk.OS, Dir(h.node.DataDir, chain)); err != nil {
		h.node.Logger.Warn("cannot erase the copy of a chain that has left", "chain", chain, "error", err)
	}
}

func (h *host) start(ctx context.Context, g *genesis.Genesis, chain string) {
	n := h.node
	k := NewKeeper(Config{
		Genesis: g, Tuning: &n.Net.Tuning, Chain: chain, Dir: Dir(n.DataDir, chain),
		Fetch: n.Transport.Fetch, Net: n.Transport, Logger: n.Logger, LoadTurn: h.loadTurn,
		Final: h.finalOf(g.ChainByName(chain)), Pages: h.pages, Name: n.Name, Peers: h.peers,
	})
	n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name:        "keelhaul_copy_whole_block",
		Help:        "The last final block at which this node's copy had all that the chain retains.",
		ConstLabels: prometheus.Labels{"chain": chain},
	}, func() float64 {
		described, _ := k.Describe()
		return float64(described.Through)
	})
	for name, serve := range keeperTransfers {
		n.Transport.Offer(operatorTransfer(name, chain), func(asker config.Node, argument []byte, w io.Writer) error {
			mayAsk := asker.Name == config.OperatorName || asker.Role == config.Settlement
			if _, isKept := h.keepers.Load(chain); !isKept || !mayAsk {
				return transport.ErrForbidden
			}
			return serve(k, argument, w)
		})
	}
	ctx, cancel := context.WithCancel(ctx)
	h.keepers.Store(chain, k)
	ended := make(chan struct{})
	h.stops[chain] = func() {
		h.keepers.Delete(chain)
		cancel()
		<-ended
	}
	h.workers.Go(func() {
		defer close(ended)
		if err := k.Run(ctx); err != nil {
			n.Fail(err)
		}
	})
}
