package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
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
	awaitGateways(ctx, s.Network)
	fmt.Printf("Release %d is in force. No node can go back to an earlier one.\n", release)
	return nil
}

// awaitGateways gives the gateways a moment to hear of the release from the sequencers. Until then they refuse quotes.
func awaitGateways(ctx context.Context, network *config.Network) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	leg := map[string]any{"chainId": network.Genesis.Chains[0].ChainID, "to": network.Genesis.Operator, "gas": params.TxGas}
	for _, gateway := range network.Of(config.Gateway) {
		for errors.Is(jsonrpc.Call(ctx, gateway.URL(), nil, "keelhaul_quote", map[string]any{"legs": []any{leg}}), refusal.Malformed) {
			time.Sleep(20 * time.Millisecond)
		}
	}
}
