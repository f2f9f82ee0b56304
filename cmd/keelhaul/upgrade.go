package main

import (
	"context"
	"fmt"
	"time"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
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
	if err := nodes.AwaitLatestRules(ctx); err != nil {
		return err
	}
	if err := noteAllPauses(ctx, s.Network); err != nil {
		return fmt.Errorf("release %d is in force, but the pauses are not noted; mend that, and run this command again: %w", release, err)
	}
	fmt.Printf("Release %d is in force. No node can go back to an earlier one.\n", release)
	fmt.Println("Now run keelhaul backup. An older backup lacks the cashbook's list of paid promises, so a recovery from it knows less.")
	return nil
}
