package watch

import (
	"context"
	"errors"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/role"
	"github.com/keelhaul/keelhaul/internal/testing/history"
)

// A transit is an item of keelhaul_getTransit.
type transit struct {
	FinalBlock quantity
	PaidIn     uint256.Int
}

// readSupplies notes, for each node of a simulated chain that answers, the sum of its accounts, and what the ledger has
// paid to its chain.
func (w *Watcher) readSupplies(ctx context.Context, member string) error {
	w.run.Supplies = nil
	for _, node := range w.nodes {
		chain := w.run.Genesis.ChainOfNode(node.Name)
		if node.Role != role.Chain || chain < 0 {
			continue
		}
		var before, after []transit
		var own struct {
			FinalBlock quantity
			Gain       uint256.Int
		}
		err := call(ctx, member, &before, "keelhaul_getTransit")
		if err == nil && call(ctx, node.URL, &own, "keelhaul_getSupply") != nil {
			continue // It has an EVM, or is down.
		}
		if err := errors.Join(err, call(ctx, member, &after, "keelhaul_getTransit")); err != nil {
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
