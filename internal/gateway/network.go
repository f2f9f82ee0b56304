package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/ratelimit"
)

const (
	// maxSignerListAge is the greatest age at which a list of signers counts as current. A key that has left the list
	// still binds the operator for another 30 s, and clients may use up 20 s of that with their own copy of the list.
	maxSignerListAge = 10 * time.Second
	// signerSourceTimeout is how long each source of the list may take before the next is asked too, or an older list is
	// served. Clients wait 2 s for all sources together.
	signerSourceTimeout = 3 * relayHedgeDelay
)

// A settlementHead is the number and time of the newest settlement block. Deadlines are counted in settlement blocks,
// and the head lets a client relate them to real time.
type settlementHead struct {
	Number hexutil.Uint64 `json:"number"`
	TimeMs hexutil.Uint64 `json:"timeMs"`
}

// withoutLists is the page of keelhaul_getSettlementBlock for a caller that wants only a settlementHead. While a chain
// catches up, the list of rollup blocks takes megabytes.
var withoutLists = map[string]string{"list": "none"}

// A signerList holds the listed signers and the newest settlement block, as one node reported them.
type signerList struct {
	signers  []common.Address
	retired  []retiredSigner // retired is the result of keelhaul_getRetiredSigners.
	head     *settlementHead // head is nil if the newest settlement block is not known.
	listedAt hexutil.Uint64  // listedAt is a settlement block that the signers are no older than.
	asOf     time.Time       // asOf is the time from which the list's age is counted.
	// isProven is set if the list has every key that settlement had when it was asked for. Only a member proves that.
	isProven bool
}

type retiredSigner struct {
	Address      common.Address `json:"address"`
	LastDeadline hexutil.Uint64 `json:"lastDeadline"`
}

// settles reports whether a client may judge the given keys by the list, which may be nil. A key may sign as soon as it
// is added, so only a proven list can show that a key is unknown.
func (l *signerList) settles(keys []common.Address) bool {
	return l != nil && (l.isProven || !slices.ContainsFunc(keys, l.lacks))
}

func (l *signerList) lacks(key common.Address) bool {
	isRetired := slices.ContainsFunc(l.retired, func(r retiredSigner) bool { return r.Address == key })
	return !isRetired && !slices.Contains(l.signers, key)
}

// A signerLister fetches the signers for keelhaul_network. It asks its sources at every call, so that a client that
// meets a new signer learns of that signer at once.
type signerLister struct {
	sources []relay
	timeout time.Duration
	// last is the most recently fetched list, which is served during a short outage of all sources.
	last atomic.Pointer[signerList]
}

// list returns the current signers. It skips a source whose copy of the record is old, because that source may be cut
// off from settlement. If every copy is old, settlement is down, the signers cannot change, and the newest copy is
// correct. It also asks on, and in the end fails, unless a list settles the given keys.
//
// If no source answers in its time, list returns the last list while that is younger than maxSignerListAge. An older
// list may contain a key that settlement no longer lists, so list then waits on for the sources, which may just be far
// away, and in the end fails.
func (l *signerLister) list(ctx context.Context, now time.Time, keys ...common.Address) (*signerList, error) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	caller := fairqueue.Of(ctx)
	caller.Pause()
	defer caller.Resume()
	search := signerSearch{now: now, keys: keys, fetched: make(chan *signerList, len(l.sources))}
	for _, source := range l.sources {
		search.ask(ctx, source, caller.Fork())
		inTime, cancel := context.WithTimeout(ctx, l.timeout)
		search.await(inTime)
		cancel()
		if search.hasSucceeded() {
			break
		}
	}
	if search.newest == nil {
		if last := l.last.Load(); last.isCurrent(now) && !slices.ContainsFunc(keys, last.lacks) {
			// The head is left out, because an old head could make a fair deadline look unfair.
			return &signerList{signers: last.signers, retired: last.retired, listedAt: last.listedAt}, nil
		}
		search.await(ctx)
	}
	if search.newest == nil {
		return nil, refusal.Unavailable.Because("no oracle or settlement member says who the signers are")
	}
	l.last.Store(search.newest)
	return search.newest, nil
}

// A signerSearch has the fetches for one call of signerLister.list.
type signerSearch struct {
	now  time.Time
	keys []common.Address
	// fetched gets the list of each fetch, or nil if it failed. pending counts those that have not been received.
	fetched chan *signerList
	pending int
	// newest is the list from the newest copy of the record so far that settles the keys, or nil.
	newest *signerList
}

// ask starts to fetch the list from a source, as the given task.
func (s *signerSearch) ask(ctx context.Context, source relay, task *fairqueue.Task) {
	s.pending++
	go func() {
		defer task.End()
		list := new(signerList)
		if !list.fetch(fairqueue.With(ctx, task), source) {
			list = nil
		}
		s.fetched <- list
	}()
}

// hasSucceeded reports whether the search has a list that is current.
func (s *signerSearch) hasSucceeded() bool { return s.newest.isCurrent(s.now) }

