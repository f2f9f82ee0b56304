package sequenced

import (
	"bufio"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
)

// A transfer costs a sequencer a handshake. So the look-ups of a gateway travel together, in
// rounds. A round asks one sequencer after another, until each of its questions is settled.

const (
	// A round begins once the one before has ended, but from minRoundInterval to maxRoundInterval after that one began.
	minRoundInterval, maxRoundInterval = 5 * time.Millisecond, 40 * time.Millisecond
	// quickRounds is by how many the rounds may get ahead of one in each maxRoundInterval.
	quickRounds = 5
	// slowTransfer is the time after which later rounds prefer another sequencer. One that has used up its share for searches answers
	// ever later, and is never silent.
	slowTransfer = 600 * time.Millisecond
	// maxQuestions bounds the questions whose callers wait.
	maxQuestions = 2 * protocol.MaxSearches
)

// questions holds those that wait for the next round.
type questions struct {
	places *fairqueue.Queue

	mu      sync.Mutex
	waiting []*question
	// isRunning is set while a goroutine starts rounds.
	isRunning bool
	// paidUntil belongs to that goroutine. Each round adds maxRoundInterval to it, and none begins before it.
	paidUntil time.Time
}

// A question is one search. Its round owns found until done is closed.
type question struct {
	ctx  context.Context
	want protocol.WantSequenced
	// takesKept says that a kept signature settles it.
	takesKept bool

	found protocol.FoundReceipt
	done  chan struct{}
}

func (q *question) isSettled() bool {
	found := &q.found
	if q.want.Renews && len(found.Signers) == 0 { // A sequencer of release 6 gives the old signature, and no signers.
		return q.ctx.Err() != nil
	}
	if found.Kept != nil && (q.takesKept || found.IsPruned) || q.ctx.Err() != nil {
		return true
	}
	return found.IsSearched && (len(found.Batches) > 0 || !q.takesKept)
}

// search returns the best that the sequencers know. That is nothing if ctx ends first.
func (f *Feed) search(ctx context.Context, want protocol.WantSequenced, takesKept bool) protocol.FoundReceipt {
	q := &question{ctx: ctx, want: want, takesKept: takesKept, done: make(chan struct{})}
	err := f.questions.places.Do(ctx, func() error {
		f.enqueue(q)
		await(ctx, q.done)
		return ctx.Err()
	})
	if err != nil {
		return protocol.FoundReceipt{}
	}
	return q.found
}

func (f *Feed) enqueue(q *question) {
	all := &f.questions
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.waiting = append(all.waiting, q); all.isRunning {
		return
	}
	all.isRunning = true
	go func() {
		for round := all.takeRound(); len(round) > 0; round = all.takeRound() {
			running, end := context.WithTimeout(context.Background(), maxRoundInterval)
			go func() {
				defer end()
				f.runRound(round)
			}()
			if earliest := time.Now().Add(-quickRounds * maxRoundInterval); all.paidUntil.Before(earliest) {
				all.paidUntil = earliest
			}
			all.paidUntil = all.paidUntil.Add(maxRoundInterval)
			time.Sleep(max(minRoundInterval, time.Until(all.paidUntil)))
			<-running.Done()
		}
	}()
}

func (all *questions) takeRound() []*question {
	all.mu.Lock()
	defer all.mu.Unlock()
	round := slices.Clone(all.waiting[:min(len(all.waiting), protocol.MaxSearches)])
	all.waiting, all.isRunning = slices.Delete(all.waiting, 0, len(round)), len(round) > 0
	return round
}

func (s *sources) runRound(open []*question) {
	for _, from := range s.ranked(time.Now()) {
		noteFailure := func() { s.update(from.name, func(known *source) { known.failedAt = time.Now() }) }
		var hasFailed bool
		slow := time.AfterFunc(slowTransfer, noteFailure)
		open, hasFailed = s.askAll(from.name, open)
		if slow.Stop(); hasFailed {
			noteFailure()
		}
		if len(open) == 0 {
			return
		}
	}
	for _, q := range open {
		close(q.done)
	}
}

// askAll puts questions to one sequencer, ends those that it settles, and returns the others.
func (s *sources) askAll(from string, unanswered []*question) (open []*question, hasFailed bool) {
	var want protocol.WantReceipts
	for _, q := range unanswered {
		want.Searches = append(want.Searches, q.want)
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	silence := time.AfterFunc(openTimeout, cancel)
	defer silence.Stop()
	isAwaited := func(q *question) bool { return q.ctx.Err() == nil }
	err := s.fetcher.Fetch(ctx, from, protocol.ReceiptsTransfer, protobuf.Encode(&want), func(in *bufio.Reader) error {
		for ; slices.ContainsFunc(unanswered, isAwaited); unanswered = unanswered[1:] {
			var found protocol.FoundReceipt
			if err := protobuf.Read(in, &found); err != nil {
				return err
			}
			silence.Reset(openTimeout)
			hasFailed = hasFailed || !found.IsSearched && !found.IsPruned
			q := unanswered[0]
			found.IsPruned = found.IsPruned || q.found.IsPruned
			if q.found = found; q.isSettled() {
				close(q.done)
			} else {
				open = append(open, q)
			}
		}
		return nil
	})
	return append(open, unanswered...), hasFailed || err != nil
}
