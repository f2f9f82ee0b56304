package recordstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

// A HoleError is the error of a lookup that needs one of the blocks of a span, which are missing or damaged. It wraps
// record.ErrDamaged and refusal.Unavailable, or refusal.Lost while every peer denies all of those blocks. It is never
// refusal.Pruned: even after a repair has failed, another node may have blocks that this one could not check.
type HoleError struct {
	store.Span
	refusal error
}

func (e *HoleError) Error() string   { return e.refusal.Error() }
func (e *HoleError) Unwrap() []error { return []error{e.refusal, record.ErrDamaged} }

// errHole returns the HoleError for the blocks from first to last. The caller holds mu.
func (s *Store) errHole(first, last uint64) error {
	span := store.Span{First: first, Last: last}
	if err := s.checkNotLost(span); err != nil {
		return &HoleError{span, err}
	}
	detail := fmt.Sprintf("this node lacks settlement blocks %d to %d", first, last)
	if slices.ContainsFunc(s.lost, func(lost store.Span) bool { return lost.First <= last && first <= lost.Last }) {
		detail += ", and could not repair them; another node or an archive may have them"
	}
	return &HoleError{span, refusal.Unavailable.Because("%s", detail)}
}

// checkNoGap fails if any of the retained blocks from first to last has no index. The caller holds mu.
func (s *Store) checkNoGap(first, last uint64) error {
	first, last = max(first, s.first), min(last, s.last)
	from, _ := s.search(first)
	to, _ := s.search(last + 1)
	if first > last || uint64(to-from) == last+1-first {
		return nil
	}
	for ; from < to && s.indexes[from].number == first; from++ {
		first++
	}
	if from < to {
		last = s.indexes[from].number - 1
	}
	return s.errHole(first, last)
}

// CheckForgotten fails if Forgotten may lack a verdict of a block from first on, because that block is a hole.
func (s *Store) CheckForgotten(first uint64) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.checkNoGap(first, s.last)
}

// Holes returns, in order, the retained blocks that are known to be missing or damaged.
func (s *Store) Holes() []store.Span { return s.log.Holes() }

// HolesWithin returns the parts of Holes that lie from block first to block last.
func (s *Store) HolesWithin(first, last uint64) (holes []store.Span) {
	for _, hole := range s.Holes() {
		if hole.First <= last && first <= hole.Last && first <= last {
			holes = append(holes, store.Span{First: max(hole.First, first), Last: min(hole.Last, last)})
		}
	}
	return holes
}

// Reread implements disk.Scrubbed.
func (s *Store) Reread(number uint64, piece int) (bytes int) {
	const pieceBytes = 128 << 10
	offset := piece * pieceBytes
	if bytes = min(pieceBytes, s.log.Len(number)-offset); bytes <= 0 {
		return 0
	}
	s.log.CacheOnly(number, int64(offset), int64(bytes))
	_ = s.log.ReadAt(number, make([]byte, bytes), int64(offset)) // The log makes a damaged block a hole.
	return bytes
}

// Uncache implements disk.Scrubbed.
func (s *Store) Uncache() { s.log.Uncache() }

// Send is store.Log.Send, for another Store's Repair.
func (s *Store) Send(w io.Writer, want store.Span) error { return s.log.Send(w, want) }

// Repair asks the peers for the blocks of the holes, and durably stores each whose hash it knows: from the Store, or
// else from alsoKnown. It returns how many blocks it has stored.
func (s *Store) Repair(
	ctx context.Context, holes []store.Span, peers []store.Peer, alsoKnown map[uint64]common.Hash,
) (repaired int, err error) {
	accept := func(number uint64, stored []byte) error {
		want, isKnown := s.HashOf(number)
		if !isKnown {
			want = alsoKnown[number]
		}
		b, verdicts, err := decode(stored)
		if err != nil || b.Hash != want || (s.Confirm != nil && s.Confirm(ctx, b, verdicts) != nil) {
			return store.ErrRejected
		}
		repaired++
		return s.fill(b, verdicts)
	}
	isExhausted := true
	for rest := holes; len(rest) > 0 && isExhausted && err == nil; rest = s.checkableBeforeLast(rest) {
		isExhausted, err = store.Repair(ctx, rest, peers, accept)
	}
	for i := 0; repaired == 0 && err == nil && i < len(holes); i++ {
		if mended := s.log.Mend(ctx, holes[i].Last, peers); mended != nil {
			if err = accept(holes[i].Last, mended); errors.Is(err, store.ErrRejected) {
				err = nil
			}
		}
	}
	if isExhausted && repaired == 0 {
		s.mu.Lock()
		s.lost = holes
		s.mu.Unlock()
	}
	if repaired > 0 {
		err = errors.Join(err, s.Sync())
	}
	return repaired, err
}

