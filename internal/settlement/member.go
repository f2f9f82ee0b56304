package settlement

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/oracle/record"
	"github.com/keelhaul/keelhaul/internal/oracle/verdictstore"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	pollEvery    = 25 * time.Millisecond
	proposeEvery = 20 * time.Millisecond // so at most 50 fsyncs a second
	fullAnswer   = 512 << 10             // a run of statements this long probably has more behind it

	// An entry carries this much of rollup blocks, or a quarter of what is waiting if that is more.
	pieceBytes = 256 << 10
	// An ordinary claim takes about 600 bytes.
	actionsPerEntry = 256
	// The leader cuts no block while this many await its own fold, so the record never outruns the oracles far.
	maxUnfolded = 2
)

// A Log is the part of a replog.Replica that a Member uses.
type Log interface {
	Receive(now time.Time, from string, message any)
	Tick(now time.Time)
	Flush(now time.Time)
	Leading() bool
	CaughtUp() bool
	Pending() int
	Propose(data []byte) bool
}

// A Member is the actor of one settlement member. As leader it gathers statements, rollup blocks and actions, and
// proposes one entry at a time. So each entry is drafted against committed state, and one that is lost costs nothing.
type Member struct {
	genesis    *genesis.Genesis
	sequencers []string
	machine    *Machine
	log        Log
	net        protocol.Sender

	ready      bool
	height     uint64 // the machine's, when last seen
	cutAt      time.Time
	proposedAt time.Time
	pollAt     time.Time
	polls      int

	// What the leader has yet to propose.
	statements *statements
	posted     [][]record.Rollup // by chain; whole and consecutive
	actions    [][]byte
}

// NewMember returns the member whose log drives machine.
func NewMember(g *genesis.Genesis, sequencers []string, machine *Machine, log Log, net protocol.Sender) *Member {
	return &Member{genesis: g, sequencers: sequencers, machine: machine, log: log, net: net, posted: make([][]record.Rollup, len(g.Chains))}
}

// Ready reports whether the member has caught up with the log, and its fold with the member.
func (m *Member) Ready() bool { return m.ready }

// Receive takes a message. Only the leader takes any but the log's own.
func (m *Member) Receive(now time.Time, from string, message any) {
	m.log.Receive(now, from, message)
	if _, raft := message.(*protocol.Raft); raft || !m.log.Leading() {
		return
	}
	switch message := message.(type) {
	case *protocol.Statements:
		if m.statements == nil && len(message.Runs) > 0 {
			m.statements = &statements{First: message.First, Jump: message.Jump, Data: slices.Concat(message.Runs...)}
		}
	case *protocol.PostBlocks:
		m.takePost(from, message)
	case *protocol.ForwardedAction:
		if len(m.actions) < record.MaxActions && len(message.Action) <= record.MaxActionBytes {
			m.actions = append(m.actions, message.Action)
		}
	case *protocol.WantSettlementStatus:
		if m.ready {
			m.net.Send(from, m.view(message.Final))
		}
	}
}

// Tick advances the log's timers.
func (m *Member) Tick(now time.Time) { m.log.Tick(now) }

// Flush applies what is committed, and on the leader starts the next entry.
func (m *Member) Flush(now time.Time) {
	m.log.Flush(now)
	folded, height := m.machine.keeper.SettlementStatus().Height, m.machine.Height
	m.ready = m.log.CaughtUp() && (folded >= height || m.ready && folded+verdictstore.MaxLag >= height)
	if !m.log.Leading() {
		if height != m.height {
			m.cutAt = now.Add(m.blockTime())
		}
		m.height, m.statements, m.actions = height, nil, nil
		clear(m.posted)
		return
	}
	m.height = height
	if m.log.Pending() == 0 && now.Sub(m.proposedAt) >= proposeEvery {
		m.propose(now, folded)
	}
	// A Jump speaks of what was asked, so only a committed number is asked for.
	if m.log.Pending() == 0 && m.statements == nil && !now.Before(m.pollAt) {
		m.pollAt, m.polls = now.Add(pollEvery), m.polls+1
		m.net.Send(m.sequencers[m.polls%len(m.sequencers)], &protocol.WantStatements{From: m.machine.next()})
	}
}

func (m *Member) blockTime() time.Duration {
	return time.Duration(m.genesis.SettlementBlockMs) * time.Millisecond
}

