package chain

import (
	"context"
	"errors"
	"slices"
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
	cutAfter, cutUntil = 300 * time.Millisecond, 2 * time.Second
)

// isNewlyCut reports whether the node has just lost sight of all sequencers.
func (p *process) isNewlyCut(ctx context.Context) bool {
	var silence time.Duration
	if p.node.Call(ctx, func() { silence = time.Since(p.PingedAt()) }) != nil {
		return false
	}
	return cutAfter <= silence && silence <= cutUntil
}

// askRelays fetches legs through the other nodes in turn, until ctx ends. It does so at the start of a cut, and while a block is
// overdue and no sequencer brings any.
func (p *process) askRelays(ctx context.Context, identity *config.Identity) {
	ticker := time.NewTicker(legrelay.Interval)
	defer ticker.Stop()
	var legs uint64 // how many the node had taken at quietSince
	for turn, quietSince := 0, time.Now(); ctx.Err() == nil; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		now, progress := time.Now(), p.published.Load()
		if taken := progress.Executed + progress.Void; taken != legs {
			legs, quietSince = taken, now
		}
		isOverdue := progress.Cursor.Block <= progress.Genesis.BlockAt(progress.Index, now.Add(-progress.ClockError-relayPatience).UnixMilli())
		if isWaiting := isOverdue && now.Sub(quietSince) >= relayPatience; !isWaiting && !p.isNewlyCut(ctx) {
			continue
		}
		topology := p.network.CurrentTopology()
		relays := slices.DeleteFunc(slices.Concat(topology.Names(config.Settlement), topology.NodesOfChain(p.rules.Name)),
			func(name string) bool { return name == p.node.Name })
		take := func(m *protocol.OverdueLegs) { p.takeRelayed(ctx, m) }
		err := legrelay.Fetch(ctx, p.node.Transport, p.network, identity, relays[turn%len(relays)], p.rules.ChainID, progress.Cursor, take)
		if errors.Is(err, legrelay.ErrForged) {
			p.node.Logger.Warn("a relay is faulty", "error", err)
		}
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
