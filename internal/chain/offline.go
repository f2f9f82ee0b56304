package chain

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"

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
	Saved Checkpoint

	fsys           disk.FS
	checkpointPath string // empty if there is no intact checkpoint
	blocks         *blockstore.Store
	log            *disk.Log // nil in a copy
}

// OpenStopped opens a chain's data directory or a copy, and changes nothing there.
func OpenStopped(fsys disk.FS, g *genesis.Genesis, chain int, dir string) (*StoppedDisk, error) {
	options := disk.Options{FS: fsys, ReadOnly: true, KeepHoles: true}
	d := &StoppedDisk{fsys: fsys, blocks: blockstore.New(g, filepath.Join(dir, copies.BlocksDir), options)}
	d.Saved.Final = protocol.GenesisHeader(g, chain)
	for _, name := range []string{version1CheckpointFile, copies.CheckpointFile} {
		path := filepath.Join(dir, name)
		err := disk.ReadFileOn(fsys, path, func(in *bufio.Reader) error { return wire.ReadRLP(in, &d.Saved) })
		if err == nil {
			d.checkpointPath = path
		} else if !copies.IsLost(err) {
			return nil, err
		}
	}
	switch log, err := disk.Open(filepath.Join(dir, logDir), options); {
	case err == nil:
		d.log = log
		d.blocks.Follow(log, d.Saved.Rebuilt)
	case !errors.Is(err, disk.ErrNoRecord):
		return nil, err
	}
	if err := errors.Join(d.blocks.Load(), d.blocks.Err()); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// Close releases the files.
func (d *StoppedDisk) Close() error { return d.blocks.Close() }

// Last returns the last sealed block that the disk knows.
func (d *StoppedDisk) Last() promise.BlockNumber {
	if b := d.blocks.CurrentBefore(^promise.BlockNumber(0)); b != nil {
		return max(b.Header.Number, d.Saved.Final.Number)
	}
	return d.Saved.Final.Number
}

// savedState returns the state at the checkpoint's final block.
func (d *StoppedDisk) savedState(g *genesis.Genesis, chain int) (s *State, err error) {
	if d.checkpointPath == "" {
		return NewState(g, chain), nil
	}
	err = disk.ReadFileOn(d.fsys, d.checkpointPath, func(in *bufio.Reader) error {
		if filepath.Base(d.checkpointPath) == copies.CheckpointFile || d.log == nil {
			s, err = ReadFinalState(g, chain, in)
			return err
		}
		// Only the log says which transfers a checkpoint of version 1 has beyond its final block.
		if s, err = Restore(g, chain, in, d.log); err != nil {
			return err
		}
		for _, b := range slices.Concat(s.sealed[1:], s.unsealed) {
			for _, t := range slices.Concat(b.transfers...) {
				s.accounts.Undo(t.from, t.to, widen(t.debit), widen(t.value))
			}
		}
		s = stateAt(g, chain, d.Saved.Final, s.accounts, 0)
		return nil
	})
	return s, err
}

// A Salvage says which history to put together from the disks of one chain.
type Salvage struct {
	Genesis *genesis.Genesis
	Chain   int
	Disks   []*StoppedDisk
	// Final has the hashes of the final blocks that the record still shows. No other block with such a number is taken.
	Final map[promise.BlockNumber]common.Hash
	// Limit, unless it is nil, is the last block to take. Without it, the legs that no block has sealed are taken too.
	Limit *promise.BlockNumber
}

// Remains are the longest history of a chain that its surviving disks give together, with the accounts at its end.
type Remains struct {
	Salvage
	state *State
	// sealedHere has the log records of the blocks that only the salvage has sealed.
	sealedHere map[blockstore.ID][][]byte
}

// Run returns the remains. Every block after a checkpoint is executed again, and must give its header.
func (s Salvage) Run() (*Remains, error) {
	empty := &StoppedDisk{Saved: Checkpoint{Final: protocol.GenesisHeader(s.Genesis, s.Chain)}}
	bases := slices.DeleteFunc(append(slices.Clone(s.Disks), empty), func(d *StoppedDisk) bool {
		return !s.admits(s.idOf(&d.Saved.Final))
	})
	// Of the checkpoints that lead equally far, the latest leaves the least to execute.
	slices.SortStableFunc(bases, func(a, b *StoppedDisk) int { return cmp.Compare(b.Saved.Final.Number, a.Saved.Final.Number) })
	for takesUnsealed := s.Limit == nil; ; {
		base, head := bases[0], s.furthest(bases[0])
		for _, other := range bases[1:] {
			if end := s.furthest(other); end.Number > head.Number {
				base, head = other, end
			}
		}
		state, err := base.savedState(s.Genesis, s.Chain)
		if err != nil && filepath.Base(base.checkpointPath) == version1CheckpointFile {
			bases = slices.DeleteFunc(bases, func(d *StoppedDisk) bool { return d == base })
			continue
		}
		r := &Remains{Salvage: s, state: state, sealedHere: map[blockstore.ID][][]byte{}}
		if err == nil {
			err = r.executeUpTo(head)
		}
		switch {
		case errors.Is(err, blockstore.ErrDamaged): // That block is a hole now.
		case err != nil:
			return nil, err
		case takesUnsealed && r.sealOpenBlocks() != nil:
			takesUnsealed = false
		default:
			return r, nil
		}
	}
}

func (s *Salvage) idOf(h *protocol.Header) blockstore.ID {
	return blockstore.ID{Number: h.Number, Hash: h.Hash(s.Genesis)}
}

// admits reports whether a block may be a part of the history.
func (s *Salvage) admits(id blockstore.ID) bool {
	final, isKnown := s.Final[id.Number]
	return (!isKnown || final == id.Hash) && (s.Limit == nil || id.Number <= *s.Limit)
}

// furthest returns the end of the longest run of blocks, on any of the disks, that follows a checkpoint.
func (s *Salvage) furthest(base *StoppedDisk) blockstore.ID {
	for level := []blockstore.ID{s.idOf(&base.Saved.Final)}; ; {
		var next []blockstore.ID
		for _, parent := range level {
			for _, d := range s.Disks {
				for _, b := range d.blocks.Children(parent) {
					if s.admits(b.ID()) && !slices.Contains(next, b.ID()) {
						next = append(next, b.ID())
					}
				}
			}
		}
		if len(next) == 0 {
			return level[0]
		}
		level = next
	}
}

// find returns a block from the first disk that has it, or nil.
func (s *Salvage) find(id blockstore.ID) (*blockstore.Store, *blockstore.Block) {
	for _, d := range s.Disks {
		if b := d.blocks.Find(id); b != nil {
			return d.blocks, b
		}
	}
	return nil, nil
}

func (r *Remains) executeUpTo(head blockstore.ID) error {
	var ids []blockstore.ID
	for id := head; id.Number > r.state.final; {
		_, b := r.find(id)
		ids, id = append(ids, id), b.Parent()
	}
	for _, id := range slices.Backward(ids) {
		if err := r.state.ExecuteFinal(r.find(id)); err != nil {
			return err
		}
	}
	return nil
}

// sealOpenBlocks seals the legs that the chain had received for later blocks, as it would have after a restart. If it
// fails, the state is of no use.
func (r *Remains) sealOpenBlocks() error {
	s := r.state
	i := slices.IndexFunc(r.Disks, func(d *StoppedDisk) bool {
		return d.log != nil && d.Last() == s.final && len(d.blocks.Unsealed()) > 0
	})
	if i < 0 {
		return nil
	}
	records := map[promise.BlockNumber][][]byte{}
	for _, part := range slices.Concat(r.Disks[i].blocks.Unsealed()...) {
		encoded, err := r.Disks[i].blocks.Read(part, nil)
		if err != nil {
			return err
		}
		record, err := blockstore.Decode(encoded)
		if err == nil {
			err = s.replay(0, &record, true)
		}
		if err != nil {
			return err
		}
		records[part.Start.Block] = append(records[part.Start.Block], encoded)
	}
	for len(s.unsealed) > 0 {
		s.seal(func(seal []byte) uint64 {
			r.sealedHere[r.idOf(&s.head().Header)] = append(records[s.final+1], seal)
			return 0
		})
		s.finalize(s.final + 1)
	}
	if s.accounts.Digest() != s.head().Header.StateDigest {
		return errors.New("the legs do not follow the last sealed block")
	}
	return nil
}

// Head returns the last block.
func (r *Remains) Head() protocol.Header { return r.state.head().Header }

// Witnessed returns the latest basis and the highest sequence number that the disks show.
func (r *Remains) Witnessed() (protocol.Basis, promise.Sequence) {
	basis, sequence := r.state.basis, r.state.sequence
	for _, d := range r.Disks {
		basis, sequence = basis.Max(d.Saved.Basis), max(sequence, d.Saved.Sequence)
	}
	return basis, sequence
}

// records returns the log records of a block, from any disk on which they are intact, or nil.
func (r *Remains) records(id blockstore.ID) ([][]byte, error) {
	store, b := r.find(id)
	if b == nil {
		return r.sealedHere[id], nil
	}
	var records [][]byte
	for _, part := range b.Parts {
		record, err := store.Read(part, nil)
		if errors.Is(err, blockstore.ErrDamaged) {
			return r.records(id)
		} else if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// walk visits the surviving blocks from the head back to first. Beyond a gap, it goes on with the next block that the
// record or a checkpoint shows to be final.
func (r *Remains) walk(first promise.BlockNumber, visit func(id blockstore.ID, records [][]byte) error) error {
	var finals []blockstore.ID
	for number, hash := range r.Final {
		finals = append(finals, blockstore.ID{Number: number, Hash: hash})
	}
	for _, d := range r.Disks {
		if id := r.idOf(&d.Saved.Final); r.admits(id) {
			finals = append(finals, id)
		}
	}
	byNumber := func(a, b blockstore.ID) int { return cmp.Compare(a.Number, b.Number) }
	slices.SortFunc(finals, byNumber)
	for id := r.state.finalID(); id.Number >= first; {
		records, err := r.records(id)
		if err != nil {
			return err
		}
		if records == nil {
			i, _ := slices.BinarySearchFunc(finals, id, byNumber)
			if i == 0 {
				break
			}
			id = finals[i-1]
			continue
		}
		seal, err := blockstore.Decode(records[len(records)-1])
		if err = errors.Join(err, visit(id, records)); err != nil {
			return err
		}
		id = blockstore.ID{Number: id.Number - 1, Hash: seal.Header.ParentHash}
		if !r.admits(id) {
			return fmt.Errorf("a disk has another block %d than the record; leave it out with --without", id.Number)
		}
	}
	return nil
}

// BlocksAfter visits the transaction hashes of the surviving blocks after a number, from the last one back.
func (r *Remains) BlocksAfter(after promise.BlockNumber, visit func(promise.BlockNumber, []common.Hash)) error {
	return r.walk(after+1, func(id blockstore.ID, records [][]byte) error {
		hashes, err := blockstore.HashesOf(records)
		visit(id.Number, hashes)
		return err
	})
}

// Write durably writes the accounts and all surviving blocks into an empty directory. That directory then serves as a
// keeper's copy, or as the chain's data directory.
func (r *Remains) Write(fsys disk.FS, dir string, retainBytes int64) error {
	if err := disk.MakeDir(fsys, dir); err != nil {
		return err
	}
	options := blockstore.LogOptions(retainBytes)
	options.FS, options.Urgent = fsys, true
	blocks := blockstore.New(r.Genesis, filepath.Join(dir, copies.BlocksDir), options)
	if err := errors.Join(r.walk(1, blocks.Add), blocks.Sync(), blocks.Close()); err != nil {
		return err
	}
	s := stateAt(r.Genesis, r.Chain, r.Head(), r.state.accounts, 0)
	s.basis, s.sequence = r.state.basis, r.state.sequence
	return disk.WriteFileOn(fsys, filepath.Join(dir, copies.CheckpointFile), s.Checkpoint(0).Write)
}
