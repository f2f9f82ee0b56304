package verdictstore

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/store"
)

// rootsTimeout is how long a node waits for one file of roots.
const rootsTimeout = 30 * time.Second

// A rootSource returns the roots of firstFileOf a span.
type rootSource func(context.Context, store.Span) ([]byte, error)

// rootsOfOthers returns a rootSource for each member, and then for each oracle, but the named node.
func rootsOfOthers(network *config.Network, name string) []rootSource {
	topology := network.CurrentTopology()
	nodes := slices.Concat(topology.Names(config.Settlement), topology.Names(config.Oracle))
	return rootsOf(network, slices.DeleteFunc(nodes, func(node string) bool { return node == name }))
}

func rootsOf(network *config.Network, nodes []string) (sources []rootSource) {
	for _, node := range nodes {
		sources = append(sources, func(ctx context.Context, span store.Span) ([]byte, error) {
			ctx, cancel := context.WithTimeout(ctx, rootsTimeout)
			defer cancel()
			roots := make([]byte, (firstFileOf(span).Last+1-span.First)*rootBytes)
			query := fmt.Sprintf("%s?first=%d&last=%d", api.RootsPath, span.First, span.Last)
			return roots, get(ctx, network, node, query, func(in *bufio.Reader) error {
				_, err := io.ReadFull(in, roots)
				return err
			})
		})
	}
	return sources
}

// sendRoots serves api.RootsPath.
func (s *Store) sendRoots(w io.Writer, span store.Span) error {
	if span.Last < span.First {
		return nil
	}
	roots, err := s.checkpoints.roots.read(span)
	if err == nil {
		_, err = w.Write(roots)
	}
	return err
}

// bridge lets the excerpts of earlier blocks cross the holes, with the roots on this disk, or else with those that most
// nodes have, or with any one's. An error is that of the disk.
func (s *Store) bridge(ctx context.Context, holes []store.Span) error {
	own := func(_ context.Context, span store.Span) ([]byte, error) { return s.checkpoints.roots.read(span) }
	for _, hole := range holes {
		if !s.blocks.NeedsBridge(hole) || hole.Last-hole.First > keptRoots || s.blocks.Bridge(hole, allRoots(ctx, own, hole)) {
			continue
		}
		var versions [][]byte
		for _, source := range append(s.rootSources(), own) {
			if roots := allRoots(ctx, source, hole); roots != nil {
				versions = append(versions, roots)
			}
		}
		commonest, _ := commonestRoots(versions)
		versions = append(versions, commonest)
		if i := slices.IndexFunc(versions, func(roots []byte) bool { return s.blocks.Bridge(hole, roots) }); i >= 0 {
			if err := s.checkpoints.roots.write(hole.First, versions[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// allRoots returns the roots of a span, or nil if the source fails.
func allRoots(ctx context.Context, source rootSource, span store.Span) (roots []byte) {
	for ; span.First <= span.Last; span.First = firstFileOf(span).Last + 1 {
		part, err := source(ctx, span)
		if err != nil {
			return nil
		}
		roots = append(roots, part...)
	}
	return roots
}
