// Package settlement stands in for the L1: a replicated log whose entries are cut into the blocks of the record.
//
// Invariants:
//   - A block is made only of committed entries, so what is final never changes.
//   - The promise log enters the record in order and once. So does each chain, and the first valid block at a
//     height wins.
//   - Height rises only by a Cut, so it stands still while settlement is down.
//   - Settlement orders claims, proofs and moves, but does not judge them: the oracle's fold does.
//
// Machine and Member are pure. Run gives them a disk, a network and a verdictstore.Store.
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
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/recordstore"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/promise"
)

// formatVersion is the first field of entries and checkpoints.
const formatVersion = 1

// An entry is all that the leader gathered for one fsync. Its fields apply in order.
type entry struct {
	Version    uint8
	Statements statements
	Pieces     []piece
	Actions    [][]byte
	CutMs      uint64 // if not 0, the block ends here, at this time
}

// statements are protocol.Statements with their runs joined.
type statements struct {
	First promise.Sequence
	Jump  bool
	Data  []byte
}

// A piece is part of a rollup block. A whole one can be a megabyte, which three members writing at once would put
// in front of the sequencers' fsyncs.
type piece struct {
	Header protocol.Header
	Offset uint64 // in bytes
	Hashes []byte
	Last   bool
}

// A PendingBlock is a finished block, but for its place in the hash chain.
type PendingBlock struct {
	Number, TimeMs uint64
	Body           record.Body
	origins        []origin
}

// An origin says which entry brought a stretch of a block, so that the record can borrow it from the log.
// Origins are no part of the replicated state. What came before a checkpoint that was restored has none, and is written again.
type origin struct {
	recordstore.Copy // without its Place
	entry            raftlog.EntryID
}

// A BlockWriter turns cuts into the record, off the loop.
type BlockWriter interface {
	// WriteBlock takes each cut in order. After a restart, it may be given some again.
	WriteBlock(cut *PendingBlock)
	// SkipTo says that the cuts up to height will not be given, and must come from other members.
	SkipTo(height uint64)
	// WaitDurable waits until the record is durable up to height. It is called off the loop.
	WaitDurable(height uint64) error
	// FetchDurable is Secure for a peer's checkpoint, whose blocks have to be fetched. It may give up. At a start, when
	// the checkpoint is the member's own, it does nothing.
	FetchDurable(height uint64) error
	// SettlementStatus returns the game after the last block that was kept, with all its landings.
	SettlementStatus() *protocol.SettlementStatus
}

// A Machine is the replicated state: the end of the record, and the block in the making.
type Machine struct {
	state
	genesis *genesis.Genesis
	keeper  BlockWriter
	actions map[common.Hash]bool // of the open block
	last    raftlog.EntryID      // the last entry that was applied
	applied uint64               // entries, since this process started

	// A checkpoint is of the moment after the last cut, when the open block was empty. So it holds no bytes of that block.
	atCut    state
	cutEntry raftlog.EntryID

	origins        []origin   // of the open block
	partialOrigins [][]origin // of each chain's partial block
}

type state struct {
	Version        uint8
	Height, TimeMs uint64
	Open           record.Body
	Hashes         uint64 // in Open
	Chains         []chainEnd
}

// A chainEnd is a chain's last accepted block, and the pieces so far of its next.
type chainEnd struct {
	Number  promise.BlockNumber
	Hash    common.Hash
	Partial record.Rollup
}

// NewMachine returns the state at the genesis.
func NewMachine(g *genesis.Genesis, keeper BlockWriter) *Machine {
	m := &Machine{genesis: g, keeper: keeper, actions: map[common.Hash]bool{}, partialOrigins: make([][]origin, len(g.Chains))}
	m.state = state{Version: formatVersion, TimeMs: uint64(g.TimeMs), Open: record.Body{First: 1}}
	for chain := range g.Chains {
		header := protocol.GenesisHeader(g, chain)
		m.Chains = append(m.Chains, chainEnd{Hash: header.Hash()})
	}
	return m
}

// Apply takes whatever of an entry still fits. The sender of the rest will offer it again.
func (m *Machine) Apply(at raftlog.EntryID, data []byte) {
	var e entry
	if err := rlp.DecodeBytes(data, &e); err != nil || e.Version != formatVersion {
		// To skip an entry that other members understand would fork the record.
		panic(fmt.Sprintf("settlement's log has an entry of version %d (%v); upgrade this member", e.Version, err))
	}
	m.applied++
	m.last = at
	if first, count, run := m.news(&e.Statements); count > 0 {
		m.Open.First = first - promise.Sequence(m.Open.Count)
		m.Open.Count += count
		m.origins = append(m.origins, origin{recordstore.Copy{Rollup: recordstore.OfStatements, Offset: len(m.Open.Statements), Length: len(run)}, at})
		m.Open.Statements = append(m.Open.Statements, run...)
	}
	for i := range e.Pieces {
		m.takePiece(&e.Pieces[i])
	}
	for _, action := range e.Actions {
		if id := crypto.Keccak256Hash(action); !m.actions[id] && len(m.Open.Actions) < record.MaxActions {
			m.actions[id], m.Open.Actions = true, append(m.Open.Actions, action)
		}
	}
	if e.CutMs > 0 {
		m.cut(e.CutMs)
	}
}

