package admission

import (
	"runtime"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint/memlog"
	"github.com/keelhaul/keelhaul/internal/platform/heap"
)

// BenchmarkBook decides b.N requests from 3 million accounts, at 300,000 a second. Its time includes making them, so read
// the other figures: the pass, the rest of the event loop's part, and Work.Busy. The cost is in cache misses, so it first
// fills the book, and needs -benchtime 1200000x.
func BenchmarkBook(b *testing.B) {
	const perMs, warmUpMs = 300, 6000
	heap.Configure(heap.Settings{GarbageBytes: 128 << 20, HugePageBytes: 8 << 30}) // as a sequencer does
	load := newTraffic(3_000_000, perMs, 1)
	book := New(load.genesis)
	store, err := checkpoint.Open(memlog.NewDisk(len(Streams)).Logs(), nil, 0)
	if err != nil {
		b.Fatal(err)
	}
	start := time.Now()
	book.Stopwatch = func() time.Duration { return time.Since(start) }
	var pass, cleanup time.Duration
	var decided []*Decisions
	step := func() {
		data := load.next()
		entry, err := DecodeEntry(data)
		if err != nil {
			b.Fatal(err)
		}
		for entry.Parsing = book.ParseAhead(data); entry.Parsing.result.Load() == nil; {
			runtime.Gosched()
		}
		began := time.Now()
		book.Decide(checkpoint.EntryID{Index: load.ms, Term: 1}, entry, func(d *Decisions) { decided = append(decided, d) })
		passed := time.Now()
		book.FinishEntry()
		pass, cleanup = pass+passed.Sub(began), cleanup+time.Since(passed)
		book.settle()
		for _, decisions := range decided {
			load.note(decisions)
		}
		if decided = decided[:0]; load.ms%200 == 0 {
			if err := store.Save(checkpoint.EntryID{Index: load.ms, Term: 1}, 0, book.Checkpoint()); err != nil {
				b.Fatal(err)
			}
		}
	}
	for range warmUpMs {
		step()
	}
	pass, cleanup, book.work = 0, 0, Work{}
	for i := 0; b.Loop(); i++ {
		if i%perMs == 0 {
			step()
		}
	}
	if uint64(load.promised) < load.sent*99/100 {
		b.Fatalf("only %d of %d requests got a promise", load.promised, load.sent)
	}
	b.ReportMetric(float64(pass)/float64(b.N), "pass-ns/op")
	b.ReportMetric(float64(cleanup)/float64(b.N), "cleanup-ns/op")
	b.ReportMetric(float64(book.work.Busy)/float64(b.N), "busy-ns/op")
}
