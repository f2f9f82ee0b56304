// Package oracle is the oracle's service: a node that follows the settlement record and answers questions about its
// verdicts. The package rules judges the promises, verdictstore keeps the results, and query gives the answers.
package oracle

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/nodecall"
	blockstore "github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record/finder"
	"github.com/keelhaul/keelhaul/internal/record/query"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

const (
	// retryDelay is the pause before the oracle asks the next member for blocks.
	retryDelay = 50 * time.Millisecond
	// hedgeDelay is how long the oracle waits for one member to name the record's end, before it asks the next too.
	hedgeDelay = 150 * time.Millisecond
)

// Run runs an oracle node. The node needs nothing but the public HTTP port of one settlement member.
func Run(ctx context.Context, n *node.Node) error {
	store, err := verdictstore.Open(ctx, n.Net, n.Name, n.DataDir, n.Logger)
	if err != nil {
		return err
	}
	store.ConsultMembers(n.Net, n.Name)
	members := jsonrpc.NewHedgedCaller(hedgeDelay, n.Net.CallURLs(config.Settlement))
	ends := &endFinder{members: members, store: store, fail: n.Fail}
	queries := query.ForOracle(n.Net.Genesis, store)
	queries.ProveWith(ends.find)
	ports := nodecall.StartProbing(ctx, n.Net, config.AnyGateway, config.Settlement) // An outsider's only member has that name.
	n.Status = func() (bool, map[string]any) {
		status := queries.Status()
		status["unreachable"] = ports.Unreachable()
		return queries.Healthy(), status
	}
	index := finder.New(disk.OS, filepath.Join(n.DataDir, finder.Dir), store.Blocks(), n.Logger)
	n.Mux.Handle("/{$}", jsonrpc.Handler(queries.MethodsWith(index)))
	queries.RegisterMetrics(n.Metrics)
	peers := func() (peers []blockstore.Peer) {
		for _, member := range n.Net.CurrentTopology().Names(config.Settlement) {
			peers = append(peers, verdictstore.HTTPPeer(n.Net, member))
		}
		return peers
	}
	err = queries.Run(ctx, n, idleActor{},
		func(ctx context.Context) error { return testify(ctx, n.Net, store) },
		func(ctx context.Context) error { return follow(ctx, store, peers, ends.end.Load, n.Net, n.Logger) },
		func(ctx context.Context) error { return store.KeepRepairing(ctx, peers) },
		func(ctx context.Context) error {
			index.Keep(ctx, func() <-chan struct{} { return store.Head().Superseded })
			return nil
		},
	)
	return objectToFork(err, n.Net, store)
}

// An endFinder learns from the members where the record ends.
type endFinder struct {
	members *jsonrpc.HedgedCaller
	store   *verdictstore.Store
	fail    func(error)   // stops the node
	end     atomic.Uint64 // the height that was found last
}

// find is the oracle's query.EndFinder. A member answers keelhaul_collateral only once it has proved that it is
// current, and the answer names its block. That block cannot come before one that the oracle had when it asked, nor
// differ from it. If it does, there are two records, and the oracle stops.
func (f *endFinder) find(ctx context.Context) (uint64, error) {
	own := f.store.Head()
	var answer struct {
		SettlementBlock hexutil.Uint64
		SettlementHash  common.Hash
	}
	if err := f.members.Call(ctx, &answer, "keelhaul_collateral"); err != nil {
		return 0, err
	}
	end := uint64(answer.SettlementBlock)
	err := f.store.CheckAgrees(end, answer.SettlementHash)
	if end < own.Height {
		err = f.store.NoteFork(fmt.Sprintf("settlement ends with block %d, and this disk with block %d", end, own.Height))
	}
	if err != nil {
		f.fail(err)
		return 0, err
	}
	f.end.Store(end)
	return end, nil
}

// follow pulls the record into the store until ctx ends or the disk fails. It stays with one member for as long as that
// member sends new blocks, and reaches the end that was known when it was asked. Otherwise it tries the next.
func follow(
	ctx context.Context,
	store *verdictstore.Store,
	peers func() []blockstore.Peer,
	knownEnd func() uint64,
	network *config.Network,
	log *slog.Logger,
) error {
	timeout := verdictstore.PollWait(network.Genesis) + time.Second
	members := network.Names(config.Settlement)
	var warned time.Time
	for i := rand.IntN(len(members)); ctx.Err() == nil; {
		if err := store.Repair(ctx, peers()); err != nil {
			return err
		}
		wanted := max(store.Head().Height+1, knownEnd())
		var sources []verdictstore.Source
		for _, member := range slices.Concat(members[i:], members[:i]) {
			sources = append(sources, verdictstore.HTTPSource(network, member))
		}
		header, err := store.Pull(ctx, sources[0], timeout, sources[1:]...)
		if errors.Is(err, verdictstore.ErrFatal) {
			return err
		}
		if err == nil && header.Ready && header.Height >= wanted {
			continue
		}
		if err != nil && ctx.Err() == nil && time.Since(warned) > 10*time.Second {
			log.Warn("cannot follow a settlement member; trying the others", "member", members[i], "error", err)
			warned = time.Now()
		}
		members = network.CurrentTopology().Names(config.Settlement)
		i = (i + 1) % len(members)
		time.Sleep(retryDelay)
	}
	return nil
}

// idleActor is the actor of a node that has no peers, and so ignores every event.
type idleActor struct{}

func (idleActor) Receive(time.Time, string, any) {}
func (idleActor) Tick(time.Time)                 {}
func (idleActor) Flush(time.Time)                {}
