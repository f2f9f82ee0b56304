package witnesses

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/anchor"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

// If all data directories go back together, the chains and settlement forget the same promises as the sequencers. So
// each sequencer keeps its last promise in an anchor, which is one more witness (witnesses.go).
//
// No signature leaves before some sequencer's anchor has its promise. An anchor that named an entry which a power cut
// can take would keep a sound network down, so the anchor follows the book, which has only committed entries. The
// leader writes its own while the legs travel. The followers write theirs at leisure, and stand in if that one stalls.

// While nothing waits for the anchor, the pause after each write is anchorPauseFactor times as long as the write took,
// within these bounds. The log may share the disk, and a slow disk has few fsyncs to spare.
const (
	anchorPauseFactor = 4
	minAnchorPause    = 40 * time.Millisecond
	maxAnchorPause    = time.Second
)

// NoteLastPromise moves the anchor to the book's last promise. The replica must have caught up, since until then its
// book may be of a history that the others gave up.
func (w *Guard) NoteLastPromise() {
	if last := w.book.NextSequence() - 1; last > w.anchor.Sequence && !w.book.HasDiverged() {
		w.anchor = protocol.HighestSequence{Sequence: last, Basis: w.book.Basis()}
	}
}

// ResumeAnchor sets the anchor to what an earlier process or log has left.
func (w *Guard) ResumeAnchor(last protocol.HighestSequence) { w.anchor = last }

// Anchor returns the last promise that this node has known, on any disk and in any log.
func (w *Guard) Anchor() protocol.HighestSequence { return w.anchor }

// An AnchorWriter writes a sequencer's anchor off the event loop.
type AnchorWriter struct {
	file *anchor.File
	// latest is what was last offered, or what the file held at the start. It belongs to the event loop.
	latest protocol.HighestSequence
	// unwritten holds latest until run takes it.
	unwritten chan protocol.HighestSequence
	// hurry ends the pause between two writes.
	hurry chan struct{}
	// durable is the sequence number in the file.
	durable atomic.Uint64
}

// OpenAnchor opens the anchor at path, which belongs to that data directory.
func OpenAnchor(fsys disk.FS, path, dataDir string) (*AnchorWriter, error) {
	file, err := anchor.Open(fsys, path, dataDir)
	if err != nil {
		return nil, err
	}
	a := &AnchorWriter{file: file, unwritten: make(chan protocol.HighestSequence, 1), hurry: make(chan struct{}, 1)}
	a.durable.Store(file.AtStart.Height)
	a.latest = promiseAt(file.AtStart)
	return a, nil
}

// IsLost reports whether the anchor was missing or damaged at the start.
func (a *AnchorWriter) IsLost() bool { return a.file.Lost }

// Latest returns what was last offered, or what the file held at the start. It belongs to the event loop.
func (a *AnchorWriter) Latest() protocol.HighestSequence { return a.latest }

// Offer has a promise written in place of any that still waits, and returns the last that is durable. It never blocks.
func (a *AnchorWriter) Offer(last protocol.HighestSequence, isAwaited bool) (durable promise.Sequence) {
	if last != a.latest {
		a.latest = last
		select {
		case <-a.unwritten:
		default:
		}
		a.unwritten <- last
	}
	if isAwaited && len(a.unwritten) > 0 && len(a.hurry) == 0 {
		a.hurry <- struct{}{}
	}
	return promise.Sequence(a.durable.Load())
}

// Run writes what is offered, and calls written after each write, until ctx ends or a write fails.
func (a *AnchorWriter) Run(ctx context.Context, written func()) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case last := <-a.unwritten:
			began := time.Now()
			if err := a.file.Advance(pointOf(last)); err != nil {
				return err
			}
			a.durable.Store(uint64(last.Sequence))
			written()
			select {
			case <-a.hurry:
			case <-time.After(min(max(anchorPauseFactor*time.Since(began), minAnchorPause), maxAnchorPause)):
			}
		}
	}
}

func pointOf(last protocol.HighestSequence) anchor.Point {
	p := anchor.Point{Height: uint64(last.Sequence)}
	binary.BigEndian.PutUint64(p.Hash[:], last.Basis.Term)
	binary.BigEndian.PutUint64(p.Hash[8:], last.Basis.Index)
	return p
}

func promiseAt(p anchor.Point) protocol.HighestSequence {
	basis := protocol.Basis{Term: binary.BigEndian.Uint64(p.Hash[:]), Index: binary.BigEndian.Uint64(p.Hash[8:])}
	return protocol.HighestSequence{Sequence: promise.Sequence(p.Height), Basis: basis}
}
