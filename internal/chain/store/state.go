package store

import (
	"bufio"
	"context"
	"errors"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// This file has what an EVM chain's disk does for its engine. It implements geth.Disk.

func (d *Store) isEVM() bool { return d.node.Net.Current().Chains[d.chain].IsEVM() }

// State implements geth.Disk.
func (d *Store) State() *copies.StateFile { return d.state }

// HasFetchedBlocks implements geth.Disk.
func (d *Store) HasFetchedBlocks() bool {
	at := d.fetchedAt.Load()
	return at != nil && *at == d.Blocks.Losses()
}

func (d *Store) importDir() string { return d.node.Net.ImportDir(d.node.ChainName()) }

func (d *Store) broughtCheckpoint() string {
	return filepath.Join(d.importDir(), copies.CheckpointFile)
}

// readFirstCheckpoint passes read the checkpoint of block 0, which is nil unless the chain has brought one, and this host has it.
func (d *Store) readFirstCheckpoint(read func(*bufio.Reader) error) error {
	if d.node.Net.Current().Chains[d.chain].HasBroughtState() {
		err := disk.ReadFile(d.broughtCheckpoint(), read)
		if !copies.IsLost(err) {
			return err
		}
		d.node.Logger.Warn("this host lacks the state that the chain has brought; unless the members have a later one, ship it with keelhaul pack",
			"error", err)
	}
	return read(nil)
}

// StateWanted implements geth.Disk.
func (d *Store) StateWanted() (final blockstore.ID, isUrgent bool) {
	if !d.copiesStates.Load() {
		return final, false
	}
	final = *d.final.Load()
	wanted := promise.BlockNumber(d.wantedFloor.Load()) // The keepers prune even if an archive does not.
	if wanted > 1 {                                     // Whoever has just fetched a copy then has half of the retention to fetch the blocks after it.
		wanted = (wanted + final.Number) / 2
	}
	if d.History.IsRepaired() {
		oldest, _ := d.History.Oldest() // A failure of the disk stops the node.
		wanted = max(wanted, oldest)
	}
	copied := d.state.Block().Number
	lacksBroughtState := copied == 0 && d.node.Net.Current().Chains[d.chain].HasBroughtState() // The keepers lack that too.
	return final, lacksBroughtState || wanted > max(1, copied)
}

// FetchState implements geth.Disk.
func (d *Store) FetchState(ctx context.Context, isWanted func(blockstore.ID) bool) (err error) {
	had := d.state.Block()
	for _, keeper := range machine.KeepersOf(d.node.Net.CurrentTopology()) {
		if err = errors.Join(err, d.state.Fetch(ctx, d.fetch, keeper, isWanted)); d.state.Block() != had {
			return nil
		}
	}
	return err
}

// Retention implements geth.Disk.
func (d *Store) Retention() engineapi.Retention {
	if d.keepsAllBlocks() {
		return engineapi.Retention{}
	}
	const spareShare = 10
	return engineapi.Retention{
		FirstBlock: uint64(d.Blocks.Floor()), SpareBytes: uint64(d.RetainBytes() / spareShare), FinalEnd: uint64(d.final.Load().Number) + 1,
	}
}

// floorForEngine lowers a floor to the blocks that a lost engine would need.
func (d *Store) floorForEngine(floor promise.BlockNumber) promise.BlockNumber {
	if !d.isEVM() {
		return floor
	}
	return min(floor, d.state.Block().Number)
}
