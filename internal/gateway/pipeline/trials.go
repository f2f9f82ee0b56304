package pipeline

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/promise"
)

// A request with mustSucceed is tried on each of its EVM chains before it is forwarded, and the book admits it only if that trial
// still holds. Otherwise it is tried again, as it is after any wait in the book. Even a request whose trial has failed goes to the
// book, which may have its earlier promise, a better reason to refuse it, or a cause to let it wait. Pipeline.mu guards all of this
// file. journal/must-succeed.md has the options and the figures.

// watches has, for each demand, what each of its trials watches. Only WatchAll sees every rival, but a busy chain lets no such trial pass. Nor
// does a busy token let one pass with WatchContracts, or a busy router with WatchRecipients. The last is for a block that closes.
var watches = map[protocol.Demand][]protocol.Watch{
	protocol.MustSucceed: {
		protocol.WatchAll, protocol.WatchAll, protocol.WatchContracts, protocol.WatchRecipients, protocol.WatchNone, protocol.WatchNone,
	},
	protocol.MustSucceedExactly: slices.Repeat([]protocol.Watch{protocol.WatchAll}, 6),
}

const (
	// busyLegsPerSecond is the rate from which on most trials with WatchAll are outdated. They would only let a rival get there first.
	busyLegsPerSecond = 500
	// briefPlaces is how many requests of a lane may be in their trials at once. With many more, each trial waits so long at the
	// chain that it is outdated, and no request has the time for all of its own. costlyPlaces is for those with over briefGas.
	briefPlaces, costlyPlaces = 16, 4
	briefGas                  = 2_000_000
	// A request keeps its place while the leader answers. So a lane has its places once more for each nearby in the round trip to
	// the leader, up to maxPlacesFactor times.
	nearby, maxPlacesFactor = 10 * time.Millisecond, 8
	// restartPoll is the time of four heartbeats, within which the leader says that a chain restarts.
	restartPoll = 100 * time.Millisecond
)

var (
	errNoTrialsYet   = refusal.Unavailable.Because("mustSucceed needs a network that has finished its upgrade to release 6")
	errTooManyTrials = refusal.Overloaded.Because("more requests with mustSucceed wait than their chains can try, so this one was not forwarded")
)

// A TrialPlan says how a request is to be tried.
type TrialPlan struct {
	// Chains has the index of each EVM chain on which the request has a leg.
	Chains []int
	// Blocks has, by chain, the block that the book has named for the legs, if it has.
	Blocks map[int]promise.BlockNumber
	// IsRetry says that the state must have every promised leg, since one of them may have outdated the last trial.
	IsRetry bool
}

// trials is the part of a Request that only one with mustSucceed has.
type trials struct {
	plan TrialPlan
	key  laneKey
	// lane is set while the request has a place there.
	lane *lane
	// watches has what this trial and each further one is to watch.
	watches []protocol.Watch
	// failure is why the last trial has failed.
	failure error
	// hasHadSecondChance is set once a trial that could not be made has been repeated.
	hasHadSecondChance bool
}

// isRepeatable reports whether another trial follows if the book objects only to the last one. The book keeps a request's place for it.
func (t *trials) isRepeatable(last *protocol.Trial) bool {
	if last.HasFailed {
		return errors.Is(t.failure, refusal.Unavailable) && !t.hasHadSecondChance
	}
	return len(t.watches) > 1
}

// trialsOf returns nil for a request that has no leg on an EVM chain.
func trialsOf(rules *genesis.Genesis, terms *protocol.Request) *trials {
	t, gas := &trials{plan: TrialPlan{Blocks: map[int]promise.BlockNumber{}}}, map[int]uint64{}
	for i := range terms.Txs {
		tx := &terms.Txs[i]
		chain := rules.ChainByID(tx.ChainID)
		if chain < 0 || !rules.Chains[chain].IsEVM() {
			continue
		}
		if !slices.Contains(t.plan.Chains, chain) {
			t.plan.Chains = append(t.plan.Chains, chain)
		}
		gas[chain] += tx.Gas
		t.key = laneKey{t.key.chains | 1<<(chain%64), t.key.isCostly || gas[chain] > briefGas}
	}
	if len(t.plan.Chains) == 0 {
		return nil
	}
	return t
}

