package deliver

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/promise"
)

// An Outbox holds the draft of each answer, of type D, until some sequencer's anchor has its promises.
type Outbox[D any] struct {
	passOn func(D)
	held   []heldDraft[D] // oldest first
	// anchoredHere and anchoredAtPeer are the last promise in this replica's anchor, and in any other's.
	anchoredHere, anchoredAtPeer promise.Sequence
}

type heldDraft[D any] struct {
	frame *intake.Frame
	next  promise.Sequence
	draft D
}

// NewOutbox returns an empty outbox, which gives passOn each draft that may leave.
func NewOutbox[D any](passOn func(D)) *Outbox[D] { return &Outbox[D]{passOn: passOn} }

// Add takes the draft for a frame that the book has just decided, and the book's next sequence number.
func (o *Outbox[D]) Add(frame *intake.Frame, next promise.Sequence, draft D) {
	o.held = append(o.held, heldDraft[D]{frame, next, draft})
}

// IsEmpty reports whether every draft has been passed on.
func (o *Outbox[D]) IsEmpty() bool { return len(o.held) == 0 }

// Frames yields the frames of the held drafts, oldest first.
func (o *Outbox[D]) Frames(yield func(*intake.Frame) bool) {
	for i := 0; i < len(o.held) && yield(o.held[i].frame); i++ {
	}
}

// Release passes on the drafts whose promises are anchored, in order.
func (o *Outbox[D]) Release() {
	count := 0
	for ; count < len(o.held) && o.IsAnchored(o.held[count].next); count++ {
		o.passOn(o.held[count].draft)
	}
	o.held = slices.Delete(o.held, 0, count)
}

// SetAnchoredHere notes the last promise that is durable in this replica's anchor.
func (o *Outbox[D]) SetAnchoredHere(last promise.Sequence) { o.anchoredHere = last }

// AnchoredHere returns what SetAnchoredHere has noted.
func (o *Outbox[D]) AnchoredHere() promise.Sequence { return o.anchoredHere }

// NoteAnchoredAtPeer notes the last promise in another replica's anchor.
func (o *Outbox[D]) NoteAnchoredAtPeer(last promise.Sequence) {
	o.anchoredAtPeer = max(o.anchoredAtPeer, last)
}

// IsAnchored reports whether some sequencer's anchor has every promise before next.
func (o *Outbox[D]) IsAnchored(next promise.Sequence) bool {
	return next <= max(o.anchoredHere, o.anchoredAtPeer)+1
}
