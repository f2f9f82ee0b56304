package storage

import (
	"errors"
	"math"
	"sync"
	"syscall"
	"testing"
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