// Explain returns the answer to a request that the book has refused, which may say more than the book knows.
func (r *Request) Explain(refused error) error {
	switch {
	case r.trials == nil:
	case errors.Is(refused, refusal.WouldRevert) && r.trials.failure != nil:
		return r.trials.failure
	case errors.Is(refused, refusal.TooEarly) && !r.Terms.MayWait:
		return refusal.TooEarly.Saying("a request with mustSucceed waits for no block until the network has finished its upgrade to " +
			"release 7; send it once that block is open")
	}
	return refused
}

// watchesFor returns what the trials of a request on some chains are to watch.
func (h *Heartbeat) watchesFor(demand protocol.Demand, chains []int) []protocol.Watch {
	const shortestMs = 50 // A few legs at the start of a block make no rate.
	isBusy := func(chain int) bool {
		if chain >= len(h.Slots) || h.Slots[chain].CommitCursor.Block < h.Slots[chain].OpenBlock {
			return false
		}
		slot := &h.Slots[chain]
		return int64(slot.CommitCursor.Next)*1000 > busyLegsPerSecond*max(int64(slot.TimeMs-slot.OpenSinceMs), shortestMs)
	}
	all := watches[demand]
	if demand == protocol.MustSucceed && slices.ContainsFunc(chains, isBusy) {
		return all[slices.Index(all, protocol.WatchContracts):]
	}
	return all
}

// A laneKey is a set of chains. So a chain that is slow or dead holds up only the requests that name it (G26), and costly trials
// hold up no brief ones.
type laneKey struct {
	chains   uint64
	isCostly bool
}

// A lane bounds the requests that are in their trials. A request keeps its place for all of them, so whatever is tried is finished,
// at any load. The others wait here, and their clients take turns.
type lane struct {
	taken   int
	waiting fairqueue.Line[*Request]
	// since is when waiting was last empty.
	since time.Time
}

// placesOf returns how many places a lane has now.
func (q *Pipeline) placesOf(key laneKey) int {
	factor := min(1+int(time.Duration(q.Heard().RoundTripUs)*time.Microsecond/nearby), maxPlacesFactor)
	if key.isCostly {
		return factor * costlyPlaces
	}
	return factor * briefPlaces
}

// refuses reports whether a lane is overloaded, and a new request's client is among the causes. As in the state queued, a burst is
// not overload. Beyond that, only as many wait as keep the places busy.
func (l *lane) refuses(now time.Time, r *Request, places int) bool {
	isOverloaded := l.waiting.Len() >= places && now.Sub(l.since) >= burstTime
	return isOverloaded && l.waiting.ExceedsShare(0.5, r.share.Flow, r.Cost())
}

// seekTrial has a request tried as soon as it has a place, or refuses it.
func (q *Pipeline) seekTrial(now time.Time, r *Request) {
	t := r.trials
	if !q.Heard().HasRelease6 {
		r.UnlessRepeat = errNoTrialsYet
		q.makeDue(r)
		return
	}
	if t.lane != nil {
		q.startTrial(r)
		return
	}
	l := q.lanes[t.key]
	if l == nil {
		l = new(lane)
		q.lanes[t.key] = l
	}
	if !t.plan.IsRetry && l.refuses(now, r, q.placesOf(t.key)) {
		r.err = errTooManyTrials
		q.makeDue(r)
		return
	}
	if l.waiting.Len() == 0 {
		l.since = now
	}
	r.state = awaitingTrial
	l.waiting.Push(r.share.Flow, r)
	q.fillLane(t.key)
}

// fillLane gives a lane's free places to the requests that wait, and forgets a lane that is idle.
func (q *Pipeline) fillLane(key laneKey) {
	l := q.lanes[key]
	for places := q.placesOf(key); l.taken < places && l.waiting.Len() > 0; l.taken++ {
		r := l.waiting.Pop()
		r.trials.lane = l
		q.startTrial(r)
	}
	if l.taken == 0 {
		delete(q.lanes, key)
	}
}

// leaveLane frees a request's place, if it has one.
func (q *Pipeline) leaveLane(r *Request) {
	if t := r.trials; t != nil && t.lane != nil {
		t.lane.taken--
		t.lane = nil
		q.fillLane(t.key)
	}
}

