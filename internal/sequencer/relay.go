package sequencer

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/rollup/legrelay"
)

// supplyRelays lets other nodes take legs to a chain that reaches no sequencer.
func (h *nodeHost) supplyRelays(ctx context.Context) error {
	identity, err := h.Net.Identity(h.Name)
	if err != nil {
		return err
	}
	legrelay.Supply(h.Transport, h.Net, identity, func(want *protocol.WantOverdueLegs) (*protocol.OverdueLegs, error) {
		var legs *protocol.OverdueLegs
		var refusal error
		if err := h.Call(ctx, func() { legs, refusal = h.sequencer.streams.Overdue(time.Now(), want) }); err != nil {
			return nil, err
		}
		return legs, refusal
	})
	return nil
}
