package query

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

const (
	// ProofTimeout limits the wait for a proof. It allows for an oracle's change of member.
	ProofTimeout = 3 * time.Second
	// proofGap is the least time between two attempts at a proof, so that a flood of queries shares few of them.
	proofGap = 5 * time.Millisecond
	// proofRetry is how long an attempt that has not succeeded holds up the next one.
	proofRetry = 200 * time.Millisecond
	// maxPatientQueries is how many queries may wait for all of ProofTimeout. Each holds one of a gateway's connections,
	// so without a limit they would keep out the queries that need no proof, just when settlement has stopped. The
	// others wait until a proof is overdue by ProofTimeout, so that a failover of settlement fails none.
	maxPatientQueries = jsonrpc.MaxReads / 4
)

// An EndFinder returns a height that is at least that of every block that any node had when the call began. It must
// learn that from a majority of settlement: one member cannot tell whether the others have gone on without it.
type EndFinder func(context.Context) (height uint64, err error)

// A prover shows that a Store is current. A proof for the time t is that the node has reached the height that an
// EndFinder returned when called at t.
type prover struct {
	findEnd EndFinder
	wanted  chan struct{} // asks for another attempt
	patient atomic.Int64  // counts the queries that may wait for all of ProofTimeout

	mu       sync.Mutex
	provenAt time.Time     // the time of the newest proof
	proven   chan struct{} // closed and replaced at each newer proof
}

// ProveWith makes the node give an answer that can change only after it has proved that it is current. It must be
// called before Run. Without it, the node's head counts as the record's end.
func (q *Service) ProveWith(findEnd EndFinder) {
	q.prover = &prover{findEnd: findEnd, wanted: make(chan struct{}, 1), proven: make(chan struct{})}
}

// newest returns the time of the newest proof, and a channel that is closed once there is a newer one.
func (p *prover) newest() (time.Time, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.provenAt, p.proven
}

// note keeps a proof, unless an attempt that began later has succeeded already.
func (p *prover) note(at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if at.After(p.provenAt) {
		close(p.proven)
		p.provenAt, p.proven = at, make(chan struct{})
	}
}

func (q *Service) blockTime() time.Duration {
	return time.Duration(q.genesis.SettlementBlockMs) * time.Millisecond
}

// Stale reports whether the node has had no proof for the time of MaxLag blocks, because it is cut off or behind, or
// settlement has stopped. A stale node still gives the answers that can never change, and soon refuses the others at once.
func (q *Service) Stale() bool {
	if q.prover == nil {
		return false
	}
	provenAt, _ := q.prover.newest()
	return time.Since(provenAt) > verdictstore.MaxLag*q.blockTime()
}

// keepProving attempts a proof twice in each block time, and whenever a query wants one, until ctx ends.
func (q *Service) keepProving(ctx context.Context) {
	var attempts sync.WaitGroup
	defer attempts.Wait()
	for ctx.Err() == nil {
		_, proven := q.prover.newest()
		attempts.Go(func() { q.prove(ctx) })
		time.Sleep(proofGap)
		select {
		case <-proven:
		case <-time.After(proofRetry):
			continue
		}
		select {
		case <-q.prover.wanted:
		case <-time.After(q.blockTime() / 2):
		case <-ctx.Done():
		}
	}
}

// prove makes one attempt at a proof.
func (q *Service) prove(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ProofTimeout)
	defer cancel()
	began := time.Now()
	end, err := q.prover.findEnd(ctx)
	if err != nil {
		return
	}
	for head := q.store.Head(); head.Height < end; head = q.store.Head() {
		select {
		case <-head.Superseded:
		case <-ctx.Done():
			return
		}
	}
	q.prover.note(began)
	if q.isOracle { // A member's readiness comes from its log.
		q.SetReady(true)
	}
}

// awaitProof waits until the node is proved to have every block that any node had at the time since. Otherwise it
// returns a refusal, which sends the caller on to another node.
func (q *Service) awaitProof(ctx context.Context, since time.Time) error {
	if q.prover == nil {
		return nil
	}
	timeout := ProofTimeout
	if q.prover.patient.Add(1) <= maxPatientQueries {
		defer q.prover.patient.Add(-1)
	} else {
		q.prover.patient.Add(-1)
		provenAt, _ := q.prover.newest()
		timeout = min(timeout, time.Until(provenAt)+q.blockTime()/2+ProofTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil {
		provenAt, proven := q.prover.newest()
		if q.Stale() && time.Since(provenAt) > ProofTimeout { // Where blocks are quick, any one proof may take longer than MaxLag.
			break
		}
		if !provenAt.Before(since) {
			return nil
		}
		select {
		case q.prover.wanted <- struct{}{}:
		default:
		}
		fairqueue.Wait(ctx, func() {
			select {
			case <-proven:
			case <-ctx.Done():
			}
		})
	}
	return errStale
}

// current returns what read returns. If read says that a later block may change its result, current first proves that
// the Store had every block when the query came, and calls read again if the node has got a block meanwhile.
func (q *Service) current(ctx context.Context, read func() (result any, mayChange bool, err error)) (any, error) {
	came, head := time.Now(), q.store.Head()
	result, mayChange, err := read()
	if !mayChange {
		return result, err
	}
	if err := q.awaitProof(ctx, came); err != nil {
		return nil, err
	}
	if q.store.Head() != head {
		result, _, err = read()
	}
	return result, err
}

// awaitProofInMember is awaitProof for the signers and the latest settlement block. An oracle gives those without a
// proof, so that clients can still connect while settlement is down. The block's time shows how old both are.
func (q *Service) awaitProofInMember(ctx context.Context) error {
	if q.isOracle {
		return nil
	}
	return q.awaitProof(ctx, time.Now())
}
