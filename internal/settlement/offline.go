package settlement

import (
	"cmp"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog/storage"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/promise"
)

// firstEras returns the Eras at the genesis. A successor starts as after an override, so its sequencers found an empty
// log, and import the accounts of the chains that it has adopted.
func firstEras(g *genesis.Genesis) protocol.Eras {
	if g.Succession == nil {
		return protocol.Eras{}
	}
	g = g.Founding() // Later chains and gaps are no part of the start.
	override := protocol.Override{Era: protocol.Era(g.Succession.Era), NextSequence: g.Succession.FirstSequence}
	for chain := range g.Chains {
		override.Closed = append(override.Closed, protocol.LastOldBlock(g, chain))
	}
	held := protocol.Held{Basis: protocol.Basis{Term: override.Era.FirstTerm()}, Paused: g.Succession.Paused}
	return protocol.Eras{Last: override.Era, Override: override, Held: held}
}

// These margins take a recovered network beyond the eras and the sequence numbers that lost disks may have known. The
// numbers last for 300 days of full load.
const (
	lostEras      = 1000
	lostSequences = 1 << 40
)

// Two recoveries that know nothing of each other differ only in their time. So a recovery jumps at least to a number
// that rises with the network's age, far faster than a network can promise.
const (
	sequencesPerMs = 1 << 21
	// sequencesPerEra ties the eras to the numbers, so that whatever remembers a recovery's numbers remembers its eras.
	sequencesPerEra = 1 << 30
	// These lie beyond 128 recoveries by release 1, each of which added 2^40 numbers and 100,000 eras.
	firstTimedSequence = 128 * lostSequences
	firstTimedEra      = lastUncountedEra + 128*100_000
	// MaxRecoveryAge keeps the jump below protocol.MaxEra, and below half of record.MaxSequence.
	MaxRecoveryAge = 60 * 365 * 24 * time.Hour
)

// A StoppedLog is what the Raft log of a stopped member holds, for keelhaul recover.
type StoppedLog struct {
	// Last is the log's last entry, and Height the last block that the log ends.
	Last   raftlog.EntryID
	Height uint64
	// IsComplete is false if the log may lack entries that the member has acknowledged.
	IsComplete bool
	// Voters is empty if the list of members has never changed.
	Voters []string

	machine *Machine
	blocks  pendingBlocks
}

// pendingBlocks is a BlockWriter that only collects the blocks, by number.
type pendingBlocks map[uint64]*PendingBlock

func (p pendingBlocks) WriteBlock(block *PendingBlock)             { p[block.Number] = block }
func (pendingBlocks) SkipTo(uint64)                                {}
func (pendingBlocks) WaitDurable(uint64) error                     { return nil }
func (pendingBlocks) FetchDurable(uint64) error                    { return nil }
func (pendingBlocks) Registry() *genesis.Registry                  { return nil }
func (pendingBlocks) SettlementStatus() *protocol.SettlementStatus { return nil }

// ReadLog reads the log in a member's data directory, and changes nothing there.
func ReadLog(fsys disk.FS, g *genesis.Genesis, dir string) (*StoppedLog, error) {
	l := &StoppedLog{blocks: pendingBlocks{}}
	l.machine = NewMachine(g, l.blocks)
	end, err := storage.ReplayFiles(fsys, dir, l.machine)
	if err != nil {
		return nil, err
	}
	marks, err := disk.ListOn(fsys, dir, IncompleteFile)
	l.Last, l.Height, l.IsComplete = end.Last, l.machine.Height, !end.HasLoss && len(marks) == 0
	l.Voters = end.Voters
	// Chains show a block as soon as it is accepted, so the open block is ended, and not dropped.
	if open := &l.machine.Open; open.Count > 0 || len(open.Rollups) > 0 {
		open.Actions = append(open.Actions[:min(len(open.Actions), record.MaxActions-1)], []byte(record.Hold))
		l.machine.endBlock(l.machine.TimeMs)
	}
	return l, err
}

// IsLaterThan reports whether Raft would prefer this log to another.
func (l *StoppedLog) IsLaterThan(other *StoppedLog) bool {
	return cmp.Or(cmp.Compare(l.Last.Term, other.Last.Term), cmp.Compare(l.Last.Index, other.Last.Index)) > 0
}

