package unrecorded

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
)

const (
	// maxWait is the longest that an answer waits for its receipt to be written, so that a stalled disk stops no gateway.
	maxWait = 2 * time.Millisecond
	// maxStartWait is the longest that a gateway's start waits for the first volume, for the same reason.
	maxStartWait = time.Second
	// syncEvery is the pause between syncs. A power cut can take the receipts since the last.
	syncEvery = 100 * time.Millisecond
	// tidyEvery is how often the marks are saved, the volumes are pruned, and a disk that has failed is tried again.
	tidyEvery = 5 * time.Second
	// maxInMemory bounds the receipts that wait for the disk, of which the oldest then go.
	maxInMemory = 1 << 18
	// minBytes is the room that receipts get even if the disk is nearly full. It holds at least one whole volume.
	minBytes = 3 * volumeBytes
	// emptyBytes is less than any volume with a record takes.
	emptyBytes = 1 << 10
)

// A queue has the answers that are not written yet. Keeper.mu guards it.
type queue struct {
	groups []*group
	count  int // of the groups' answers
	// canWrite is set while a volume is open and has not failed.
	canWrite bool
	hasWork  chan struct{}
}

// A group is the argument of one Keep.
type group struct {
	answers []Answer
	keptAt  time.Time
	written chan struct{}
}

func (q *queue) dropOldest() {
	q.count -= len(q.groups[0].answers)
	q.groups[0], q.groups = nil, q.groups[1:]
}

func (q *queue) wake() {
	select {
	case q.hasWork <- struct{}{}:
	default:
	}
}

// A Write is that of the answers of one Keep.
type Write struct{ group *group }

// Wait returns once the answers would outlive this process, but at most maxWait after Keep.
func (w Write) Wait() {
	if w.group == nil {
		return
	}
	timer := time.NewTimer(time.Until(w.group.keptAt.Add(maxWait)))
	defer timer.Stop()
	select {
	case <-w.group.written:
	case <-timer.C:
	}
}

// Keep takes over some answers, and never blocks. While the disk fails or lags, the Write waits for nothing.
func (k *Keeper) Keep(answers []Answer) Write {
	if len(answers) == 0 {
		return Write{}
	}
	g := &group{answers: answers, keptAt: time.Now(), written: make(chan struct{})}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.noteLate(answers)
	k.groups, k.count = append(k.groups, g), k.count+len(answers)
	isLagging := g.keptAt.Sub(k.groups[0].keptAt) > maxWait
	for k.count > maxInMemory {
		k.dropOldest()
	}
	k.wake()
	if isLagging || !k.canWrite {
		return Write{}
	}
	return Write{g}
}

// A writer has two goroutines. One only appends, so that no answer waits behind a sync. The other does all the rest.
type writer struct {
	*Keeper
	log *slog.Logger

	// appending guards encoder, and keeps volume from being replaced during an append. volume is nil until one has opened.
	appending sync.Mutex
	volume    *disk.Log
	encoder   encoder

	// sizes has those of the closed volumes, as far as they have been measured.
	sizes map[uint64]int64
	saved marks
}

func newWriter(k *Keeper, log *slog.Logger) *writer {
	w := &writer{Keeper: k, log: log, sizes: map[uint64]int64{}, saved: k.marks}
	w.saved.Lost = slices.Clone(k.marks.Lost)
	return w
}

func (w *writer) warn(err error) {
	if err != nil {
		w.log.Warn("cannot keep receipts on disk; if this gateway ends and an override loses them, their holders must claim them", "err", err)
	}
}

func (w *writer) appendUntil(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.hasWork:
			for w.appendOldest() {
			}
		}
	}
}

// appendOldest writes the oldest group, if it can. That stays in the queue meanwhile, where a claim would find it.
func (w *writer) appendOldest() (isWritten bool) {
	w.appending.Lock()
	defer w.appending.Unlock()
	w.mu.Lock()
	if !w.canWrite || len(w.groups) == 0 {
		w.mu.Unlock()
		return false
	}
	g := w.groups[0]
	w.mu.Unlock()
	if err := w.volume.Append(w.encoder.encode(g.answers)); err != nil {
		w.fail(err)
		return false
	}
	defer close(g.written)
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.groups) > 0 && w.groups[0] == g {
		w.dropOldest()
	}
	return true
}

// fail gives up the open volume.
func (w *writer) fail(err error) {
	w.warn(err)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.canWrite = false
}

func (w *writer) isSound() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.canWrite
}

func (w *writer) maintainUntil(ctx context.Context) {
	for tidiedAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(syncEvery):
		}
		if w.isSound() {
			err := w.volume.Sync()
			if err == nil && w.volume.Size() >= w.volumeBytes {
				err = w.beginVolume()
			}
			if err != nil {
				w.fail(err)
			}
		}
		if time.Since(tidiedAt) >= tidyEvery {
			w.warn(errors.Join(w.prune(), w.saveMarks()))
			if !w.isSound() {
				w.warn(w.beginVolume())
			}
			tidiedAt = time.Now()
		}
	}
}

// beginVolume opens the next volume, and then closes the last.
func (w *writer) beginVolume() error {
	numbers, err := listVolumes(w.fsys, w.dir)
	if err != nil {
		return err
	}
	number := slices.Max(append(numbers, 0)) + 1
	w.mu.Lock()
	w.newest = number
	w.mu.Unlock()
	next, err := openVolume(w.fsys, w.dir, number, false)
	if err != nil {
		return err
	}
	w.appending.Lock()
	last := w.volume
	w.volume = next
	w.mu.Lock()
	w.canWrite = true
	w.mu.Unlock()
	w.appending.Unlock()
	w.wake()
	if last != nil {
		w.warn(errors.Join(last.Sync(), last.Close()))
	}
	return nil
}

// prune removes the empty volumes, and the oldest beyond maxBytes. Pinned ones stay.
func (w *writer) prune() error {
	numbers, err := listVolumes(w.fsys, w.dir)
	if err != nil || len(numbers) == 0 {
		return err
	}
	room := w.maxBytes
	if w.isNearlyFull() {
		room = min(room, minBytes)
	}
	room -= w.volumeBytes // for the last volume, which always stays
	for _, number := range slices.Backward(numbers[:len(numbers)-1]) {
		size, isKnown := w.sizes[number]
		if !isKnown {
			if size, err = sizeOf(w.fsys, w.dir, number); err != nil {
				w.warn(err)
				size = w.volumeBytes
			}
			w.sizes[number] = size
		}
		room -= size
		if size < emptyBytes || (room < 0 && !w.isPinned(number)) {
			delete(w.sizes, number)
			if err := disk.RemoveTree(w.fsys, volumePath(w.dir, number)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *writer) isPinned(number uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return number <= w.marks.Pinned
}

func (w *writer) saveMarks() error {
	w.mu.Lock()
	m := w.marks
	m.Lost = slices.Clone(m.Lost)
	w.mu.Unlock()
	if reflect.DeepEqual(m, w.saved) {
		return nil
	}
	err := writeMarks(w.fsys, w.dir, &m)
	if err == nil {
		w.saved = m
	}
	return err
}

// close saves all that is left, once both goroutines have ended.
func (w *writer) close() {
	if !w.isSound() {
		w.warn(w.beginVolume())
	}
	for w.appendOldest() {
	}
	if w.volume != nil {
		w.fail(errors.Join(w.volume.Sync(), w.volume.Close()))
	}
	w.warn(w.saveMarks())
}
