package chain

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

// repairHistory fetches the retained blocks that are damaged or missing, while the chain runs.
func (d *diskStore) repairHistory(ctx context.Context, repairer *copies.Repairer) error {
	losses, final := d.blocks.Losses(), *d.final.Load()
	err := repairer.Repair(ctx, 0, final)
	if err == nil {
		err = d.fillIndex(ctx, repairer.Peers())
	}
	if err == nil && !d.history.isRepaired() && d.blocks.Oldest() > max(d.history.kept.Block(), 1) {
		d.history.kept.NotePeers(repairer.PeersFloor(ctx))
	}
	if d.history.isWholeAfter(final.Number) && err == nil {
		d.history.noteRepaired(losses)
	}
	if copies.IsDiskError(err) {
		return err
	}
	return nil
}

// awaitingRepair returns methods that wait a moment for the repair of the history, where the given ones would refuse.
func (a *api) awaitingRepair(methods jsonrpc.Methods) jsonrpc.Methods {
	patient := jsonrpc.Methods{}
	for name, method := range methods {
		patient[name] = func(ctx context.Context, p jsonrpc.Params) (any, error) {
			result, err := method(ctx, p)
			if err == a.history.errRepairing && a.awaitRepair(ctx) {
				return method(ctx, p)
			}
			return result, err
		}
	}
	return patient
}

// awaitRepair reports whether the history is repaired within showWait. Only maxPatientReads reads wait.
func (a *api) awaitRepair(ctx context.Context) bool {
	defer a.patientReads.Add(-1)
	mayWait, deadline := a.patientReads.Add(1) <= maxPatientReads, time.Now().Add(a.showWait)
	for mayWait && !a.history.isRepaired() && ctx.Err() == nil && time.Now().Before(deadline) {
		fairqueue.Wait(ctx, func() { time.Sleep(showPollInterval) })
	}
	return a.history.isRepaired()
}
