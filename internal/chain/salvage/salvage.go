// Package salvage puts the longest history of a chain together from the disks of stopped nodes, for keelhaul backup and
// keelhaul recover.
package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/internal/rollup/prunedindex"
	"github.com/keelhaul/keelhaul/promise"
)

// A Salvage says which history to put together from the disks of one chain.
type Salvage struct {
	Genesis *genesis.Genesis
	Chain   int
	Disks   []*StoppedDisk
	// Final has the hashes of the final blocks that the record still shows. No other block with such a number is taken.
	Final map[promise.BlockNumber]common.Hash
	// FinalPayments has the payments of those blocks, which their legs do not tell.
	FinalPayments map[promise.BlockNumber]genesis.EncodedPayments
	// Limit, unless it is nil, is the last block to take. Without it, the legs that no block has sealed are taken too,
	// except on an EVM chain, whose blocks only an engine can seal. See OpenLegs.
	Limit *promise.BlockNumber
	// Covers, unless it is nil, reports whether the ledger has a block's payouts. No other block is taken, nor any after it.
	Covers func(*protocol.Header) bool
}

// NoteFinal sets Final and FinalPayments.
func (s *Salvage) NoteFinal(headers []protocol.Header) {
	s.Final, s.FinalPayments = map[promise.BlockNumber]common.Hash{}, map[promise.BlockNumber]genesis.EncodedPayments{}
	for _, h := range headers {
		s.Final[h.Number], s.FinalPayments[h.Number] = h.Hash(s.Genesis), h.Payments
	}
}

// Remains are the longest history of a chain that its surviving disks give together, with the accounts at its end.
type Remains struct {
	Salvage
	state *machine.State
	// proven is the last of its blocks that the record or a checkpoint shows to be final.
	proven promise.BlockNumber
	// sealedHere has the log records of the blocks that only the salvage has sealed.
	sealedHere map[blockstore.ID][][]byte
	// lacksAccounts is true for a chain that has brought a state, if no disk has a checkpoint of it.
	lacksAccounts bool
	// engineState is the copy from which an EVM chain's engine can reach the head, or nil.
	engineState *copies.StateFile
}

