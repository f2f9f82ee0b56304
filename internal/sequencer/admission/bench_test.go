package admission

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint/memlog"
	"github.com/keelhaul/keelhaul/internal/platform/heap"
)

// BenchmarkBook decides b.N requests. Its time includes making them, so read the other figures: the pass, the rest of the
// event loop's part, Work.Busy, and the slowest entry with its capture of a checkpoint. The cost is in cache misses, so it
// first fills the book, and needs -benchtime 1200000x.
func BenchmarkBook(b *testing.B) {
	heap.Configure(heap.Settings{GarbageBytes: 128 << 20, HugePageBytes: 8 << 30, PopulatesAhead: true}) // as a sequencer does
	b.Run("300,000 a second from 3 million accounts", func(b *testing.B) {
		load := newTraffic(3_000_000, 300, 1)
		benchmarkBook(b, load, New(load.genesis))
	})
	b.Run("100,000 a second, most on one chain, with 30 million accounts", func(b *testing.B) {
		load := newTraffic(30_000_000, 100, 1)
		load.isUneven = true
		book := New(load.genesis)
		var payments [32]accounts.Payment
		for n := load.accounts; n < 2*load.accounts; n += len(payments) {
			for i := range payments {
				payments[i].From = new(addressOf(n + i))
			}
			book.chains[n/len(payments)%len(book.chains)].accounts.TransferAll(payments[:])
		}
		benchmarkBook(b, load, book)
	})
}

func benchmarkBook(b *testing.B, load *traffic, book *Book) {
	const warmUpMs = 6000
	store, err := checkpoint.Open(memlog.NewDisk(len(Streams)).Logs(), nil, 0)
	if err != nil {
		b.Fatal(err)
	}
	start := time.Now()
	book.Stopwatch = func() time.Duration { return time.Since(start) }
	var pass, cleanup, slowest time.Duration
	var saving sync.WaitGroup
	defer saving.Wait()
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
		took := time.Since(began)
		if at := (checkpoint.EntryID{Index: load.ms, Term: 1}); load.ms%500 == 0 {
			saving.Wait()
			began = time.Now()
			save := book.Checkpoint()
			took += time.Since(began)
			saving.Go(func() {
				if err := store.Save(at, 0, save); err != nil {
					b.Error(err)
				}
			})
		}
		slowest = max(slowest, took)
		for _, decisions := range decided {
			load.note(decisions)
		}
		decided = decided[:0]
	}
	for range warmUpMs {
		step()
	}
	pass, cleanup, slowest, book.work = 0, 0, 0, Work{}
	for i := 0; b.Loop(); i++ {
		if i%load.perEntry == 0 {
			step()
		}
	}
	if uint64(load.promised) < load.sent*99/100 {
		b.Fatalf("only %d of %d requests got a promise", load.promised, load.sent)
	}
	b.ReportMetric(float64(pass)/float64(b.N), "pass-ns/op")
	b.ReportMetric(float64(cleanup)/float64(b.N), "cleanup-ns/op")
	b.ReportMetric(float64(book.work.Busy)/float64(b.N), "busy-ns/op")
	b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
}
