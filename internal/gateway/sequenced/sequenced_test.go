package sequenced

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/promise"
)

const batchSize = 5

// sequencers stand for three replicas with one archive. Promise n has its legs on chain n%2.
type sequencers struct {
	// throttled is the sequencer whose searches are slow.
	throttled      string
	searchesAtOnce bool

	*Feed

	mu           sync.Mutex
	oldest, next promise.Sequence
	leader       string
	silent       string
	asked        []string // for each transfer
	open         int
}

// play runs a test on a clock of its own.
func play(t *testing.T, test func(*testing.T, *sequencers)) {
	synctest.Test(t, func(t *testing.T) {
		s := &sequencers{oldest: 1, next: 1, leader: "a"}
		s.Feed = New(s)
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(25 * time.Millisecond) {
				for _, name := range []string{"a", "b", "c"} {
					s.with(func() {
						s.Receive(time.Now(), name, &protocol.Heartbeat{Leading: name == s.leader, NextSequence: s.next})
					})
				}
			}
		}()
		synctest.Wait()
		t.Cleanup(func() {
			time.Sleep(2 * linger)
			if s.with(func() {}); s.open > 0 {
				t.Error("the gateway follows a sequencer with no reader")
			}
		})
		test(t, s)
	})
}

func (s *sequencers) with(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *sequencers) promise(count promise.Sequence) { s.with(func() { s.next += count }) }

func batchAt(first promise.Sequence) protocol.SequencedBatch {
	b := protocol.SequencedBatch{Batch: promise.Batch{FirstSequence: first, Count: batchSize}}
	promises := make([]promise.Promise, batchSize)
	for i := range promises {
		p := &promises[i]
		p.Sequence = first + promise.Sequence(i)
		p.Legs = slices.Repeat([]promise.Leg{{ChainID: uint64(p.Sequence % 2), TxHash: common.Hash{byte(p.Sequence)}}}, 16)
		b.Statements = wire.AppendStatement(b.Statements, p)
	}
	b.Batch.Root = promise.NewTree(promise.HashAll(promises)).Root()
	copy(b.Signature[:], b.Batch.Root[:])
	return b
}

func (s *sequencers) Fetch(ctx context.Context, name, transfer string, argument []byte, read func(*bufio.Reader) error) error {
	if transfer == protocol.ReceiptsTransfer {
		return s.serveSearches(name, argument, read)
	}
	var want protocol.WantSequenced
	if err := protobuf.Decode(argument, &want); err != nil {
		return err
	}
	s.with(func() { s.asked, s.open = append(s.asked, name), s.open+1 })
	defer s.with(func() { s.open-- })
	in, out := io.Pipe()
	defer in.Close()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if m := s.message(name, &want); m != nil {
				protobuf.Write(out, m)
			}
		}
		out.Close()
	}()
	return read(bufio.NewReader(in))
}

func (s *sequencers) message(name string, want *protocol.WantSequenced) *protocol.Sequenced {
	s.mu.Lock()
	defer s.mu.Unlock()
	if name == s.silent {
		return nil
	}
	m := &protocol.Sequenced{Next: cmp.Or(want.From, s.next)}
	m.IsPruned = m.Next < s.oldest
	for !m.IsPruned && m.Next < min(s.next, cmp.Or(want.End, s.next)) && len(m.Batches) < 20 {
		first := m.Next - (m.Next-1)%batchSize
		m.Batches, m.Next = append(m.Batches, batchAt(first)), first+batchSize
	}
	want.From = m.Next
	return m
}

func (s *sequencers) subscribe(t *testing.T, options string) *Reader {
	var o Options
	err := json.Unmarshal([]byte(options), &o)
	r, refused := s.NewReader(t.Context(), o)
	if err != nil || refused != nil {
		t.Fatal(err, refused)
	}
	return r
}

// want reads the promises from first to last, in steps.
func want(t *testing.T, r *Reader, first, last, step promise.Sequence) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for first <= last {
		results, err := r.Next(ctx)
		if err != nil {
			t.Fatalf("in place of promise %d: %v", first, err)
		}
		for _, result := range results {
			var receipt promise.Receipt
			if err := errors.Join(receipt.UnmarshalJSON(result), receipt.VerifyProof()); err != nil || receipt.Promise.Sequence != first {
				t.Fatalf("promise %d came in place of %d: %v", receipt.Promise.Sequence, first, err)
			}
			first += step
		}
	}
}

func TestAllReadersShareOneTransferFromAFollower(t *testing.T) {
	play(t, func(t *testing.T, s *sequencers) {
		s.promise(10)
		all, odd, later := s.subscribe(t, `{}`), s.subscribe(t, `{"chainId":"0x1"}`), s.subscribe(t, `{"from":"0x20"}`)
		s.promise(50)
		want(t, all, 11, 60, 1)
		want(t, odd, 11, 59, 2)
		want(t, later, 32, 60, 1)
		if s.with(func() {}); len(s.asked) != 1 || s.asked[0] == s.leader {
			t.Errorf("the gateway asked %v", s.asked)
		}
	})
}

