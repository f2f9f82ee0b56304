package verdictstore

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/store"
)

// The roots of pruned blocks cannot be made again, so backups and recoveries keep them.

// rootsKeptAt returns the blocks whose roots a member keeps at a height.
func rootsKeptAt(height uint64) store.Span {
	return store.Span{First: height - min(height, keptRoots), Last: height}
}

// merge writes, for each block of a span, the root that most of some sources have.
func (r *rootFiles) merge(span store.Span, read func(store.Span) ([][]byte, error)) error {
	for ; span.First <= span.Last; span.First = firstFileOf(span).Last + 1 {
		versions, err := read(firstFileOf(span))
		if err != nil {
			return err
		}
		if roots, hasAny := commonestRoots(versions); hasAny {
			if err := r.writeToOneFile(span.First, roots); err != nil {
				return err
			}
		}
	}
	return nil
}

// commonestRoots merges runs of roots of one length. One that release 6 has written has no checksum, and can only be outvoted.
func commonestRoots(versions [][]byte) (roots []byte, hasAny bool) {
	type root = [rootBytes]byte
	for offset := 0; len(versions) > 0 && offset < len(versions[0]); offset += rootBytes {
		var best root
		mostVotes := 0
		for i, version := range versions {
			candidate, votes := root(version[offset:]), 0
			for _, other := range versions[i:] {
				if root(other[offset:]) == candidate {
					votes++
				}
			}
			if candidate != (root{}) && votes > mostVotes {
				best, mostVotes = candidate, votes
			}
		}
		roots, hasAny = append(roots, best[:]...), hasAny || mostVotes > 0
	}
	return roots, hasAny
}

// MergeRoots durably adds to dir, after Create, the roots up to a height that other data directories have.
func MergeRoots(fsys disk.FS, dir string, height uint64, others []string) error {
	own := &rootFiles{fsys: fsys, dir: filepath.Join(dir, rootsDir), keepsAll: true}
	return own.merge(rootsKeptAt(height), func(span store.Span) (versions [][]byte, err error) {
		for _, from := range append([]string{dir}, others...) {
			roots, err := (&rootFiles{fsys: fsys, dir: filepath.Join(from, rootsDir)}).read(span)
			if err != nil {
				return nil, err
			}
			versions = append(versions, roots)
		}
		return versions, nil
	})
}

// FetchRoots durably stores the roots that the members have of the blocks before this Store's first. It fails unless one answers.
func (s *Store) FetchRoots(ctx context.Context, network *config.Network) error {
	first, _ := s.blocks.Range()
	if first <= 1 {
		return nil
	}
	span := store.Span{First: rootsKeptAt(s.Head().Height).First, Last: first - 1}
	sources := rootsOf(network, network.Names(config.Settlement))
	return s.checkpoints.roots.merge(span, func(span store.Span) (versions [][]byte, err error) {
		var answering []rootSource
		for _, source := range sources {
			roots, failure := source(ctx, span)
			if err = errors.Join(err, failure); failure == nil {
				versions, answering = append(versions, roots), append(answering, source)
			}
		}
		if sources = answering; len(versions) == 0 {
			return nil, fmt.Errorf("no member gives the roots of pruned blocks: %w", err)
		}
		return versions, nil
	})
}
