package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/ethrpc"
	"github.com/keelhaul/keelhaul/internal/gateway/forwarder"
	"github.com/keelhaul/keelhaul/internal/gateway/pipeline"
	"github.com/keelhaul/keelhaul/internal/gateway/sequenced"
	"github.com/keelhaul/keelhaul/internal/gateway/unrecorded"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/node"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

// A gateway is the actor that the node's event loop drives. It is also the JSON-RPC servers' load shedder and the
// backend of the wallet endpoints.
type gateway struct {
	// The Forwarder may be used only on the event loop.
	*forwarder.Forwarder[*pipeline.Request]
	// submittedUnits counts all that the Forwarder has been given. It too belongs to the event loop.
	submittedUnits int64

	node     *node.Node
	metrics  *metrics
	pipeline *pipeline.Pipeline
	stalls   stallWatch
	sockets  *jsonrpc.Sockets
	feed     *sequenced.Feed
	wallets  *ethrpc.Endpoints
	history  history
	// unrecorded has the receipts that this gateway has given, and claims those that are lost.
	unrecorded *unrecorded.Keeper
	// chainsCheck comes before each answer that there is no such chain.
	chainsCheck *chainsCheck
	// senderLimits limits the rate of new promises for each sender's account.
	senderLimits *ratelimit.Senders
	// leaderSigner is the key that the last leader's heartbeat named, or nil.
	leaderSigner atomic.Pointer[common.Address]
	// leaderLog is the Log of the last leader's heartbeat.
	leaderLog atomic.Uint64
	slots     slotMemory
	// bookEnd is Forwarder.BookEnd, as of the last results.
	bookEnd atomic.Pointer[protocol.BookEnd]
}

func newGateway(n *node.Node) *gateway {
	g := &gateway{
		Forwarder:    forwarder.New[*pipeline.Request](n.Transport, rand.Uint64()),
		node:         n,
		metrics:      newMetrics(n),
		chainsCheck:  &chainsCheck{network: n.Net},
		senderLimits: ratelimit.NewSenders(n.Net.Tuning.Limits.SenderRate),
		sockets:      jsonrpc.NewSockets(),
		feed:         sequenced.New(n.Transport),
		unrecorded:   unrecorded.New(disk.OS, n.DataDir, n.Net.Tuning.RetainMiB<<20),
	}
	g.wallets = ethrpc.NewEndpoints(n.Net, g)
	g.history = g.newHistory()
	g.pipeline = pipeline.New(g, pipeline.Workers())
	g.IsAbandoned = func(r *pipeline.Request) bool { return r.Ctx.Err() != nil }
	g.HintsOf = (*pipeline.Request).Hints
	g.AwaitedChains = func(r *pipeline.Request) protocol.ChainFilter { return r.Terms.AwaitedChains() | r.Hurried }
	g.OnWait, g.OnHeld = g.pipeline.NoteWait, g.pipeline.NoteHeld
	g.SendNow = n.Transport.SendNow
	return g
}

// Receive handles a message from a sequencer. It runs on the event loop.
func (g *gateway) Receive(now time.Time, from string, message any) {
	g.Forwarder.Receive(now, from, message)
	g.feed.Receive(now, from, message)
	leader, _ := g.Leader()
	if heartbeat, isHeartbeat := message.(*protocol.Heartbeat); isHeartbeat && from == leader {
		g.leaderSigner.Store(&heartbeat.Signer)
		g.leaderLog.Store(uint64(heartbeat.Log))
		g.slots.note(now, heartbeat.Slots, g.node.Net.Tuning.Cutoff)
		g.feed.NoteNext(now, heartbeat.NextSequence)
		g.pipeline.Hear(now, heartbeat)
		g.unrecorded.Hear(heartbeat)
	} else if isHeartbeat && heartbeat.HandsOver {
		g.pipeline.NoteHandOver(now)
	}
}

