package chain

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/rollup/legrelay"
)

const (
	// relayPatience is how long a node waits for the sequencers themselves, after a block was due and after its last leg.
	relayPatience = time.Second
	// A node also asks while all sequencers have been silent for between cutAfter and cutUntil. They give their last promises for a
	// chain about when the first has passed, and the record takes those legs as delivered a second later (G52).
	cutAfter, cutUntil = 300 * time.Millisecond, 1100 * time.Millisecond
)

// isNewlyCut reports whether the node has just lost sight of all sequencers.
func (p *process) isNewlyCut(ctx context.Context) bool {
	var silence time.Duration
	if p.node.Call(ctx, func() { silence = time.Since(p.PingedAt()) }) != nil {
		return false
	}
	return cutAfter <= silence && silence <= cutUntil
}

// relays returns the nodes that can relay legs to this one.
func (p *process) relays() []string {
	topology := p.network.CurrentTopology()
	return slices.DeleteFunc(slices.Concat(topology.Names(config.Settlement), topology.NodesOfChain(p.rules.Name)),
		func(name string) bool { return name == p.node.Name })
}

// askRelay takes the legs that one relay brings.
func (p *process) askRelay(ctx context.Context, identity *config.Identity, relay string) {
	take := func(m *protocol.OverdueLegs) { p.takeRelayed(ctx, m) }
	err := legrelay.Fetch(ctx, p.node.Transport, p.network, identity, relay, p.rules.ChainID, p.published.Load().Cursor, take)
	if errors.Is(err, legrelay.ErrForged) {
		p.node.Logger.Warn("a relay is faulty", "error", err)
	}
}

// askRelays fetches legs through the other nodes, until ctx ends. At the start of a cut it asks all at once, since no time is left
// to wait for a silent one. It asks them in turn while a block is overdue and no sequencer brings any.
func (p *process) askRelays(ctx context.Context, identity *config.Identity) {
	var early sync.WaitGroup
	defer early.Wait()
	ticker := time.NewTicker(legrelay.Interval)
	defer ticker.Stop()
	var legs uint64 // how many the node had taken at quietSince
	for turn, quietSince := 0, time.Now(); ctx.Err() == nil; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		if p.isNewlyCut(ctx) {
			for _, relay := range p.relays() {
				early.Go(func() { p.askRelay(ctx, identity, relay) })
			}
			continue
		}
		now, progress := time.Now(), p.published.Load()
		if taken := progress.Executed + progress.Void; taken != legs {
			legs, quietSince = taken, now
		}
		isOverdue := progress.Cursor.Block <= progress.Genesis.BlockAt(progress.Index, now.Add(-progress.ClockError-relayPatience).UnixMilli())
		if !isOverdue || now.Sub(quietSince) < relayPatience {
			continue
		}
		relays := p.relays()
		p.askRelay(ctx, identity, relays[turn%len(relays)])
		if after := p.published.Load(); after.Executed+after.Void != legs {
			legs = after.Executed + after.Void // This relay works, so it is asked again at once.
		} else if turn++; turn%len(relays) == 0 {
			quietSince = time.Now()
		}
	}
}

// takeRelayed verifies relayed legs, and returns once the event loop has taken them.
func (p *process) takeRelayed(ctx context.Context, m *protocol.OverdueLegs) {
	var verified []*machine.VerifiedLegs
	for i := range m.Legs {
		if legs, isNew := p.verifyIfNew(&m.Legs[i]).(*machine.VerifiedLegs); isNew {
			verified = append(verified, legs)
		}
	}
	_ = p.node.Call(ctx, func() { // It fails only if the node stops.
		p.FollowRules(p.network.Current())
		p.ReceiveRelayed(time.Now(), verified, m.End, m.Closed)
		p.publish()
	})
}
