package pipeline

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/poll"
)

// A collector is a Host that notes all that leaves its pipeline.
type collector struct{ passed *[]*Request }

func (collector) Rules() *genesis.Genesis { return genesis.Default(time.Now()) }

func (c collector) Forward(_ time.Time, batch []*Request) {
	for _, r := range batch {
		r.Encode()
	}
	*c.passed = append(*c.passed, batch...)
}

func (c collector) Refuse(r *Request, _ error) { *c.passed = append(*c.passed, r) }

func (collector) Try(context.Context, *Request, TrialPlan) (*protocol.Trial, error) {
	panic("no request has a trial")
}

func (q *Pipeline) enqueueAsDated(r *Request) { q.Enqueue(r, r.arrived, time.Now()) }

// nonceRequest returns a request for a nonce, which arrived at the given time.
func nonceRequest(arrived time.Time) *Request {
	request := NewRequest(context.Background(), &protocol.Request{Kind: protocol.KindNonce})
	request.arrived = arrived
	return request
}

func TestOverdueRequestsAreRefusedWithoutRecovery(t *testing.T) {
	var passed []*Request
	queue := New(collector{&passed}, 0)
	const overdue = 3 * maxFresh
	for range overdue {
		// Recovery would fail on this transaction, with another reason.
		request := NewRequest(t.Context(),
			&protocol.Request{Kind: protocol.KindPromise, Txs: make([]ethtx.Tx, 1)})
		request.arrived = time.Now().Add(-MaxQueueWait)
		queue.waiting.add(time.Now(), request)
	}
	queue.waiting.add(time.Now(), nonceRequest(time.Now().Add(time.Hour)))

	queue.complete(queue.takeBatch(time.Now(), maxPasses))
	if len(passed) != overdue+1 {
		t.Fatalf("%d of %d requests were passed on", len(passed), overdue+1)
	}
	for _, request := range passed[:overdue] {
		if !errors.Is(request.err, refusal.Overloaded) || request.data != nil {
			t.Fatalf("an overdue request has the error %v and %d bytes to forward", request.err, len(request.data))
		}
	}
	if last := passed[overdue]; last.err != nil || last.data == nil {
		t.Fatalf("the request behind them has the error %v and %d bytes to forward", last.err, len(last.data))
	}
}

func TestAnOldRequestIsOverdueBehindANewOne(t *testing.T) {
	now := time.Now()
	queue := New(nil, 0) // No worker starts, so the requests stay in the queue.
	const pairs = 32
	for range pairs {
		queue.enqueueAsDated(nonceRequest(now))
		queue.enqueueAsDated(nonceRequest(now.Add(-MaxQueueWait)))
	}
	overdue, batch := queue.waiting.take(now, MaxBacklog, 2*pairs)
	if len(overdue) != pairs || len(batch) != pairs {
		t.Errorf("%d requests are overdue and %d go on, want %d of each", len(overdue), len(batch), pairs)
	}
	for _, request := range batch {
		if !request.arrived.Equal(now) {
			t.Fatal("an old request goes on")
		}
	}
}

// Guarantees: G12.
func TestBatchesThatAreRecoveredOutOfOrderArePassedOnInOrder(t *testing.T) {
	var enqueued, passed []*Request
	queue := New(collector{&passed}, 0)
	var batches []*recoveryBatch
	for i := range 3 {
		enqueued = append(enqueued, nonceRequest(time.Now().Add(time.Hour)))
		queue.enqueueAsDated(enqueued[i])
		batches = append(batches, queue.takeBatch(time.Now(), 1))
	}
	for _, step := range []struct{ completed, passed int }{{2, 0}, {0, 1}, {1, 3}} {
		if queue.complete(batches[step.completed]); !slices.Equal(passed, enqueued[:step.passed]) {
			t.Fatalf("after batch %d, %d requests are passed on, want the first %d", step.completed, len(passed), step.passed)
		}
	}
	if first, last := passed[0].Terms.Origin, passed[2].Terms.Origin; last.Number != first.Number+2 {
		t.Errorf("the origins go from %v to %v", first, last)
	}
}

func TestWhatAPollRoundLeavesGoesWithTheNextEvenIfNothingArrives(t *testing.T) {
	for count := 1; count <= 20*signaturesPerPass(); count++ {
		synctest.Test(t, func(t *testing.T) {
			var enqueued, passed []*Request
			queue := New(collector{&passed}, 1+count%3)
			read := func() {
				for len(enqueued) < count {
					enqueued = append(enqueued, nonceRequest(time.Now()))
					queue.enqueueAsDated(enqueued[len(enqueued)-1])
				}
			}
			for sequel := (poll.Sequel{WantsRound: true}); sequel.WantsRound; synctest.Wait() {
				if sequel = queue.RunPollRound(read); sequel.Work != nil {
					sequel.Work()
				}
			}
			if !slices.Equal(passed, enqueued) || queue.passed != int64(count) || queue.freeWorkers != 1+count%3 {
				t.Errorf("of %d requests, %d were passed on as %d units, and %d workers are free",
					count, len(passed), queue.passed, queue.freeWorkers)
			}
		})
	}
}

func TestABadSignatureInAnyLegFailsItsOwnRequestAndNoOther(t *testing.T) {
	chainID := genesis.Default(time.Now()).Chains[0].ChainID
	good := txtest.Transfer(chainID, 0)
	unsigned := types.NewTx(&types.DynamicFeeTx{
		ChainID: good.ChainId(), To: good.To(), Gas: good.Gas(), GasFeeCap: good.GasFeeCap(),
		R: big.NewInt(5), S: big.NewInt(1), // No point of the curve has this x, which only the recovery finds out.
	})
	all := [][]*types.Transaction{{good, good}, {good, unsigned}, {good}, {unsigned}, {good}}
	var batch []*Request
	for _, legs := range all {
		terms := &protocol.Request{Kind: protocol.KindPromise, Txs: make([]ethtx.Tx, len(legs))}
		for i, leg := range legs {
			if err := terms.Txs[i].Parse(txtest.Raw(leg)); err != nil {
				t.Fatal(err)
			}
		}
		batch = append(batch, NewRequest(t.Context(), terms))
	}
	recoverSenders(batch)
	for i, r := range batch {
		isBad := slices.Contains(all[i], unsigned)
		if isBad != errors.Is(r.err, refusal.BadSignature) || !isBad && (r.err != nil || r.Terms.Txs[0].From != txtest.Sender) {
			t.Errorf("request %d has the sender %s, and the error %v", i, r.Terms.Txs[0].From, r.err)
		}
	}
}
