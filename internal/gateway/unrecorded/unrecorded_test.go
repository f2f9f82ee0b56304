package unrecorded

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// claims counts the claims of each receipt.
type claims = map[promise.Sequence]int

// A rig is a running Keeper.
type rig struct {
	*Keeper
	stop func()

	lock   sync.Mutex
	claims claims
	// answer gets the number of the receipt's earlier claims. If it is nil, all succeed.
	answer func(sequence promise.Sequence, earlier int) error
}

func start(t *testing.T, fsys disk.FS, dir string, setUp ...func(*rig)) *rig {
	r := &rig{Keeper: New(fsys, dir, 1<<30), claims: claims{}}
	for _, f := range setUp {
		f(r)
	}
	r.stop = sync.OnceFunc(r.Start(t.Context(), slog.New(slog.DiscardHandler), func(_ context.Context, a *Answer) error {
		r.lock.Lock()
		defer r.lock.Unlock()
		if first := a.Batch.Batch.FirstSequence; a.Sequence < first || string(a.Statement) != string(statementOf(a.Sequence)) {
			t.Errorf("receipt %d has the batch from %d on, and the statement %x", a.Sequence, first, a.Statement)
		}
		if r.claims[a.Sequence]++; r.answer == nil {
			return nil
		}
		return r.answer(a.Sequence, r.claims[a.Sequence]-1)
	}))
	t.Cleanup(r.stop)
	return r
}

// statementOf returns that of a promise whose block has its sequence number.
func statementOf(sequence promise.Sequence) []byte {
	return wire.AppendStatement(nil, &promise.Promise{Legs: []promise.Leg{{ChainID: 1, BlockNumber: promise.BlockNumber(sequence)}}})
}

// give returns when a gateway would answer.
func (r *rig) give(sequences ...promise.Sequence) {
	var answers []Answer
	batch := &protocol.SignedBatch{Batch: promise.Batch{FirstSequence: sequences[0]}}
	for _, sequence := range sequences {
		answers = append(answers, Answer{Sequence: sequence, Statement: statementOf(sequence), Batch: batch})
	}
	r.Keep(answers).Wait()
}

// giveMany gives the receipts from first to last, a thousand in each syncEvery.
func (r *rig) giveMany(first, last promise.Sequence) {
	var sequences []promise.Sequence
	for sequence := first; sequence <= last; sequence++ {
		if sequences = append(sequences, sequence); len(sequences) == 1000 || sequence == last {
			r.give(sequences...)
			sequences = nil
			time.Sleep(syncEvery)
		}
	}
}

// claimed returns the claims that have been made a minute from now.
func (r *rig) claimed() claims {
	time.Sleep(time.Minute)
	r.lock.Lock()
	defer r.lock.Unlock()
	return maps.Clone(r.claims)
}

func (r *rig) claimedAfter(fence promise.Sequence) claims {
	r.Hear(&protocol.Heartbeat{Fence: fence})
	return r.claimed()
}

func wantClaims(t *testing.T, when string, got, want claims) {
	t.Helper()
	if !maps.Equal(got, want) {
		t.Errorf("%s, the claims are %v, want %v", when, got, want)
	}
}

func TestOnlyTheReceiptsThatAnOverrideMayHaveLostAreClaimed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := start(t, memfs.New(), "/", func(r *rig) {
			r.answer = func(sequence promise.Sequence, earlier int) error {
				switch {
				case sequence == 3 && earlier < 2:
					return refusal.Unavailable
				case sequence == 4:
					return refusal.ClaimExpired
				}
				return nil
			}
		})
		r.give(1, 2)
		r.give(3, 4)
		r.Hear(&protocol.Heartbeat{Recorded: 2})
		r.Hear(&protocol.Heartbeat{}) // A leader of release 6 says nothing.
		wantClaims(t, "without an override", r.claimed(), claims{})
		r.give(1000)
		r.give(5) // The old leader's last answer comes late.
		r.Hear(&protocol.Heartbeat{Fence: 1000, Recorded: 999})
		r.Hear(&protocol.Heartbeat{Fence: 1000, Recorded: 1000})
		wantClaims(t, "after an override", r.claimed(), claims{3: 3, 4: 1, 5: 1})
		r.give(6)
		late := r.claimed()[6]
		if late == 0 {
			t.Error("an answer that came after the claims is not claimed")
		}
		r.give(1001)
		if got := r.claimedAfter(2000); got[1000] != 0 || got[1001] != 1 || got[6] != late {
			t.Errorf("after a second override, the claims are %v", got)
		}
	})
}

