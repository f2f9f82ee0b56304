package storage

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/disk/memfs"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/voting"
)

var busyLives = flag.Int("lives", 2, "how many times TestABusyReplicaIsIntactAfterEveryPowerCut goes on from a cut")

// busyFiles have segments of 1 MiB. A life writes enough to fill files ahead, and then to recycle them.
var busyFiles = Options{LogBytes: 4 << 20, Anchor: "/anchors/a"}

// A cutDisk is what a power cut has left of a replica that may have acknowledged some entries.
type cutDisk struct {
	*memfs.FS
	acknowledged history
}

// largeDataAt returns up to 120 KB.
func largeDataAt(id EntryID) []byte { return bytes.Repeat(dataAt(id), 1+int(id.Index*7%60)) }

// open returns the files and their log, which must have all that was acknowledged, as must the anchor.
func (c cutDisk) open(t *testing.T) (*Files, Stored, history) {
	f, stored, err := OpenFiles(c.FS, dataDir, busyFiles)
	mustSucceed(t, err)
	log := slices.Clone(c.acknowledged[:stored.First-1])
	for index := stored.First; index < stored.Next; index++ {
		entry, err := f.Read(index)
		mustSucceed(t, err)
		if log = append(log, entry.GetTerm()); !bytes.Equal(entry.Data, largeDataAt(log.entryID(index))) {
			t.Fatalf("entry %d has other data", index)
		}
	}
	count := uint64(len(c.acknowledged))
	if kept := log.shared(c.acknowledged); kept < count || stored.Anchor.End.Index < count {
		t.Fatalf("of %d entries, the log has %d, and the anchor ends at %v", count, kept, stored.Anchor.End)
	}
	if end := protocol.Basis(log.entryID(uint64(len(log)))); stored.Anchor.Judge().Standing(end) != voting.Intact {
		t.Fatalf("the log ends at %v, and is not intact by an anchor that ends at %v", end, stored.Anchor.End)
	}
	return f, stored, log
}

// live writes as a node's host does, where a group finishes while the next begins. It returns cuts that could have ended it.
func (c cutDisk) live(t *testing.T, random *rand.Rand, term uint64) (cuts []cutDisk) {
	const groups = 150
	f, stored, log := c.open(t)
	var mu sync.Mutex // mu guards random, cuts, log, acknowledged and ends.
	acknowledged, ends := uint64(len(c.acknowledged)), make([]uint64, groups)
	c.Observe(func() {
		runtime.Gosched() // The log and the anchor take turns.
		mu.Lock()
		defer mu.Unlock()
		if random.IntN(60) == 0 || len(cuts) == 0 {
			cuts = append(cuts, cutDisk{c.PowerCut(random.Float64(), random.Uint64()), log[:acknowledged]})
		}
	})
	var finishing sync.WaitGroup
	saved := stored.Checkpoint.Index
	for i := range groups {
		mu.Lock()
		first := uint64(len(log)) + 1
		var w Write
		if i == 0 || random.IntN(25) == 0 { // A new leader replaces the newest entries.
			first, term = max(first-min(first, random.Uint64N(4)), saved+1), term+1
			w.HardState = &HardState{Term: term}
			acknowledged = min(acknowledged, first-1)
			for earlier := range i {
				ends[earlier] = min(ends[earlier], first-1)
			}
		}
		log = log.replace(first, first+random.Uint64N(3), term)
		w.Base, ends[i] = log.entryID(first-1), uint64(len(log))
		for index := first; index <= ends[i]; index++ {
			w.Entries = append(w.Entries, &pb.Entry{Index: new(index), Term: new(term), Data: largeDataAt(log.entryID(index))})
		}
		f.options.CarryBytes = random.IntN(2) * MaxCarryBytes
		durable := log.entryID(acknowledged)
		mu.Unlock()

		finish := f.BeginWrite([]Write{w})
		finishing.Go(func() {
			if err := finish(); err != nil {
				t.Error(err)
			}
			mu.Lock()
			defer mu.Unlock()
			acknowledged = max(acknowledged, ends[i])
		})
		if isPruning := i >= groups*3/4 && i%10 == 0; isPruning && durable.Index > saved {
			_, err := f.Save(durable, func([]*checkpoint.Appender) ([]byte, []uint64, error) { return nil, nil, nil }, false)
			mustSucceed(t, err)
			saved = durable.Index
		}
	}
	finishing.Wait()
	mustSucceed(t, f.Close())
	return cuts
}

// Guarantees: G4, G5, G23.
func TestABusyReplicaIsIntactAfterEveryPowerCut(t *testing.T) {
	random, fsys := rand.New(rand.NewPCG(1, 0)), memfs.New()
	openAnchored(t, fsys, busyFiles)
	cut := cutDisk{FS: fsys.PowerCut(0, 0)}
	for life := range uint64(*busyLives) {
		cuts := cut.live(t, random, 1000*life)
		for _, c := range cuts {
			f, _, _ := cutDisk{c.Restart(), c.acknowledged}.open(t)
			mustSucceed(t, f.Close())
		}
		cut = cuts[len(cuts)-1-random.IntN(len(cuts)/4+1)]
	}
}
