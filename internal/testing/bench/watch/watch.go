// Package watch collects the network's side of a history while a run goes on, because nodes prune long before a
// long run ends. It asks for each thing once, through the public interface, from whichever node can answer.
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

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/history"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// One honored promise in sampleEvery is also looked up by its hash; every broken one is.
	sampleEvery = 512
	// The balances of this many unpaid senders are read at the end; that of every paid one is.
	unpaidBalances = 500
	// finishLimit is how long the record may take, beyond the grace period, to judge the last promise.
	finishLimit = 90 * time.Second
)

// A Watcher follows one network.
type Watcher struct {
	run   *history.Run
	nodes []devnet.Node
	out   *history.Writer

	// These belong to Follow.
	members, oracles *rpcclient.Pool
	height           uint64                // the next to collect
	judged           promise.Sequence      // the highest sequence number with a verdict
	final            []promise.BlockNumber // by chain
	rereads          [][]promise.BlockNumber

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

// New returns a watcher that begins at the present settlement block.
func New(ctx context.Context, run *history.Run, nodes []devnet.Node, out *history.Writer) (*Watcher, error) {
	chains := len(run.Genesis.Chains)
	w := &Watcher{
		run: run, nodes: nodes, out: out, final: make([]promise.BlockNumber, chains), rereads: make([][]promise.BlockNumber, chains),
		goal: goal{blocks: make([]promise.BlockNumber, chains)}, samples: map[promise.Sequence]common.Hash{},
		beneficiaries: map[common.Address]bool{}, health: map[string]health{},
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
	ctx, cancel := context.WithTimeout(ctx, 3*callLimit)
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

// Expect tells the watcher of a request that got a receipt.
func (w *Watcher) Expect(r *history.Request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	g := &w.goal
	g.sequence, g.deadline = max(g.sequence, r.Receipt.Sequence), max(g.deadline, r.Receipt.Deadline)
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

// ExpectNoMore lets Follow return, and says how long that may take.
func (w *Watcher) ExpectNoMore() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	g := w.run.Genesis
	if w.run.Shares > 1 { // The other shares' promises are not known here, so allow for the latest that they can be.
		afterMs := history.Timeout.Milliseconds() + 4*g.SlotMs
		for chain := range w.goal.blocks {
			w.goal.blocks[chain] = g.BlockAt(chain, w.run.StartMs+w.run.Workload.Duration().Milliseconds()+afterMs)
		}
		w.goal.deadline += uint64(afterMs / g.SettlementBlockMs)
	}
	w.goal.closed = true
	return time.Duration(int64(g.GraceBlocks)*g.SettlementBlockMs)*time.Millisecond + finishLimit
}

// Progress returns what has been seen so far.
func (w *Watcher) Progress() Progress {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.progress
}

// Follow collects settlement blocks, with their rollup blocks and verdicts, until the goal is reached. Then it
// reads the balances.
func (w *Watcher) Follow(ctx context.Context) error {
	for ; !w.reached(); w.height++ {
		if err := w.collect(ctx); err != nil {
			return fmt.Errorf("collect settlement block %d: %w", w.height, err)
		}
	}
	if err := retry(ctx, w.oracles, func(url string) error { return w.readBalances(ctx, url) }); err != nil {
		return fmt.Errorf("read the balances: %w", err)
	}
	w.reread(ctx)
	return nil
}

func (w *Watcher) reached() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for chain, block := range w.goal.blocks {
		if w.final[chain] < block && w.height <= w.goal.deadline {
			return false
		}
	}
	// Statements are recorded in order, so a verdict on the last shows that all are.
	return w.goal.closed && w.judged >= w.goal.sequence
}

func (w *Watcher) readBalances(ctx context.Context, url string) error {
	if height, err := w.readCollateral(ctx, url); err != nil || height+1 < w.height {
		return errors.Join(err, errNotYet)
	}
	addresses := slices.SortedFunc(maps.Keys(w.beneficiaries), common.Address.Cmp)
	balances := make([]history.Balance, len(addresses))
	err := inParallel(len(addresses), func(i int) error {
		balances[i].Address = addresses[i]
		return call(ctx, url, &balances[i].Paid, "keelhaul_getBalance", addresses[i])
	})
	for i := 0; err == nil && i < len(balances); i++ {
		w.out.Balances.Add(&balances[i])
	}
	return err
}

func (w *Watcher) now() history.Time { return history.TimeOf(time.Since(w.run.Start())) }
