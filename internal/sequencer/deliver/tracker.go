package deliver

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/sequencer/book"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/promise"
)

// A Tracker knows what a signature waits for: which legs the chains hold, and which promises the anchors have.
type Tracker struct {
	book   *book.View
	chains *chains.Monitor
	tuning *config.Tuning

	deliveries map[int]chains.Delivery // by chain, since the last Refresh
	// anchoredHere and anchoredAtPeer are the last promise in this replica's anchor, and in any other's.
	anchoredHere, anchoredAtPeer promise.Sequence
}

// NewTracker returns a tracker that knows of no anchor yet.
func NewTracker(book *book.View, monitor *chains.Monitor, tuning *config.Tuning) *Tracker {
	return &Tracker{book: book, chains: monitor, tuning: tuning, deliveries: map[int]chains.Delivery{}}
}

// AwaitedLegs are the legs of one chain up to a cursor.
type AwaitedLegs struct {
	Chain int
	End   protocol.Cursor

	chainID uint64
	// received is chains.Delivery.Received, as of the batch's last part.
	received protocol.Cursor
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

// Awaits reports whether a chain may still lack some legs.
func (t *Tracker) Awaits(now time.Time, legs AwaitedLegs) bool {
	return !t.chains.HasAcknowledged(legs.Chain, legs.End) && t.delivery(now, legs.Chain).Received.Compare(legs.End) < 0
}

// ExpectsSoon reports whether some of the legs are awaited from a chain that is not failing.
func (t *Tracker) ExpectsSoon(now time.Time, awaited ...AwaitedLegs) bool {
	return slices.ContainsFunc(awaited, func(legs AwaitedLegs) bool {
		return t.Awaits(now, legs) && !t.delivery(now, legs.Chain).IsFailing
	})
}

// SetAnchoredHere notes the last promise that is durable in this replica's anchor.
func (t *Tracker) SetAnchoredHere(last promise.Sequence) { t.anchoredHere = last }

// AnchoredHere returns what SetAnchoredHere has noted.
func (t *Tracker) AnchoredHere() promise.Sequence { return t.anchoredHere }

// NoteAnchoredAtPeer notes the last promise in another replica's anchor.
func (t *Tracker) NoteAnchoredAtPeer(last promise.Sequence) {
	t.anchoredAtPeer = max(t.anchoredAtPeer, last)
}

// IsAnchored reports whether some sequencer's anchor has every promise before next.
func (t *Tracker) IsAnchored(next promise.Sequence) bool {
	return next <= max(t.anchoredHere, t.anchoredAtPeer)+1
}
