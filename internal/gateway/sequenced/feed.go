// Package sequenced gives a gateway's readers every signed promise, in order, as the promises are made.
//
// While the gateway has readers, it follows one sequencer (sources.go), builds and encodes each receipt once
// (events.go), and keeps the newest in a window (feed.go). A reader is only a position (reader.go). One that is behind
// the window gets pages from the sequencers' archives (history.go).
//
// Invariants:
//   - The window and each page hold consecutive promises, so a reader gets the next promise or an error.
//   - Nothing waits for a reader, and nothing is queued for one.
package sequenced

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// windowBytes bounds the encoded receipts in the window. It is over half a second of full load.
	windowBytes = 32 << 20
	// linger is for how long after its last reader the gateway goes on following.
	linger = 2 * time.Second
	// retryPause is the pause after no sequencer has answered.
	retryPause = 10 * time.Millisecond
)

// A Feed is one gateway's stream of signed promises. Any goroutine may call its methods.
type Feed struct {
	timeline
	sources
	history   history
	questions questions
	built     builtBatches

	mu sync.Mutex
	// window holds the promises just before next. Its elements never change, so a part of it may be read without mu.
	window      []event
	next        promise.Sequence // 0 until a sequencer has answered
	bytes       int              // of the window's receipts
	advanced    chan struct{}    // closed at the next promise, or now and then while a sequencer says there is none
	advancedAt  time.Time
	isFollowing bool
	readers     int       // how many are between enter and leave
	leftAt      time.Time // when the last of them left
}

// New returns a Feed, which does nothing until it has a reader.
func New(sequencers Fetcher) *Feed {
	f := &Feed{advanced: make(chan struct{})}
	f.sources.fetcher = sequencers
	f.history.fetches = fairqueue.NewQueue(maxFetches)
	f.questions.places = fairqueue.NewQueue(maxQuestions)
	return f
}

// enter makes the gateway follow a sequencer, at least until leave. It returns the number of readers.
func (f *Feed) enter() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.isFollowing {
		f.isFollowing = true
		go f.follow()
	}
	f.readers++
	return f.readers
}

func (f *Feed) leave() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.readers--; f.readers == 0 {
		f.leftAt = time.Now()
	}
}

// stopIfUnread empties the window if the readers have gone, and reports whether follow must end.
func (f *Feed) stopIfUnread() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.readers > 0 || time.Since(f.leftAt) < linger {
		return false
	}
	f.window, f.next, f.bytes, f.isFollowing = nil, 0, 0, false
	return true
}

// follow fills the window for as long as there are readers.
func (f *Feed) follow() {
	var from promise.Sequence
	for hasStopped := false; !hasStopped; {
		err := f.fetch(context.Background(), protocol.WantSequenced{From: from}, func(m *protocol.Sequenced) error {
			events, err := encode(m.Batches)
			if err != nil {
				return err
			}
			f.add(events, m.Next)
			if from, hasStopped = m.Next, f.stopIfUnread(); hasStopped {
				return errEnough
			}
			return nil
		})
		if errors.Is(err, refusal.Pruned) {
			from = 0 // The readers are then behind the window, and learn from the history what they have lost.
		}
		if err != nil {
			time.Sleep(retryPause)
			hasStopped = f.stopIfUnread()
		}
	}
}

// add appends the promises just before next, and wakes the readers. After a gap, it begins a new window.
func (f *Feed) add(events []event, next promise.Sequence) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if next == f.next && time.Since(f.advancedAt) < progressInterval/2 {
		return
	}
	if f.next+promise.Sequence(len(events)) != next {
		f.window, f.bytes = nil, 0
	}
	f.window, f.next = append(f.window, events...), next
	for i := range events {
		f.bytes += len(events[i].receipt)
	}
	for ; f.bytes > windowBytes; f.window = f.window[1:] {
		f.bytes -= len(f.window[0].receipt)
	}
	close(f.advanced)
	f.advanced, f.advancedAt = make(chan struct{}), time.Now()
}

// A view is the window at one moment.
type view struct {
	events      []event
	first, next promise.Sequence
	advanced    <-chan struct{}
}

func (f *Feed) view() view {
	f.mu.Lock()
	defer f.mu.Unlock()
	return view{f.window, f.next - promise.Sequence(len(f.window)), f.next, f.advanced}
}

// await gives up the turn of ctx until a channel is closed, or ctx ends.
func await(ctx context.Context, advanced <-chan struct{}) {
	fairqueue.Wait(ctx, func() {
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	})
}
