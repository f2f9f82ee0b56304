package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/gateway/resolver"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// finalBlockTimeout is short, because clients take a gateway that is slow to give its slots for dead.
	finalBlockTimeout = 250 * time.Millisecond
	// minStopForGap is the shortest stop after which a chain leaves a gap in its slots.
	minStopForGap = 5 * time.Minute
)

// A slotMemory keeps what stays true of the leaders' heartbeats when no leader is heard. Any goroutine may use it.
type slotMemory struct {
	// leaderAheadMs is by how much the last leader's clock was ahead of this gateway's.
	leaderAheadMs atomic.Int64
	// chainAheadMs is the most by which each chain's clock was ahead of this gateway's, when it last got promises.
	// hasChainClock says that it has got some since the gateway's start.
	hasChainClock [genesis.MaxChains]atomic.Bool
	chainAheadMs  [genesis.MaxChains]atomic.Int64
	// isClosed is set for each chain that the last leader gave no promises.
	isClosed [genesis.MaxChains]atomic.Bool
	// finals holds, for each chain, one more than its highest block that is known to be final, or 0.
	finals [genesis.MaxChains]atomic.Uint64
}

func (m *slotMemory) note(now time.Time, slots []protocol.OpenSlot, cutoff time.Duration) {
	for i := range min(len(slots), len(m.finals)) {
		m.noteFinal(i, slots[i].FinalBlock)
		m.isClosed[i].Store(!slots[i].Accepting)
		if slots[i].Accepting {
			m.chainAheadMs[i].Store(int64(slots[i].ClosedUntilMs) - now.Add(cutoff).UnixMilli())
			m.hasChainClock[i].Store(true)
		}
		if slots[i].TimeMs > 0 {
			m.leaderAheadMs.Store(int64(slots[i].TimeMs) - now.UnixMilli())
		}
	}
}

func (m *slotMemory) noteFinal(chain int, block promise.BlockNumber) {
	known := &m.finals[chain]
	for old := known.Load(); old <= uint64(block) && !known.CompareAndSwap(old, uint64(block)+1); old = known.Load() {
	}
}

func (m *slotMemory) final(chain int) (block promise.BlockNumber, isKnown bool) {
	after := m.finals[chain].Load()
	return promise.BlockNumber(max(after, 1) - 1), after > 0
}

// IsClosed implements ethrpc.Backend.
func (g *gateway) IsClosed(chain int) bool { return g.slots.isClosed[chain].Load() }

// ClosedBy implements ethrpc.Backend.
func (g *gateway) ClosedBy(chain int) protocol.Closure {
	heard := g.pipeline.Heard()
	if heard == nil || chain >= len(heard.Slots) || heard.Slots[chain].Restarting || heard.Slots[chain].Closure == protocol.LogIsStalled {
		return protocol.NotClosed
	}
	return heard.Slots[chain].Closure
}

// OpenBlock implements ethrpc.Backend.
func (g *gateway) OpenBlock(chain int) promise.BlockNumber {
	if heard := g.pipeline.Heard(); heard != nil && chain < len(heard.Slots) && heard.Slots[chain].Accepting {
		return heard.Slots[chain].OpenBlock
	}
	return 0
}

// FinalInBook implements ethrpc.Backend.
func (g *gateway) FinalInBook(chain int) promise.BlockNumber {
	if heard := g.pipeline.Heard(); heard != nil && chain < len(heard.Slots) {
		return heard.Slots[chain].FinalBlock
	}
	return 0
}

// LatestTime implements resolver.Sequencers.
func (g *gateway) LatestTime() time.Time {
	return time.Now().Add(time.Duration(max(0, g.slots.leaderAheadMs.Load())) * time.Millisecond)
}

// ChainTime implements resolver.Sequencers.
func (g *gateway) ChainTime(chain int) (time.Time, bool) {
	return time.Now().Add(time.Duration(g.slots.chainAheadMs[chain].Load()) * time.Millisecond), g.slots.hasChainClock[chain].Load()
}

// leaderLagMs returns by how much both this gateway and most open chains find the leader's clock slow. Clients count an
// expiry from the clock that they are told, and any clock can keep a request out. So they are told the leader's plus that
// lag, which no single wrong clock moves.
func leaderLagMs(slots []protocol.OpenSlot, heardAt time.Time) uint64 {
	var lags []uint64
	for _, slot := range slots {
		if slot.Accepting {
			lags = append(lags, min(slot.ChainLeadMs, uint64(max(0, heardAt.UnixMilli()-int64(slot.TimeMs)))))
		}
	}
	if len(lags) == 0 {
		return 0
	}
	slices.Sort(lags)
	return lags[(len(lags)-1)/2]
}

