// Package oracle is the oracle's service: a node that follows the settlement record and answers questions about its
// verdicts. The package rules judges the promises, and the package verdictstore keeps the results.
package oracle

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/oracle/verdictstore"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

// retryDelay is the pause before the oracle asks the next member.
const retryDelay = 50 * time.Millisecond

// Run runs an oracle node. The node needs nothing but the public HTTP port of one settlement member.
func Run(ctx context.Context, n *node.Node) error {
	store, err := verdictstore.Open(ctx, n.Net, n.Name, n.DataDir, n.Logger)
	if err != nil {
		return err
	}
	n.Status = func() (bool, map[string]any) { return store.Ready() && !store.Stale(), store.Status() }
	n.Mux.Handle("/{$}", jsonrpc.Handler(store.Methods()))
	store.RegisterMetrics(n.Metrics)
	return store.RunWithNode(
		ctx,
		n,
		idleActor{},
		func(ctx context.Context) error { return follow(ctx, store, n.Net, n.Logger) },
	)
}

// follow pulls the record into the store until ctx ends or the disk fails. It stays with one member for as long as that
// member sends new blocks, and otherwise tries the next.
func follow(ctx context.Context, store *verdictstore.Store, network *config.Network, log *slog.Logger) error {
	timeout := verdictstore.PollWait(network.Genesis) + time.Second
	members := network.Names(config.Settlement)
	var warned time.Time
	for i := rand.IntN(len(members)); ctx.Err() == nil; {
		before := store.Head().Height
		askedAt := time.Now()
		var sources []verdictstore.Source
		for _, member := range slices.Concat(members[i:], members[:i]) {
			sources = append(sources, verdictstore.HTTPSource(network.Locate(member).URL()))
		}
		header, err := store.Pull(ctx, sources[0], timeout, sources[1:]...)
		if errors.Is(err, verdictstore.ErrDisk) {
			return err
		}
		memberReady := err == nil && header.Ready
		caughtUp := memberReady && header.Height <= before+verdictstore.MaxLag
		gotBlocks := memberReady && header.Height > before
		// A member that is cut off from the others still answers. So once the oracle is ready, only a new block shows
		// that its head is current.
		provesCurrent := gotBlocks || !store.Ready()
		if caughtUp && provesCurrent {
			store.ConfirmHead(askedAt)
			store.SetReady(true)
		}
		if gotBlocks {
			continue
		}
		if err != nil && ctx.Err() == nil && time.Since(warned) > 10*time.Second {
			log.Warn("cannot follow a settlement member; trying the others", "member", members[i], "error", err)
			warned = time.Now()
		}
		i = (i + 1) % len(members)
		time.Sleep(retryDelay)
	}
	return nil
}

// idleActor is the actor of a node that has no peers, and so ignores every event.
type idleActor struct{}

func (idleActor) Receive(time.Time, string, any) {}
func (idleActor) Tick(time.Time)                 {}
func (idleActor) Flush(time.Time)                {}
