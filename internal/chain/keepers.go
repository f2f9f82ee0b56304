package chain

import (
	"context"
	"io"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// keepersOf returns the names of the nodes that keep a copy of each chain.
func keepersOf(topology *config.Topology) []string { return topology.Names(config.Settlement) }

// keepers is what the chain knows of the nodes that keep its copies.
type keepers struct {
	names   []string
	reports []protocol.Copied // the last of each
	// wereWhole is set once a quorum has had whole copies. Before that, this disk may be the only one with the accounts.
	wereWhole bool
}

func newKeepers(names []string) keepers {
	return keepers{names: names, reports: make([]protocol.Copied, len(names))}
}

func (k *keepers) note(from string, report *protocol.Copied) {
	if i := slices.Index(k.names, from); i >= 0 {
		k.reports[i] = *report
		k.wereWhole = k.wereWhole || k.wholeCopies() >= copies.Quorum(len(k.names))
	}
}

func (k *keepers) wholeCopies() (count int) {
	for _, report := range k.reports {
		if report.IsWhole {
			count++
		}
	}
	return count
}

// startingWith returns the names, rotated so that the given one comes first if it is among them.
func (k *keepers) startingWith(name string) []string {
	first := max(0, slices.Index(k.names, name))
	return slices.Concat(k.names[first:], k.names[:first])
}

// copiedThrough returns how far a quorum of the keepers has the state's blocks that follow the block after.
func (k *keepers) copiedThrough(s *State, after promise.BlockNumber) promise.BlockNumber {
	reached := make([]promise.BlockNumber, len(k.reports))
	for i, report := range k.reports {
		if report.First <= after+1 && s.holds(report.Last, report.Hash) {
			reached[i] = report.Last
		}
	}
	slices.Sort(reached)
	return max(after, reached[len(reached)-copies.Quorum(len(reached))])
}

// progressForKeepers returns what the feed must know of the chain, except for its checkpoint.
func (c *Chain) progressForKeepers() copies.Progress {
	if !c.checked() {
		return copies.Progress{}
	}
	s := c.state
	return copies.Progress{Generation: c.Counts.Rebuilds + 1, Final: s.finalID(), Sealed: s.head().Header.Number}
}

// transfers returns, by name, the transfers with which a keeper copies the disk. They end with ctx.
func (d *diskStore) transfers(ctx context.Context) map[string]func(argument []byte, w io.Writer) error {
	return map[string]func([]byte, io.Writer) error{
		protocol.NewBlocks: func(argument []byte, w io.Writer) error {
			err := d.feed.Serve(ctx, argument, w)
			if copies.IsDiskError(err) && ctx.Err() == nil {
				d.Fail(err)
			}
			return err
		},
		protocol.PrunedTables: d.serveIndex,
		protocol.OldBlocks:    func(argument []byte, w io.Writer) error { return copies.ServeOldBlocks(d.blocks, argument, w) },
		protocol.ChainCheckpoint: func(_ []byte, w io.Writer) error {
			saved := d.saved.Load()
			err := copies.ServeCheckpoint(d.checkpointPath(), w)
			if copies.IsLost(err) {
				d.saved.CompareAndSwap(saved, &savedCheckpoint{block: saved.block})
			}
			return err
		},
	}
}

// offerTransfers lets the keepers copy the disk. Nobody else may, because it holds legs that are not public yet.
func (d *diskStore) offerTransfers(ctx context.Context) {
	for name, serve := range d.transfers(ctx) {
		d.node.Transport.Offer(name, func(asker config.Node, argument []byte, w io.Writer) error {
			isTwinsIndex := name == protocol.PrunedTables && asker.ChainName() == d.node.ChainName()
			if asker.Role != config.Settlement && !isTwinsIndex {
				return transport.ErrForbidden
			}
			return serve(argument, w)
		})
	}
}
