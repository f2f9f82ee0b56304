package history

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/fairqueue"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/answer"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// sequencedBytes is about the most statements in one protocol.Sequenced.
	sequencedBytes = 64 << 10
	// batchesPerGoroutine is how many batches of a message one goroutine signs.
	batchesPerGoroutine = 8
	// releaseTimeout is how long a transfer waits for a release. Its gateway has gone elsewhere by then.
	releaseTimeout = 2 * time.Second
)

var errNoRelease = errors.New("this sequencer has no leader, is behind it, or has no active key")

// A Streamer serves protocol.SequencedTransfer, off the event loop. publisher.go says when it may sign what.
type Streamer struct {
	signer  *answer.Signer
	renewer renewer

	transfers atomic.Int32
	latest    atomic.Pointer[publishedRelease]
	// decided is the last Publisher.Decided, and isServing says whether this replica then served as the leader.
	decided   atomic.Pointer[publishedRelease]
	isServing atomic.Bool
	open      openCopies
	searches  *fairqueue.Scheduler
	// signing lets the transfers to several gateways share one signature. A batch's first sequence number selects a lock.
	signing [61]sync.Mutex
}

type publishedRelease struct {
	Release
	superseded chan struct{}
}

// HasReaders reports whether a transfer is under way.
func (s *Streamer) HasReaders() bool { return s.transfers.Load() > 0 }

// Publish lets the transfers go on to a release.
func (s *Streamer) Publish(r Release) {
	close(s.latest.Swap(&publishedRelease{r, make(chan struct{})}).superseded)
}

// NewStreamer returns a streamer that serves the gateways of a transport.
func NewStreamer(t *transport.Transport, signer *answer.Signer) *Streamer {
	s := newStreamer(signer)
	s.renewer.fetch = t.Fetch
	offerGateways(t, protocol.ReceiptsTransfer, func(want protocol.WantReceipts, w io.Writer) error {
		return s.serveSearches(want.Searches, w.(flushWriter))
	})
	offerGateways(t, protocol.SequencedTransfer, func(want protocol.WantSequenced, w io.Writer) error {
		return s.serve(want, w.(flushWriter))
	})
	return s
}

func newStreamer(signer *answer.Signer) *Streamer {
	s := &Streamer{signer: signer, searches: fairqueue.NewScheduler(searchCores).WithBurst(searchBurst)}
	s.renewer.signer, s.renewer.fetches = signer, fairqueue.NewQueue(maxRecordFetches)
	s.renewer.renewed = lru.NewCache[protocol.KeptSignature, protocol.KeptSignature](keptRenewals)
	s.latest.Store(&publishedRelease{superseded: make(chan struct{})})
	s.decided.Store(&publishedRelease{superseded: make(chan struct{})})
	s.open.latest.Store(&openCopy{superseded: make(chan struct{})})
	return s
}

func offerGateways[Want any](t *transport.Transport, name string, serve func(Want, io.Writer) error) {
	t.Offer(name, func(asker config.Node, argument []byte, w io.Writer) error {
		if asker.Role != config.Gateway {
			return transport.ErrForbidden
		}
		var want Want
		if err := protobuf.Decode(argument, &want); err != nil {
			return err
		}
		return serve(want, w)
	})
}

type flushWriter interface {
	io.Writer
	Flush() error
}

// serve writes one transfer. It begins with the next release, because the last one may be long out of date.
func (s *Streamer) serve(want protocol.WantSequenced, w flushWriter) error {
	released := s.latest.Load()
	s.transfers.Add(1)
	defer s.transfers.Add(-1)
	end := cmp.Or(want.End, math.MaxUint64)
	for hasMore := false; want.From < end; hasMore = want.From < released.Next {
		if !hasMore {
			select {
			case <-released.superseded:
			case <-time.After(releaseTimeout):
				return errNoRelease
			}
		}
		released = s.latest.Load()
		if want.From = cmp.Or(want.From, released.Next); want.TxHash != (common.Hash{}) {
			want.From = max(want.From, released.Fence)
		}
		firsts, next, err := selectBatches(released.Archive, want, min(end, released.Next))
		m := &protocol.Sequenced{Next: next, Basis: released.Basis}
		if err == nil {
			m.Batches, err = s.sign(released.Archive, firsts)
		}
		if errors.Is(err, admission.ErrForgotten) {
			return protobuf.Write(w, &protocol.Sequenced{Next: want.From, IsPruned: true})
		} else if err != nil {
			return err
		}
		if err := cmp.Or(protobuf.Write(w, m), w.Flush()); err != nil {
			return err
		}
		want.From = next
	}
	return nil
}

// selectBatches returns the first sequence number of each batch of the next message, and where that message ends.
func selectBatches(
	archive *admission.Archive, want protocol.WantSequenced, end promise.Sequence,
) (firsts []promise.Sequence, next promise.Sequence, err error) {
	if next = want.From; next >= end {
		return nil, next, nil
	}
	size := 0
	err = archive.Scan(want.From, func(first, after promise.Sequence, statements []byte) bool {
		if want.TxHash == (common.Hash{}) || bytes.Contains(statements, want.TxHash[:]) {
			firsts, size = append(firsts, first), size+len(statements)
		}
		next = after
		return next < end && size < sequencedBytes
	})
	if err != nil {
		return nil, 0, err
	}
	return firsts, next, nil
}

// sign returns the batches that begin with those sequence numbers.
func (s *Streamer) sign(
	archive *admission.Archive, firsts []promise.Sequence,
) ([]protocol.SequencedBatch, error) {
	batches := make([]protocol.SequencedBatch, len(firsts))
	var workers errgroup.Group
	workers.SetLimit(answer.Workers())
	rest := batches
	for group := range slices.Chunk(firsts, batchesPerGoroutine) {
		into := rest
		rest = rest[len(group):]
		workers.Go(func() error {
			for i, first := range group {
				lock := &s.signing[first%promise.Sequence(len(s.signing))]
				lock.Lock()
				signed, err := s.signer.SignedBatchOf(archive, first)
				lock.Unlock()
				if signed == nil {
					return cmp.Or(err, admission.ErrForgotten)
				}
				into[i] = protocol.SequencedBatch{
					Batch: signed.Batch, Signature: signed.Signature, Statements: signed.Statements(),
				}
			}
			return nil
		})
	}
	return batches, workers.Wait()
}