// BlockAfter returns the block that follows a state, or nil if the log does not have it.
func (l *StoppedLog) BlockAfter(parent *rules.State) (*record.Block, error) {
	pending := l.blocks[parent.Height+1]
	if pending == nil {
		return nil, nil
	}
	return record.BuildBlock(pending.Number, pending.TimeMs, parent.Hash, &pending.Body)
}

// A Past is what has survived of the eras and the sequence numbers that were issued.
type Past struct {
	Logs []*StoppedLog
	// Basis and Sequence are the latest that the record, the chains and the configuration know.
	Basis    protocol.Basis
	Sequence promise.Sequence
	// Age is the time from the genesis to the recovery, and at most MaxRecoveryAge.
	Age time.Duration
	// Offset is random. It keeps apart two recoveries that have the same remains, and the same reading of the clock.
	Offset uint64
}

// merged returns the latest of what the logs hold.
func (p Past) merged(g *genesis.Genesis) (eras protocol.Eras, basis protocol.Basis) {
	eras = firstEras(g)
	for _, l := range p.Logs {
		eras, basis = eras.Merge(l.machine.Eras), basis.Max(l.machine.Basis)
	}
	return eras, basis
}

// Paused returns the IDs of the chains that were last known to be paused, and the time of the logs' last block.
func (p Past) Paused(g *genesis.Genesis) (ids []uint64, untilMs int64) {
	for _, l := range p.Logs {
		untilMs = max(untilMs, int64(l.machine.TimeMs))
	}
	eras, _ := p.merged(g)
	return eras.Held.Paused, untilMs
}

// Beyond returns an era and a sequence number that no sequencer of the network has reached. If the clock is behind
// what has survived, the margins alone count.
func (p Past) Beyond(g *genesis.Genesis) (protocol.Era, promise.Sequence) {
	eras, basis := p.merged(g)
	era := max(eras.Last, protocol.EraOf(basis.Max(p.Basis).Term))
	known := max(p.Sequence, eras.Override.NextSequence)
	eraOf := func(sequence promise.Sequence) protocol.Era {
		return firstTimedEra + protocol.Era(sequence/sequencesPerEra)
	}
	// With a margin on top, the numbers would be those of a later time, at which another recovery may run.
	timed := firstTimedSequence + promise.Sequence(max(p.Age.Milliseconds(), 0))*sequencesPerMs
	if timed > known+sequencesPerEra && eraOf(timed) > era {
		timed += promise.Sequence(p.Offset % (1000 * sequencesPerMs)) // A recovery of a second later still lies beyond.
		return eraOf(timed), timed
	}
	sequence := max(timed, known+lostSequences) + promise.Sequence(p.Offset%lostSequences)
	return max(era+lostEras, eraOf(sequence)), sequence
}

// A Founding describes the start of a new Raft group.
type Founding struct {
	Genesis *genesis.Genesis
	// End is the state at the end of the record.
	End  *rules.State
	Past Past
	// Overrides ends the sequencers' log. It must be set if a lost entry may have held an era, a pause or an override.
	Overrides bool
	// Voters is that override's protocol.Override.Voters, and Paused has the IDs of the chains that are paused after it.
	Voters []string
	Paused []uint64
}

// Write durably writes the log of one of the group's members into dir.
func (f *Founding) Write(fsys disk.FS, dir string) error {
	m := NewMachine(f.Genesis.Founding(), pendingBlocks{})
	m.adopt(f.End.Registry)
	m.Height, m.Open.First = f.End.Height, f.End.Recorded+1
	for chain, final := range f.End.SettlementStatus().Chains {
		m.Chains[chain] = chainEnd{Number: final.Final, Hash: final.FinalHash}
	}
	m.Eras, m.Basis = f.Past.merged(f.Genesis)
	if f.Overrides {
		era, sequence := f.Past.Beyond(f.Genesis)
		m.Eras.Override.NextSequence, m.Eras.Held.Paused = sequence, f.Paused
		order := &protocol.OverrideOrder{Replaces: era, Voters: f.Voters}
		m.Eras, _ = m.erasAfter(&protocol.EraRequest{Reached: era, Override: order})
	}
	m.last = storage.FoundingEntry()
	m.noteBlockEnd()
	_, save := m.Checkpoint()
	data, _, err := save(nil)
	if err != nil {
		return err
	}
	return storage.FoundFiles(fsys, dir, data)
}
