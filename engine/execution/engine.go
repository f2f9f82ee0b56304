package execution

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/VictoriaMetrics/fastcache"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/triedb"

	"github.com/keelhaul/keelhaul/engine/damage"
	"github.com/keelhaul/keelhaul/engine/pruning"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// An Engine executes the legs of one chain. Its methods of two arguments are those of package engineapi, for net/rpc.
type Engine struct {
	// OnDamage, unless it is nil, is told when the database lacks what it must have, or contradicts itself.
	OnDamage func(error)

	chain  *core.BlockChain
	db     ethdb.Database
	pruner *pruning.Pruner
	// The seals and the views read through these.
	nodes cachedNodes
	tries *triedb.Database
	code  *state.CodeDB
	// stored serves the clients' reads of sealed blocks.
	stored *blockCache

	plan     atomic.Pointer[plan]
	wake     chan struct{} // tells the executor to follow the plan
	sealWait time.Duration // for awaitSeal
	sealing  sync.Mutex
	executed atomic.Uint64 // counts the executions of legs

	mu      sync.Mutex    // guards the fields below, and changes of plan
	changed chan struct{} // is closed, and replaced, when one of them changes
	// blocks has the executor's latest attempt at each open block, by number.
	blocks map[uint64]*block
	// recent has the last blocks that were sealed, oldest first. It is replaced, and never changed.
	recent []sealedBlock
	// followed is the version of the last plan that the executor has ended, with pending or with an error.
	followed   uint64
	pending    *pendingState
	err        error
	hasStopped bool // the executor has
}

// A pendingState is the state after all legs of a plan.
type pendingState struct {
	*view
	// outcomes has those of each open block.
	outcomes [][]outcome
	certain  []int // from countCertain
	// payments are those that are foreseen at the end of the last open block.
	payments evm.Credits
}

var errNotFed = errors.New("the node has yet to name its open blocks")

// New returns the engine of a chain that is stored in db. It executes no leg of an open block until Start is called.
func New(chain *core.BlockChain, db ethdb.Database, pruner *pruning.Pruner) *Engine {
	e := &Engine{chain: chain, db: db, pruner: pruner, wake: make(chan struct{}, 1), changed: make(chan struct{}), err: errNotFed}
	e.blocks, e.nodes, e.code = map[uint64]*block{}, cachedNodes{db, fastcache.New(nodeCacheBytes)}, state.NewCodeDB(db)
	e.tries, e.sealWait, e.stored = triedb.NewDatabase(e.nodes, triedb.HashDefaults), defaultSealWait, newBlockCache()
	e.plan.Store(new(plan))
	return e
}

// Start executes the legs that are fed, until stop is called. Once that has returned, no block is being sealed either.
func (e *Engine) Start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { e.run(ctx) })
	return func() {
		cancel()
		running.Wait()
		e.sealing.Lock() // The database is about to close, so this lock stays held.
	}
}

func (e *Engine) run(ctx context.Context) {
	defer e.update(func() { e.hasStopped = true })
	x := &executor{engine: e}
	x.suspects.accounts, x.suspects.slots = map[common.Address]struct{}{}, map[slot]struct{}{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-e.wake:
		}
		p := e.plan.Load()
		after, err := x.follow(ctx, p)
		if errors.Is(err, errOutdated) {
			continue
		}
		if err != nil {
			x.sealed, x.open = nil, nil
		}
		pending := &pendingState{view: after, certain: countCertain(p, x.open)}
		for _, b := range x.open {
			pending.outcomes = append(pending.outcomes, b.done())
			pending.payments = p.block(b.Number).Payments
		}
		e.update(func() {
			e.followed, e.pending, e.err = p.version, pending, err
			maps.DeleteFunc(e.blocks, func(number uint64, _ *block) bool { return p.block(number) == nil })
		})
	}
}

// damaged returns the error for a database that is damaged, unless OnDamage ends the process.
func (e *Engine) damaged(cause error) error {
	err := fmt.Errorf("%w: %w", damage.ErrCorrupt, cause)
	if e.OnDamage != nil {
		e.OnDamage(err)
	}
	return err
}

// update calls change with the lock held, and wakes those that wait.
func (e *Engine) update(change func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	change()
	close(e.changed)
	e.changed = make(chan struct{})
}

// await waits until a condition is met, which it tests with the lock held.
func (e *Engine) await(ctx context.Context, isMet func() bool) error {
	for {
		e.mu.Lock()
		met, changed := isMet(), e.changed
		if e.mu.Unlock(); met {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Feed implements engineapi.MethodFeed.
func (e *Engine) Feed(feed *engineapi.Feed, _ *engineapi.None) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	next, err := e.plan.Load().after(feed)
	if err != nil {
		return err
	}
	e.plan.Store(next)
	e.nudge()
	return nil
}

func (e *Engine) nudge() {
	select {
	case e.wake <- struct{}{}:
	default:
	}
}

// Await implements engineapi.MethodAwait.
func (e *Engine) Await(engineapi.None, *engineapi.None) error {
	ctx, cancel := context.WithTimeout(context.Background(), engineapi.ReadTimeout)
	defer cancel()
	version := e.plan.Load().version
	if err := e.await(ctx, func() bool { return e.followed >= version }); err != nil {
		return errors.New("the engine is still executing earlier legs")
	}
	_, err := e.pendingState()
	return err
}

// pendingState returns the state after the legs of the last plan that has been followed.
func (e *Engine) pendingState() (*pendingState, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.pending, e.err
}
