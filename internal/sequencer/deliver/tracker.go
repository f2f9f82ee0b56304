package deliver

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
)

// A Tracker knows how far each chain has its legs on disk. That is the one watermark for the receipts whose clients
// wait for the delivery, and for the stream of signed promises.
type Tracker struct {
	book   *book.View
	chains *chains.Monitor

	deliveries map[int]chains.Delivery // by chain, since the last Refresh
}

// NewTracker returns a tracker.
func NewTracker(book *book.View, monitor *chains.Monitor) *Tracker {
	return &Tracker{book: book, chains: monitor, deliveries: map[int]chains.Delivery{}}
}

// AwaitedLegs are the legs of one chain up to a cursor.
type AwaitedLegs struct {
	Chain int
	End   protocol.Cursor
}

// Unacknowledged returns the end of the book's legs on each chain that has yet to acknowledge them.
func (t *Tracker) Unacknowledged() (awaited []AwaitedLegs) {
	for chain := range t.chains.Count() {
		if end := t.book.CommitCursor(chain); !t.chains.HasAcknowledged(chain, end) {
			awaited = append(awaited, AwaitedLegs{Chain: chain, End: end})
		}
	}
	return awaited
}

// Refresh must precede each round of questions about legs. Within a round, the costly part is done once for each chain.
func (t *Tracker) Refresh() { clear(t.deliveries) }

func (t *Tracker) delivery(now time.Time, chain int) chains.Delivery {
	delivery, isKnown := t.deliveries[chain]
	if !isKnown {
		delivery = t.chains.Delivery(now, chain)
		t.deliveries[chain] = delivery
	}
	return delivery
}

// Delivered returns the watermark of a chain: it has all legs before that cursor, or has sealed their blocks.
func (t *Tracker) Delivered(now time.Time, chain int) protocol.Cursor {
	return t.delivery(now, chain).Received
}

// ExpectsSoon reports whether some of the legs are awaited from a chain that is not failing.
func (t *Tracker) ExpectsSoon(now time.Time, awaited []AwaitedLegs) bool {
	return slices.ContainsFunc(awaited, func(legs AwaitedLegs) bool {
		if t.chains.HasAcknowledged(legs.Chain, legs.End) {
			return false
		}
		return t.Delivered(now, legs.Chain).Compare(legs.End) < 0 && !t.delivery(now, legs.Chain).IsFailing
	})
}
