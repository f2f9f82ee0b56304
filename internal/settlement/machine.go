// Package settlement stands in for the L1. It is a Raft group whose committed entries are gathered into the blocks of
// the record.
//
// member.go is the leader's side, which collects statements, rollup blocks and actions into entries. relay.go lets it
// do so through a follower. hold.go holds withdrawals back while promises may be missing from the record. machine.go is
// the replicated state machine, which turns entries into pending blocks. blockwriter.go encodes, judges and stores
// those blocks, off the event loop.
// pages.go keeps the cashbook. chains.go follows the list of chains. eras.go issues the sequencers' eras, and carries out overrides.
// end.go finds out whether the member is current, and actionapi.go accepts actions from clients.
// Machine and Member are pure, and run.go gives them a disk, a network and a verdictstore.Store.
// election.go decides when the members' disks allow an election, and owndisk.go describes this member's.
// actionqueue.go has clients take turns, and migrate.go and oldrules.go replay the entries of earlier releases.
//
// In this package a "block" is a settlement block, unless it is called a rollup block or a chain's block. It is open
// while entries add to it, pending once an entry has ended it, and published once it has been encoded with its parent's
// hash and stored. These states have nothing to do with the cut-off and the seal of a rollup block.
//
// Invariants:
//   - A block is made only of committed entries, so what is final never changes.
//   - The promise log enters the record in order and once. So do each chain's blocks, and the first valid block at a
//     height wins.
//   - The height rises only through an entry that ends a block, or names one that has ended. So it does not rise while
//     settlement is down.
//   - Settlement orders actions, but does not judge them. The package rules does.
package settlement

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// oldestVersion is the first field of the oldest entries and checkpoints that can be read.
	oldestVersion = 2
	// formatVersion is the first field of new checkpoints.
	formatVersion = 4
	// entryVersion is the first field of new entries. Since version 3, a jump may come without statements, and
	// statements come with their basis. Since version 4, an entry may have requests for eras.
	entryVersion = 4
)

// An entry is all that the leader gathered for one fsync. Its fields apply in order, but the block ends last.
type entry struct {
	Version    uint8
	Statements statements
	Pieces     []piece
	Actions    [][]byte
	EndBlockMs uint64                // If it is not 0, the open block ends after this entry, and this is its time.
	Resume     *resumption           `rlp:"optional,nil"` // An entry that has it has nothing else.
	Eras       []protocol.EraRequest `rlp:"optional"`
	Registry   *genesis.Registry     `rlp:"optional,nil"`
}

// statements holds consecutive statements of the promise log, from sequence number First on. It is a
// protocol.Statements message in which the byte slices of Runs have been concatenated into Data.
type statements struct {
	First promise.Sequence
	// Jump is true if the promise log skips from the number that was asked for to First, after an override.
	Jump  bool
	Data  []byte
	Basis protocol.Basis `rlp:"optional"`
}

// A piece is a part of a rollup block. A whole rollup block can take a megabyte. If three members wrote that much at
// once, the writes would delay the sequencers' fsyncs on a shared disk. The pieces of an EVM chain's block carry its body
// in place of its hashes; see record.Rollup.Content.
type piece struct {
	Header protocol.Header
	Offset uint64 // where Hashes starts within the block's hashes, in bytes
	Hashes []byte
	Last   bool // The piece completes its block.
}

// A PendingBlock is a settlement block whose content is complete, but which has not been encoded with its parent's hash
// yet.
type PendingBlock struct {
	Number, TimeMs uint64
	Body           record.Body
}

