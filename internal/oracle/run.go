// Package oracle is the oracle's service: a node that follows the settlement record and answers questions about its
// verdicts. The package rules judges the promises, and the package verdictstore keeps the results.
package oracle

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/keelhaul/keelhaul/internal/oracle/verdictstore"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
)

const retryAfter = 50 * time.Millisecond

// Run is an oracle node. It needs nothing but the public HTTP port of one settlement member.
func Run(ctx context.Context, n *node.Node) error {
	f, err := verdictstore.Open(ctx, n.Net, n.Name, n.DataDir, n.Logger)
	if err != nil {
		return err
	}
	n.Status = func() (bool, map[string]any) { return f.Ready() && !f.Stale(), f.Status() }
	n.Mux.Handle("/{$}", jsonrpc.Handler(f.Methods()))
	f.RegisterMetrics(n.Metrics)
	return f.RunWithNode(ctx, n, idle{}, func(ctx context.Context) error { return follow(ctx, f, n.Net, n.Logger) })
}

// follow stays with one member for as long as it has news.
func follow(ctx context.Context, f *verdictstore.Store, network *config.Network, log *slog.Logger) error {
	patience := verdictstore.PollWait(network.Genesis) + time.Second
	members := network.Names(config.Settlement)
	var warned time.Time
	for i := rand.IntN(len(members)); ctx.Err() == nil; {
		before, askedAt := f.Head().Height, time.Now()
		greeting, err := f.Pull(ctx, verdictstore.HTTPSource(network.Locate(members[i]).URL()), patience)
		if errors.Is(err, verdictstore.ErrDisk) {
			return err
		}
		memberReady := err == nil && greeting.Ready
		caughtUp := memberReady && greeting.Height <= before+verdictstore.MaxLag
		gotNews := memberReady && greeting.Height > before
		// A member that is cut off from the others still answers. So once the oracle is ready, only news keeps it fresh.
		if caughtUp && (gotNews || !f.Ready()) {
			f.ConfirmHead(askedAt)
			f.SetReady(true)
		}
		if gotNews {
			continue
		}
		if err != nil && ctx.Err() == nil && time.Since(warned) > 10*time.Second {
			log.Warn("cannot follow a settlement member; trying the others", "member", members[i], "error", err)
			warned = time.Now()
		}
		i = (i + 1) % len(members)
		time.Sleep(retryAfter)
	}
	return nil
}

// idle is the actor of a node that has no peers.
type idle struct{}

func (idle) Receive(time.Time, string, any) {}
func (idle) Tick(time.Time)                 {}
func (idle) Flush(time.Time)                {}