func TestReceiptsOutliveTheGatewayUntilTheyAreClaimed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := memfs.New()
		r := start(t, fsys, "/", func(r *rig) { r.answer = func(promise.Sequence, int) error { return refusal.Unavailable } })
		r.give(1)
		r.give(2, 3)
		r.Hear(&protocol.Heartbeat{Recorded: 1})
		r.claimedAfter(1000)
		for _, want := range []claims{{2: 1, 3: 1}, {}} {
			fsys = fsys.PowerCut(0, 0)
			wantClaims(t, "after a restart", start(t, fsys, "/").claimedAfter(1000), want)
		}
	})
}

func TestAReceiptIsClaimedAlthoughItsGatewayDiedWithTheSequencers(t *testing.T) {
	ends := map[string]func(*rig, *memfs.FS) *memfs.FS{
		"a kill":                    func(_ *rig, fsys *memfs.FS) *memfs.FS { return fsys.Restart() },
		"a stop, and no power":      func(r *rig, fsys *memfs.FS) *memfs.FS { r.stop(); return fsys.PowerCut(0, 0) },
		"a power cut after a while": func(_ *rig, fsys *memfs.FS) *memfs.FS { time.Sleep(syncEvery + 1); return fsys.PowerCut(0, 0) },
	}
	for name, end := range ends {
		synctest.Test(t, func(t *testing.T) {
			fsys := memfs.New()
			r := start(t, fsys, "/")
			r.Hear(&protocol.Heartbeat{Recorded: 1})
			r.give(2)
			wantClaims(t, "after "+name, start(t, end(r, fsys), "/").claimedAfter(1000), claims{2: 1})
		})
	}
}

func TestAReceiptIsClaimedAlthoughItsGatewayLostPowerRightAfterTheAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := memfs.New()
		start(t, fsys, "/").give(2)
		got := start(t, fsys.PowerCut(0, 0), "/").claimedAfter(1000)
		knownbug.Expect(t, 4703, func() error {
			if got[2] == 0 {
				return errors.New("nobody claims the receipt, so a plain wallet gets no penalty")
			}
			return nil
		})
	})
}

func TestMoreReceiptsAreClaimedThanMemoryHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = maxInMemory + 10_000
		r := start(t, memfs.New(), "/", func(r *rig) { r.volumeBytes = 4 << 20 })
		r.giveMany(1, count)
		if got := r.claimedAfter(2 * count); len(got) != count || got[1] != 1 {
			t.Errorf("%d of %d receipts are claimed", len(got), count)
		}
	})
}