// A BlockWriter turns pending blocks into the record, off the event loop.
type BlockWriter interface {
	// WriteBlock takes each pending block in order. After a restart, it may be given some blocks again.
	WriteBlock(block *PendingBlock)
	// SkipTo says that WriteBlock will not get the blocks up to height, which must come from other members.
	SkipTo(height uint64)
	// WaitDurable waits until the record is durable up to height. It is called off the event loop.
	WaitDurable(height uint64) error
	// FetchDurable fetches the blocks up to height from other members, and waits until they are durable. It is called
	// before a peer's checkpoint is installed, and fails if the fetch makes no progress. It does nothing while the
	// member starts, because the checkpoint is then the member's own.
	FetchDurable(height uint64) error
	// SettlementStatus returns the status after the last block that was written, with all its inclusions.
	SettlementStatus() *protocol.SettlementStatus
	// Registry returns the list of chains after that block.
	Registry() *genesis.Registry
}

// A Machine is settlement's replicated state machine. It holds the end of the record, and the open settlement block,
// which is the block that entries are being added to.
type Machine struct {
	state
	genesis *genesis.Genesis
	writer  BlockWriter
	actions map[common.Hash]bool // the hashes of the open block's actions, to drop duplicates
	last    raftlog.EntryID      // the last entry that was applied
	taken   []uint64             // by chain, the space that its rollup blocks take in the open block; see spaceOf

	// atBlockEnd is the state just after the last block ended, and blockEndEntry is the entry that ended that block. A
	// checkpoint saves this state. The open block was empty then, so a checkpoint holds none of its bytes.
	atBlockEnd    state
	blockEndEntry raftlog.EntryID
}

// state is the part of a Machine that a checkpoint holds. The order of its fields is a disk format.
type state struct {
	Version        uint8
	Height, TimeMs uint64      // of the last block that ended
	Open           record.Body // the open block
	Hashes         uint64      // how many positions the rollup blocks in Open have
	Chains         []chainEnd
	Basis          protocol.Basis `rlp:"optional"` // the latest that came with an accepted statement
	Eras           protocol.Eras  `rlp:"optional"`
	// Registry is nil while the chains are those of the genesis.
	Registry *genesis.Registry `rlp:"optional,nil"`
}

// A chainEnd is a chain's last accepted block, and the pieces of its next block that have arrived so far.
type chainEnd struct {
	Number  promise.BlockNumber
	Hash    common.Hash
	Partial record.Rollup
}

// NewMachine returns the state at the genesis.
func NewMachine(g *genesis.Genesis, writer BlockWriter) *Machine {
	m := &Machine{
		genesis: g,
		writer:  writer,
		actions: map[common.Hash]bool{},
	}
	m.state = state{Version: formatVersion, TimeMs: uint64(g.TimeMs), Open: record.Body{First: 1}}
	m.adopt(nil)
	m.Eras = firstEras(g)
	return m
}

// Apply adds to the open block whatever of an entry still fits. Nothing that is left out is lost: the leader asks the
// sequencers again for statements, the chains post their blocks again, and members forward their actions again.
func (m *Machine) Apply(at raftlog.EntryID, data []byte) {
	var e entry
	if err := rlp.DecodeBytes(data, &e); err != nil || e.Version < oldestVersion || e.Version > latestVersion {
		// To skip an entry that other members understand would fork the record.
		panic(fmt.Sprintf("settlement's log has an entry of version %d (%v); upgrade this member", e.Version, err))
	}
	m.last = at
	if e.Version < firstVersionWithEras {
		m.skipUncountedEras()
	}
	if e.Resume != nil {
		m.resume(e.Resume)
	}
	m.noteVersion(e.Version)
	if m.mayJump(&e.Statements) {
		m.Open.First = e.Statements.First
	}
	if _, count, encoded := m.acceptableStatements(&e.Statements); count > 0 {
		m.Open.Count += count
		m.Basis = m.Basis.Max(e.Statements.Basis)
		m.Open.Statements = append(m.Open.Statements, encoded...)
	}
	for i := range e.Pieces {
		m.takePiece(&e.Pieces[i])
	}
	for _, action := range e.Actions {
		if id := m.identityOf(action); !m.actions[id] && len(m.Open.Actions) < record.MaxActions {
			m.actions[id] = true
			m.Open.Actions = append(m.Open.Actions, action)
		}
	}
	for i := range e.Eras {
		m.Eras, _ = m.erasAfter(&e.Eras[i])
	}
	if e.Registry != nil {
		m.adopt(e.Registry)
	}
	if e.EndBlockMs > 0 {
		m.endBlock(e.EndBlockMs)
	}
}

