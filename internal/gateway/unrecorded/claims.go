package unrecorded

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

const (
	// claimsAtOnce is a sixteenth of the actions that a settlement block takes.
	claimsAtOnce = 256
	// pause follows a round of claims that was empty, or of which some got no answer.
	pause = time.Second
	// rereadAfter is the wait after a volume could not be read, for a reason that may pass.
	rereadAfter = time.Minute
)

// A claimer claims the lost receipts, and repeats each claim until settlement has decided it.
type claimer struct {
	*Keeper
	log   *slog.Logger
	claim func(context.Context, *Answer) error

	// scans has the receipts that are yet to be read. The last is that of the latest override, and goes first.
	scans []scan
	// undecided has the claims to repeat, in order. No more are read while it has maxInMemory.
	undecided []Answer
	// isBusy is set from the start of a scan until all claims are decided, and missedSome if a scan has left out a volume.
	isBusy, missedSome bool
}

type scan struct {
	next func() (Answer, bool)
	stop func()
}

func (c *claimer) run(ctx context.Context) {
	for ctx.Err() == nil {
		if spans, unwritten := c.takeLost(); len(spans) > 0 {
			next, stop := iter.Pull(c.lostReceipts(ctx, spans, unwritten))
			c.scans, c.isBusy = append(c.scans, scan{next, stop}), true
		}
		round, wait := c.nextRound(), pause
		if len(round) > 0 && c.claimAll(ctx, round) {
			continue
		}
		if len(round) == 0 && c.isBusy && ctx.Err() == nil {
			c.endClaims(!c.missedSome)
			if c.missedSome {
				wait = rereadAfter
			}
			c.isBusy, c.missedSome = false, false
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
	}
	for _, s := range c.scans {
		s.stop()
	}
}

// lostReceipts yields the receipts of some spans. The newest come first, since their legs are the likeliest to be lost too.
func (c *claimer) lostReceipts(ctx context.Context, spans []span, unwritten [][]Answer) iter.Seq[Answer] {
	return func(yield func(Answer) bool) {
		offer := func(answers []Answer) bool {
			for _, a := range slices.Backward(answers) {
				if spanOf(spans, a.Sequence) >= 0 && !yield(a) {
					return false
				}
			}
			return ctx.Err() == nil
		}
		if !offer(slices.Concat(unwritten...)) {
			return
		}
		if err := readBackward(c.fsys, c.dir, c.log, offer); err != nil {
			c.missedSome = true
			c.log.Warn("cannot read some receipts that may need a claim; this gateway will try again", "err", err)
		}
	}
}

// nextRound returns the next claims. Repeats get at least half of the places, and never all while others wait.
func (c *claimer) nextRound() (round []Answer) {
	room := claimsAtOnce - min(len(c.undecided), claimsAtOnce/2)
	for len(round) < room && len(c.scans) > 0 && len(c.undecided) < maxInMemory {
		last := len(c.scans) - 1
		if a, ok := c.scans[last].next(); ok {
			round = append(round, a)
		} else {
			c.scans = c.scans[:last]
		}
	}
	repeats := min(len(c.undecided), claimsAtOnce-len(round))
	round, c.undecided = append(round, c.undecided[:repeats]...), c.undecided[repeats:]
	return round
}

// claimAll makes all claims at once, and reports whether settlement has decided them all.
func (c *claimer) claimAll(ctx context.Context, round []Answer) (isDecided bool) {
	errs := make([]error, len(round))
	var claims sync.WaitGroup
	for i := range round {
		claims.Go(func() { errs[i] = c.claim(ctx, &round[i]) })
	}
	claims.Wait()
	var refused []int
	decided := len(round)
	for i, err := range errs {
		if refusal.IsForGood(err) {
			refused = append(refused, i)
		} else if err != nil {
			c.undecided, decided = append(c.undecided, round[i]), decided-1
		}
	}
	if len(refused) > 0 {
		c.log.Warn("settlement refuses claims of receipts from before an override", "count", len(refused),
			"sequence", round[refused[0]].Sequence, "err", errs[refused[0]])
	}
	if decided > len(refused) {
		c.log.Info("settlement has taken claims of receipts from before an override", "count", decided-len(refused))
	}
	return decided == len(round)
}