// slotsMethod returns keelhaul_slots, which gives the chains' open blocks as of the leader's last heartbeat.
func (g *gateway) slotsMethod(keepers ...relay) jsonrpc.Method {
	return func(ctx context.Context, p jsonrpc.Params) (any, error) {
		if err := p.Bind(); err != nil {
			return nil, err
		}
		g.stalls.awaitCatchUp(ctx) // Clients that have left this gateway come back as soon as this method answers.
		rules := g.node.Net.Current()
		g.learnUnknownFinals(ctx, rules, keepers)
		var known []protocol.OpenSlot
		var knownAt time.Time
		if err := g.node.PublicCall(ctx, func() { known, knownAt = g.Slots(), g.SlotsAt() }); err != nil {
			return nil, refusal.Unavailable
		}
		now := time.Now()
		lagMs := leaderLagMs(known, knownAt)
		var slots []map[string]any
		for i, chain := range rules.Chains {
			if !chain.IsOpen() {
				continue
			}
			slot := g.slotWithoutLeader(rules, i, now)
			if i < len(known) {
				slot = known[i]
				ageMs := uint64(max(0, now.Sub(knownAt).Milliseconds()))
				slot.TimeMs += ageMs + lagMs
				slot.OpenSinceMs += lagMs
				slot.ClosedUntilMs += ageMs
			}
			slots = append(slots, map[string]any{
				"chainId": hexutil.Uint64(chain.ChainID), "openBlock": hexutil.Uint64(slot.OpenBlock),
				"gasLeft": hexutil.Uint64(slot.GasLeft), "accepting": slot.Accepting,
				"minGasPrice":       hexutil.Uint64(slot.MinGasPrice),
				"suggestedGasPrice": hexutil.Uint64(slot.SuggestedGasPrice),
				"maxPenalty":        slot.MaxPenalty.Hex(),
				"timeMs":            hexutil.Uint64(slot.TimeMs),
				"closedUntilMs":     hexutil.Uint64(slot.ClosedUntilMs),
				"openSinceMs":       hexutil.Uint64(slot.OpenSinceMs),
			})
			if final, isKnown := g.slots.final(i); isKnown {
				slots[len(slots)-1]["finalBlock"] = hexutil.Uint64(final)
			}
		}
		return slots, nil
	}
}

// learnUnknownFinals asks for the final blocks of which no leader has told this gateway. It asks the keepers of the record
// and each chain at once, until it has one answer for each chain.
func (g *gateway) learnUnknownFinals(ctx context.Context, rules *genesis.Genesis, keepers []relay) {
	unknown := g.slots.withUnknownFinals(rules)
	if len(unknown) == 0 {
		return
	}
	ctx, stop := context.WithTimeout(ctx, finalBlockTimeout)
	defer stop()
	resolver.InParallel(ctx, len(keepers)+1, func(ctx context.Context, source int) {
		resolver.InParallel(ctx, len(unknown), func(ctx context.Context, i int) {
			var final *struct{ Number hexutil.Uint64 }
			var err error
			if source < len(keepers) {
				err = keepers[source].read(ctx, &final, "keelhaul_getFinalBlock", hexutil.Uint64(rules.Chains[unknown[i]].ChainID))
			} else {
				err = g.wallets.Nodes(unknown[i]).Read(ctx, &final, "eth_getHeaderByNumber", "finalized")
			}
			if err == nil && final != nil {
				g.slots.noteFinal(unknown[i], promise.BlockNumber(final.Number))
			}
			if len(g.slots.withUnknownFinals(rules)) == 0 {
				stop()
			}
		})
	})
}

// withUnknownFinals returns the indexes of the open chains whose final blocks are not known.
func (m *slotMemory) withUnknownFinals(rules *genesis.Genesis) (chains []int) {
	for i := range rules.Chains {
		if _, isKnown := m.final(i); !isKnown && rules.Chains[i].IsOpen() {
			chains = append(chains, i)
		}
	}
	return chains
}

// slotWithoutLeader returns a slot that does not accept requests.
func (g *gateway) slotWithoutLeader(rules *genesis.Genesis, chain int, now time.Time) protocol.OpenSlot {
	open := rules.BlockAt(chain, now.UnixMilli()) + 1
	final, isKnown := g.slots.final(chain)
	if isKnown && now.UnixMilli()-rules.SealMs(chain, final+1) > minStopForGap.Milliseconds() { // The clock would count the gap's slots.
		open = final + 1
	}
	closedUntilMs := uint64(now.Add(g.node.Net.Tuning.Cutoff).UnixMilli())
	if heard := g.pipeline.Heard(); heard != nil && chain < len(heard.Slots) { // A request's blocks count from that heartbeat.
		closedUntilMs = max(closedUntilMs, heard.Slots[chain].ClosedUntilMs+uint64(max(0, now.Sub(heard.At).Milliseconds())))
	}
	return protocol.OpenSlot{
		OpenBlock:         open,
		TimeMs:            uint64(now.UnixMilli()),
		ClosedUntilMs:     closedUntilMs,
		MinGasPrice:       rules.Chains[chain].BaseFee,
		SuggestedGasPrice: rules.Chains[chain].BaseFee,
	}
}