// Tick acts on timeouts. It runs on the event loop.
func (g *gateway) Tick(now time.Time) {
	g.stalls.tick(now)
	g.Forwarder.Tick(now)
}

// repliesPerGoroutine is how many replies one goroutine builds and writes. It is small, so that the last client of a
// frame does not wait long for the other clients' receipts to be written.
const repliesPerGoroutine = 16

// Flush sends the frames that are due, and ends the requests that have a result. It runs on the event loop, and leaves
// the building and writing of receipts to other goroutines. The limit on the backlog also limits their number.
func (g *gateway) Flush(now time.Time) {
	if g.stalls.isTickOverdue(now) {
		g.Tick(now) // The requests that expired during a stall must end before anything is sent.
	}
	if answered := g.Forwarder.Flush(now); len(answered) > 0 {
		g.bookEnd.Store(g.BookEnd())
		results := g.pipeline.Settle(now, answered)
		write := g.keepReceipts(results)
		for i := range results {
			g.chargeSender(now, &results[i])
			chargeRefusal(&results[i])
		}
		for group := range slices.Chunk(results, repliesPerGoroutine) {
			go g.sendReplies(now, newReplyGroup(group), write)
		}
		g.Reuse(answered)
	}
	offered, refused := g.pipeline.Allow(now, g.submittedUnits+g.Room(now))
	g.NoteOffered(now, offered, refused)
	g.metrics.backlog.Set(float64(g.Backlog() + g.pipeline.Queued()))
}

// chargeSender charges a new promise to its sender's rate limit. Anyone can send a request again, so a repeat must not
// use up the sender's rate.
func (g *gateway) chargeSender(now time.Time, r *pipeline.Result) {
	if txs := r.Tag.Terms.Txs; len(txs) > 0 && len(r.Outcome.Statement) > 0 && !r.Outcome.IsRepeat {
		g.senderLimits.Charge(now, txs[0].From)
	}
}

// A replyGroup holds the results that one goroutine replies to.
type replyGroup struct {
	results []pipeline.Result
	reader  outcomeReader
}

var replyGroups = sync.Pool{New: func() any { return new(replyGroup) }}

func newReplyGroup(results []pipeline.Result) *replyGroup {
	group := replyGroups.Get().(*replyGroup)
	group.results = append(group.results[:0], results...)
	return group
}

// sendReplies builds the reply for each result, and passes the reply to the client's connection.
func (g *gateway) sendReplies(answered time.Time, group *replyGroup, write unrecorded.Write) {
	reader, results := &group.reader, group.results
	defer replyGroups.Put(group)
	defer clear(results)
	write.Wait()
	reader.genesis, reader.batch = g.node.Net.Current(), nil
	reader.needsUpgrade, reader.slots = false, nil
	if heard := g.pipeline.Heard(); heard != nil {
		reader.needsUpgrade, reader.slots = heard.NeedsUpgrade, heard.Slots
	}
	for i := range results {
		target := results[i].Tag
		result, err := reader.replyTo(&results[i])
		if target.Terms.Kind != protocol.KindPromise {
			target.End(result, err)
			continue
		}
		g.metrics.forward.Observe(answered.Sub(target.ForwardedAt()).Seconds())
		g.finish(target, &results[i].Outcome, result, err)
	}
}

// countRefusals wraps a method that requests a promise, so that the metrics count the requests that the method refuses
// before they are enqueued.
func (g *gateway) countRefusals(method jsonrpc.Ordered) jsonrpc.Ordered {
	return func(ctx context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
		start, err := method(ctx, params)
		if err != nil {
			g.metrics.count(err)
		}
		return start, err
	}
}

// Promise implements ethrpc.Backend. It forwards a wallet's request without waiting for the answer.
func (g *gateway) Promise(ctx context.Context, r *protocol.Request, reply func(*promise.Receipt, error)) {
	p := pipeline.NewRequest(ctx, r)
	p.IsPayment = true
	g.enqueue(p, func(result any, err error) {
		receipt, _ := result.(*promise.Receipt)
		reply(receipt, err)
	})
}

