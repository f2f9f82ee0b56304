package main

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record"
)

type finishUpgradeCmd struct {
	PayTwice bool `help:"In a successor that release 5 has made, accept that a penalty which its lost blocks have paid may be claimed again."`
}

func (c *finishUpgradeCmd) Run(ctx context.Context, parent *adminCmd) error {
	const release = genesis.LatestRelease
	flags := settlementFlags{configFlags{Config: parent.configDir()}}
	s, err := flags.connect()
	if err != nil {
		return err
	}
	nodes := monitor.New(s.Network, 2*time.Second)
	overview := nodes.Poll(ctx)
	if overview.Release < release && !c.PayTwice {
		if err := s.checkAdvances(ctx); err != nil {
			return err
		}
	}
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

// checkAdvances fails while a claim may repeat a payment that a successor of release 5 counts as an advance. The later releases
// have the operator bear the advances, and so take no such repeat back.
func (s *settlementClient) checkAdvances(ctx context.Context) error {
	succession := s.Genesis.Succession
	if succession == nil {
		return nil
	}
	var now struct {
		Advance         hexutil.U256
		SettlementBlock hexutil.Uint64
	}
	if err := s.call(ctx, &now, "keelhaul_getPayouts", s.Genesis.Operator); err != nil || uint64(now.SettlementBlock) > succession.ClaimsUntil {
		return err
	}
	if err := s.LoadInheritance(); err != nil {
		return err
	}
	inherited, err := record.DecodeInheritance(succession.Inheritance())
	if err != nil || inherited.Transit == nil {
		return err
	}
	var sum uint256.Int
	for _, a := range inherited.Transit.Accounts {
		if a.Advance.IsZero() {
			continue
		}
		if err := s.call(ctx, &now, "keelhaul_getPayouts", a.Address); err != nil {
			return err
		}
		sum.Add(&sum, (*uint256.Int)(&now.Advance))
	}
	if sum.IsZero() {
		return nil
	}
	return fmt.Errorf("nothing was changed, because you could pay up to %s ether of the predecessor's penalties a second time; "+
		"wait until its receipts expire, after settlement block %d, or add --pay-twice", inEther(sum.ToBig()), succession.ClaimsUntil)
}
