package history

import (
	"cmp"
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
)

// serveSearches serves protocol.ReceiptsTransfer.
func (s *Streamer) serveSearches(task *fairqueue.Task, searches []protocol.WantSequenced, w flushWriter) error {
	if len(searches) > protocol.MaxSearches {
		return wire.ErrMalformed
	}
	var end promise.Sequence
	for _, search := range searches {
		end = max(end, search.End)
	}
	released := s.awaitDecided(end)
	deadline := time.Now().Add(verdictWait)
	for _, search := range searches {
		var found *protocol.FoundReceipt
		if search.Sender != (common.Address{}) {
			open := s.open.await(search, deadline)
			task.Resume()
			found = s.searchOpen(released, open, search)
		} else if search.Renews {
			task.Resume()
			found = &protocol.FoundReceipt{IsPruned: true, Kept: s.renewer.renew(s.signer.Kept.Find(search.From))}
		} else {
			task.Resume()
			if found = s.search(released, search); !found.IsSearched && search.End == search.From+1 {
				found.Kept = s.signer.Kept.Find(search.From)
			}
		}
		if found.Kept != nil {
			found.Signers = s.renewer.activeSigners()
		}
		task.Pause()
		if err := cmp.Or(protobuf.Write(w, found), w.Flush()); err != nil {
			return err
		}
	}
	return nil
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

func (s *Streamer) search(released Release, want protocol.WantSequenced) *protocol.FoundReceipt {
	var firsts []promise.Sequence
	var err error
	if want.End > released.Next || want.TxHash == (common.Hash{}) {
		err = errNoRelease
	}
	isOfEarlierLog := want.End <= released.Fence
	for want.From = max(want.From, released.Fence); want.From < want.End && err == nil; {
		var more []promise.Sequence
		more, want.From, err = selectBatches(released.Archive, want, want.End)
		firsts = append(firsts, more...)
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