// Nonce implements ethrpc.Backend. It asks the leader for the sender's next nonce, and waits for the answer.
func (g *gateway) Nonce(ctx context.Context, chain int, sender common.Address) (uint64, error) {
	nonces, err := g.noncesOf(ctx, chain, sender)
	return nonces.next, err
}

// FinalNonce implements resolver.Sequencers.
func (g *gateway) FinalNonce(ctx context.Context, chain int, sender common.Address) uint64 {
	nonces, _ := g.noncesOf(ctx, chain, sender)
	return nonces.final
}

func (g *gateway) noncesOf(ctx context.Context, chain int, sender common.Address) (senderNonces, error) {
	result, err := g.query(ctx, &protocol.Request{Kind: protocol.KindNonce, Chain: uint8(chain), Sender: sender})
	nonces, _ := result.(senderNonces)
	return nonces, err
}

// Balance implements ethrpc.Backend. It asks the leader for an address's pending balance, and waits for the answer.
func (g *gateway) Balance(ctx context.Context, chain int, address common.Address) (*uint256.Int, error) {
	result, err := g.query(ctx, &protocol.Request{Kind: protocol.KindBalance, Chain: uint8(chain), Sender: address})
	balance, _ := result.(*uint256.Int)
	return balance, err
}

// LatestReceipt implements ethrpc.Backend. It asks the leader for a transaction's newest promise, and waits for the
// answer.
func (g *gateway) LatestReceipt(ctx context.Context, txHash common.Hash) (*promise.Receipt, error) {
	id := promise.RequestID([]common.Hash{txHash}, common.Hash{})
	result, err := g.query(ctx, &protocol.Request{Kind: protocol.KindReceipt, ID: id, AnySalt: true})
	receipt, _ := result.(*promise.Receipt)
	return receipt, err
}

// CommitCursor implements ethrpc.Backend. A heartbeat may be older than a receipt that another gateway has given, so it makes
// a query. The caller waits until the chain has those legs, so the query asks the leader to send them at once.
func (g *gateway) CommitCursor(ctx context.Context, chain int) (cursor protocol.Cursor, err error) {
	p := pipeline.NewRequest(ctx, &protocol.Request{Kind: protocol.KindReceipt})
	if chains := g.node.Net.Current().Chains; 0 <= chain && chain < len(chains) {
		p.Hurried = protocol.ChainFilterOf(chains[chain].ChainID)
	}
	if _, err := g.ask(p); err != nil {
		return cursor, err
	}
	if end := g.bookEnd.Load(); end != nil && chain < len(end.CommitCursors) {
		return end.CommitCursors[chain], nil
	}
	return cursor, refusal.Unavailable
}

// query forwards a query for a call that the JSON-RPC server has not shown to the load shedder, and waits for the
// answer. The query passes the load shedder here, and counts in its client's load.
func (g *gateway) query(ctx context.Context, r *protocol.Request) (any, error) {
	return g.ask(pipeline.NewRequest(ctx, r))
}

// ask is query for a request that is ready to be enqueued.
func (g *gateway) ask(p *pipeline.Request) (any, error) {
	ctx := p.Ctx
	task := fairqueue.Of(ctx)
	task.Pause()
	defer task.Resume()
	client := ratelimit.Of(ctx)
	defer client.End(p.Units)
	if !g.pipeline.Admits(client.Begin(p.Units), p.Units) {
		return nil, refusal.Overloaded
	}
	var result any
	answered := make(chan error, 1)
	g.enqueue(p, func(answer any, err error) {
		result = answer
		answered <- err
	})
	g.Started(p.Units)
	select {
	case err := <-answered:
		return result, err
	case <-ctx.Done():
		return nil, refusal.Unavailable
	}
}
