package machine

import (
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// lastAcknowledged is the last promise whose leg the chain has taken. The chain is its witness from then on.
type lastAcknowledged struct {
	mu      sync.Mutex
	highest protocol.HighestSequence
}

func (a *lastAcknowledged) note(legs *protocol.Legs) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.highest.Sequence, a.highest.Basis = max(a.highest.Sequence, legs.Sequence), a.highest.Basis.Max(legs.Basis)
	voucher := &protocol.Voucher{Sequence: legs.Sequence, Basis: legs.Basis, Tag: slices.Clone(legs.VoucherTag)}
	if len(voucher.Tag) > 0 && voucher.IsAfter(a.highest.Voucher) {
		a.highest.Voucher = voucher
	}
}

func (a *lastAcknowledged) voucher() *protocol.Voucher {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.highest.Voucher
}

// Testify returns the last promise that the chain knows.
func (c *Chain) Testify() *protocol.HighestSequence {
	a := &c.acknowledged
	a.mu.Lock()
	defer a.mu.Unlock()
	return &protocol.HighestSequence{
		Sequence: max(c.highestSequence(), a.highest.Sequence), Basis: c.state.basis.Max(a.highest.Basis),
		Voucher: a.highest.Voucher,
	}
}
