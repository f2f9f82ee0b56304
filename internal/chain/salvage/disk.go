package salvage

import (
	"bufio"
	"errors"
	"path/filepath"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// A StoppedDisk is a chain's data directory, or a copy of it, which keelhaul recover has opened for reading.
type StoppedDisk struct {
	// Saved is the head of the checkpoint. If that is missing or damaged, it names the chain's block 0.
	Saved machine.Checkpoint

	fsys           disk.FS
	dir            string
	checkpointPath string // empty if there is no intact checkpoint
	isArchive      bool
	blocks         *blockstore.Store
	state          *copies.StateFile
	log            *disk.Log // nil in a copy
	// received has the acknowledged legs, which a power cut may have taken from the log.
	received []*protocol.Legs
	// limit is the last block that counts. It is noLimit unless the disk is a predecessor's.
	limit promise.BlockNumber
}

const noLimit = ^promise.BlockNumber(0)

// OpenStopped opens a chain's data directory or a copy, and changes nothing there.
func OpenStopped(fsys disk.FS, g *genesis.Genesis, chain int, dir string) (*StoppedDisk, error) {
	options := disk.Options{FS: fsys, ReadOnly: true, KeepHoles: true}
	d := &StoppedDisk{fsys: fsys, dir: dir, limit: noLimit, blocks: blockstore.New(g, filepath.Join(dir, copies.BlocksDir), options)}
	d.Saved.Final, d.state = protocol.GenesisHeader(g, chain), copies.NewStateFile(fsys, dir)
	for _, name := range []string{store.Version1CheckpointFile, copies.CheckpointFile} {
		path := filepath.Join(dir, name)
		err := disk.ReadFileOn(fsys, path, func(in *bufio.Reader) error { return wire.ReadRLP(in, &d.Saved) })
		if err == nil {
			d.checkpointPath = path
		} else if !copies.IsLost(err) {
			return nil, err
		}
	}
	switch log, err := disk.Open(filepath.Join(dir, store.LogDir), options); {
	case err == nil:
		d.log = log
		d.blocks.Follow(log, d.Saved.Rebuilt)
	case !errors.Is(err, disk.ErrNoRecord):
		return nil, err
	}
	var err, errOfMark error
	d.isArchive, errOfMark = store.HasArchiveMark(fsys, dir)
	d.received, err = store.ReadReceived(dir, options)
	if err := errors.Join(d.blocks.Load(), d.blocks.Err(), d.state.Load(), err, errOfMark); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// OpenImport opens the state that a chain has brought, as a disk without blocks. The error wraps disk.ErrCorrupt unless that is
// whole, and this chain's.
func OpenImport(fsys disk.FS, g *genesis.Genesis, chain int, dir string) (*StoppedDisk, error) {
	d, err := OpenStopped(fsys, g, chain, dir)
	if err != nil {
		return nil, err
	}
	first := protocol.GenesisHeader(g, chain)
	if id := (blockstore.ID{Number: first.Number, Hash: first.Hash(g)}); d.checkpointPath == "" || d.Saved.Final.Hash(g) != id.Hash || d.state.Block() != id {
		return nil, errors.Join(disk.ErrCorrupt, d.Close())
	}
	return d, nil
}

// Close releases the files.
func (d *StoppedDisk) Close() error { return d.blocks.Close() }

// KeepInherited makes a predecessor's disk count only for the blocks that the successor g has inherited, up to end.
func (d *StoppedDisk) KeepInherited(g *genesis.Genesis, chain int, end genesis.End) {
	d.limit = end.Number
	if saved := &d.Saved.Final; saved.Number >= end.Number && saved.Hash(g) != end.Hash {
		d.Saved, d.checkpointPath = machine.Checkpoint{Final: protocol.GenesisHeader(g, chain)}, ""
	}
}

// Dir returns the disk's directory.
func (d *StoppedDisk) Dir() string { return d.dir }

// IsOwn reports whether the disk is the chain's, and neither a copy nor a predecessor's.
func (d *StoppedDisk) IsOwn() bool { return d.log != nil && d.limit == noLimit }

// Last returns the last sealed block that the disk knows.
func (d *StoppedDisk) Last() promise.BlockNumber {
	if b := d.blocks.CurrentBefore(noLimit); b != nil {
		return max(b.Header.Number, d.Saved.Final.Number)
	}
	return d.Saved.Final.Number
}

// savedState returns the state at the checkpoint's final block.
func (d *StoppedDisk) savedState(g *genesis.Genesis, chain int) (s *machine.State, err error) {
	if d.checkpointPath == "" {
		return machine.NewState(g, chain), nil
	}
	err = disk.ReadFileOn(d.fsys, d.checkpointPath, func(in *bufio.Reader) error {
		if filepath.Base(d.checkpointPath) == copies.CheckpointFile || d.log == nil {
			s, err = machine.ReadFinalState(g, chain, in)
			return err
		}
		// Only the log says which transfers a checkpoint of version 1 has beyond its final block.
		if s, err = machine.Restore(g, chain, in, d.log); err != nil {
			return err
		}
		s = s.BackToCheckpoint()
		return nil
	})
	return s, err
}
