package admission

import (
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// The book gives no new promise under rules before Rules10. It still opens their checkpoints, and replays their entries with
// the results that those had. This file has what only an old entry needs. Elsewhere, a comparison with one of these versions
// only leaves out a rule that came later.

const (
	// Rules5 is the oldest version that this release can replay.
	Rules5 Rules = 5
	// Rules6 adds requests that wait, expire, name their blocks, or take a lower penalty.
	Rules6 Rules = 6
	// Rules7 are the rules of genesis.Release2.
	Rules7 Rules = 7
	// Rules8 are the rules of genesis.Release3.
	Rules8 Rules = 8
	// Rules9 are the rules of genesis.Release4.
	Rules9 Rules = 9
)

// raiseRules puts an entry's version in force, unless a later one is.
func (b *Book) raiseRules(to Rules) {
	if to > b.Rules && b.Rules < Rules7 {
		for _, c := range b.chains {
			c.window = windowTerms{} // A checkpoint from before Rules7 has none.
		}
	}
	b.Rules = max(b.Rules, to)
}

// dropOpenLegs is for an override under Rules5, which could follow other entries. A later one begins its log.
func (b *Book) dropOpenLegs(chains []*chain) {
	b.closing, b.broken = ChainSet{}, brokenRequests{}
	for _, c := range chains {
		c.blocks = nil
		clear(c.recovering)
		c.senders.Clear()
		c.credits.Clear()
		c.doubtfulCredits = nil
		c.Budget.Open = exposure{}
	}
}

// mayHaveExpiredBeforeRules11 is mayHaveExpired for a request with an expiry. Rules10 reads only the leader's clock, and
// disbelieves one that is over an hour ahead of all the chains'.
func (b *Book) mayHaveExpiredBeforeRules11(e *Entry, r *protocol.Request) bool {
	const hourMs = 3_600_000
	return b.Rules >= Rules10 && r.ExpiresAtMs < e.TimeMs && e.TimeMs <= b.timeMs+hourMs
}
