package verdictstore

import (
	"context"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/store"
)

// A rootFiller fetches the roots of the pruned blocks that a node has never held, as on a new disk or after a long absence. Without
// that, replacing the nodes in turn would lose them.
type rootFiller struct {
	// next is the first block whose root has yet to be found on the disk, or asked of all other nodes.
	next uint64
	// retryAt is when to ask again, after some node has not answered.
	retryAt time.Time
}

func (s *Store) keepFillingRoots(ctx context.Context) error {
	for filler := new(rootFiller); ctx.Err() == nil; {
		if err := filler.step(ctx, s); err != nil {
			return s.fatal(err)
		}
		select {
		case <-time.After(repairInterval):
		case <-ctx.Done():
		}
	}
	return nil
}

// step looks at the blocks that have been pruned or passed over since the last step. An error is that of the disk.
func (f *rootFiller) step(ctx context.Context, s *Store) error {
	height := s.Head().Height
	oldest, _ := s.blocks.Range()
	if oldest <= f.next || s.Phase() != Whole || time.Now().Before(f.retryAt) {
		return nil
	}
	newest, err := s.blocks.TreePlace(height)
	if err != nil { // The record has no tree yet, or that block needs a repair first.
		return nil
	}
	first, next := max(f.next, rootsKeptAt(height).First, height-newest.Index), oldest
	for span := (store.Span{First: first, Last: oldest - 1}); span.First <= span.Last; span.First = firstFileOf(span).Last + 1 {
		isSettled, err := s.fillRoots(ctx, firstFileOf(span))
		if err != nil {
			return err
		}
		if !isSettled {
			next, f.retryAt = min(next, span.First), time.Now().Add(lostInterval)
		}
	}
	f.next = next
	return nil
}

// fillRoots fetches the unknown roots of a span within one file. It reports whether asking again would be of no use.
func (s *Store) fillRoots(ctx context.Context, span store.Span) (isSettled bool, err error) {
	roots, err := s.checkpoints.roots.read(span)
	if err != nil || !lacksARoot(roots) {
		return true, err
	}
	sources, versions := s.rootSources(), [][]byte{roots}
	for _, source := range sources {
		if theirs, err := source(ctx, span); err == nil {
			versions = append(versions, theirs)
		}
	}
	roots, hasAny := commonestRoots(versions)
	if hasAny {
		err = s.checkpoints.roots.write(span.First, roots)
	}
	return len(versions) > len(sources) || !lacksARoot(roots), err
}

func lacksARoot(roots []byte) bool {
	for root := range slices.Chunk(roots, rootBytes) {
		if [rootBytes]byte(root) == [rootBytes]byte{} {
			return true
		}
	}
	return false
}