// sweepLanes refuses the requests that have waited too long for a place.
func (q *Pipeline) sweepLanes(now time.Time) {
	if len(q.lanes) == 0 || now.Sub(q.lanesSweptAt) < sweepInterval {
		return
	}
	q.lanesSweptAt = now
	for _, l := range q.lanes {
		for _, r := range l.waiting.DropWhile(func(r *Request) bool { return !now.Before(r.limitOf(MaxQueueWait)) }) {
			r.err = errTooManyTrials
			q.makeDue(r)
		}
	}
}

func (q *Pipeline) startTrial(r *Request) {
	t, heard := r.trials, q.Heard()
	r.state, r.isDelayed = beingTried, true
	if len(t.watches) == 0 {
		t.watches = heard.watchesFor(r.Terms.Demand, t.plan.Chains)
	}
	if !heard.HasRelease7 { // A replica of release 6 could not read a request that has a trial and may wait.
		r.Terms.MayWait, r.Terms.MayWaitForGap = false, false
	}
	go func() {
		trial, failure := q.tryThroughRestarts(r)
		q.mu.Lock()
		defer q.mu.Unlock()
		trial.Watches = t.watches[0]
		r.Terms.Trial, t.failure = trial, failure
		trial.IsLast = r.Terms.MayWait && !t.isRepeatable(trial)
		q.makeDue(r)
		q.wakeWorker(time.Now())
	}()
}

// tryThroughRestarts makes a request's trial, and makes it again if it meets a restart of one of its chains (G30). A node stops
// answering before the leader says that it restarts, and takes legs again before it answers reads. The caller does not hold q.mu.
func (q *Pipeline) tryThroughRestarts(r *Request) (*protocol.Trial, error) {
	for {
		began := time.Now()
		// A trial that runs out of time still goes to the book.
		ctx, cancel := context.WithDeadline(r.Ctx, r.Limits().SendBy.Add(-lastAttempt/5))
		trial, failure := q.host.Try(ctx, r, r.trials.plan)
		hasTimeLeft := ctx.Err() == nil
		cancel()
		if unfit, isUnfit := errors.AsType[api.UnfitLegs](failure); isUnfit {
			return trial, unfit.Refusal
		}
		since := began
		if hasTimeLeft && errors.Is(failure, refusal.Unavailable) {
			time.Sleep(restartPoll)
			since = began.Add(-maxHold)
		}
		if !q.holdsForRestart(r, since, time.Since(began)) {
			return trial, failure
		}
		for q.holdsForRestart(r, time.Now().Add(-restartPoll), restartPoll) {
			time.Sleep(restartPoll)
		}
	}
}

// holdsForRestart reports whether one of a request's chains has been called restarting since a time, and the request may wait that
// much longer for it. If so, that time counts as held, also for the requests behind it.
func (q *Pipeline) holdsForRestart(r *Request, since time.Time, wait time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	hasRestarted := func(tx ethtx.Tx) bool { return q.restartingAt[tx.ChainID].After(since) }
	if r.heldFor >= maxHold || r.Ctx.Err() != nil || !slices.ContainsFunc(r.Terms.Txs, hasRestarted) {
		return false
	}
	wait = min(wait, maxHold-r.heldFor)
	for _, held := range q.lines.withWaiting(r) {
		more := min(wait, maxHold-held.heldFor)
		held.heldFor += more
		held.putOff(held.deadline.Add(more))
	}
	return true
}

// settleTrial acts on the book's outcome for a request with trials, and reports whether the request is tried again.
func (q *Pipeline) settleTrial(now time.Time, r *Request, outcome *protocol.Outcome) (isRetried bool) {
	t := r.trials
	switch {
	case outcome.Refusal == refusal.WouldRevert && t.isRepeatable(r.Terms.Trial):
		// The book finds the nonces and funds right. So the legs may have failed to run for want of a request that it has just admitted.
		t.hasHadSecondChance, isRetried = true, true
	case outcome.Refusal != refusal.Contended || r.UnlessRepeat != nil:
	case r.state == inBook: // The wait has outdated the trial, and says nothing of how busy the chains are.
		t.watches, isRetried = nil, true
	case t.isRepeatable(r.Terms.Trial):
		t.watches, isRetried = t.watches[1:], true
	}
	if !isRetried {
		q.leaveLane(r)
		q.leaveLines(now, r)
		return false
	}
	if outcome.Refusal == refusal.Contended {
		t.plan.Blocks[int(outcome.Chain)] = outcome.OpenBlock()
	}
	t.plan.IsRetry = true
	q.seekTrial(now, r)
	return true
}
