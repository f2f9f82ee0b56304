package copies

import (
	"bufio"
	"context"
	"io"
	"path/filepath"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
)

// Dir returns where the node with that data directory keeps its copy of a chain.
func Dir(dataDir, chain string) string { return filepath.Join(dataDir, "copies", chain) }

// operatorTransfer returns the name under which the operator gets one of a chain's transfers.
func operatorTransfer(name, chain string) string { return name + "/" + chain }

// AsChain lets the operator, whose Fetch it is given, ask the keepers for what that chain may ask.
func AsChain(fetch Fetch, chain string) Fetch {
	return func(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error {
		return fetch(ctx, from, operatorTransfer(name, chain), argument, read)
	}
}

// Host makes a node of any role a keeper of the chains with those names, until stop is called. A failure of the disk
// stops the node. Call Host before the node runs. ready is Keeper.Ready for all the chains.
func Host(n *node.Node, chains []string) (ready func() bool, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	keepers := map[string]*Keeper{}
	for _, chain := range chains {
		k := NewKeeper(Config{
			Genesis: n.Net.Genesis, Tuning: &n.Net.Tuning, Chain: chain, Dir: Dir(n.DataDir, chain),
			Fetch: n.Transport.Fetch, Net: n.Transport, Logger: n.Logger,
		})
		keepers[chain] = k
		n.Metrics.NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "keelhaul_copy_whole_block",
			Help:        "The last final block at which this node's copy had all that the chain retains.",
			ConstLabels: prometheus.Labels{"chain": chain},
		}, func() float64 { return float64(k.Whole()) })
		workers.Go(func() {
			if err := k.Run(ctx); err != nil {
				n.Fail(err)
			}
		})
	}
	for name, serve := range map[string]func(*Keeper, []byte, io.Writer) error{
		protocol.OldBlocks:       (*Keeper).ServeOldBlocks,
		protocol.ChainCheckpoint: (*Keeper).ServeCheckpoint,
	} {
		n.Transport.Offer(name, func(asker config.Node, argument []byte, w io.Writer) error {
			if k := keepers[asker.Name]; k != nil {
				return serve(k, argument, w)
			}
			return transport.ErrForbidden
		})
		for chain, k := range keepers {
			n.Transport.Offer(operatorTransfer(name, chain), func(asker config.Node, argument []byte, w io.Writer) error {
				if asker.Name != config.OperatorName {
					return transport.ErrForbidden
				}
				return serve(k, argument, w)
			})
		}
	}
	ready = func() bool {
		for _, k := range keepers {
			if !k.Ready() {
				return false
			}
		}
		return true
	}
	return ready, func() {
		cancel()
		workers.Wait()
	}
}