func (m *Member) propose(now time.Time, folded uint64) {
	e := entry{Version: formatVersion, Pieces: m.draftPieces()}
	if s := m.statements; s != nil {
		if first, count, run := m.machine.news(s); count > 0 {
			e.Statements = statements{First: first, Jump: s.Jump, Data: run}
		}
		if m.statements = nil; len(e.Statements.Data) >= fullAnswer {
			m.pollAt = now
		}
	}
	// Actions cost the fold signature checks, and a slow fold holds up blocks. So they get only its idle time.
	if folded >= m.height {
		taken := min(len(m.actions), record.MaxActions-len(m.machine.Open.Actions), actionsPerEntry)
		e.Actions, m.actions = m.actions[:taken], m.actions[taken:]
	}
	mayCut := m.height < folded+maxUnfolded
	if mayCut && !now.Before(m.cutAt) {
		// A block that is a little late keeps the rhythm. Time lost to an outage is never made up.
		if e.CutMs = uint64(now.UnixMilli()); now.Sub(m.cutAt) > m.blockTime()/2 {
			m.cutAt = now
		}
		m.cutAt = m.cutAt.Add(m.blockTime())
	}
	if len(e.Statements.Data) > 0 || len(e.Pieces) > 0 || len(e.Actions) > 0 || e.CutMs > 0 {
		m.proposedAt = now
		m.log.Propose(record.Encode(&e))
	}
}

// takePost queues the blocks that continue the sender's chain, up to what one settlement block holds.
func (m *Member) takePost(from string, post *protocol.PostBlocks) {
	chain := m.genesis.ChainByName(from)
	if chain < 0 {
		return
	}
	queue, end := m.waiting(chain), m.machine.Chains[chain]
	if n := len(queue); n > 0 {
		end = chainEnd{Number: queue[n-1].Header.Number, Hash: queue[n-1].Header.Hash()}
	}
	size := bytesOf(queue)
	for _, b := range post.Blocks {
		if !end.leadsTo(&b.Header) || b.Header.ChainID != m.genesis.Chains[chain].ChainID {
			continue
		}
		r := record.Rollup{Header: b.Header, Hashes: record.Flatten(b.Hashes)}
		if len(queue) >= record.MaxRollups || size >= record.MaxHashes*common.HashLength || !whole(&r) {
			break
		}
		queue, size, end = append(queue, r), size+len(r.Hashes), chainEnd{Number: b.Header.Number, Hash: b.Header.Hash()}
	}
	m.posted[chain] = queue
}

// waiting returns a chain's posted blocks that the machine has yet to accept.
func (m *Member) waiting(chain int) []record.Rollup {
	queue := m.posted[chain]
	if i := slices.IndexFunc(queue, func(r record.Rollup) bool { return m.machine.Chains[chain].leadsTo(&r.Header) }); i >= 0 {
		return queue[i:]
	}
	return nil
}

func bytesOf(blocks []record.Rollup) (size int) {
	for i := range blocks {
		size += len(blocks[i].Hashes)
	}
	return size
}

// draftPieces starts with another chain each time, so that one with a backlog does not hold up the rest.
func (m *Member) draftPieces() (pieces []piece) {
	if !m.machine.roomForRollups() {
		return nil
	}
	backlog := 0
	for chain := range m.posted {
		m.posted[chain] = m.waiting(chain)
		backlog += bytesOf(m.posted[chain])
	}
	budget := uint64(max(pieceBytes, backlog/4))
	for turn := range uint64(len(m.posted)) {
		chain := (turn + m.machine.applied) % uint64(len(m.posted))
		for _, r := range m.posted[chain] {
			if budget == 0 || len(pieces) == record.MaxRollups {
				return pieces
			}
			size := uint64(len(r.Hashes))
			start := min(m.machine.Chains[chain].held(&r.Header), size)
			end := min(start+budget, size)
			pieces, budget = append(pieces, piece{r.Header, start, r.Hashes[start:end], end == size}), budget-(end-start)
		}
	}
	return pieces
}

// view adds what the machine holds to the fold's view, and leaves out the landings that the asker knows.
func (m *Member) view(known []promise.BlockNumber) *protocol.SettlementStatus {
	view := *m.machine.keeper.SettlementStatus()
	view.Accepted, view.Chains = m.machine.next()-1, slices.Clone(view.Chains)
	for chain := range view.Chains {
		c := &view.Chains[chain]
		c.Accepted = m.machine.Chains[chain].Number
		if c.After = math.MaxUint64; chain < len(known) {
			c.After = known[chain]
		}
		c.Inclusions = c.Inclusions[sort.Search(len(c.Inclusions), func(i int) bool { return c.Inclusions[i].Block > c.After }):]
	}
	return &view
}
