package history

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// This file lets gateways fetch a receipt again: from the archive while that has the promise, and later from a kept
// signature.

const (
	// searchCores is the share of a core that all look-ups together may take. Its average over searchBurst counts, so
	// that a few thousand at once are not held up.
	searchCores, searchBurst = 0.08, 8 * time.Second
	// searchWait is how long a look-up waits for this replica to decide its promises, before its gateway tries another sequencer.
	searchWait = 400 * time.Millisecond
	// searchSilence is how long a transfer waits for its next answer. Its gateway has left by then.
	searchSilence = time.Second
	// searchStep is how many promises a search reads before it may let others go first.
	searchStep = 4096
)

var errNoTurn = errors.New("these clients have used up their share of this sequencer's time for searches")

// serveSearches serves protocol.ReceiptsTransfer. Each client's searches take turns of their own, and wait for no other's.
func (s *Streamer) serveSearches(searches []protocol.WantSequenced, w flushWriter) error {
	if len(searches) > protocol.MaxSearches {
		return wire.ErrMalformed
	}
	var end promise.Sequence
	var clients []uint64
	byClient := map[uint64][]protocol.WantSequenced{}
	for _, search := range searches {
		end = max(end, search.End)
		if byClient[search.Client] == nil {
			clients = append(clients, search.Client)
		}
		byClient[search.Client] = append(byClient[search.Client], search)
	}
	released := s.awaitDecided(end)
	deadline := time.Now().Add(verdictWait)
	answers := make(chan *protocol.FoundReceipt, len(searches))
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for _, client := range clients {
		go func() {
			ctx := fairqueue.With(ctx, s.searches.NewTask(fairqueue.Flow{Client: client}))
			for _, search := range byClient[client] {
				if ctx.Err() == nil {
					answers <- s.answer(ctx, released, search, deadline)
				}
			}
		}()
	}
	for range searches {
		select {
		case found := <-answers:
			if err := cmp.Or(protobuf.Write(w, found), w.Flush()); err != nil {
				return err
			}
		case <-time.After(searchSilence):
			return errNoTurn
		}
	}
	return nil
}

// answer makes one search, in a turn of the task of ctx, unless ctx has ended by then. Until a deadline, it waits for a list of
// open promises that is new enough.
func (s *Streamer) answer(ctx context.Context, released Release, search protocol.WantSequenced, deadline time.Time) (found *protocol.FoundReceipt) {
	var open *admission.OpenPromises
	if search.Sender != (common.Address{}) {
		open = s.open.await(search, deadline)
	}
	task := fairqueue.Of(ctx)
	task.Resume()
	defer task.Pause()
	switch {
	case ctx.Err() != nil:
		return nil
	case search.Sender != (common.Address{}):
		found = s.searchOpen(released, open, search)
	case search.Renews:
		found = &protocol.FoundReceipt{IsPruned: true, Kept: s.renewer.renew(ctx, s.signer.Kept.Find(search.From))}
	default:
		if found = s.search(task, released, search); !found.IsSearched && search.End == search.From+1 {
			found.Kept = s.signer.Kept.Find(search.From)
		}
	}
	if found.Kept != nil {
		found.Signers = s.renewer.activeSigners()
	}
	found.Client = search.Client
	return found
}

// awaitDecided returns the decided promises once they reach end, or after searchWait.
func (s *Streamer) awaitDecided(end promise.Sequence) Release {
	latest := s.decided.Load()
	for timeout := time.After(searchWait); latest.Next < end; latest = s.decided.Load() {
		select {
		case <-latest.superseded:
		case <-timeout:
			return latest.Release
		}
	}
	return latest.Release
}

func (s *Streamer) search(task *fairqueue.Task, released Release, want protocol.WantSequenced) *protocol.FoundReceipt {
	var firsts []promise.Sequence
	var err error
	if want.End > released.Next || want.TxHash == (common.Hash{}) {
		err = errNoRelease
	}
	isOfEarlierLog := want.End <= released.Fence
	for want.From = max(want.From, released.Fence); want.From < want.End && err == nil; {
		var more []promise.Sequence
		more, want.From, err = selectBatches(released.Archive, want, min(want.End, want.From+searchStep))
		firsts = append(firsts, more...)
		task.Yield()
	}
	var batches []protocol.SequencedBatch
	if err == nil {
		batches, err = s.sign(released.Archive, firsts)
	}
	if err != nil {
		return &protocol.FoundReceipt{IsPruned: errors.Is(err, admission.ErrForgotten)}
	}
	found := &protocol.FoundReceipt{IsSearched: true, Batches: batches, Basis: released.Basis}
	if isOfEarlierLog {
		found.Kept = s.signer.Kept.Find(want.End - 1)
	}
	return found
}
