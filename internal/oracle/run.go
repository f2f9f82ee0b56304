package oracle

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/node"
)

const retryAfter = 50 * time.Millisecond

// Run is an oracle node. It needs nothing but the public HTTP port of one settlement member.
func Run(ctx context.Context, n *node.Node) error {
	f, err := Open(ctx, n.Net, n.Name, n.DataDir, n.Log)
	if err != nil {
		return err
	}
	n.Status = func() (bool, map[string]any) { return f.Ready(), f.Status() }
	n.Mux.Handle("/{$}", jsonrpc.Handler(f.Methods()))
	f.Measure(n.Metrics)
	return f.Beside(ctx, n, idle{}, func(ctx context.Context) error { return f.follow(ctx, n.Net, n.Log) })
}

// Beside runs the node while work keeps the follower up to date. When either ends it ends the other, and closes
// the follower.
func (f *Follower) Beside(ctx context.Context, n *node.Node, actor node.Actor, work func(context.Context) error) error {
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		n.Fail(work(working))
	}()
	err := n.Run(ctx, actor)
	stop()
	<-stopped
	return errors.Join(err, f.Close())
}

// follow stays with one member for as long as it has news.
func (f *Follower) follow(ctx context.Context, network *config.Network, log *slog.Logger) error {
	patience := pollWait(f.genesis) + time.Second
	members := network.Names(config.Settlement)
	var warned time.Time
	for i := rand.IntN(len(members)); ctx.Err() == nil; {
		before := f.Head().Height
		greeting, err := f.Pull(ctx, overHTTP(network.Locate(members[i]).URL()), patience)
		if errors.Is(err, ErrDisk) {
			return err
		}
		if err == nil && greeting.Ready && greeting.Height <= before+MaxLag {
			f.SetReady(true)
		}
		if err == nil && greeting.Ready && greeting.Height > before {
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

// Status returns what the follower adds to /status.
func (f *Follower) Status() map[string]any {
	head, ether := f.Head(), config.InEther
	c := &head.Collateral
	return map[string]any{
		"settlementBlock": head.Height, "digest": head.Digest, "recorded": head.Recorded,
		"honored": head.Honored, "broken": head.Broken, "pending": head.Pending,
		"ether": map[string]float64{
			"escrow": ether(c.Escrow), "reserved": ether(c.Reserved), "bond": ether(c.Bond),
			"burned": ether(c.Burned), "debt": ether(c.Debt), "paid": ether(head.Paid),
		},
	}
}

// Measure registers the follower's metrics.
func (f *Follower) Measure(metrics promauto.Factory) {
	gauge := func(name, help string, value func(*Head) float64) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "keelhaul_" + name, Help: help}, func() float64 { return value(f.Head()) })
	}
	ether := config.InEther
	gauge("settlement_block", "The last settlement block that was judged.", func(h *Head) float64 { return float64(h.Height) })
	gauge("recorded_sequence", "The last promise of the log that is in the record.", func(h *Head) float64 { return float64(h.Recorded) })
	gauge("promises_pending", "Recorded promises that await a verdict.", func(h *Head) float64 { return float64(h.Pending) })
	gauge("promises_honored", "Promises honored since the genesis.", func(h *Head) float64 { return float64(h.Honored) })
	gauge("promises_broken", "Promises broken since the genesis.", func(h *Head) float64 { return float64(h.Broken) })
	gauge("escrow_ether", "The escrow, with its reserved part.", func(h *Head) float64 { return ether(h.Collateral.Escrow) })
	gauge("reserved_ether", "The escrow that backs recorded promises.", func(h *Head) float64 { return ether(h.Collateral.Reserved) })
	gauge("bond_ether", "The bond.", func(h *Head) float64 { return ether(h.Collateral.Bond) })
	gauge("burned_ether", "What has been slashed from the bond and burned.", func(h *Head) float64 { return ether(h.Collateral.Burned) })
	gauge("paid_ether", "Penalties paid at verdicts since the genesis.", func(h *Head) float64 { return ether(h.Paid) })
	gauge("debt_ether", "Penalties that could not be paid.", func(h *Head) float64 { return ether(h.Collateral.Debt) })
}