// next returns the sequence number that the promise log needs next.
func (m *Machine) next() promise.Sequence { return m.Open.First + promise.Sequence(m.Open.Count) }

// mayJump reports whether s skips sequence numbers, and may do so now. A block's statements are consecutive, so a jump
// waits for a block that has no statements yet.
func (m *Machine) mayJump(s *statements) bool {
	// A block whose first sequence number exceeds MaxSequence cannot be decoded. After a jump the numbers rise by one
	// for each promise, so a jump must leave room. Half of the range leaves 2^62 numbers, which last for millions of
	// years at full load.
	return s.Jump && !m.skipsLatestLog(s.First) && s.First > m.next() && m.Open.Count == 0 && s.First <= record.MaxSequence/2
}

// acceptableStatements returns the part of s that is new and fits in the open block: its first sequence number, its
// number of statements, and their encoding.
func (m *Machine) acceptableStatements(s *statements) (first promise.Sequence, count uint64, encoded []byte) {
	if s.First > m.next() && !m.mayJump(s) {
		return 0, 0, nil
	}
	in := wire.Reader{Rest: s.Data}
	for first = s.First; first < m.next() && in.More(); first++ {
		in.SkipStatement()
	}
	rest, room := in.Rest, m.maxStatementBytes()-len(m.Open.Statements)
	for in.More() && len(encoded) < room {
		in.SkipStatement()
		if in.Err == nil {
			count++
			encoded = rest[:len(rest)-len(in.Rest)]
		}
	}
	return first, count, encoded
}

// roomForRollups reports whether the open block is below its limits on rollup blocks and their hashes.
func (m *Machine) roomForRollups() bool {
	return m.Hashes < record.MaxHashes && len(m.Open.Rollups) < record.MaxRollups
}

// spaceOf returns how much of a settlement block a rollup block takes, in hashes. Its header counts too, so that
// MaxRollups empty blocks take as much as MaxHashes hashes.
func spaceOf(r *record.Rollup) uint64 {
	return uint64(r.Count()) + r.ExtraHashes() + record.MaxHashes/record.MaxRollups
}

// isParentOf reports whether a header is that of the chain's next block.
func (end *chainEnd) isParentOf(header *protocol.Header) bool {
	return header.Number == end.Number+1 && header.ParentHash == end.Hash
}

// bytesReceived returns how many bytes of that block's hashes have arrived in pieces.
func (end *chainEnd) bytesReceived(header *protocol.Header) uint64 {
	if end.Partial.Header != *header {
		return 0
	}
	return uint64(len(end.Partial.Hashes))
}

// takePiece adds a piece to its chain's partial block, if the piece continues that block or starts a new one. The last
// piece moves the rollup block into the open block, provided that its hashes match its header.
func (m *Machine) takePiece(p *piece) {
	chain := m.genesis.ChainByID(p.Header.ChainID)
	if chain < 0 || m.genesis.Chains[chain].HasLeft() || !m.roomForRollups() {
		return
	}
	end := &m.Chains[chain]
	if !end.isParentOf(&p.Header) || p.Offset != end.bytesReceived(&p.Header) {
		return
	}
	if p.Offset == 0 { // A checkpoint may share the old bytes, so they are never overwritten.
		end.Partial.Hashes = nil
	}
	content := append(end.Partial.Hashes, p.Hashes...)
	if !p.Last {
		end.Partial = record.Rollup{Header: p.Header, Hashes: content}
		return
	}
	end.Partial = record.Rollup{}
	block := record.RollupOf(p.Header, content)
	if !hashesMatchHeader(&block) || block.CheckExecuted(&m.genesis.Chains[chain]) != nil {
		return
	}
	end.Number, end.Hash = block.Header.Number, block.Header.Hash(m.genesis)
	m.Open.Rollups = append(m.Open.Rollups, block)
	m.Hashes += uint64(block.Count()) + block.ExtraHashes()
	m.taken[chain] += spaceOf(&block)
}

