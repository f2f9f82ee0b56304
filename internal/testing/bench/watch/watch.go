// Package watch collects the network's side of a history while a run goes on, because nodes prune their data long
// before a long run ends. It requests each item once, through the public interface, from whichever node can answer.
//
// Follow collects the settlement blocks with their verdicts (record.go) and their rollup blocks (rollup.go). Poll
// samples the nodes' status (status.go) and resources (usage.go). calls.go retries failed calls.
package watch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// One honored promise in sampleEvery is also looked up by its hash. Every broken promise is looked up.
	sampleEvery = 512
	// unpaidBalances bounds the number of sampled senders whose balance is read at the end. The balance of every
	// beneficiary who was paid is read too.
	unpaidBalances = 500
	// finishLimit is how long the record may take, beyond the grace period, to judge the last promise.
	finishTimeout = 90 * time.Second
)

// A Watcher collects the history of one network. Follow and Poll run concurrently with its other methods.
type Watcher struct {
	run   *history.Run
	nodes []devnet.Node
	out   *history.Writer

	// Only Follow uses this group of fields.
	members, oracles *rpcclient.Pool
	height           uint64                  // the next settlement block to collect
	judged           promise.Sequence        // the highest sequence number with a verdict
	final            []promise.BlockNumber   // each chain's last final block
	rereads          [][]promise.BlockNumber // for each chain, the blocks to request again at the end

	// mu guards the fields below it.
	mu            sync.Mutex
	goal          goal
	samples       map[promise.Sequence]common.Hash // promises to look up, by sequence
	beneficiaries map[common.Address]bool
	health        map[string]health
	progress      Progress
}

// A goal is how far the record must reach before every promise of the run has its verdict.
type goal struct {
	sequence promise.Sequence
	deadline uint64
	blocks   []promise.BlockNumber
	closed   bool // no more promises will come
}

// Progress is what the watcher has seen so far.
type Progress struct {
	Honored, Broken uint64
	Leader          string
	Epoch           uint64
}

// New returns a watcher that begins at the current settlement block.
func New(ctx context.Context, run *history.Run, nodes []devnet.Node, out *history.Writer) (*Watcher, error) {
	chains := len(run.Genesis.Chains)
	w := &Watcher{
		run:           run,
		nodes:         slices.DeleteFunc(slices.Clone(nodes), func(n devnet.Node) bool { return n.Role == devnet.Engine }),
		out:           out,
		final:         make([]promise.BlockNumber, chains),
		rereads:       make([][]promise.BlockNumber, chains),
		goal:          goal{blocks: make([]promise.BlockNumber, chains)},
		samples:       map[promise.Sequence]common.Hash{},
		beneficiaries: map[common.Address]bool{},
		health:        map[string]health{},
	}
	var members, oracles []string
	for _, node := range nodes {
		switch node.Role {
		case config.Settlement:
			members = append(members, node.URL)
		case config.Oracle:
			oracles = append(oracles, node.URL)
		}
	}
	w.members = rpcclient.NewPool(rpcclient.Fixed(members...))
	w.oracles = rpcclient.NewPool(rpcclient.Fixed(oracles...))
	ctx, cancel := context.WithTimeout(ctx, 3*callTimeout)
	defer cancel()
	err := retry(ctx, w.oracles, func(url string) (err error) {
		w.height, err = w.readCollateral(ctx, url)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("no oracle answers; check that the network runs: %w", err)
	}
	return w, nil
}

// Expect registers a request that got a receipt, so that Follow waits for its verdict.
func (w *Watcher) Expect(r *history.Request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	g := &w.goal
	g.sequence = max(g.sequence, r.Receipt.Sequence)
	g.deadline = max(g.deadline, r.Receipt.Deadline)
	for _, leg := range r.Legs {
		g.blocks[leg.Chain] = max(g.blocks[leg.Chain], leg.Block)
	}
	if r.Receipt.Sequence%sampleEvery == 0 {
		w.samples[r.Receipt.Sequence] = r.PromiseHash(w.run.Genesis)
		if len(w.beneficiaries) < unpaidBalances {
			w.beneficiaries[r.Receipt.Beneficiary] = true
		}
	}
}

// ExpectNoMore allows Follow to return once the expected promises are judged. It returns how long that may take.
func (w *Watcher) ExpectNoMore() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	g := w.run.Genesis
	if w.run.Shares > 1 {
		// The other shares' promises are not known here, so allow for the latest that they can be: a request may be
		// answered until its timeout, and its block is then a few slots ahead.
		afterMs := history.Timeout.Milliseconds() + 4*g.LongestSlot()
		for chain := range w.goal.blocks {
			w.goal.blocks[chain] = g.BlockAt(chain, w.run.StartMs+w.run.Workload.Duration().Milliseconds()+afterMs)
		}
		w.goal.deadline += uint64(afterMs / g.SettlementBlockMs)
	}
	w.goal.closed = true
	return time.Duration(int64(g.GraceBlocks)*g.SettlementBlockMs)*time.Millisecond + finishTimeout
}

