package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/resolver"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

// A request with mustSucceed is tried on each of its EVM chains before it is forwarded, and the book admits it only if that trial
// still holds. Otherwise it is tried again. Even a request whose trial has failed goes to the book, which may have its earlier
// promise, or a better reason to refuse it. journal/must-succeed.md has the options and the figures.

// watches has, for each demand, what each of its trials watches. Only WatchAll sees every rival, but a busy chain lets no such trial pass. Nor
// does a busy token let one pass with WatchContracts, or a busy router with WatchRecipients. The last is for a block that closes.
var watches = map[protocol.Demand][]protocol.Watch{
	protocol.MustSucceed: {
		protocol.WatchAll, protocol.WatchAll, protocol.WatchContracts, protocol.WatchRecipients, protocol.WatchNone, protocol.WatchNone,
	},
	protocol.MustSucceedExactly: slices.Repeat([]protocol.Watch{protocol.WatchAll}, 6),
}

const (
	// trialTimeout is how long after its arrival a request may still be tried. It must then pass the recovery queue.
	trialTimeout = maxQueueWait - 500*time.Millisecond
	// busyLegsPerSecond is the rate from which on most trials with WatchAll are outdated. They would only let a rival get there first.
	busyLegsPerSecond = 500
)

// watchesFor returns what the trials of a request on some chains are to watch.
func (h *heardHeartbeat) watchesFor(demand protocol.Demand, chains []int) []protocol.Watch {
	const shortestMs = 50 // A few legs at the start of a block make no rate.
	isBusy := func(chain int) bool {
		if chain >= len(h.Slots) || h.Slots[chain].CommitCursor.Block < h.Slots[chain].OpenBlock {
			return false
		}
		slot := &h.Slots[chain]
		return int64(slot.CommitCursor.Next)*1000 > busyLegsPerSecond*max(int64(slot.TimeMs-slot.OpenSinceMs), shortestMs)
	}
	all := watches[demand]
	if demand == protocol.MustSucceed && slices.ContainsFunc(chains, isBusy) {
		return all[slices.Index(all, protocol.WatchContracts):]
	}
	return all
}

func readDemand(v *fastjson.Value, r *protocol.Request) error {
	switch {
	case v.Type() == fastjson.TypeTrue:
		r.Demand = protocol.MustSucceed
	case string(v.GetStringBytes()) == "exact":
		r.Demand = protocol.MustSucceedExactly
	}
	return malformedUnless(r.Demand != protocol.MayRevert || v.Type() == fastjson.TypeFalse, `mustSucceed is true, false or "exact"`)
}

// trialLines keeps the order of a connection's requests while some are being tried (G12). A later request stays behind one that
// shares a sender and a chain with it, and behind no other. All of them count in the gateway's backlog.
type trialLines struct {
	count        atomic.Int64 // of byConnection
	mu           sync.Mutex
	byConnection map[uint64]*trialLine
}

type trialLine struct {
	// open counts the requests that may still hold up others.
	open int
	// sorted is closed once the newest request has found those that it must follow. Only the request whose turn that is uses last.
	sorted chan struct{}
	// last has, for each sender, a channel that is closed once its newest request is on its way for good.
	last map[senderOnChain]chan struct{}
}

// enqueueInOrder adds a request to the recovery queue, after any trial that it needs or must follow.
func (g *gateway) enqueueInOrder(p *pendingRequest) {
	needsTrial := p.request.Demand != protocol.MayRevert && len(g.evmChainsOf(p.request)) > 0
	if !needsTrial && (p.kind != protocol.KindPromise || g.trials.count.Load() == 0) {
		g.recovery.enqueue(p)
		return
	}
	connection := p.request.Connection
	line, turn, sorted := g.trials.join(connection, needsTrial)
	if line == nil {
		g.recovery.enqueue(p)
		return
	}
	go func() {
		passed := make(chan struct{})
		defer g.trials.leave(connection)
		defer close(passed)
		<-turn
		earlier := line.follow(p.request.Txs, passed)
		if !needsTrial && len(earlier) == 0 {
			g.recovery.enqueue(p)
			close(sorted)
			return
		}
		close(sorted)
		for _, request := range earlier {
			<-request
		}
		if needsTrial {
			g.tryAndForward(p)
		} else {
			g.recovery.enqueue(p)
		}
	}()
}

