package storage

import (
	"errors"
	"math"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

// Guarantees: G4, G5, G23.
func TestTheLogTakesTheNextGroupWhileTheAnchorWritesOne(t *testing.T) {
	fsys, options := memfs.New(), anchoredFiles
	options.CarryBytes = 0
	f := openAnchored(t, fsys, options)
	log := history{}.replace(1, 3, 1)
	mustSucceed(t, f.Write([]Write{log[:1].writeFrom(1)}))
	finishFirst := f.BeginWrite([]Write{log[:2].writeFrom(2)})

	var mu sync.Mutex
	var cuts []*memfs.FS
	fsys.Observe(func() {
		mu.Lock()
		defer mu.Unlock()
		for seed := range uint64(4) {
			cuts = append(cuts, fsys.PowerCut(float64(seed)/3, seed))
		}
	})
	second := make(chan func() error)
	go func() { second <- f.BeginWrite([]Write{log.writeFrom(3)}) }()
	for found := log[:0]; len(found) < len(log); time.Sleep(time.Millisecond) {
		_, found, _ = restart(t, fsys.PowerCut(0, 0))
	}
	for _, group := range []struct {
		finish func() error
		end    uint64
	}{{finishFirst, 2}, {func() error { return (<-second)() }, 3}} {
		mustSucceed(t, group.finish())
		if stored, _, _ := restart(t, fsys.PowerCut(0, 0)); stored.Anchor.End.Index != group.end {
			t.Errorf("entry %d may be acknowledged, and the anchor ends at %v", group.end, stored.Anchor.End)
		}
	}
	for _, cut := range cuts {
		if _, found, standing := restart(t, cut); standing != voting.Intact || len(found) < 2 {
			t.Fatalf("a start finds %v, with the standing %d", found, standing)
		}
	}
}

func TestTheAnchorCarriesEntriesOnlyWhileEveryWriteIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys, options := memfs.New(), anchoredFiles
		options.CarriesOnlyIfSlow = true
		f := openAnchored(t, fsys, options)
		var log history
		for i, step := range []struct {
			eachChange time.Duration
			carries    bool
		}{{0, true}, {0, false}, {quickFor / 10, false}, {0, false}, {quickFor, false}, {quickWrite, true}, {0, true}, {0, false}} {
			fsys.Observe(func() { time.Sleep(step.eachChange) })
			next := uint64(i + 1)
			log = log.replace(next, next, 1)
			mustSucceed(t, f.Write([]Write{log.writeFrom(next)}))
			if carries := len(f.anchor.last.Anchor.Carried) > 0; carries != step.carries {
				t.Errorf("the anchor carries entry %d: %v", next, carries)
			}
		}
	})
}

func TestADiskIsNotSlowBecauseItsWritesAreLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys, options := memfs.New(), anchoredFiles
		options.CarriesOnlyIfSlow, options.CarryBytes = true, MaxCarryBytes
		f := openAnchored(t, fsys, options)
		log := history{}.replace(1, 3, 1)
		mustSucceed(t, f.Write([]Write{log[:1].writeFrom(1)}))
		time.Sleep(quickFor)

		large := log[:2].writeFrom(2)
		large.Entries[0].Data = make([]byte, 200<<10)
		fsys.Observe(func() { time.Sleep(quickWrite / 2) }) // The log allocates, writes and syncs.
		mustSucceed(t, f.Write([]Write{large}))
		mustSucceed(t, f.Write([]Write{log.writeFrom(3)}))
		if len(f.anchor.last.Anchor.Carried) > 0 {
			t.Error("the anchor carries an entry")
		}
	})
}

// Guarantees: G5.
func TestNoEntryTakesThePlaceOfOneWhoseWriteHasFailed(t *testing.T) {
	fsys, options := &fullFS{memfs.New(), math.MaxInt}, anchoredFiles
	options.CarryBytes = 0
	f := openAnchored(t, fsys, options)
	log := history{}.replace(1, 2, 1)
	for i, limit := range []int{0, math.MaxInt} {
		fsys.limit = limit
		if err := f.Write([]Write{log[:i+1].writeFrom(uint64(i + 1))}); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("write %d ends with %v", i+1, err)
		}
	}
	restart(t, fsys.FS.(*memfs.FS).Restart())
}