func TestTheStreamLeavesASourceThatLeadsOrFallsSilent(t *testing.T) {
	play(t, func(t *testing.T, s *sequencers) {
		r := s.subscribe(t, `{}`)
		for i, role := range []*string{&s.leader, &s.silent} {
			s.with(func() { *role = s.asked[len(s.asked)-1] })
			s.promise(5000)
			want(t, r, promise.Sequence(1+5000*i), promise.Sequence(5000*(i+1)), 1)
			if s.with(func() {}); s.asked[len(s.asked)-1] == *role {
				t.Errorf("the gateway stays with %s", *role)
			}
		}
	})
}

func TestAReaderResumesWithinABatchOrLearnsOfItsLoss(t *testing.T) {
	play(t, func(t *testing.T, s *sequencers) {
		s.with(func() { s.oldest, s.next = 11, 501 })
		r, second := s.subscribe(t, `{"from":"0xd"}`), s.subscribe(t, `{"from":"0x63"}`)
		s.promise(20)
		want(t, r, 13, 520, 1)
		want(t, second, 99, 520, 1)
		if s.with(func() {}); len(s.asked) != 2 {
			t.Errorf("the stream and one page took %d transfers", len(s.asked))
		}
		if _, err := s.NewReader(t.Context(), Options{From: new(hexutil.Uint64(10))}); !errors.Is(err, refusal.Pruned) {
			t.Errorf("a start before the archive: %v", err)
		}
		s.with(func() { s.oldest, s.next = 1001, 1006 }) // An override skips numbers.
		if results, err := r.Next(t.Context()); !errors.Is(err, refusal.Pruned) {
			t.Errorf("after a gap came %d results: %v", len(results), err)
		}
	})
}

// Guarantees: G53.
func TestASlowReaderIsDroppedAndOneThatABurstOvertakesIsNot(t *testing.T) {
	play(t, func(t *testing.T, s *sequencers) {
		slow, overtaken := s.subscribe(t, `{}`), s.subscribe(t, `{}`)
		s.promise(5)
		want(t, slow, 1, 5, 1)
		for first := promise.Sequence(1); first < 35; first += 5 {
			s.promise(5)
			time.Sleep(maxLag / 5)
			want(t, overtaken, max(first, overtaken.next), first+9, 1)
		}
		s.promise(windowBytes / 2000 / batchSize * batchSize)
		time.Sleep(time.Second)
		if v := s.view(); v.first <= 41 {
			t.Fatalf("the window has all %d promises", v.next)
		}
		want(t, overtaken, 41, 100, 1)
		if _, err := slow.Next(t.Context()); !errors.Is(err, refusal.Overloaded) {
			t.Errorf("the slow reader got %v", err)
		}
	})
}

func TestAReaderThatIsBehindWaitsOnlyForItsFirstPage(t *testing.T) {
	play(t, func(t *testing.T, s *sequencers) {
		const promises = 2*pagePromises + 2
		s.promise(promises)
		r := s.subscribe(t, `{"from":"0x1"}`)
		var waited time.Duration
		for r.next <= promises {
			began := time.Now()
			if _, err := r.Next(t.Context()); err != nil {
				t.Fatal(err)
			}
			waited += time.Since(began)
			time.Sleep(time.Millisecond)
		}
		if s.with(func() {}); waited > 0 || len(s.asked) > 3 {
			t.Errorf("the reader has waited for %v, and there were %d transfers", waited, len(s.asked))
		}
	})
}

func TestAFilteredReaderLearnsHowFarItHasCome(t *testing.T) {
	play(t, func(t *testing.T, s *sequencers) {
		r := s.subscribe(t, `{"chainId":"0x7","progress":true}`)
		for _, next := range []string{"0x1", "0xb"} {
			if results, err := r.Next(t.Context()); len(results) != 1 || fastjson.GetString(results[0], "next") != next {
				t.Fatalf("got %s and %v, not %s", results, err, next)
			}
			s.promise(10)
		}
	})
}

func TestASearchAtASilentSequencerHoldsNoTurn(t *testing.T) {
	play(t, func(t *testing.T, s *sequencers) {
		s.promise(10)
		s.with(func() { s.silent = s.ranked(time.Now())[0].name })
		turns := fairqueue.NewScheduler(1)
		searcher, other := turns.NewTask(fairqueue.Flow{Client: 1}), turns.NewTask(fairqueue.Flow{Client: 2})
		searcher.Resume()
		defer searcher.End()
		go func() {
			began := time.Now()
			if other.Resume(); time.Since(began) > 0 {
				t.Errorf("another client waited for %v", time.Since(began))
			}
			other.End()
		}()
		if found, err := s.Find(fairqueue.With(t.Context(), searcher), common.Hash{7}, 1, 11); found == nil || found.Promise.Sequence != 7 {
			t.Errorf("found %v: %v", found, err)
		}
	})
}
