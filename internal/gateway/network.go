package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

const (
	// A key that has left the list binds for another 30 s, of which the clients take 20.
	signersLife = 10 * time.Second
	// listPatience is for each source. Clients wait 2 s for all of them.
	listPatience = 3 * relayPatience
)

// A settlementHead ties the game's clock to real time.
type settlementHead struct {
	Number hexutil.Uint64 `json:"number"`
	TimeMs hexutil.Uint64 `json:"timeMs"`
}

// A listing is the signers and the newest settlement block, as a node told them at some time.
type listing struct {
	signers []common.Address
	head    *settlementHead
	asOf    time.Time
}

// A lister asks for the signers every time, so that a client which meets a new signer learns of it at once.
type lister struct {
	sources  []relay
	patience time.Duration
	last     atomic.Pointer[listing]
}

// list passes over a node whose record is old, as it may be cut off. If all are old, then settlement is down, the
// signers stand still, and the newest is right. A short silence is bridged with the last list; an older one may hold
// a retired key, so none is better.
func (l *lister) list(ctx context.Context, now time.Time) (*listing, error) {
	var newest *listing
	for _, source := range l.sources {
		if next := (&listing{asOf: now}); next.fetch(ctx, source, l.patience) && (newest == nil || next.cut().After(newest.cut())) {
			if newest = next; now.Sub(next.cut()) < signersLife {
				if next.cut().Before(now) { // Its age is that of the record.
					next.asOf = next.cut()
				}
				break
			}
		}
	}
	if newest != nil {
		l.last.Store(newest)
		return newest, nil
	}
	if last := l.last.Load(); last != nil && now.Sub(last.asOf) < signersLife {
		return &listing{signers: last.signers}, nil // An old head could make a fair deadline look unfair.
	}
	return nil, refusal.Unavailable.Because("no oracle or settlement member says who the signers are")
}

func (l *listing) fetch(ctx context.Context, source relay, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if source.read(ctx, &l.signers, "keelhaul_getSigners") != nil {
		return false
	}
	_ = source.read(ctx, &l.head, "keelhaul_getSettlementBlock", "latest") // Clients can do without.
	return true
}

func (l *listing) cut() (at time.Time) {
	if l.head != nil {
		at = time.UnixMilli(int64(l.head.TimeMs))
	}
	return at
}

func networkMethod(network *config.Network, sources ...relay) jsonrpc.Method {
	genesis := network.Genesis
	var chains []map[string]any
	for _, c := range genesis.Chains {
		chains = append(chains, map[string]any{
			"name": c.Name, "chainId": hexutil.Uint64(c.ChainID), "gasLimit": hexutil.Uint64(c.GasLimit),
			"baseFee": hexutil.Uint64(c.BaseFee), "offsetMs": hexutil.Uint64(c.OffsetMs),
		})
	}
	domain, signers := genesis.Domain(), &lister{sources: sources, patience: listPatience}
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
			"largePenalty": genesis.LargePenalty.Hex(),
			"graceBlocks":  hexutil.Uint64(genesis.GraceBlocks), "claimWindow": hexutil.Uint64(genesis.ClaimWindow),
			"settlementBlockMs": hexutil.Uint64(genesis.SettlementBlockMs), "settlement": listed.head,
		}, nil
	}
}
