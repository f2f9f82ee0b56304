package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/registry"
	"github.com/keelhaul/keelhaul/internal/record"
)

type finishUpgradeCmd struct{}

func (*finishUpgradeCmd) Run(ctx context.Context, parent *adminCmd) error {
	const release = genesis.LatestRelease
	flags := settlementFlags{configFlags{Config: parent.configDir()}}
	s, err := flags.connect()
	if err != nil {
		return err
	}
	nodes := monitor.New(s.Network, 2*time.Second)
	overview := nodes.Poll(ctx)
	// A network that skipped a release, by a stop of all nodes, starts each in turn.
	for next := max(overview.Release, genesis.Release1) + 1; next <= release; next++ {
		if err := overview.CheckAllRun(release); err != nil {
			return err
		}
		tx := &record.OperatorTx{Kind: record.StartRelease, Amount: *uint256.NewInt(uint64(next))}
		// The transaction is refused if that of an earlier run has started the release meanwhile.
		if err := s.sendNext(ctx, tx); err != nil && nodes.Poll(ctx).Release < next {
			return fmt.Errorf("%w; it is safe to run this command again", err)
		}
	}
	note(s.Network, func(n *config.Notes) { n.Release = release })
	awaitNewRules(trustingGateways(ctx, s.Network), s.Network)
	fmt.Printf("Release %d is in force. No node can go back to an earlier one.\n", release)
	return nil
}

// awaitNewRules gives the sequencers and the gateways a moment to hear of the release. Only under its rules is a quote for a
// transfer to the filler refused as unsupported.
func awaitNewRules(ctx context.Context, network *config.Network) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	_ = registry.Fetch(ctx, network) // At worst, the wait lasts its whole time.
	chains := network.Current().Chains
	open := slices.IndexFunc(chains, func(c genesis.Chain) bool { return c.IsOpen() })
	leg := map[string]any{"chainId": chains[max(open, 0)].ChainID, "to": genesis.Filler, "value": "0x1", "gas": params.TxGas}
	quote := map[string]any{"legs": []any{leg}}
	for _, gateway := range network.Of(config.Gateway) {
		for ctx.Err() == nil && !errors.Is(jsonrpc.Call(ctx, gateway.URL(), nil, "keelhaul_quote", quote), refusal.Unsupported) {
			time.Sleep(20 * time.Millisecond)
		}
	}
}
