package sequencer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/signatures"
	"github.com/keelhaul/keelhaul/promise"
)

// This file lets gateways fetch a receipt again: from the archive while that has the promise, and later from a kept signature.

const (
	// searchCores is the share of a core that all look-ups together may take. Its average over searchBurst counts, so
	// that a few thousand at once are not held up.
	searchCores, searchBurst = 0.08, 8 * time.Second
	// searchWait is how long a look-up waits for its promises to be released, before its gateway tries another sequencer.
	searchWait = 400 * time.Millisecond
	// retainDivisor gives the part of Tuning.RetainMiB that old signatures may take. That lasts as long as the record does,
	// unless batches have fewer than two promises on average.
	retainDivisor = 4
	// maxResigned bounds the batches that a leader signs for one hole among the kept signatures. It is a second of full load.
	maxResigned = 4096
)

// serveSearches serves protocol.ReceiptsTransfer.
func (s *promiseStreamer) serveSearches(signer *Signer, task *fairqueue.Task, searches []protocol.WantSequenced, w flushWriter) error {
	if len(searches) > protocol.MaxSearches {
		return wire.ErrMalformed
	}
	var end promise.Sequence
	for _, search := range searches {
		end = max(end, search.End)
	}
	released := s.awaitRelease(end)
	for _, search := range searches {
		task.Resume()
		found := s.search(signer, released, search)
		if !found.IsSearched && search.End == search.From+1 {
			found.Kept = signer.kept.Find(search.From)
		}
		task.Pause()
		if err := cmp.Or(protobuf.Write(w, found), w.Flush()); err != nil {
			return err
		}
	}
	return nil
}

// awaitRelease returns a new release that reaches end or, after searchWait, the last one that has come meanwhile, if any.
func (s *promiseStreamer) awaitRelease(end promise.Sequence) (current release) {
	latest := s.latest.Load()
	s.transfers.Add(1)
	defer s.transfers.Add(-1)
	for timeout := time.After(searchWait); current.next < end; current = latest.release {
		select {
		case <-latest.superseded:
			latest = s.latest.Load()
		case <-timeout:
			return current
		}
	}
	return current
}

func (s *promiseStreamer) search(signer *Signer, released release, want protocol.WantSequenced) *protocol.FoundReceipt {
	var firsts []promise.Sequence
	var err error
	if want.End > released.next || want.TxHash == (common.Hash{}) {
		err = errNoRelease
	}
	isOfEarlierLog := want.End <= released.fence
	for want.From = max(want.From, released.fence); want.From < want.End && err == nil; {
		var more []promise.Sequence
		more, want.From, err = selectBatches(released.archive, want, want.End)
		firsts = append(firsts, more...)
	}
	var batches []protocol.SequencedBatch
	if err == nil {
		batches, err = s.sign(signer, released.archive, firsts)
	}
	if err != nil {
		return &protocol.FoundReceipt{IsPruned: errors.Is(err, admission.ErrForgotten)}
	}
	found := &protocol.FoundReceipt{IsSearched: true, Batches: batches, Basis: released.basis}
	if isOfEarlierLog {
		found.Kept = signer.kept.Find(want.End - 1)
	}
	return found
}

// keepSignatures keeps the signature of each batch on the disks of all sequencers, until stop is called.
func (h *nodeHost) keepSignatures() (stop func()) {
	kept := &signatures.Log{
		FS: disk.OS, Dir: filepath.Join(h.DataDir, signatures.Dir), MaxBytes: h.Net.Tuning.RetainMiB << 20 / retainDivisor,
		Sign: func(from, end promise.Sequence) []protocol.KeptSignature {
			return h.signer.resign(h.streamer.decided.Load(), from, end)
		},
		Share: func(own []protocol.KeptSignature) {
			for _, peer := range h.Net.CurrentTopology().Names(config.Sequencer) {
				if peer != h.Name {
					h.Transport.Send(peer, &protocol.Signatures{Kept: own})
				}
			}
		},
	}
	h.signer.kept = kept
	offerGateways(h, protocol.SignatureTransfer, func(want protocol.WantSequenced, w io.Writer) error {
		if found := kept.Find(want.From); found != nil {
			return protobuf.Write(w, found)
		}
		return nil
	})
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() { kept.Run(ctx, h.Logger) })
	return func() {
		cancel()
		writer.Wait()
	}
}

// noteDecided updates promiseStreamer.decided. It runs on the event loop.
func (h *nodeHost) noteDecided() {
	s, last := h.sequencer, h.streamer.decided.Load()
	if s.intake == nil {
		h.streamer.decided.CompareAndSwap(last, nil)
	} else if book := s.keeper.book; last == nil || last.next != book.NextSequence {
		h.streamer.decided.Store(&release{book.Archive(), book.Fence, book.NextSequence, s.keeper.basis})
	}
}

// resign signs the last batches of a range, as far as a leader has decided it. Their first signer may have died before it
// passed its signatures on, or no gateway was waiting for them.
func (s *Signer) resign(decided *release, from, end promise.Sequence) (kept []protocol.KeptSignature) {
	if decided == nil {
		return nil
	}
	for end = min(end, decided.next); end > max(from, decided.fence, 1) && len(kept) < maxResigned; {
		signed, _ := s.signedBatchOf(decided.archive, end-1)
		if signed == nil {
			break
		}
		kept, end = append(kept, signatures.Of(signed.Batch, signed.Signature)), signed.Batch.FirstSequence
	}
	return kept
}
