package gateway

import (
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

const (
	// maxSignerListAge is the greatest age at which a list of signers counts as current. A key that has left the list
	// still binds the operator for another 30 s, and clients may use up 20 s of that with their own copy of the list.
	maxSignerListAge = 10 * time.Second
	// signerSourceTimeout is how long each source of the list may take. Clients wait 2 s for all sources together.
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
	signers []common.Address
	retired json.RawMessage // retired is the result of keelhaul_getRetiredSigners.
	head    *settlementHead // head is nil if the newest settlement block is not known.
	asOf    time.Time       // asOf is the time from which the list's age is counted.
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
// correct.
//
// If no source answers, list returns the last list while that is younger than maxSignerListAge. An older list may
// contain a key that settlement no longer lists, so an error is safer.
func (l *signerLister) list(ctx context.Context, now time.Time) (*signerList, error) {
	var newest *signerList
	for _, source := range l.sources {
		next := new(signerList)
		if !next.fetch(ctx, source, l.timeout) {
			continue
		}
		if newest == nil || next.headTime().After(newest.headTime()) {
			newest = next
			// The list is as old as the copy of the record that it came from.
			newest.asOf = slices.MinFunc([]time.Time{now, next.headTime()}, time.Time.Compare)
		}
		if now.Sub(newest.asOf) < maxSignerListAge {
			break
		}
	}
	if newest != nil {
		l.last.Store(newest)
		return newest, nil
	}
	if last := l.last.Load(); last != nil && now.Sub(last.asOf) < maxSignerListAge {
		// The head is left out, because an old head could make a fair deadline look unfair.
		return &signerList{signers: last.signers, retired: last.retired}, nil
	}
	return nil, refusal.Unavailable.Because("no oracle or settlement member says who the signers are")
}

// fetch fills the list from one source, and reports whether that succeeded. A client counts from the head for how long
// a listed key binds, so the signers must be no older than the head, even if another node gives them.
func (l *signerList) fetch(ctx context.Context, source relay, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := source.read(ctx, &l.head, "keelhaul_getSettlementBlock", "latest", withoutLists)
	if err != nil || l.head == nil {
		return false
	}
	if err := source.read(ctx, &l.signers, "keelhaul_getSigners", l.head.Number); err != nil {
		return false
	}
	return source.read(ctx, &l.retired, "keelhaul_getRetiredSigners") == nil
}

// headTime returns the time of the newest settlement block.
func (l *signerList) headTime() time.Time { return time.UnixMilli(int64(l.head.TimeMs)) }

// networkMethod returns the implementation of keelhaul_network. It tries the sources of the signers in the given order.
func networkMethod(network *config.Network, sources ...relay) jsonrpc.Method {
	genesis := network.Genesis
	var chains []map[string]any
	for _, c := range genesis.Chains {
		chains = append(chains, map[string]any{
			"name": c.Name, "chainId": hexutil.Uint64(c.ChainID), "gasLimit": hexutil.Uint64(c.GasLimit),
			"baseFee": hexutil.Uint64(c.BaseFee), "offsetMs": hexutil.Uint64(c.OffsetMs),
		})
	}
	domain := genesis.Domain()
	signers := &signerLister{sources: sources, timeout: signerSourceTimeout}
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if err := p.Bind(); err != nil {
			return nil, err
		}
		listed, err := signers.list(ctx, time.Now())
		if err != nil {
			return nil, err
		}
		gateways := []string{}
		if network.Tuning.ListGateways {
			gateways = network.URLs(config.Gateway)()
		}
		return map[string]any{
			"gateways": gateways, "domain": domain, "signers": listed.signers, "chains": chains,
			"genesisTimeMs": hexutil.Uint64(genesis.TimeMs), "slotMs": hexutil.Uint64(genesis.SlotMs),
			"penaltyMultiple": hexutil.Uint64(genesis.PenaltyMultiple), "maxPenalty": genesis.MaxPenalty.Hex(),
			"largePenalty": genesis.LargePenalty.Hex(), "retiredSigners": listed.retired,
			"graceBlocks": hexutil.Uint64(genesis.GraceBlocks), "claimWindow": hexutil.Uint64(genesis.ClaimWindow),
			"settlementBlockMs": hexutil.Uint64(genesis.SettlementBlockMs), "settlement": listed.head,
		}, nil
	}
}
