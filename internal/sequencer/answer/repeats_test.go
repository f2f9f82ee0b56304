package answer

import (
	"errors"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint/memlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

const oldBatchCount, oldBatchSize = 64, 64

// An outage is a book whose promises have all moved to the disk, and a new leader's signer and queue.
type outage struct {
	t        *testing.T
	book     *admission.Book
	log      [][]byte
	requests [][]byte                                  // in the order of their promises
	signed   map[promise.Sequence]protocol.SignedBatch // by the first promise of each batch, as first signed
	reads    int                                       // of the disk
	readErr  error                                     // if set, the error of every read
	queue    *repeatQueue
	answers  []*protocol.Answer // that the queue has sent
}

// A countedLog counts the reads of a log, and can fail them.
type countedLog struct {
	*memlog.Log
	outage *outage
}

func (l countedLog) ReadInto(number uint64, buffer []byte) ([]byte, error) {
	l.outage.reads++
	if l.outage.readErr != nil {
		return nil, l.outage.readErr
	}
	return l.Log.ReadInto(number, buffer)
}

func (o *outage) Send(_ string, message any) {
	o.answers = append(o.answers, message.(*protocol.Answer))
}

func (o *outage) check(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

// newOutage returns an outage with one chain and no surcharges. Its book holds oldBatchCount batches of oldBatchSize
// promises, which an earlier leader made.
func newOutage(t *testing.T) *outage {
	o := &outage{t: t, signed: map[promise.Sequence]protocol.SignedBatch{}}
	g := genesis.Default(time.Unix(1000, 0))
	g.Chains = g.Chains[:1]
	g.Chains[0].GasLimit = 1e9
	g.BacklogSurcharge, g.RecipientSurcharge = 0, 0
	logs := memlog.NewDisk(len(admission.Streams)).Logs()
	for i, stream := range logs.Streams {
		logs.Streams[i] = countedLog{stream.(*memlog.Log), o}
	}
	entries := func(index uint64) (uint64, []byte, error) { return 1, o.log[index-1], nil }
	store, err := checkpoint.Open(logs, entries, 1)
	o.check(err)
	o.book, err = admission.Restore(g, store.Reader())
	o.check(err)
	o.apply(admission.Entry{
		Settlement: &admission.SettlementStatus{Height: 1, Escrow: g.Escrow, Chains: make([]admission.ChainFinality, 1)},
	})

	for i := range oldBatchCount * oldBatchSize {
		tx, err := ethtx.Decode(txtest.Raw(txtest.Transfer(g.Chains[0].ChainID, uint64(i))))
		o.check(err)
		o.requests = append(o.requests, protocol.AppendRequest(nil, &protocol.Request{
			Txs:            []ethtx.Tx{tx},
			MaxBlocksAhead: 3,
		}))
	}
	key, err := crypto.ToECDSA(common.Hash{31: 1}.Bytes())
	o.check(err)
	earlierLeader := &Signer{Domain: g.Domain(), Key: key}
	for frame := range slices.Chunk(o.requests, oldBatchSize) {
		answer, _ := o.answer(earlierLeader, frame)
		o.signed[answer.Batches[0].Batch.FirstSequence] = answer.Batches[0]
	}
	o.apply(admission.Entry{ElapsedMs: 5000})
	o.check(store.Save(o.lastEntry(), 1, o.book.Checkpoint()))
	o.queue = newRepeatQueue(&Signer{Domain: g.Domain(), Key: key}, o)
	o.reads = 0
	return o
}

// lastEntry returns the ID of the last entry in the log. Every entry has term 1.
func (o *outage) lastEntry() checkpoint.EntryID {
	return checkpoint.EntryID{Index: uint64(len(o.log)), Term: 1}
}

// apply logs and decides an entry, and returns the decisions of its last frame.
func (o *outage) apply(entry admission.Entry) (last *admission.Decisions) {
	entry.Windows = []admission.BlockWindow{{First: 5, SealHeight: 10, Healthy: true}}
	data := entry.Encode()
	o.log = append(o.log, data)
	decoded, err := admission.DecodeEntry(data)
	o.check(err)
	o.book.Apply(o.lastEntry(), decoded, func(decisions *admission.Decisions) { last = decisions })
	return last
}

// answer applies the requests as one frame, and has a signer answer them.
func (o *outage) answer(signer *Signer, requests [][]byte) (*protocol.Answer, *Repeats) {
	decisions := o.apply(admission.Entry{Frames: [][]byte{slices.Concat(requests...)}})
	draft := &Draft{Batch: order.Batch{Frame: intake.Frame{Submit: &protocol.Submit{}}, Decisions: decisions}}
	answer, repeats, err := signer.Answer(draft)
	o.check(err)
	return answer, repeats
}

// repeat returns the Repeats of a frame with the requests at these indexes.
func (o *outage) repeat(indexes ...int) *Repeats {
	var frame [][]byte
	for _, i := range indexes {
		frame = append(frame, o.requests[i])
	}
	_, repeats := o.answer(o.queue.signer, frame)
	if repeats == nil || len(repeats.list) != len(indexes) {
		o.t.Fatal("not every repeat was deferred")
	}
	return repeats
}

// drain answers every reply that waits in the queue.
func (o *outage) drain(now time.Time) {
	for len(o.queue.waiting) > 0 {
		o.check(o.queue.answer(now, <-o.queue.waiting))
	}
}

// Each client repeats its own requests, so neighbours in a frame have their promises in different batches.
func TestABurstOfOldRepeatsIsAnsweredWithOneReadOfEachBatch(t *testing.T) {
	o := newOutage(t)
	now := time.Now()
	order := rand.New(rand.NewPCG(1, 1)).Perm(len(o.requests))
	for indexes := range slices.Chunk(order, 256) {
		o.queue.add(now, o.repeat(indexes...))
	}
	o.drain(now)
	if declined := o.queue.declined.Load(); declined > 0 {
		t.Fatalf("%d of %d repeats were declined", declined, len(order))
	}
	for _, answer := range o.answers {
		for _, outcome := range answer.Outcomes {
			want := promise.Sequence(order[0] + 1)
			order = order[1:]
			if outcome.Refusal != refusal.None || outcome.Sequence() != want {
				t.Fatalf("the repeat of promise %d got %+v", want, outcome)
			}
			got, first := answer.Batches[outcome.Batch], o.signed[want-(want-1)%oldBatchSize]
			if got.Batch != first.Batch || got.Signature != first.Signature {
				t.Fatalf("promise %d came in batch %+v, and first in %+v", want, got.Batch, first.Batch)
			}
		}
	}
	if len(order) > 0 || o.reads != oldBatchCount {
		t.Fatalf("%d repeats have no answer, after %d reads for %d batches", len(order), o.reads, oldBatchCount)
	}
}

func TestAFloodOfOldRepeatsIsDeclinedAndCounted(t *testing.T) {
	o := newOutage(t)
	for name, c := range map[string]struct{ size, fit int }{
		"small frames": {1, maxQueuedFrames},
		"large frames": {250, maxQueuedRepeats / 250},
	} {
		now, repeats := time.Now(), o.repeat(make([]int, c.size)...)
		o.answers = nil
		o.queue.declined.Store(0)
		for range c.fit + 1 {
			o.queue.add(now, repeats)
		}
		if len(o.answers) != 1 {
			t.Fatalf("%s: %d were declined at once, want only the last", name, len(o.answers))
		}
		o.drain(now.Add(maxRepeatWait + 1))
		if declined := int(o.queue.declined.Load()); declined != (c.fit+1)*c.size || o.reads > 0 {
			t.Fatalf("%s: %d requests were declined, and the disk was read %d times", name, declined, o.reads)
		}
		for _, answer := range o.answers {
			if !answer.Late || len(answer.Outcomes) != c.size || answer.Outcomes[0].Refusal != refusal.OutcomeUnknown {
				t.Fatalf("%s: got the answer %+v", name, answer)
			}
		}
	}
}

func TestTheCacheOfOldBatchesStaysWithinItsBound(t *testing.T) {
	const kept = 10
	o := newOutage(t)
	archive := o.repeat(0).archive
	var cache batchCache
	for _, i := range rand.Perm(oldBatchCount) {
		last := promise.Sequence((i + 1) * oldBatchSize)
		signed, err := o.queue.signer.SignedBatchOf(archive, last)
		o.check(err)
		if cache.find(last) != nil {
			t.Fatalf("promise %d was found in another batch", last)
		}
		cache.add(signed, kept*signed.bytesWithSource())
		if cache.find(last) != signed || len(cache.batches) > kept {
			t.Fatalf("promise %d is missing, or the cache has too many batches: %d", last, len(cache.batches))
		}
	}
}

func TestOnlyOneOfTwoRequestsWinsAPromiseEvenIfBothAreSentAgain(t *testing.T) {
	o := newOutage(t)
	tx, err := ethtx.Decode(txtest.Raw(txtest.Transfer(genesis.Default(time.Time{}).Chains[0].ChainID,
		oldBatchCount*oldBatchSize)))
	o.check(err)
	request := func(run uint64) []byte {
		origin := protocol.Origin{Run: run, Number: 100}
		return protocol.AppendRequest(nil, &protocol.Request{Txs: []ethtx.Tx{tx}, MaxBlocksAhead: 3, Origin: origin})
	}
	for range 2 { // The second time, both gateways send their requests again.
		answer, _ := o.answer(o.queue.signer, [][]byte{request(1), request(2)})
		first, second := answer.Outcomes[0], answer.Outcomes[1]
		if first.IsRepeat || !second.IsRepeat || first.Sequence() != second.Sequence() {
			t.Errorf("got %+v and %+v", first, second)
		}
	}
}

func TestAnUnreadableBatchIsLoggedOnce(t *testing.T) {
	o := newOutage(t)
	var logged strings.Builder
	defer log.SetOutput(log.Writer())
	log.SetOutput(&logged) // The default slog.Logger writes there.
	o.readErr = errors.New("bad sector")
	o.queue.add(time.Now(), o.repeat(0, 1))
	o.drain(time.Now())
	if strings.Count(logged.String(), "bad sector") != 1 {
		t.Fatalf("the log has %q", logged.String())
	}
}

func TestOldRepeatsAreAnsweredConcurrentlyWhileTheirGatewayWaits(t *testing.T) {
	o := newOutage(t)
	now := time.Now()
	o.queue.add(now, o.repeat(0))
	o.drain(now.Add(4 * time.Second))
	if declined := o.queue.declined.Load(); declined > 0 {
		t.Error("a repeat was declined a second before its gateway would give up")
	}

	repeats := o.repeat(0, 1)
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			if answer, err := o.queue.signer.AnswerLate(repeats); err != nil || answer.Outcomes[1].Sequence() != 2 {
				t.Errorf("got %+v, %v", answer, err)
			}
		})
	}
	workers.Wait()
}