func TestOldReceiptsArePrunedButNoneThatAwaitsItsClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys := memfs.New()
		var isDown atomic.Bool
		setUp := func(r *rig) {
			r.volumeBytes, r.maxBytes = 128<<10, 1<<20
			r.answer = func(promise.Sequence, int) error {
				if isDown.Load() {
					return refusal.Unavailable
				}
				return nil
			}
		}
		checkSize := func(most int64) {
			t.Helper()
			time.Sleep(2 * tidyEvery)
			numbers, _ := listVolumes(fsys, "/"+DirName)
			var total int64
			for _, number := range numbers {
				size, _ := sizeOf(fsys, "/"+DirName, number)
				total += size
			}
			if total > most || total < most/2 || len(numbers) > 20 {
				t.Errorf("%d volumes take %d bytes, want nearly %d", len(numbers), total, most)
			}
		}
		isDown.Store(true)
		r := start(t, fsys, "/", setUp)
		r.giveMany(1, 30_000)
		r.Hear(&protocol.Heartbeat{Recorded: 29_000})
		checkSize(r.maxBytes * 5 / 4)
		r.Hear(&protocol.Heartbeat{Fence: 100_000})
		r.giveMany(100_000, 130_000)
		checkSize(r.maxBytes * 5 / 2)
		for range 30 { // Each start begins a volume.
			r.stop()
			r = start(t, fsys, "/", setUp)
		}
		isDown.Store(false)
		if got := r.claimed(); len(got) != 1000 || got[29_001] == 0 {
			t.Errorf("%d receipts are claimed, want the 1,000 that were lost", len(got))
		}
		checkSize(r.maxBytes * 5 / 4)
	})
}

// A faultyFS calls before ahead of each write to a file.
type faultyFS struct {
	disk.FS
	before func() error
}

type faultyFile struct {
	disk.File
	before func() error
}

func (f faultyFS) OpenFile(path string, flags int) (disk.File, error) {
	file, err := f.FS.OpenFile(path, flags)
	if err != nil || flags == os.O_RDONLY {
		return file, err
	}
	return faultyFile{file, f.before}, nil
}

func (f faultyFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.before(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

func TestAFullOrStalledDiskHoldsUpNoAnswerAndLosesNoClaim(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fsys, healed := memfs.New(), make(chan struct{})
			var isBad atomic.Bool
			r := start(t, faultyFS{fsys, func() error {
				if isBad.Load() && !stalls {
					return syscall.ENOSPC
				} else if isBad.Load() {
					<-healed
				}
				return nil
			}}, "/")
			isBad.Store(true)
			began := time.Now()
			r.give(1)
			time.Sleep(time.Nanosecond)
			r.give(2)
			r.give(3)
			if waited := time.Since(began); waited > maxWait+1 {
				t.Errorf("three answers have waited %v", waited)
			}
			if !stalls { // A goroutine that waits for a mutex stops this test's clock.
				wantClaims(t, "with a full disk", r.claimedAfter(1000), claims{1: 1, 2: 1, 3: 1})
			}
			isBad.Store(false)
			close(healed)
			time.Sleep(2 * tidyEvery)
			left := fsys.PowerCut(0, 0)
			if err := left.Remove("/" + DirName + "/" + marksName); err != nil && !stalls {
				t.Fatal(err)
			}
			wantClaims(t, "once the disk has healed", start(t, left, "/").claimedAfter(1000), claims{1: 1, 2: 1, 3: 1})
		})
	}
}

// startStalled starts a Keeper on a disk whose writes wait until heal is called.
func startStalled(t *testing.T, fsys disk.FS) (r *rig, heal func()) {
	stall, heal := context.WithTimeout(t.Context(), time.Hour)
	return start(t, faultyFS{fsys, func() error { <-stall.Done(); return nil }}, "/"), heal
}

func TestAGatewayStartsOnAStalledDiskAndWritesOnceThatHeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys, began := memfs.New(), time.Now()
		r, heal := startStalled(t, fsys)
		r.give(1)
		if waited := time.Since(began); waited > maxStartWait {
			t.Errorf("the first answer has waited %v", waited)
		}
		time.Sleep(time.Minute)
		heal()
		time.Sleep(2 * syncEvery)
		wantClaims(t, "once the disk has healed", start(t, fsys.PowerCut(0, 0), "/").claimedAfter(1000), claims{1: 1})
	})
}

func TestAGatewayStopsOnAStalledDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := startStalled(t, memfs.New())
		began := time.Now()
		r.stop()
		knownbug.Expect(t, 5202, func() error {
			if time.Since(began) > time.Minute {
				return errors.New("the stop waits for the disk")
			}
			return nil
		})
	})
}