// join adds a request to its connection's line. That is nil if there is none, and none is to be opened. Once turn is closed, the
// request must call follow, and then close sorted.
func (t *trialLines) join(connection uint64, opens bool) (line *trialLine, turn, sorted chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if line = t.byConnection[connection]; line == nil && !opens {
		return nil, nil, nil
	}
	if line == nil {
		line = &trialLine{sorted: make(chan struct{}), last: map[senderOnChain]chan struct{}{}}
		close(line.sorted)
		t.byConnection[connection] = line
		t.count.Add(1)
	}
	turn, line.sorted, line.open = line.sorted, make(chan struct{}), line.open+1
	return line, turn, line.sorted
}

func (t *trialLines) leave(connection uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byConnection[connection].open--; t.byConnection[connection].open == 0 {
		delete(t.byConnection, connection)
		t.count.Add(-1)
	}
}

// follow makes a request the newest of its senders, and returns the channels of those that it must wait for.
func (line *trialLine) follow(txs []ethtx.Tx, passed chan struct{}) (earlier []chan struct{}) {
	const sweptAt = 1024
	isPassed := func(_ senderOnChain, request chan struct{}) bool {
		select {
		case <-request:
			return true
		default:
			return false
		}
	}
	if len(line.last) >= sweptAt && len(line.last)%sweptAt < promise.MaxLegs {
		maps.DeleteFunc(line.last, isPassed)
	}
	for _, tx := range txs { // It is a copy, so the queue recovers the sender again, and refuses a bad signature.
		if tx.Hint = nil; tx.Recover() != nil {
			continue
		}
		key := senderOnChain{tx.From, tx.ChainID}
		if last := line.last[key]; last != nil && last != passed && !isPassed(key, last) {
			earlier = append(earlier, last)
		}
		line.last[key] = passed
	}
	return earlier
}

// evmChainsOf returns the index of each EVM chain on which a request has a leg.
func (g *gateway) evmChainsOf(r *protocol.Request) (chains []int) {
	rules := g.node.Net.Current()
	for i := range r.Txs {
		if chain := rules.ChainByID(r.Txs[i].ChainID); chain >= 0 && rules.Chains[chain].IsEVM() && !slices.Contains(chains, chain) {
			chains = append(chains, chain)
		}
	}
	return chains
}

// tryAndForward gets a request with mustSucceed its answer, and replies.
func (g *gateway) tryAndForward(p *pendingRequest) {
	r, chains := p.request, g.evmChainsOf(p.request)
	r.MayWait, r.MayWaitForGap = false, false
	heard := g.lastHeartbeat.Load()
	if heard == nil || !heard.HasRelease6 {
		p.unlessRepeat = refusal.Unavailable.Because("mustSucceed needs a leader, and a network that has finished its upgrade to release 6")
		g.recovery.enqueue(p)
		return
	}
	blocks := map[int]promise.BlockNumber{} // those that the book has named, by chain
	for left := heard.watchesFor(r.Demand, chains); ; left = left[1:] {
		var failure error
		// A later trial must have the leg that has outdated the last one, which may still be on its way to the chain.
		r.Trial, failure = g.try(p, chains, blocks, r.Trial != nil)
		r.Trial.Watches = left[0]
		result, err := g.forwardCopy(p)
		outdated, isOutdated := errors.AsType[*outdatedTrial](err)
		if isOutdated && len(left) > 1 && g.backlog.add(p.units) {
			blocks[outdated.chain] = outdated.block
			continue
		}
		if errors.Is(err, refusal.WouldRevert) {
			err = cmp.Or(failure, err)
		}
		p.reply(result, err)
		return
	}
}

// An outdatedTrial is the refusal Contended, with the block that the legs would have got on the chain that it concerns.
type outdatedTrial struct {
	error
	chain int
	block promise.BlockNumber
}

func (o *outdatedTrial) Unwrap() error { return o.error }

// forwardCopy forwards a request that is in the backlog, and waits for its answer.
func (g *gateway) forwardCopy(p *pendingRequest) (result any, err error) {
	const trialBytes = 40 + protocol.MaxTriedContracts*common.AddressLength // for each chain
	answered, sent := make(chan struct{}), *p
	sent.data, sent.hints, sent.size = nil, nil, p.size+trialBytes*(1+len(p.request.Trial.Chains))
	sent.reply = func(answer any, failure error) {
		result, err = answer, failure
		close(answered)
	}
	g.recovery.enqueue(&sent)
	<-answered
	return result, err
}

