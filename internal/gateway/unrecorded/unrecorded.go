// Package unrecorded claims the receipts that a gateway has given, and that an override or a successor may have lost. A plain wallet
// holds no receipt, so nobody else could claim its penalty.
//
// A Keeper writes each receipt to the gateway's disk before its answer, and syncs it afterwards. It keeps recorded ones too, as far
// as its room allows, since a recovery from a backup loses their statements. journal/receipts-on-disk.md has the options.
//
// unrecorded.go decides which receipts are lost, and claims.go claims them. writer.go writes and prunes the files, files.go has their
// format, and merge.go passes them on to a successor.
package unrecorded

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

var errStalled = errors.New("the disk does not answer, so receipts wait in memory until it does")

// An Answer is the part of the leader's answer from which a receipt can be built. It shares that message's memory.
type Answer struct {
	Sequence  promise.Sequence
	Statement []byte
	Proof     []common.Hash
	Batch     *protocol.SignedBatch
}

// marks say which receipts need a claim. Old marks, or none, only cause needless claims.
type marks struct {
	// Fence and Recorded are the highest that a leader has named.
	Fence    promise.Sequence `pb:"1"`
	Recorded promise.Sequence `pb:"2"`
	// Lost has a span for each rise of Fence.
	Lost []span `pb:"3"`
	// Pinned is the last volume that may hold a lost receipt which awaits its claim, or 0. No volume up to it is pruned.
	Pinned uint64 `pb:"4"`
}

// A span is the sequence numbers between After and Before, whose statements an override may have lost.
type span struct {
	After     promise.Sequence `pb:"1"`
	Before    promise.Sequence `pb:"2"`
	IsClaimed bool             `pb:"3"`
	// isTaken is set once this process has begun to read the span's receipts.
	isTaken bool
}

func (s span) has(sequence promise.Sequence) bool { return s.After < sequence && sequence < s.Before }

func spanOf(spans []span, sequence promise.Sequence) int {
	return slices.IndexFunc(spans, func(s span) bool { return s.has(sequence) })
}

// A Keeper holds a gateway's receipts. Any goroutine may call its methods.
type Keeper struct {
	fsys disk.FS
	dir  string
	// maxBytes bounds the volumes that are not pinned. isNearlyFull reports whether the disk has no room for that many.
	maxBytes, volumeBytes int64
	isNearlyFull          func() bool

	// mu is never held during a call to the disk.
	mu    sync.Mutex
	marks marks
	// newest is the number of the last volume.
	newest uint64
	queue
}

// New returns a Keeper that has about maxBytes of files in a data directory.
func New(fsys disk.FS, dataDir string, maxBytes int64) *Keeper {
	return &Keeper{
		fsys: fsys, dir: filepath.Join(dataDir, DirName), maxBytes: max(maxBytes, minBytes), volumeBytes: volumeBytes,
		isNearlyFull: func() bool { return fsys == disk.OS && disk.IsNearlyFull(dataDir) },
		queue:        queue{hasWork: make(chan struct{}, 1)},
	}
}

// Start takes over the files of earlier processes. Until stop is called, the Keeper then writes the receipts and claims the lost ones.
// Start must precede Hear. A failing disk stops neither the gateway nor the claims of its last receipts.
//
// The function stop waits for a stalled disk. To give up would lose the waiting receipts, and Linux ends no process while one of
// its threads is in such a write.
func (k *Keeper) Start(ctx context.Context, log *slog.Logger, claim func(context.Context, *Answer) error) (stop func()) {
	saved, err := readMarks(k.fsys, k.dir)
	if err != nil {
		log.Warn("cannot read which receipts are recorded; after an override this gateway claims all that it has", "err", err)
	}
	k.marks = saved
	w := newWriter(k, log)
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	running.Go(func() { w.appendUntil(ctx) })
	begun := make(chan struct{})
	running.Go(func() {
		w.warn(w.beginVolume())
		close(begun)
		w.maintainUntil(ctx)
	})
	select {
	case <-begun:
	case <-time.After(maxStartWait):
		w.warn(errStalled)
	}
	running.Go(func() { (&claimer{Keeper: k, log: log, claim: claim}).run(ctx) })
	return func() {
		cancel()
		running.Wait()
		w.close()
	}
}

// Hear takes the leader's heartbeat. It has the receipts of earlier logs claimed, unless their statements are known to be recorded.
func (k *Keeper) Hear(leader *protocol.Heartbeat) {
	k.mu.Lock()
	defer k.mu.Unlock()
	m := &k.marks
	if leader.Fence > m.Fence {
		m.Lost = append(m.Lost, span{After: max(m.Recorded+1, m.Fence) - 1, Before: leader.Fence})
		m.Fence, m.Pinned = leader.Fence, k.newest
	}
	if leader.Fence == m.Fence {
		m.Recorded = max(m.Recorded, leader.Recorded)
	}
}

// noteLate has a span read again if an old leader's answer has come after the override. The caller holds k.mu.
func (k *Keeper) noteLate(answers []Answer) {
	for i := range answers {
		if answers[i].Sequence >= k.marks.Fence {
			continue
		}
		if lost := spanOf(k.marks.Lost, answers[i].Sequence); lost >= 0 {
			k.marks.Lost[lost].IsClaimed, k.marks.Lost[lost].isTaken = false, false
			k.marks.Pinned = k.newest
		}
	}
}

// takeLost returns the spans whose receipts are yet to be read, and the answers that may be on no disk.
func (k *Keeper) takeLost() (spans []span, unwritten [][]Answer) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i, s := range k.marks.Lost {
		if !s.IsClaimed && !s.isTaken {
			spans, k.marks.Lost[i].isTaken = append(spans, s), true
		}
	}
	if len(spans) > 0 {
		for _, g := range k.groups {
			unwritten = append(unwritten, g.answers)
		}
	}
	return spans, unwritten
}

// endClaims notes that every claim of the taken spans is decided. Unless all their receipts could be read, they are taken again.
func (k *Keeper) endClaims(isWhole bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for i, s := range k.marks.Lost {
		if s.isTaken {
			k.marks.Lost[i].IsClaimed, k.marks.Lost[i].isTaken = isWhole, false
		}
	}
	if !slices.ContainsFunc(k.marks.Lost, func(s span) bool { return !s.IsClaimed }) {
		k.marks.Pinned = 0
	}
}
