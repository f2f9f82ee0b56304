package rpc

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/promise"
)

// A Twin is what the other node of an EVM chain says of its history.
type Twin struct {
	First     promise.BlockNumber
	IsArchive bool
}

// earliest returns the oldest block that the chain has not pruned. If only its other node has that, this one refuses the read as
// pruned, and a gateway then asks the other.
func (a *api) earliest(ctx context.Context) (promise.BlockNumber, error) {
	retained, err := a.history.Earliest()
	if err != nil || a.geth == nil {
		return retained, err
	}
	inEngine, err := a.geth.firstKept(ctx)
	if a.isArchive() {
		retained = min(retained, inEngine)
	}
	own := max(retained, inEngine)
	if err != nil || own == 0 || a.askTwin == nil {
		return own, err
	}
	var twin *Twin
	var hasTwin bool
	fairqueue.Wait(ctx, func() { twin, hasTwin = a.askTwin(ctx) })
	switch {
	case !hasTwin:
		return own, nil
	case twin == nil: // It should have what this node's log has.
		return retained, nil
	case twin.IsArchive:
		return min(own, twin.First), nil
	}
	return min(own, max(retained, twin.First)), nil // What it has before this node's log, it is about to prune.
}
