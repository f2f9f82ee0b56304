package gateway

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
)

// Run runs a gateway until ctx ends and the gateway has drained. It serves Keelhaul's own methods at the root path, and
// Ethereum's methods for each chain at /chain/NAME.
func Run(ctx context.Context, n *node.Node) (err error) {
	g := newGateway(n)
	ctx = g.contextUntilDrained(ctx)
	root := g.server()
	root.Poller, err = poll.Start(ctx, pipeline.PollRoundSpacing, g.pipeline.RunPollRound)
	if err != nil {
		return err
	}
	knowsRules := func() bool { return g.leaderSigner.Load() != nil && !n.MayLackChains() }
	n.Mux.Handle("/{$}", holdUntilReady(knowsRules, g.tellingLeaderTiming(g.stalls.closingAfterOldRequests(root))))
	chains := holdUntilReady(knowsRules, &chainRouter{gateway: g, root: root})
	n.Mux.Handle("/chain/{chain}", chains)
	n.Mux.Handle("/chain/{chain}/{$}", chains)
	early := holdUntilReady(knowsRules, &chainRouter{gateway: g, root: root, isEarly: true})
	n.Mux.Handle("/chain/{chain}/early", early)
	n.Mux.Handle("/chain/{chain}/early/{$}", early)
	g.serveDownloads(n.Mux)
	defer g.wallets.Start(ctx, n.DataDir, n.Logger)()
	defer g.startClaiming(ctx)()
	ports := nodecall.StartProbing(ctx, n.Net, n.Name, config.ChainRole, config.Settlement, config.Oracle)
	n.Status = func() (bool, map[string]any) {
		leader, epoch := g.Leader()
		return leader != "" && !n.MayLackChains(), map[string]any{
			"following": leader, "epoch": epoch, "backlog": g.Backlog(), "unreachable": ports.Unreachable(),
			"registryVersion": n.Net.Current().RegistryVersion,
		}
	}
	return n.Run(ctx, g)
}