// Run returns the remains. Every block after a checkpoint is executed again, and must give its header. An EVM chain's
// engine is rebuilt from block 1, or from a copy of its state. So such a chain ends before the first block after that which no
// disk has.
func (s Salvage) Run() (*Remains, error) {
	if err := s.mend(); err != nil {
		return nil, err
	}
	empty := &StoppedDisk{Saved: machine.Checkpoint{Final: protocol.GenesisHeader(s.Genesis, s.Chain)}}
	bases := slices.DeleteFunc(append(slices.Clone(s.Disks), empty), func(d *StoppedDisk) bool {
		return !s.admits(s.idOf(&d.Saved.Final)) || !s.isCovered(&d.Saved.Final) || (d != empty && s.lacksAccounts(d))
	})
	// Of the checkpoints that lead equally far, the latest leaves the least to execute.
	slices.SortStableFunc(bases, func(a, b *StoppedDisk) int { return cmp.Compare(b.Saved.Final.Number, a.Saved.Final.Number) })
	for takesUnsealed := s.Limit == nil && !s.Genesis.Chains[s.Chain].IsEVM(); ; {
		base, head := bases[0], s.furthestFrom(bases[0])
		for _, other := range bases[1:] {
			if end := s.furthestFrom(other); end.Number > head.Number {
				base, head = other, end
			}
		}
		state, err := base.savedState(s.Genesis, s.Chain)
		if err != nil && filepath.Base(base.checkpointPath) == store.Version1CheckpointFile {
			bases = slices.DeleteFunc(bases, func(d *StoppedDisk) bool { return d == base })
			continue
		}
		r := &Remains{Salvage: s, state: state, proven: base.Saved.Final.Number, sealedHere: map[blockstore.ID][][]byte{}}
		if r.lacksAccounts = s.lacksAccounts(base); err == nil {
			err = r.executeUpTo(head)
		}
		var missing promise.BlockNumber
		if err == nil && s.Genesis.Chains[s.Chain].IsEVM() {
			missing, err = r.findEngineState()
		}
		if err == nil && missing > 0 {
			bases = slices.DeleteFunc(bases, func(d *StoppedDisk) bool { return d.Saved.Final.Number >= missing })
			continue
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

func (s *Salvage) isCovered(h *protocol.Header) bool {
	recorded, isFinal := s.FinalPayments[h.Number]
	return s.Covers == nil || (isFinal && recorded == h.Payments) || s.Covers(h)
}

// furthestFrom returns the last block that can be executed from a disk's checkpoint.
func (s *Salvage) furthestFrom(base *StoppedDisk) blockstore.ID {
	if s.lacksAccounts(base) {
		return s.idOf(&base.Saved.Final)
	}
	return s.furthest(s.idOf(&base.Saved.Final))
}

// furthest returns the end of the longest run of blocks, on any of the disks, that follows a block.
func (s *Salvage) furthest(start blockstore.ID) blockstore.ID {
	for level := []blockstore.ID{start}; ; {
		var next []blockstore.ID
		for _, parent := range level {
			for _, d := range s.Disks {
				for _, b := range d.blocks.Children(parent) {
					if b.Header.Number <= d.limit && s.admits(b.ID()) && s.isCovered(&b.Header) && !slices.Contains(next, b.ID()) {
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

// pathTo returns, in order, the blocks after the state's up to one that furthest has found.
func (r *Remains) pathTo(head blockstore.ID) (ids []blockstore.ID) {
	for id := head; id.Number > r.state.LastFinal(); {
		_, b := r.find(id)
		ids, id = append(ids, id), b.Parent()
	}
	slices.Reverse(ids)
	return ids
}

func (r *Remains) executeUpTo(head blockstore.ID) error {
	for _, id := range r.pathTo(head) {
		if err := r.state.ExecuteFinal(r.find(id)); err != nil {
			return err
		}
		r.noteIfProven()
	}
	return nil
}

// endsWith reports whether head is the last sealed block in a disk's log, and later legs there count.
func (s *Salvage) endsWith(d *StoppedDisk, head blockstore.ID) bool {
	hasHead := d.blocks.Find(head) != nil || s.idOf(&d.Saved.Final) == head
	return d.log != nil && hasHead && d.Last() == head.Number && head.Number < d.limit
}

// receivedAt returns the acknowledged legs after head, from the disks whose last sealed block that is.
func (s *Salvage) receivedAt(head blockstore.ID) (received []*protocol.Legs) {
	for _, d := range s.Disks {
		if d.IsOwn() && s.endsWith(d, head) {
			received = append(received, d.received...)
		}
	}
	return slices.DeleteFunc(received, func(legs *protocol.Legs) bool { return legs.Block <= head.Number })
}

// errLegsDoNotFit is the error for open legs that rest on something which damage has taken from the log before them.
var errLegsDoNotFit = errors.New("the open legs do not fit the accounts")

// replayOpenLegs gives a state the legs that follow its final block, and returns their log records.
func (s *Salvage) replayOpenLegs(state *machine.State) (records [][]byte, err error) {
	head := state.FinalID()
	if records, err = s.openRecords(head); err != nil {
		return nil, err
	}
	if records, err = state.ReplayOpenLegs(records, s.receivedAt(head)); err != nil {
		return nil, fmt.Errorf("%w: %w", errLegsDoNotFit, err)
	}
	// A balance has 128 bits, and wraps around below zero.
	hasOverspent := func(leg blockstore.Leg) bool { return new(state.Account(leg.From).Balance).BitLen() == 128 }
	for _, encoded := range records {
		if record, err := blockstore.Decode(encoded); err != nil || (record.Run != nil && slices.ContainsFunc(record.Run.Legs, hasOverspent)) {
			return nil, errLegsDoNotFit
		}
	}
	return records, nil
}

// openRecords returns the log records of the unsealed blocks of a disk whose last sealed block is head.
func (s *Salvage) openRecords(head blockstore.ID) (records [][]byte, err error) {
	var most *StoppedDisk
	var parts []blockstore.Part
	for _, d := range s.Disks {
		if s.endsWith(d, head) {
			if open := slices.Concat(d.blocks.Unsealed()...); most == nil || positionsIn(open) > positionsIn(parts) {
				most, parts = d, open
			}
		}
	}
	for _, part := range parts {
		record, err := most.blocks.Read(part, nil)
		if errors.Is(err, blockstore.ErrDamaged) {
			break
		} else if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

func positionsIn(parts []blockstore.Part) (positions uint32) {
	for _, p := range parts {
		positions += p.Hashes
	}
	return positions
}

// sealOpenBlocks seals the legs that the chain had received for later blocks, as it would have after a restart. If it
// fails, the state is of no use.
func (r *Remains) sealOpenBlocks() error {
	s := r.state
	if r.Genesis.FirstRelease() >= genesis.Release3 { // Block 0 does not show that the chain shares its fees.
		s.ExpectPayments()
	}
	open, err := r.replayOpenLegs(s)
	if err != nil {
		return err
	}
	records := map[promise.BlockNumber][][]byte{}
	for _, encoded := range open {
		record, err := blockstore.Decode(encoded)
		if err != nil {
			return err
		}
		records[record.Start.Block] = append(records[record.Start.Block], encoded)
	}
	for s.HasUnsealedLegs() {
		seal := s.SealAsFinal(r.FinalPayments)
		r.sealedHere[r.idOf(&s.Head().Header)] = append(records[s.LastFinal()], seal)
		r.noteIfProven()
		if !r.FollowsRecord() {
			return errors.New("the legs may be only a part of a final block")
		}
	}
	if s.Digest() != s.Head().Header.StateDigest {
		return errors.New("the legs do not follow the last sealed block")
	}
	return nil
}

func (r *Remains) noteIfProven() {
	if head := r.state.FinalID(); r.Final[head.Number] == head.Hash {
		r.proven = head.Number
	}
}

// LastProven returns the last block that is known to be a final one. Its hash proves all earlier ones.
func (r *Remains) LastProven() promise.BlockNumber { return r.proven }

// FollowsRecord reports whether the last block is known to be a final one, or lies beyond all of those.
func (r *Remains) FollowsRecord() bool {
	head := r.state.FinalID()
	for number := range r.Final {
		if number >= head.Number {
			return r.Final[head.Number] == head.Hash
		}
	}
	return true
}

// Head returns the last block.
func (r *Remains) Head() protocol.Header { return r.state.Head().Header }

// Witnessed returns the latest basis and the highest sequence number that the disks show.
func (r *Remains) Witnessed() (protocol.Basis, promise.Sequence) {
	basis, sequence := r.state.Promises()
	for _, d := range r.Disks {
		basis, sequence = basis.Max(d.Saved.Basis), max(sequence, d.Saved.Sequence)
		for _, legs := range d.received {
			basis, sequence = basis.Max(legs.Basis), max(sequence, legs.Sequence)
		}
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
	for id := r.state.FinalID(); id.Number >= first; {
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

func salvageOptions(fsys disk.FS, retainBytes int64) disk.Options {
	options := blockstore.LogOptions(retainBytes)
	options.FS, options.Urgent = fsys, true
	return options
}

// FirstUnpruned returns the first block to keep. An old copy may have blocks before a gap that every later disk has pruned, and a
// node that had those would call that gap lost. An archive's blocks always stay.
func (r *Remains) FirstUnpruned() promise.BlockNumber {
	head := r.Head().Number
	firstOf := func(d *StoppedDisk) promise.BlockNumber { return max(1, d.blocks.Oldest()) }
	var highestFirst promise.BlockNumber
	for _, d := range r.Disks {
		if firstOf(d) <= head {
			highestFirst = max(highestFirst, firstOf(d))
		}
	}
	floor := max(1, highestFirst)
	for isExtended := true; isExtended; {
		isExtended = false
		for _, d := range r.Disks {
			if d.blocks.Oldest() > 0 && firstOf(d) < floor && (d.Last()+1 >= floor || d.isArchive) {
				floor, isExtended = firstOf(d), true
			}
		}
	}
	return floor
}

// Write durably writes the accounts and all surviving blocks into an empty directory. That directory then serves as a
// keeper's copy, or as the chain's data directory.
func (r *Remains) Write(fsys disk.FS, dir string, retainBytes int64) error {
	if err := disk.MakeDir(fsys, dir); err != nil {
		return err
	}
	blocks := blockstore.New(r.Genesis, filepath.Join(dir, copies.BlocksDir), salvageOptions(fsys, retainBytes))
	if err := errors.Join(r.walk(r.FirstUnpruned(), blocks.Add), r.writeIndex(fsys, dir, blocks), blocks.Sync(), blocks.Close(), r.writeEngineState(fsys, dir)); err != nil {
		return err
	}
	if r.state.LastFinal() == r.start() && r.Genesis.Chains[r.Chain].HasBroughtState() { // Its nodes take that from the configuration.
		return nil
	}
	return disk.WriteFileOn(fsys, filepath.Join(dir, copies.CheckpointFile), r.state.FromHead().Checkpoint(0).Write)
}

// WriteUnsettled adds to a chain's directory, after Write, the blocks and the legs that follow Limit. The chain checks
// them when it starts, as it checks its own log.
func (r *Remains) WriteUnsettled(fsys disk.FS, dir string, retainBytes int64) (err error) {
	if r.Chain >= len(r.Genesis.Founding().Chains) {
		if err := store.SaveRegistry(fsys, dir, r.Genesis); err != nil {
			return err
		}
	}
	log, err := disk.Open(filepath.Join(dir, store.LogDir), salvageOptions(fsys, retainBytes))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Sync(), log.Close()) }()
	appendAll := func(records [][]byte, err error) (bool, error) {
		for i := 0; i < len(records) && err == nil; i++ {
			err = log.Append(records[i])
		}
		return len(records) > 0 && err == nil, err
	}
	unlimited := r.Salvage
	unlimited.Limit = nil
	head := unlimited.furthest(r.state.FinalID())
	for _, id := range r.pathTo(head) {
		if isWritten, err := appendAll(r.records(id)); !isWritten {
			return err
		}
	}
	if _, err = appendAll(r.openRecords(head)); err != nil {
		return err
	}
	return store.WriteReceived(dir, salvageOptions(fsys, retainBytes), r.receivedAt(head))
}

// writeIndex adds to a directory what the disks know of the blocks that they have pruned. It has the given blocks.
func (r *Remains) writeIndex(fsys disk.FS, dir string, blocks *blockstore.Store) error {
	complete := blocks.CompleteFrom(r.Head().Number)
	var disks []prunedindex.StoppedDisk
	var firstKept promise.BlockNumber
	for _, d := range r.Disks {
		disks = append(disks, prunedindex.StoppedDisk{FS: d.fsys, Dir: d.dir, Last: d.limit})
		firstKept = max(firstKept, blockstore.ReadFirstKept(d.fsys, d.dir))
	}
	index, err := prunedindex.Open(fsys, dir, prunedindex.Unbounded)
	if err != nil {
		return err
	}
	return errors.Join(index.FillFromDisks(disks, complete), index.Close(), blockstore.WriteFirstKept(fsys, dir, min(firstKept, complete)))
}

// Ended returns the remains of a chain that has left with that block, of which nothing is needed or written.
func (s Salvage) Ended(last protocol.Header) *Remains {
	return &Remains{Salvage: s, state: machine.EndedWith(s.Genesis, s.Chain, last), proven: last.Number}
}
