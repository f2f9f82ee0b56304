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
// rounds. A round asks one sequencer after another, until each of its questions is settled. Clients take turns for a
// place in a round, and then at the sequencer, which answers out of order. So no question waits for a busy client's.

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
	waiting fairqueue.Line[*question]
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

// Cost implements fairqueue.Job. Only the sequencer can tell what a search costs.
func (q *question) Cost() time.Duration { return time.Millisecond }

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
	want.Client = max(1, fairqueue.FlowOf(ctx).Client) // An answer with 0 names no client.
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
	if all.waiting.Push(fairqueue.FlowOf(q.ctx), q); all.isRunning {
		return
	}
	all.isRunning = true
	go func() {
		for round := all.takeRound(); len(round) > 0; round = all.takeRound() {
			running, end := context.WithTimeout(context.Background(), maxRoundInterval)
			go func() {
				defer end()
				f.runRound(f.ranked(time.Now()), round)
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

func (all *questions) takeRound() (round []*question) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for len(round) < protocol.MaxSearches && all.waiting.Len() > 0 {
		round = append(round, all.waiting.Pop())
	}
	all.isRunning = len(round) > 0
	return round
}

// runRound puts questions to the first of some sequencers, and those that it leaves open to the others. Such a question waits
// only briefly for company, since the transfer may have a busy client's answers still to come.
func (s *sources) runRound(ranked []source, questions []*question) {
	if len(ranked) == 0 {
		for _, q := range questions {
			close(q.done)
		}
		return
	}
	unsettled := make(chan *question, len(questions))
	go func() {
		defer close(unsettled)
		noteFailure := func() { s.update(ranked[0].name, func(known *source) { known.failedAt = time.Now() }) }
		slow := time.AfterFunc(slowTransfer, noteFailure)
		hasFailed := s.askAll(ranked[0].name, questions, unsettled)
		if slow.Stop(); hasFailed {
			noteFailure()
		}
	}()
	var later sync.WaitGroup
	for first := range unsettled {
		open := gather(first, unsettled)
		later.Go(func() { s.runRound(ranked[1:], open) })
	}
	later.Wait()
}

// gather returns a question, and those that follow it within maxRoundInterval.
func gather(first *question, more <-chan *question) []*question {
	all := []*question{first}
	for timeout := time.After(maxRoundInterval); ; {
		select {
		case q, isOpen := <-more:
			if !isOpen {
				return all
			}
			all = append(all, q)
		case <-timeout:
			return all
		}
	}
}

// askAll puts questions to one sequencer, ends those that it settles, and passes on the others whose callers still wait.
func (s *sources) askAll(from string, unanswered []*question, unsettled chan<- *question) (hasFailed bool) {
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
		for slices.ContainsFunc(unanswered, isAwaited) {
			var found protocol.FoundReceipt
			if err := protobuf.Read(in, &found); err != nil {
				return err
			}
			i := slices.IndexFunc(unanswered, func(q *question) bool { return found.Client == 0 || q.want.Client == found.Client })
			if i < 0 {
				return errBadBatch
			}
			silence.Reset(openTimeout)
			hasFailed = hasFailed || !found.IsSearched && !found.IsPruned
			q := unanswered[i]
			unanswered = slices.Delete(unanswered, i, i+1)
			found.IsPruned = found.IsPruned || q.found.IsPruned
			if q.found = found; q.isSettled() {
				close(q.done)
			} else {
				unsettled <- q
			}
		}
		return nil
	})
	for _, q := range unanswered {
		if isAwaited(q) {
			unsettled <- q
		}
	}
	return hasFailed || err != nil
}