func TestARepeatBehindTooManyOthersIsDeclined(t *testing.T) {
	o := newOutage(t)
	now := time.Now()
	o.queue.add(now, o.repeat(0))
	o.drain(now.Add(5 * time.Second)) // The repeats in front of it have taken this long.
	knownbug.Expect(t, 21, func() error {
		if reason := o.answers[0].Outcomes[0].Refusal; reason != refusal.None {
			return errors.New("the repeat of a promise got " + reason.String())
		}
		return nil
	})
}

// repeatOf returns the Repeats of a frame in which each of these clients repeats the first request.
func (o *outage) repeatOf(clients ...uint32) *Repeats {
	var frame [][]byte
	for _, client := range clients {
		var r protocol.Request
		protocol.ReadRequest(&wire.Reader{Rest: o.requests[0]}, &r)
		r.MayWait, r.Client = true, client
		frame = append(frame, protocol.AppendRequest(nil, &r))
	}
	_, repeats := o.answer(o.queue.signer, frame)
	return repeats
}

func TestAFloodOfOldRepeatsLeavesRoomForAnotherGatewaysRepeat(t *testing.T) {
	o := newOutage(t)
	now, flood, honest := time.Now(), o.repeat(0), o.repeat(oldBatchSize)
	flood.Gateway, honest.Gateway, honest.list[0].decision.Client = "a", "b", 1
	for range maxQueuedFrames {
		o.queue.add(now, flood)
	}
	o.queue.add(now, honest)
	for len(o.queue.waiting) > 0 {
		o.check(o.queue.answer(now, <-o.queue.waiting))
		if got := o.answers[len(o.answers)-1].Outcomes[0]; got.Refusal == refusal.None {
			if got.Sequence() == oldBatchSize+1 {
				return
			}
			now = now.Add(10 * time.Millisecond) // Only a repeat that gets its promise takes time.
		}
	}
	t.Error("copies of one request, which pay no fee, get another gateway's repeat declined")
}

func TestAFloodOfOldRepeatsLeavesRoomForAnotherClientsRepeat(t *testing.T) {
	const flooder, honest = 1, 2
	o := newOutage(t)
	now, flood := time.Now(), o.repeatOf(flooder)
	for range maxQueuedFrames {
		o.queue.add(now, flood)
	}
	o.queue.add(now, o.repeatOf(flooder, honest))
	for len(o.queue.waiting) > 0 {
		o.check(o.queue.answer(now, <-o.queue.waiting))
		if o.answers[len(o.answers)-1].Outcomes[0].Refusal == refusal.None {
			now = now.Add(10 * time.Millisecond) // Only a repeat that gets its promise takes time.
		}
	}
	for _, answer := range o.answers {
		if got := answer.Outcomes; len(got) == 2 && got[1].Refusal == refusal.None && got[1].Sequence() == 1 {
			return
		}
	}
	t.Error("copies of one request, which pay no fee, get another client's repeat declined")
}
