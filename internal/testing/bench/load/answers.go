package load

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// readSpacing is the least time between two rounds of reading the sockets. An answer's wait for its round counts as
	// the network's latency.
	readSpacing = 100 * time.Microsecond
	// checkSpacing is how long answers gather before they are read, once their time is taken.
	checkSpacing = 2 * time.Millisecond
	// proofSpacing is how long receipts then gather. Those of one batch share a signature and most of their proofs, and the
	// signatures of several batches are recovered for the price of one.
	proofSpacing = history.Time(10 * time.Millisecond / time.Microsecond)
	// ratePerChecker is how many answers a second each checker is given, which takes a third of a core.
	ratePerChecker = 60_000
)

// An answer is a message from a gateway, or else the end of a socket.
type answer struct {
	client  *client
	socket  *socket
	arrived history.Time
	text    []byte
}

// A checker reads the answers of some clients, in the order of their arrival, and ends their requests.
type checker struct {
	*Generator
	// readThrough is the history.Time before which every answer has been read. Timeouts run on this clock, so that a
	// checker that falls behind does not make a gateway look silent.
	readThrough atomic.Uint64

	mu sync.Mutex
	// arrived is bounded by the number of open requests. texts holds the text of its answers.
	arrived []answer
	texts   []byte

	// The rest belongs to run. requests[i] has got receipts[i], whose proof is still to be checked.
	parser fastjson.Parser
	// signatures has the result of the check of each recent batch.
	signatures map[signedBatch]error
	requests   []answeredRequest
	receipts   []promise.Receipt
}

type answeredRequest struct {
	*request
	client *client
}

// add queues a copy of an answer.
func (k *checker) add(a answer) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.texts = append(k.texts, a.text...)
	a.text = k.texts[len(k.texts)-len(a.text):]
	k.arrived = append(k.arrived, a)
}

func (k *checker) run(ctx context.Context) {
	var answers []answer
	var texts []byte
	for ctx.Err() == nil {
		time.Sleep(checkSpacing)
		takenAt := k.now()
		k.mu.Lock()
		answers, k.arrived = k.arrived, answers[:0]
		texts, k.texts = k.texts, texts[:0]
		k.mu.Unlock()
		k.readAll(answers)
		k.readThrough.Store(uint64(takenAt))
		k.checkReceiptsIfDue(takenAt)
	}
	k.checkReceipts()
}

// readAll handles answers. However far the checker is behind, requests end within proofSpacing of the order of their answers, on
// which the audit relies.
func (k *checker) readAll(answers []answer) {
	for i := range answers {
		a := &answers[i]
		if k.checkReceiptsIfDue(a.arrived); !k.read(a) {
			a.client.abandon(a.socket)
		}
	}
}

func (k *checker) checkReceiptsIfDue(now history.Time) {
	if len(k.requests) > 0 && now.Since(k.requests[0].Done()) >= proofSpacing {
		k.checkReceipts()
	}
}

// read handles an answer, and reports whether to stay with its gateway. After the end of a socket, a malformed answer
// or outcome_unknown, the client moves on and sends its pending requests again.
func (k *checker) read(a *answer) bool {
	got, isAnswer := k.readAnswer(a.text)
	if !isAnswer || got.refusal.reason == refusal.OutcomeUnknown {
		return false
	}
	r := a.client.takeAnswered(a, got.id, got.refusal)
	if r == nil {
		return true
	}
	switch r.Latency = min(timeout, a.arrived.Since(r.Scheduled)); {
	case r.Latency == timeout:
	case got.refusal.reason != refusal.None:
		r.Outcome, r.Refusal, r.Problem = history.Refused, got.refusal.reason, got.message
	case got.problem != nil:
		r.Outcome, r.Problem = history.Garbled, got.problem.Error()
	default:
		r.HasResults = r.AsksResults && k.hasResults(r.Request, a.text)
		k.requests, k.receipts = append(k.requests, answeredRequest{r, a.client}), append(k.receipts, got.receipt)
		return true
	}
	k.end(r.Request)
	return true
}

func (k *checker) checkReceipts() {
	k.checkSignatures()
	for i, proofErr := range promise.VerifyProofs(k.receipts) {
		r, receipt := k.requests[i], &k.receipts[i]
		k.recordReceipt(r.request, receipt, cmp.Or(proofErr, k.signatures[signedBatchOf(receipt)], k.checkByLibrary(receipt)))
		if r.Kind == workload.Valid && r.Outcome == history.Promised {
			r.client.promised.Store(r.request)
		}
		k.end(r.Request)
	}
	k.requests, k.receipts = k.requests[:0], k.receipts[:0]
}
