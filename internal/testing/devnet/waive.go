package devnet

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/platform/waiver"
)

// waiverInterval is how often a starting network is asked whether it waits for a chain without a node.
const waiverInterval = time.Second

// waiveUnlistedChains lets the network start without the chains to which an interrupted add-chain has given no node,
// until ctx ends. All nodes share one network.toml, so no node of such a chain runs. It ignores failures, since
// awaitService reports a network that stays down.
func waiveUnlistedChains(ctx context.Context, network *config.Network) {
	operator, err := transport.New(network, config.OperatorName, slog.New(slog.DiscardHandler))
	if err != nil {
		return
	}
	defer operator.Close()
	for sleep(ctx, waiverInterval) {
		for _, replica := range slices.Concat(network.Names(config.Settlement), network.Names(config.Sequencer)) {
			if chains, _ := waiver.UnlistedChains(ctx, operator, replica); len(chains) > 0 {
				_, _ = waiver.Waiver{Witnesses: chains}.Send(ctx, operator, replica)
			}
		}
	}
}
