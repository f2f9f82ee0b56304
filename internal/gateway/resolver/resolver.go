// Package resolver answers the question "was this paid?" for every method of a gateway.
//
// A refusal and a null both invite a second payment, so each needs proof. No source knows all of the past:
//
//   - The leader's book knows which nonces are free, except after an override, and finds a request for 72 s.
//   - The sequencers have the promises that are too new for the record, by any leg's hash.
//   - The oracles have the recorded promises that they have not pruned. The record lacks those that an override has lost,
//     and most of a predecessor's.
//   - A chain has the legs that have reached it, and the hashes of its pruned blocks. It never sees a leg that misses.
//
// Each source finds what is sought, rules it out for its own range, or fails. A Resolver says no only if the ranges join.
// One source's yes is enough, so it asks another when one is away.
//
// chain.go and record.go read the sources, and legs.go joins their answers about one transaction. refusal.go checks every
// refusal of a request, and delivered.go a receipt that is to come as delivered.
package resolver

import (
	"context"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// MaxChecks bounds the requests that wait to hear what became of their transactions. Anyone can cause such waits, by
	// sending transactions again.
	MaxChecks = 1 << 13
	// maxOptionalChecks is the same for refusals that are true unchecked, which come in floods.
	maxOptionalChecks = 32
	// sourceTimeout is how long one source may take before another is asked.
	sourceTimeout = 500 * time.Millisecond
	// oracleHedgeDelay is how long a call waits for one oracle before the next oracle is asked too.
	oracleHedgeDelay = 250 * time.Millisecond
	// minPollInterval and maxPollInterval bound the backoff between two questions to a chain. The first
	// questions come within the time that legs take to reach it.
	minPollInterval, maxPollInterval = 2 * time.Millisecond, 500 * time.Millisecond
)

// Sequencers are the book and the newest promises.
type Sequencers interface {
	// Nonce returns the sender's next nonce on a chain, counting open promises. If one of those may have missed its
	// block, it returns that nonce and refusal.SenderRecovering.
	Nonce(ctx context.Context, chain int, sender common.Address) (uint64, error)
	// FinalNonce returns a nonce below which final blocks have used all of the sender's. It is 0 if no leader answers.
	FinalNonce(ctx context.Context, chain int, sender common.Address) uint64
	// LatestReceipt returns the receipt of the newest promise for a transaction alone, or nil if it has no recent one.
	LatestReceipt(ctx context.Context, txHash common.Hash) (*promise.Receipt, error)
	// ReceiptAfter returns the receipt of the newest promise after a sequence number that has a transaction as any of its
	// legs, or nil. It fails with refusal.Unavailable while a request with the transaction waits in the book.
	ReceiptAfter(ctx context.Context, txHash common.Hash, after promise.Sequence) (*promise.Receipt, error)
	// CommitCursor returns the end of a chain's promised legs, with those of every receipt that has left any gateway.
	CommitCursor(ctx context.Context, chain int) (protocol.Cursor, error)
	// WereOverridden reports whether the leader's log has had a predecessor, whose last promises it may lack.
	WereOverridden() bool
	// LatestTime returns the time by the leader's clock, or by the gateway's if that is ahead.
	LatestTime() time.Time
	// ChainTime returns the latest time that a chain's clock may show.
	ChainTime(chain int) (latest time.Time, isKnown bool)
}

// Nodes are the nodes of one chain.
type Nodes interface {
	// Read calls a method of either node. The error is that node's own, or refusal.Unavailable.
	Read(ctx context.Context, result any, method string, params ...any) error
	// AwaitBlock waits until the chain shows a block.
	AwaitBlock(ctx context.Context, number promise.BlockNumber) error
}

// A Resolver may be used by any goroutine.
type Resolver struct {
	net         *config.Network
	sequencers  Sequencers
	nodesOf     func(chain int) Nodes
	oracles     *jsonrpc.HedgedCaller
	oracleReads *fairqueue.Queue
	oracleURLs  func() []string
	// retentions has, by the URL of each oracle that is known to prune, its retention.
	retentions sync.Map
	// wholeIndexes has, by a chain's index, when that chain last said that it knows the transactions of all its blocks.
	wholeIndexes sync.Map

	checks, optionalChecks sharedPlaces
}

// New returns a Resolver. nodesOf takes a chain's index in the network's present list.
func New(net *config.Network, sequencers Sequencers, nodesOf func(chain int) Nodes) *Resolver {
	return &Resolver{
		net: net, sequencers: sequencers, nodesOf: nodesOf, oracleURLs: net.CallURLs(config.Oracle),
		oracles: jsonrpc.NewHedgedCaller(oracleHedgeDelay, net.CallURLs(config.Oracle)), oracleReads: jsonrpc.NewReadQueue(),
		checks: sharedPlaces{size: MaxChecks}, optionalChecks: sharedPlaces{size: maxOptionalChecks},
	}
}

// Checks returns how many of MaxChecks are under way.
func (r *Resolver) Checks() int { return r.checks.count() }

// poll calls isDone, with growing pauses, until it returns true or ctx has ended.
func poll(ctx context.Context, isDone func() bool) {
	defer ratelimit.Of(ctx).BeginLongWait(sourceTimeout)()
	for backoff := minPollInterval; !isDone() && ctx.Err() == nil; backoff = min(2*backoff, maxPollInterval) {
		fairqueue.Wait(ctx, func() { rpcclient.Sleep(ctx, backoff) })
	}
}