// try runs a request's legs on its EVM chains. If the trial has failed, the error is the answer to the request, unless the book has
// another.
func (g *gateway) try(p *pendingRequest, chains []int, blocks map[int]promise.BlockNumber, asksLeader bool) (*protocol.Trial, error) {
	client := ratelimit.Of(p.ctx)
	if !client.Charge(len(chains)) {
		return &protocol.Trial{HasFailed: true}, refusal.RateLimited
	}
	task := client.NewTask() // The call's own may be serving the other calls of its batch.
	defer task.End()
	ctx, cancel := context.WithDeadline(fairqueue.With(p.ctx, task), p.arrived.Add(trialTimeout))
	defer cancel()
	tried, failures := make([]protocol.TriedChain, len(chains)), make([]error, len(chains))
	for i := range failures {
		failures[i] = refusal.Unavailable.Because("there was no time to try the legs")
	}
	resolver.InParallel(ctx, len(chains), func(ctx context.Context, i int) {
		tried[i], failures[i] = g.tryOn(ctx, p.request, chains[i], blocks[chains[i]], asksLeader)
	})
	if i := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, refusal.WouldRevert) }); i >= 0 {
		return &protocol.Trial{HasFailed: true}, failures[i]
	}
	if err := cmp.Or(failures...); err != nil {
		return &protocol.Trial{HasFailed: true}, err
	}
	return &protocol.Trial{Chains: tried}, nil
}

// tryOn runs a request's legs on one chain, in the block that they will probably get, which is at least the given one. A success needs
// no word from the leader, since the book checks it. A failure counts only on a state that has every leg which is promised by now.
// With asksLeader, only such a state is tried.
func (g *gateway) tryOn(
	ctx context.Context, r *protocol.Request, chain int, block promise.BlockNumber, asksLeader bool,
) (protocol.TriedChain, error) {
	if slots := g.lastHeartbeat.Load().Slots; chain < len(slots) {
		block = max(block, slots[chain].OpenBlock)
	}
	var tried protocol.TriedChain
	var failure error
	if !asksLeader {
		if tried, failure = g.tryAfter(ctx, r, chain, protocol.Cursor{}, block); failure == nil {
			return tried, nil
		}
	}
	promised, err := g.CommitCursor(ctx, chain)
	if err != nil || tried.ChainID != 0 && tried.After.Compare(promised) >= 0 {
		return tried, cmp.Or(err, failure)
	}
	return g.tryAfter(ctx, r, chain, promised, block)
}

// tryAfter runs a request's legs on one chain, on a state that has the legs before a cursor. The result is zero unless all have run.
func (g *gateway) tryAfter(
	ctx context.Context, r *protocol.Request, chain int, after protocol.Cursor, block promise.BlockNumber,
) (protocol.TriedChain, error) {
	rules := &g.node.Net.Current().Chains[chain]
	var legs []int
	var txs []hexutil.Bytes
	for i := range r.Txs {
		if r.Txs[i].ChainID == rules.ChainID {
			legs, txs = append(legs, i), append(txs, r.Txs[i].Raw)
		}
	}
	bundle, err := g.wallets.TryLegs(ctx, chain, after, block, txs)
	if err != nil {
		return protocol.TriedChain{}, err
	}
	tried := protocol.TriedChain{ChainID: rules.ChainID, Block: promise.BlockNumber(bundle.BlockNumber)}
	tried.After = protocol.Cursor{Block: promise.BlockNumber(bundle.StateBlockNumber), Next: promise.Position(*bundle.StateLegs)}
	tried.Contracts = bundle.LoggedBy[:min(len(bundle.LoggedBy), protocol.MaxTriedContracts)]
	for i, tx := range bundle.Results {
		if tx.Error != "" {
			const maxRevertBytes = api.MaxResultBytes / 2
			return tried, &refusal.Error{
				Reason: refusal.WouldRevert, Detail: fmt.Sprintf("txs[%d] fails on %s with %.500q", legs[i], rules.Name, tx.Error),
				Leg: legs[i], RevertData: hexutil.Encode(tx.RevertData[:min(len(tx.RevertData), maxRevertBytes)]),
			}
		}
	}
	return tried, nil
}