// next returns the sequence number that the promise log needs next.
func (m *Machine) next() promise.Sequence { return m.Open.First + promise.Sequence(m.Open.Count) }

// news returns the part of a run that the open block can take. A block's statements are consecutive, so a jump
// waits for a block that has none.
func (m *Machine) news(s *statements) (first promise.Sequence, count uint64, run []byte) {
	if s.First > m.next() && (!s.Jump || m.Open.Count > 0 || s.First > record.MaxSequence/2) {
		return 0, 0, nil
	}
	in := wire.Reader{Rest: s.Data}
	for first = s.First; first < m.next() && in.More(); first++ {
		in.SkipStatement()
	}
	rest := in.Rest
	for in.More() && len(m.Open.Statements)+len(run) < record.MaxStatementBytes {
		in.SkipStatement()
		if in.Err == nil {
			count, run = count+1, rest[:len(rest)-len(in.Rest)]
		}
	}
	return first, count, run
}

func (m *Machine) roomForRollups() bool {
	return m.Hashes < record.MaxHashes && len(m.Open.Rollups) < record.MaxRollups
}

func (end *chainEnd) leadsTo(header *protocol.Header) bool {
	return header.Number == end.Number+1 && header.ParentHash == end.Hash
}

// held returns how many bytes of that block's hashes have come in pieces.
func (end *chainEnd) held(header *protocol.Header) uint64 {
	if end.Partial.Header != *header {
		return 0
	}
	return uint64(len(end.Partial.Hashes))
}

func (m *Machine) takePiece(p *piece) {
	chain := m.genesis.ChainByID(p.Header.ChainID)
	if chain < 0 || !m.roomForRollups() {
		return
	}
	end := &m.Chains[chain]
	if !end.leadsTo(&p.Header) || p.Offset != end.held(&p.Header) {
		return
	}
	block := record.Rollup{Header: p.Header, Hashes: append(end.Partial.Hashes[:p.Offset:p.Offset], p.Hashes...)}
	if p.Offset == 0 {
		m.partialOrigins[chain] = nil
	}
	origins := append(m.partialOrigins[chain], origin{recordstore.Copy{Offset: int(p.Offset), Length: len(p.Hashes)}, m.last})
	if !p.Last {
		end.Partial, m.partialOrigins[chain] = block, origins
		return
	}
	end.Partial, m.partialOrigins[chain] = record.Rollup{}, nil
	if !whole(&block) {
		return
	}
	for _, o := range origins {
		o.Rollup = len(m.Open.Rollups)
		m.origins = append(m.origins, o)
	}
	end.Number, end.Hash = block.Header.Number, block.Header.Hash()
	m.Open.Rollups, m.Hashes = append(m.Open.Rollups, block), m.Hashes+uint64(block.Count())
}

// whole reports whether a rollup block has the hashes that its header commits to.
func whole(r *record.Rollup) bool {
	return len(r.Hashes)%common.HashLength == 0 && r.Count() <= record.MaxHashes && crypto.Keccak256Hash(r.Hashes) == r.Header.TxRoot
}

func (m *Machine) cut(timeMs uint64) {
	m.Height, m.TimeMs = m.Height+1, max(m.TimeMs+1, timeMs)
	cut := &PendingBlock{Number: m.Height, TimeMs: m.TimeMs, Body: m.Open, origins: m.origins}
	m.origins = nil
	size := len(m.Open.Statements)
	m.Open, m.Hashes = record.Body{First: m.next(), Statements: make([]byte, 0, size+size/8)}, 0
	clear(m.actions)
	m.markCut()
	m.keeper.WriteBlock(cut)
}

// markCut notes the state for the next checkpoint.
func (m *Machine) markCut() {
	m.atCut, m.cutEntry = m.state, m.last
	m.atCut.Chains = slices.Clone(m.Chains) // Its other slices only grow.
}

// Checkpoint leaves out the record itself, so it is not complete until the keeper has made that durable.
func (m *Machine) Checkpoint() (raftlog.EntryID, checkpoint.Saver) {
	if m.cutEntry == (raftlog.EntryID{}) {
		return m.cutEntry, nil
	}
	s := m.atCut
	return m.cutEntry, func([]*checkpoint.Appender) ([]byte, []uint64, error) {
		if err := m.keeper.WaitDurable(s.Height); err != nil {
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
	if s.Version != formatVersion || len(s.Chains) != len(m.genesis.Chains) {
		return nil, fmt.Errorf("settlement's checkpoint has version %d and %d chains; run the version and genesis that wrote it", s.Version, len(s.Chains))
	}
	// With a checkpoint, a member says that it holds all that came before. That has to be true of the blocks too.
	if err := m.keeper.FetchDurable(s.Height); err != nil {
		return nil, err
	}
	return func() {
		m.state, m.last, m.origins = s, r.At, nil
		clear(m.partialOrigins)
		clear(m.actions)
		m.markCut()
		m.keeper.SkipTo(s.Height)
	}, nil
}
