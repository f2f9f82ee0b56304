package answer

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// SignedBatchOf returns the signed batch of a promise, or nil if the archive cannot supply the batch.
func (s *Signer) SignedBatchOf(archive *admission.Archive, sequence promise.Sequence) (*signedTree, error) {
	oldBatches := s.oldBatchesOf(archive)
	if signed := oldBatches.find(sequence); signed != nil {
		return signed, nil
	}
	if recent := archive.Recent(sequence); recent != nil {
		if signed := s.cached(recent); signed != nil {
			return signed, nil
		}
		return s.signAndKeep(recent)
	}
	batch, err := archive.Batch(sequence)
	if err != nil {
		// A batch that cannot be read fails only this request, with outcome_unknown. The error result is for a failure
		// to sign, which fails the whole answer.
		s.reportUnreadable(sequence, err)
		return nil, nil
	}
	signed, err := s.sign(batch)
	if err != nil {
		return nil, err
	}
	oldBatches.add(signed, oldBatchBytes)
	return signed, nil
}

// reportUnreadable logs why a promise could not be read, unless it has merely expired.
func (s *Signer) reportUnreadable(sequence promise.Sequence, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, admission.ErrForgotten) || time.Since(s.reportedAt) < unreadableReportInterval {
		return
	}
	s.reportedAt = time.Now()
	slog.Error("cannot read an earlier promise, so repeats get outcome_unknown", "sequence", sequence, "error", err)
}

// oldBatchesOf returns the cache for an archive, and drops that of any other archive.
func (s *Signer) oldBatchesOf(archive *admission.Archive) *batchCache {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.oldBatches == nil || s.oldBatches.archive != archive {
		s.oldBatches = &batchCache{archive: archive}
	}
	return s.oldBatches
}

// A batchCache holds signed batches that were read from the disk, so that all repeats of one batch share one read and
// one signature.
type batchCache struct {
	archive *admission.Archive // Within one archive, a sequence number always means the same promise.

	mu      sync.Mutex
	batches []*signedTree // by sequence number
	bytes   int
}

// countUpTo returns how many of the batches start at or before a sequence number.
func (c *batchCache) countUpTo(sequence promise.Sequence) int {
	return sort.Search(len(c.batches), func(i int) bool { return c.batches[i].source.First > sequence })
}

// find returns the batch of a promise, or nil.
func (c *batchCache) find(sequence promise.Sequence) *signedTree {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := c.countUpTo(sequence); n > 0 && c.batches[n-1].source.Holds(sequence) {
		return c.batches[n-1]
	}
	return nil
}

// add keeps a batch. It evicts at random, because clients repeat their requests in cycles, and
// evicting the least recently used batch would miss every time in a cycle that is slightly too long.
func (c *batchCache) add(signed *signedTree, maxBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes += signed.bytesWithSource()
	for c.bytes > maxBytes && len(c.batches) > 0 {
		i := rand.IntN(len(c.batches))
		c.bytes -= c.batches[i].bytesWithSource()
		c.batches = slices.Delete(c.batches, i, i+1)
	}
	c.batches = slices.Insert(c.batches, c.countUpTo(signed.source.First), signed)
}

// bytesWithSource returns about how much memory a signed batch takes, together with its promises.
func (t *signedTree) bytesWithSource() int {
	return len(t.tree)*common.HashLength + t.source.Bytes() + int(unsafe.Sizeof(*t)+unsafe.Sizeof(*t.source))
}
