package gateway

import (
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

// A request that the book refuses has taken room in the log, and pays no fee. If it has at least largeUnits, its client
// pays refusalSurcharge times its units more.
const largeUnits, refusalSurcharge = 8, 4

func chargeRefusal(r *pipeline.Result) {
	switch r.Outcome.Refusal {
	case refusal.None, refusal.OutcomeUnknown, refusal.Unavailable, refusal.Overloaded, refusal.ChainLagging,
		refusal.SenderRecovering, refusal.AccountLimit, refusal.Pruned: // The client is not the cause.
	default:
		if r.Tag.Units >= largeUnits && r.Outcome.Refusal.Kind() != refusal.NoCapacity { // Others use up capacity too.
			ratelimit.Of(r.Tag.Ctx).Surcharge(refusalSurcharge * r.Tag.Units)
		}
	}
}
