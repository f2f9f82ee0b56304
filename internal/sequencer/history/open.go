package history

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// This file lists a sender's open promises. The event loop only copies the list of the book's batches, and only when asked to.

const (
	// A page ends with the batch that gives it openPromises, or openBytes of statements.
	openPromises, openBytes = 512, 512 << 10
	// openInterval is the least time between two copies, and openLife how long one is kept.
	openInterval, openLife = 2 * time.Millisecond, time.Second
	// verdictWait is how long a search waits for the book to learn of the verdicts that its gateway has seen.
	verdictWait = 200 * time.Millisecond
)

// openCopies passes admission.OpenPromises from the event loop to the searches.
type openCopies struct {
	isWanted atomic.Bool
	latest   atomic.Pointer[openCopy]
}

type openCopy struct {
	*admission.OpenPromises // or nil
	at                      time.Time
	superseded              chan struct{}
}

// NoteOpen gives the searches the book's open promises, if one of them waits for those. It runs on the event loop.
func (s *Streamer) NoteOpen(now time.Time, book interface {
	OpenPromises(earlier *admission.OpenPromises) *admission.OpenPromises
}) {
	var open *admission.OpenPromises
	switch last := s.open.latest.Load(); {
	case s.open.isWanted.Load() && now.Sub(last.at).Abs() >= openInterval:
		s.open.isWanted.Store(false)
		open = book.OpenPromises(last.OpenPromises)
	case last.OpenPromises == nil || now.Sub(last.at).Abs() < openLife:
		return
	}
	close(s.open.latest.Swap(&openCopy{open, now, make(chan struct{})}).superseded)
}

// await returns a copy that is as new as a search wants, or else the one that it has at a deadline. That may be nil.
func (c *openCopies) await(want protocol.WantSequenced, deadline time.Time) *admission.OpenPromises {
	for {
		latest := c.latest.Load()
		if latest.OpenPromises != nil && latest.Next >= want.End && latest.Height >= want.Height {
			return latest.OpenPromises
		}
		c.isWanted.Store(true)
		select {
		case <-latest.superseded:
		case <-time.After(time.Until(deadline)):
			return latest.OpenPromises
		}
	}
}

// searchOpen answers a search that has a Sender.
func (s *Streamer) searchOpen(released Release, open *admission.OpenPromises, want protocol.WantSequenced) *protocol.FoundReceipt {
	if open == nil || min(released.Next, open.Next) < want.End {
		return new(protocol.FoundReceipt)
	}
	page, isComplete := open.Of(want.Sender, want.From, want.End, openPromises, openBytes)
	batches, err := s.sign(released.Archive, page.Batches)
	if !isComplete || err != nil {
		return &protocol.FoundReceipt{IsPruned: true}
	}
	return &protocol.FoundReceipt{
		IsSearched: true, Batches: batches, Basis: released.Basis, Open: page.Sequences, Next: page.Next, LostUntilMs: open.LostUntilMs,
	}
}