// Mend puts together a block that is damaged in each of some stores, and changes none. It returns nil unless the result's
// hash is known: to a store, or else to isKnown.
func Mend(stores []*Store, number uint64, isKnown func(common.Hash) bool) (*record.Block, *record.BlockVerdicts) {
	var logs []*store.Log
	var hashes []common.Hash
	for _, s := range stores {
		logs = append(logs, s.log)
		if hash, hasHash := s.HashOf(number); hasHash {
			hashes = append(hashes, hash)
		}
	}
	for mended := range store.MendAmong(logs, number) {
		if b, verdicts, err := decode(mended); err == nil && (slices.Contains(hashes, b.Hash) || isKnown(b.Hash)) {
			return b, verdicts
		}
	}
	return nil, nil
}

// checkableBeforeLast returns what can be repaired of each hole without its last block: the part up to the highest other
// block whose index, and so whose hash, is still in memory.
func (s *Store) checkableBeforeLast(holes []store.Span) (parts []store.Span) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, hole := range holes {
		if i, _ := s.search(hole.Last); i > 0 && s.indexes[i-1].number >= hole.First {
			parts = append(parts, store.Span{First: hole.First, Last: s.indexes[i-1].number})
		}
	}
	return parts
}

// IsLost reports whether the last Repair that all peers have answered in vain was for these very holes.
func (s *Store) IsLost(holes []store.Span) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Equal(s.lost, holes)
}

// NoteDenied replaces the blocks that every peer has denied.
func (s *Store) NoteDenied(spans []store.Span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.denied = spans
}

// CheckNotLost fails with refusal.Lost if every peer has denied all the blocks of a hole.
func (s *Store) CheckNotLost(hole store.Span) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.checkNotLost(hole)
}

func (s *Store) checkNotLost(hole store.Span) error {
	if slices.ContainsFunc(s.denied, func(d store.Span) bool { return d.First <= hole.First && hole.Last <= d.Last }) {
		return refusal.Lost.Because("this node, like every member, lacks settlement blocks %d to %d", hole.First, hole.Last)
	}
	return nil
}

// fill stores the block of a hole. Unlike Append, it leaves the blocks in memory alone.
func (s *Store) fill(b *record.Block, verdicts *record.BlockVerdicts) error {
	if err := s.CheckFits(b); err != nil {
		return err
	}
	idx, parts := encode(b, verdicts)
	if err := s.log.Fill(b.Number, parts...); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.first <= b.Number && b.Number <= s.last {
		s.insert(idx)
	}
	return nil
}

// A Window is the rules.History for applying a block. The rules need only the blocks from First to Last, so to them a
// hole elsewhere is as harmless as a pruned block.
type Window struct {
	*Store
	First, Last uint64
}

// Statement implements rules.History.
func (w Window) Statement(sequence promise.Sequence) (*promise.Promise, uint64, error) {
	p, recordedAt, err := w.Store.Statement(sequence)
	return p, recordedAt, w.excuse(err)
}

// Position implements rules.History.
func (w Window) Position(chainID uint64, block promise.BlockNumber, at promise.Position) (common.Hash, uint64, error) {
	hash, finalAt, err := w.Store.Position(chainID, block, at)
	if err != nil {
		return common.Hash{}, 0, w.excuse(err)
	}
	return hash, finalAt, nil
}

func (w Window) excuse(err error) error {
	hole, isHole := errors.AsType[*HoleError](err)
	if isHole && (hole.Last < w.First || hole.First > w.Last) {
		return refusal.Pruned
	}
	return err
}