// await waits until the search has succeeded, no fetch is pending, or ctx ends.
func (s *signerSearch) await(ctx context.Context) {
	for ; s.pending > 0 && !s.hasSucceeded(); s.pending-- {
		select {
		case <-ctx.Done():
			return
		case next := <-s.fetched:
			if next.settles(s.keys) && (s.newest == nil || next.headTime().After(s.newest.headTime())) {
				s.newest = next
				// The list is as old as the copy of the record that it came from.
				next.asOf = slices.MinFunc([]time.Time{s.now, next.headTime()}, time.Time.Compare)
			}
		}
	}
}

// isCurrent reports whether the list, which may be nil, is younger than maxSignerListAge.
func (l *signerList) isCurrent(now time.Time) bool {
	return l != nil && now.Sub(l.asOf) < maxSignerListAge
}

// fetch fills the list from one source, and reports whether that succeeded. A client counts from the head for how long
// a listed key binds, so the signers must be no older than the head, even if another node gives them.
func (l *signerList) fetch(ctx context.Context, source relay) bool {
	err := source.read(ctx, &l.head, "keelhaul_getSettlementBlock", "latest", withoutLists)
	if err != nil || l.head == nil {
		return false
	}
	l.listedAt, l.isProven = l.head.Number, source.role == config.Settlement
	if err := source.read(ctx, &l.signers, "keelhaul_getSigners", l.listedAt); err != nil {
		return false
	}
	return source.read(ctx, &l.retired, "keelhaul_getRetiredSigners") == nil
}

// headTime returns the time of the newest settlement block.
func (l *signerList) headTime() time.Time { return time.UnixMilli(int64(l.head.TimeMs)) }

// networkMethod returns the implementation of keelhaul_network. It tries the sources of the signers in the given order.
// The answer settles the key that the caller names, and the leader's, which a caller that names none is about to meet.
func networkMethod(
	network *config.Network, present func(context.Context) *genesis.Genesis, leaderSigner func() *common.Address, sources ...relay,
) jsonrpc.Method {
	genesis := network.Genesis
	domain := genesis.Domain()
	predecessors, oldClaimsUntil := describePredecessors(network)
	signers := &signerLister{sources: sources, timeout: signerSourceTimeout}
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		var asked *map[string]common.Address
		if err := p.Bind(&asked); err != nil {
			return nil, err
		}
		var keys []common.Address
		for name, key := range *cmp.Or(asked, new(map[string]common.Address)) {
			if name != "signer" {
				return nil, refusal.Malformed.Because("the method takes no parameter, or {signer}")
			}
			keys = append(keys, key)
		}
		if key := leaderSigner(); key != nil && *key != (common.Address{}) {
			keys = append(keys, *key)
		}
		listed, err := signers.list(ctx, time.Now(), keys...)
		if err != nil {
			return nil, err
		}
		rules := present(ctx)
		chains, removedChains := describeChains(rules)
		gateways := []string{}
		if network.Tuning.ListGateways {
			gateways = network.URLs(config.Gateway)()
		}
		return map[string]any{
			"gateways": gateways, "domain": domain, "signers": listed.signers, "chains": chains, "removedChains": removedChains,
			"genesisTimeMs": hexutil.Uint64(genesis.TimeMs), "slotMs": hexutil.Uint64(genesis.SlotMs),
			"penaltyMultiple": hexutil.Uint64(genesis.PenaltyMultiple), "maxPenalty": genesis.MaxPenalty.Hex(),
			"largePenalty": genesis.LargePenalty.Hex(), "retiredSigners": listed.retired,
			"graceBlocks": hexutil.Uint64(genesis.GraceBlocks), "claimWindow": hexutil.Uint64(genesis.ClaimWindow),
			"settlementBlockMs": hexutil.Uint64(genesis.SettlementBlockMs), "settlement": listed.head,
			"listedAt": listed.listedAt, "predecessors": predecessors, "oldClaimsUntil": oldClaimsUntil,
			"apiKeyId": ratelimit.Of(ctx).KeyID(), "operator": rules.CurrentOperator(),
		}, nil
	}
}

// describePredecessors returns the members predecessors and oldClaimsUntil of keelhaul_network.
func describePredecessors(network *config.Network) ([]map[string]any, hexutil.Uint64) {
	described, succession := []map[string]any{}, network.Genesis.Succession
	if succession == nil {
		return described, 0
	}
	domain := network.Genesis.Domain()
	for _, p := range succession.Predecessors {
		var signers []map[string]any
		for _, s := range p.Signers {
			signers = append(signers, map[string]any{"address": s.Address, "lastDeadline": hexutil.Uint64(s.LastDeadline)})
		}
		domain.Salt = p.Genesis
		described = append(described, map[string]any{"domain": domain, "signers": signers, "endMs": hexutil.Uint64(p.EndMs)})
	}
	return described, hexutil.Uint64(succession.ClaimsUntil)
}
