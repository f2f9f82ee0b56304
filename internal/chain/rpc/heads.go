package rpc

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// A client can learn from an oracle that a block is final before the chain's next settlement status says so. So a read
// whose answer could be outdated by that status waits for it, and is refused if none comes.

const (
	// showWait is how long a read waits for a block that is sealed, and not shown yet.
	showWait         = 10 * machine.StatusInterval
	showPollInterval = machine.StatusInterval / 5
	// maxPatientReads is how many reads may wait for all of showWait. Each holds one of a gateway's connections to the
	// chain, so without a limit the wallets that poll during an outage of settlement would keep every other read out.
	maxPatientReads = jsonrpc.MaxReads / 4
	// briefShowWait is how long the other reads wait. It still covers the next settlement status.
	briefShowWait = 2 * machine.StatusInterval
	// freshStatusWait is how long they wait for a proven settlement status, which takes two questions.
	freshStatusWait = 4 * machine.StatusInterval
)

// heads holds the numbers of the last shown block and the last final block.
type heads struct{ latest, final promise.BlockNumber }

// heads returns the published heads, or a refusal if the chain has not caught up since it started.
func (a *api) heads() (heads, error) {
	p := a.published()
	if !p.CaughtUp {
		return heads{}, a.errCatchingUp()
	}
	return heads{p.Shown, p.Final}, nil
}

// currentHeads returns heads whose latest block is no older than any that was final at the call. It waits only while a
// block has been posted, and settlement has not said what became of it. That wait outlasts an election there.
func (a *api) currentHeads(ctx context.Context) (heads, error) {
	began, offered := time.Now(), a.published().Offered
	isCurrent := func(p *machine.Progress) bool { return !p.CaughtUp || p.Shown >= offered || a.isProvenSince(p, began) }
	if !a.awaitStatus(ctx, a.showWait*(machine.CurrencyWait/showWait), freshStatusWait, isCurrent) {
		return heads{}, a.errNoWord()
	}
	return a.heads()
}

// awaitShown reports whether a block is shown. It waits for one that may be on its way to settlement.
func (a *api) awaitShown(ctx context.Context, number promise.BlockNumber) (bool, error) {
	if !a.awaitStatus(ctx, a.showWait, briefShowWait, func(p *machine.Progress) bool { return number <= p.Shown || number > p.Sealed }) {
		return false, a.errNoWord()
	}
	return number <= a.published().Shown, nil
}

// awaitFreshStatus waits for a settlement status that is proven to include all that is final by now, if a sealed block
// is not known to be final.
func (a *api) awaitFreshStatus(ctx context.Context) error {
	began, sealed := time.Now(), a.published().Sealed
	if !a.awaitStatus(ctx, a.showWait, freshStatusWait, func(p *machine.Progress) bool { return p.Final >= sealed || a.isProvenSince(p, began) }) {
		return refusal.Unavailable.Because("%s has no word from settlement on which blocks are final; "+
			"those up to %d are", a.rules.Name, a.published().Final)
	}
	return nil
}

// isProvenSince reports whether p includes all that was final at a time. If not, it has the chain ask for a proof.
func (a *api) isProvenSince(p *machine.Progress, since time.Time) bool {
	if p.ProvenAt.After(since) {
		return true
	}
	a.chain.WantProof()
	return false
}

// awaitStatus reports whether the progress comes to meet a condition in time. briefWait is for a read beyond
// maxPatientReads.
func (a *api) awaitStatus(ctx context.Context, wait, briefWait time.Duration, isMet func(*machine.Progress) bool) bool {
	began := time.Now()
	if a.patientReads.Add(1) <= maxPatientReads {
		defer a.patientReads.Add(-1)
	} else {
		a.patientReads.Add(-1)
		wait = min(wait, briefWait)
		if a.published().IsHeldUp() {
			wait = 0
		}
	}
	for !isMet(a.published()) {
		if ctx.Err() != nil || time.Since(began) >= wait {
			return false
		}
		fairqueue.Wait(ctx, func() { time.Sleep(showPollInterval) })
	}
	return true
}

func (a *api) errNoWord() error {
	return refusal.Unavailable.Because("%s has no word from settlement on its newest blocks", a.rules.Name)
}
