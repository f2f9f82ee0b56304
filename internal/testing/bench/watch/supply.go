package watch

import (
	"context"
	"fmt"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/role"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

// A transit is an item of keelhaul_getTransit.
type transit struct {
	FinalBlock quantity
	PaidIn     uint256.Int
}

// readSupplies notes, for each node of a simulated chain, the sum of its accounts, and what the ledger has
// paid to its chain. Only a node that is down, or still under a fault, may fail to answer.
func (w *Watcher) readSupplies(ctx context.Context, member string) error {
	w.run.Supplies = nil
	for _, node := range w.nodes {
		chain := w.run.Genesis.ChainOfNode(node.Name)
		if node.Role != role.Chain || chain < 0 || w.run.Genesis.Chains[chain].IsEVM() {
			continue
		}
		var before, after []transit
		var own struct {
			FinalBlock quantity
			Gain       uint256.Int
		}
		if err := call(ctx, member, &before, "keelhaul_getTransit"); err != nil {
			return err
		}
		if err := call(ctx, node.URL, &own, "keelhaul_getSupply"); err != nil && w.isHealthy(node.Name) {
			return fmt.Errorf("ask %s: %w", node.Name, err)
		} else if err != nil {
			continue
		}
		if err := call(ctx, member, &after, "keelhaul_getTransit"); err != nil {
			return err
		}
		// The sum must be of a block between two readings of the ledger that agree.
		b, a := before[chain], after[chain]
		if b.PaidIn != a.PaidIn || own.FinalBlock > a.FinalBlock || (own.FinalBlock < b.FinalBlock && !b.PaidIn.IsZero()) {
			return errNotYet
		}
		w.run.Supplies = append(w.run.Supplies, history.Supply{Node: node.Name, Gain: &own.Gain, PaidIn: &a.PaidIn})
	}
	return nil
}

func (w *Watcher) isHealthy(node string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.health[node].isHealthy()
}

// collectSupplies repeats readSupplies until it works, and else tells the audit that the evidence is missing.
func (w *Watcher) collectSupplies(ctx context.Context) error {
	err := retry(ctx, w.members, func(url string) error { return w.readSupplies(ctx, url) })
	if err != nil {
		w.run.SuppliesError = err.Error()
	}
	return err
}