// hashesMatchHeader reports whether a rollup block has the hashes that its header commits to.
func hashesMatchHeader(r *record.Rollup) bool {
	wellFormed := len(r.Hashes)%common.HashLength == 0 && r.Count() <= record.MaxHashes
	return wellFormed && crypto.Keccak256Hash(r.Hashes) == r.Header.TxRoot
}

// maxClockSkewMs is the most by which the clocks of two leaders are taken to differ while both are right.
const maxClockSkewMs = 60_000

// endBlock passes the open block to the writer, and opens the next. Block times rise even if the leader's clock does
// not, unless they are so far ahead that a wrong clock would otherwise hold them there long after it was corrected.
func (m *Machine) endBlock(timeMs uint64) {
	m.Height++
	if m.TimeMs <= timeMs+maxClockSkewMs {
		timeMs = max(m.TimeMs+1, timeMs)
	}
	m.TimeMs = timeMs
	block := &PendingBlock{Number: m.Height, TimeMs: m.TimeMs, Body: m.Open}
	size := len(m.Open.Statements)
	// The next block will probably be about as large as this one.
	m.Open = record.Body{First: m.next(), Statements: make([]byte, 0, size+size/8)}
	m.Hashes = 0
	clear(m.taken)
	clear(m.actions)
	m.noteBlockEnd()
	m.writer.WriteBlock(block)
}

// noteBlockEnd notes the state for the next checkpoint.
func (m *Machine) noteBlockEnd() {
	m.atBlockEnd, m.blockEndEntry = m.state, m.last
	m.atBlockEnd.Chains = slices.Clone(m.Chains) // The state's other slices only grow, so they can be shared.
}

// Checkpoint returns the entry that ended the last block, and a function that saves the state after that entry. A
// checkpoint leaves out the record itself, so the function first waits until the writer has made the record durable.
func (m *Machine) Checkpoint() (raftlog.EntryID, checkpoint.Saver) {
	if m.blockEndEntry == (raftlog.EntryID{}) {
		return m.blockEndEntry, nil
	}
	s := m.atBlockEnd
	return m.blockEndEntry, func([]*checkpoint.Appender) ([]byte, []uint64, error) {
		if err := m.writer.WaitDurable(s.Height); err != nil {
			return nil, nil, err
		}
		data, err := rlp.EncodeToBytes(&s)
		return data, nil, err
	}
}

// Restore reads what Checkpoint saved.
func (m *Machine) Restore(r *checkpoint.Reader) (install func(), err error) {
	if len(r.Data) == 0 {
		return func() {}, nil
	}
	var s state
	if err := rlp.DecodeBytes(r.Data, &s); err != nil {
		return nil, fmt.Errorf("settlement's checkpoint: %w", err)
	}
	if s.Version == oldestVersion {
		s.Version = formatVersion
		s.skipUncountedEras()
	}
	if s.Version < formatVersion || s.Version > latestVersion || len(s.Chains) != len(m.genesis.Founding().With(s.Registry).Chains) {
		return nil, fmt.Errorf(
			"settlement's checkpoint has version %d and %d chains; run the version and genesis that wrote it",
			s.Version,
			len(s.Chains),
		)
	}
	// A member that installs a checkpoint claims to hold all that came before it, so it must have the blocks too.
	if err := m.writer.FetchDurable(s.Height); err != nil {
		return nil, err
	}
	return func() {
		m.last = r.At
		m.install(s)
	}, nil
}

// install replaces the state with one at the end of a later block.
func (m *Machine) install(s state) {
	m.state, m.genesis = s, m.genesis.Founding()
	m.adopt(s.Registry)
	clear(m.taken)
	clear(m.actions)
	m.noteBlockEnd()
	m.writer.SkipTo(s.Height)
}