// Progress returns what has been seen so far.
func (w *Watcher) Progress() Progress {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.progress
}

// Follow collects settlement blocks, with their rollup blocks and verdicts, until the goal is reached. Then it reads
// the balances, and reads some final blocks again from their chains.
func (w *Watcher) Follow(ctx context.Context) error {
	for ; !w.reachedGoal(); w.height++ {
		if err := w.collect(ctx); err != nil {
			return fmt.Errorf("collect settlement block %d: %w", w.height, err)
		}
	}
	balances, err := w.readBalances(ctx)
	if err != nil {
		return fmt.Errorf("read the balances: %w", err)
	}
	for _, balance := range balances {
		w.out.Balances.Add(balance)
	}
	w.reread(ctx)
	if g := w.run.Genesis; g.Testing && g.FirstRelease() >= genesis.Release3 && g.Succession == nil {
		if err := w.collectSupplies(ctx); err != nil {
			return fmt.Errorf("add up the chains' accounts: %w", err)
		}
	}
	return retry(ctx, w.members, func(url string) error { return call(ctx, url, &w.run.Registry, "keelhaul_getChains") })
}

// reachedGoal reports whether the collected blocks hold the verdicts on all of the run's promises.
func (w *Watcher) reachedGoal() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for chain, block := range w.goal.blocks {
		if w.final[chain] < block && w.height <= w.goal.deadline {
			return false
		}
	}
	// Statements are recorded in order, so a verdict on the last promise shows that all are recorded.
	return w.goal.closed && w.judged >= w.goal.sequence
}

// readBalances asks an oracle that has applied every collected block for the beneficiaries' balances. After a failure it goes on
// with those that are left, since some of many calls will always fail.
func (w *Watcher) readBalances(ctx context.Context) ([]*history.Balance, error) {
	addresses := slices.SortedFunc(maps.Keys(w.beneficiaries), common.Address.Cmp)
	balances := make([]*history.Balance, len(addresses))
	return balances, retry(ctx, w.oracles, func(url string) error {
		if height, err := w.readCollateral(ctx, url); err != nil || height+1 < w.height {
			return errors.Join(err, errNotYet)
		}
		return inParallel(maxConcurrentBalances, len(addresses), func(i int) error {
			if balances[i] != nil {
				return nil
			}
			var account struct{ Balance, PaidOut uint256.Int }
			if err := call(ctx, url, &account, "keelhaul_getPayouts", addresses[i]); err != nil {
				return err
			}
			balances[i] = &history.Balance{Address: addresses[i], Paid: *new(uint256.Int).Add(&account.Balance, &account.PaidOut)}
			return nil
		})
	})
}

func (w *Watcher) now() history.Time { return history.TimeOf(time.Since(w.run.Start())) }
