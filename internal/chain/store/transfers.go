package store

import (
	"context"
	"io"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/transport"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

// transfers returns, by name, the transfers with which a keeper copies the disk. They end with ctx.
func (d *Store) transfers(ctx context.Context) map[string]func(argument []byte, w io.Writer) error {
	return map[string]func([]byte, io.Writer) error{
		protocol.NewBlocks: func(argument []byte, w io.Writer) error {
			err := d.feed.Serve(ctx, argument, w)
			if copies.IsDiskError(err) && ctx.Err() == nil {
				d.Fail(err)
			}
			return err
		},
		protocol.PrunedTables: d.serveIndex,
		protocol.EngineState:  d.state.Serve,
		protocol.OldBlocks:    func(argument []byte, w io.Writer) error { return copies.ServeOldBlocks(d.Blocks, argument, w) },
		protocol.BlockRemains: func(argument []byte, w io.Writer) error { return copies.ServeRemains(d.Blocks, argument, w) },
		protocol.ChainCheckpoint: func(_ []byte, w io.Writer) error {
			saved := d.saved.Load()
			err := copies.ServeCheckpoint(d.CheckpointPath(), w)
			if copies.IsLost(err) {
				d.saved.CompareAndSwap(saved, &savedCheckpoint{block: saved.block})
			}
			return err
		},
	}
}

// OfferTransfers lets the keepers copy the disk. Nobody else may, because it holds legs that are not public yet.
func (d *Store) OfferTransfers(ctx context.Context) {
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
