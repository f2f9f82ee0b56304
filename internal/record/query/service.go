// Package query answers questions about the settlement record and its verdicts, from the verdictstore.Store of an oracle
// or a settlement member.
//
// service.go has the Service and its readiness. current.go has the proof that a node has every block that any node has.
// rpc.go, pages.go and events.go have the methods of "Reading the record" in docs/record.md, and status.go the metrics.
//
// Invariants:
//   - A node that has not caught up answers no query.
//   - An answer that can still change needs proof that the node is current.
package query

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/recordstore"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

// A Service answers for one Store, which it only reads. Any goroutine may call its methods.
type Service struct {
	genesis *genesis.Genesis
	store   *verdictstore.Store
	blocks  *recordstore.Store

	isOracle bool
	ready    atomic.Bool
	prover   *prover // prover is set by ProveWith.
}

// ForMember returns the Service of a settlement member, which calls SetReady as its log says.
func ForMember(g *genesis.Genesis, store *verdictstore.Store) *Service {
	return &Service{genesis: g, store: store, blocks: store.Blocks()}
}

// ForOracle returns the Service of an oracle, which becomes ready with a proof, and stays so until it is far behind.
func ForOracle(g *genesis.Genesis, store *verdictstore.Store) *Service {
	q := ForMember(g, store)
	q.isOracle = true
	store.OnFarBehind = func() { q.SetReady(false) }
	return q
}

// Run runs the node's event loop with actor, while the jobs keep the Store up to date on other goroutines. When any of
// them ends, Run ends the others, and then closes the Store. ProveWith must have been called.
func (q *Service) Run(ctx context.Context, n *node.Node, actor node.Actor, jobs ...func(context.Context) error) error {
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	for _, job := range jobs {
		workers.Go(func() { n.Fail(job(working)) })
	}
	workers.Go(func() { q.keepProving(working) })
	err := n.Run(ctx, actor)
	stop()
	workers.Wait()
	return errors.Join(err, q.store.Close())
}

// Ready reports whether the node has caught up, and so answers queries.
func (q *Service) Ready() bool { return q.ready.Load() && q.store.Phase() == verdictstore.Whole }

// SetReady says whether the node has caught up.
func (q *Service) SetReady(ready bool) { q.ready.Store(ready) }

// Healthy reports whether the node is ready, and not stale.
func (q *Service) Healthy() bool { return q.Ready() && !q.Stale() }

// answer calls read with the state, if the node has caught up.
func (q *Service) answer(read func(*rules.State) (any, error)) (result any, err error) {
	if !q.Ready() {
		return nil, errCatchingUp
	}
	err = q.store.WithState(func(s *rules.State) (err error) {
		result, err = read(s)
		return err
	})
	return result, err
}

// yield lets other calls go first, between two steps of a long one. It fails once the client has left.
func yield(ctx context.Context) error {
	if fairqueue.Of(ctx).Yield(); ctx.Err() != nil {
		return refusal.Unavailable.Because("the caller has left")
	}
	return nil
}

// answerIfCurrent is answer for a question whose answer a later block may change.
func (q *Service) answerIfCurrent(ctx context.Context, read func(*rules.State) (any, error)) (any, error) {
	if err := q.awaitProof(ctx, time.Now()); err != nil {
		return nil, err
	}
	return q.answer(read)
}

// Check calls rules.State.Check on the newest state. It refuses an action only if the node is current, because a block
// that the node lacks may have registered the signer, or used the nonce before, or hold this very action. A stale
// node says only that an action is done, so that the caller takes any other action to another member.
func (q *Service) Check(ctx context.Context, a *record.Action) (done bool, err error) {
	_, err = q.current(ctx, func() (_ any, mayChange bool, err error) {
		_, err = q.answer(func(s *rules.State) (_ any, err error) {
			done, err = q.store.Check(s, a)
			mayChange = !done && (err != nil || q.Stale())
			return nil, err
		})
		return nil, mayChange, err
	})
	return done, err
}
