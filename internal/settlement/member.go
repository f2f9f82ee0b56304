package settlement

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// proposeInterval is the least time between two entries, so a member does at most 50 fsyncs a second.
	proposeInterval = 20 * time.Millisecond

	// pieceBytes is how many bytes of rollup blocks an entry carries. It may instead carry a quarter of the backlog, or
	// as many as it has of statements.
	pieceBytes = 256 << 10
	// actionsPerEntry limits the actions in one entry. An ordinary claim takes about 600 bytes.
	actionsPerEntry = 256
	// maxUnappliedBlocks keeps the record from running far ahead of the oracles. The leader ends no block while this
	// many blocks wait for its own BlockWriter to apply them.
	maxUnappliedBlocks = 2
)

// A Log is the part of a raftlog.Replica that a Member uses.
type Log interface {
	Receive(now time.Time, from string, message any)
	Tick(now time.Time)
	Flush(now time.Time)
	Leading() bool
	Leader() string
	CaughtUp() bool
	Trust() raftlog.Trust
	IsReplaced(name string, incarnation uint64) bool
	Position() raftlog.Position
	List() *protocol.ReplicaList
	Propose(data []byte) bool
}

// A Member is the actor of one settlement member. As leader it gathers statements, rollup blocks and actions, and
// proposes one entry at a time. So each entry is built on committed state, and losing an entry does no harm.
type Member struct {
	genesis    *genesis.Genesis
	name       string
	sequencers []string
	machine    *Machine
	log        Log
	net        protocol.Sender
	attestor   *attestor // nil in a member that has no certificate, as in a simulation
	// needsSnapshot is pagestore.Store.NeedsSnapshot, or nil. The leader asks for none before the height nextSnapshot.
	needsSnapshot func() bool
	nextSnapshot  uint64

	ready       bool
	height      uint64    // the machine's height at the last Flush
	appliedMs   uint64    // the time of the last block that the BlockWriter is known to have applied
	nextBlockAt time.Time // when the open block is due to end
	endedBlock  uint64    // the last block whose end this member has proposed, or 0 once it no longer leads
	proposedAt  time.Time // when the last entry was proposed
	poller      poller
	// proposedStatements is whether the last entry that was proposed has statements.
	proposedStatements bool
	// ahead is the sequence number after those statements, if they were a full answer, and otherwise 0.
	ahead promise.Sequence
	// writerWasIdle is whether the BlockWriter has had every block at some time since the last entry was proposed.
	writerWasIdle bool
	// detours holds, by name, the way to each node that has asked for the status through a follower.
	detours map[string]detour

	searches []*endSearch // see FindEnd
	// proofs holds, by name, the proof that each node has asked for and has yet to get.
	proofs map[string]*proof

	completeness completeness
	lastLegs     lastLegs
	clocks       sequencerClocks

	// These fields hold what the leader has yet to propose.
	statements  *statements
	posted      [][]record.Rollup // each chain's posted blocks, checked and consecutive
	actions     actionQueue
	eraRequests []protocol.EraRequest
}

// NewMember returns the member with that name, whose log drives machine.
func NewMember(network *config.Network, name string, machine *Machine, log Log, net protocol.Sender) *Member {
	return &Member{
		genesis:    network.Genesis,
		name:       name,
		sequencers: network.Names(config.Sequencer),
		machine:    machine,
		log:        log,
		net:        net,
		detours:    map[string]detour{},
		lastLegs:   lastLegs{},
		clocks:     sequencerClocks{},
		proofs:     map[string]*proof{},
	}
}

// Ready reports whether the member has caught up with the log, and its BlockWriter has caught up with the machine.
func (m *Member) Ready() bool { return m.ready }

// Receive handles a message.
func (m *Member) Receive(now time.Time, from string, message any) {
	m.log.Receive(now, from, message)
	if want, isQuestion := message.(*protocol.WantSettlementStatus); isQuestion {
		if want.Progress != nil {
			m.lastLegs[from] = lastLeg{want.Progress.LastLeg, now}
		}
		isSequencer := slices.Contains(m.sequencers, from)
		if isSequencer {
			m.clocks[from] = clockReading{int64(want.SentMs), now}
		}
		if hasStatus := m.log.Leading() && m.ready; !hasStatus && isSequencer {
			m.net.Send(from, &protocol.NoStatus{AskedMs: want.SentMs})
		}
	}
	switch message := message.(type) {
	case *protocol.Raft:
	case *protocol.WantLogEnd:
		if end := m.logEnd(message.ID); end != nil {
			m.net.Send(from, end)
		}
	case *protocol.LogEnd:
		m.takeLogEnd(from, message)
	default:
		if m.log.Leading() {
			m.gather(now, from, message)
		} else {
			m.relay(from, message)
		}
	}
}

// gather handles a message that is for the leader.
func (m *Member) gather(now time.Time, from string, message any) {
	switch message := message.(type) {
	case *protocol.Relay:
		m.takeRelay(now, from, message)
	case *protocol.Statements:
		m.takeStatements(from, message)
	case *protocol.PostBlocks:
		m.takePost(from, message)
	case *protocol.ForwardedAction:
		if len(message.Action) <= record.MaxLongActionBytes {
			m.actions.add(message.Client, message.Action)
		}
	case *protocol.WantSettlementStatus:
		if m.ready {
			m.net.Send(from, m.answerWantStatus(now, from, message))
		}
	}
}

// Tick advances the log's timers.
func (m *Member) Tick(now time.Time) { m.log.Tick(now) }

// Flush applies what is committed, and on the leader starts the next entry.
func (m *Member) Flush(now time.Time) {
	m.log.Flush(now)
	m.finishSearches(now)
	applied, height := m.machine.writer.SettlementStatus().Height, m.machine.Height
	if applied == height {
		m.appliedMs = m.machine.TimeMs
	}
	// To become ready, the writer must have every block. To stay ready, it may lag by a few.
	lagsLittle := m.ready && applied+verdictstore.MaxLag >= height
	writerKeepsUp := applied >= height || lagsLittle
	// A writer that has fetched blocks may be ahead. A status must not show a block that the machine has yet to end.
	m.ready = m.log.CaughtUp() && writerKeepsUp && applied <= height
	if !m.log.Leading() {
		m.endedBlock = 0
	}
	// A new leader, too, may apply a block that another member has ended.
	if height != m.height && height != m.endedBlock {
		m.nextBlockAt = now.Add(m.blockTime())
	}
	m.height = height
	if !m.log.Leading() {
		m.statements = nil
		m.actions = actionQueue{}
		m.eraRequests = nil
		clear(m.posted)
		return
	}
	m.writerWasIdle = m.writerWasIdle || applied >= height
	if m.log.Position().Pending == 0 && now.Sub(m.proposedAt) >= proposeInterval && applied <= height {
		m.propose(now, applied)
	}
	m.poll(now)
}

// poll asks a sequencer for statements, if that is due. While an entry with a few statements is pending, it waits. Behind
// one with many it asks ahead, so that the next answer travels during the commit.
func (m *Member) poll(now time.Time) {
	from, isAhead := m.machine.next(), m.log.Position().Pending > 0 && m.proposedStatements
	if isAhead {
		from = m.ahead
	}
	if m.statements != nil || (isAhead && m.ahead == 0) {
		return
	}
	if sequencer := m.poller.next(now, m.sequencers); sequencer != "" {
		want := &protocol.WantStatements{From: from, WithEnd: m.needsPromiseLogEnd(), IsAhead: isAhead}
		m.askForStatements(now, sequencer, want)
	}
}

func (m *Member) blockTime() time.Duration {
	return time.Duration(m.genesis.SettlementBlockMs) * time.Millisecond
}

// propose proposes an entry with whatever is waiting, and ends the open block if that is due. The argument applied is
// the height that the BlockWriter has reached.
func (m *Member) propose(now time.Time, applied uint64) {
	mayEndBlock := m.height < applied+maxUnappliedBlocks
	endsBlock := mayEndBlock && !now.Before(m.nextBlockAt)
	e := entry{Version: entryVersion, Eras: m.eraRequests, Registry: m.newRegistry()}
	m.eraRequests, m.ahead = nil, 0
	if s := m.statements; s != nil {
		if first, count, run := m.machine.acceptableStatements(s); count > 0 || m.machine.mayJump(s) {
			e.Statements = statements{First: first, Jump: s.Jump, Data: run, Basis: s.Basis}
			if len(run) >= fullAnswerBytes {
				m.ahead = first + promise.Sequence(count)
			}
		}
		m.statements = nil
		m.poller.noteProposed(now, len(e.Statements.Data), endsBlock)
	}
	e.Pieces = m.nextPieces(max(pieceBytes, len(e.Statements.Data)), endsBlock)
	if endsBlock {
		e.Actions = m.ownActions()
	}
	// Actions cost the writer signature checks, and a slow writer holds up blocks. So they wait until it has been
	// idle. It need not be idle now: with slow commits, each entry follows one that has just given it a block.
	if m.writerWasIdle {
		room := max(0, record.MaxActions-1-len(m.machine.Open.Actions)) // The last place is kept for a Hold.
		e.Actions = append(e.Actions, m.actions.take(min(room, actionsPerEntry))...)
	}
	if endsBlock {
		e.EndBlockMs = m.clocks.blockMs(now, m.sequencers, m.machine.TimeMs)
		m.endedBlock = m.height + 1
		if !m.keepsSchedule(now) {
			m.nextBlockAt = now
		}
		m.nextBlockAt = m.nextBlockAt.Add(m.blockTime())
	}
	hasStatements := len(e.Statements.Data) > 0 || e.Statements.Jump
	hasContent := hasStatements || len(e.Pieces) > 0 || len(e.Actions) > 0 || len(e.Eras) > 0 || e.Registry != nil
	if hasContent || e.EndBlockMs > 0 {
		m.proposedAt = now
		m.proposedStatements = hasStatements
		m.writerWasIdle = false
		e.Version = versionToStart(record.ReleaseAskedFor(e.Actions))
		m.log.Propose(record.Encode(&e))
	}
}

// keepsSchedule reports whether a block that ends now leaves the time of the next one as it is. It does if it is a
// little late, or has only waited for the commit of the entry before. Time that was lost to an outage is never made up.
func (m *Member) keepsSchedule(now time.Time) bool {
	late, lastCommit := now.Sub(m.nextBlockAt), now.Sub(m.proposedAt)
	return late <= m.blockTime()/2 || max(late, lastCommit) <= m.blockTime()
}

// takeStatements keeps a sequencer's answer for the next entry, unless one that starts no earlier is waiting.
func (m *Member) takeStatements(from string, answer *protocol.Statements) {
	if protocol.EraOf(answer.Basis.Term) > m.machine.lastEraOfLog() {
		return
	}
	if answer.End != nil {
		m.completeness.note(answer.End, m.machine.next())
	}
	isNewest := m.statements == nil || answer.First > m.statements.First
	if isNewest && (len(answer.Runs) > 0 || answer.Jump) {
		m.poller.noteAnswer(from, answer)
		m.statements = &statements{
			First: answer.First, Jump: answer.Jump, Data: slices.Concat(answer.Runs...), Basis: answer.Basis,
		}
	}
}

// takePost queues the blocks that continue the posting chain, up to what one settlement block holds.
func (m *Member) takePost(from string, post *protocol.PostBlocks) {
	g := m.machine.genesis
	chain := g.ChainOfNode(from)
	if chain < 0 || g.Chains[chain].HasLeft() {
		return
	}
	m.posted = extended(m.posted, len(g.Chains))
	queue, end := m.waiting(chain), m.machine.Chains[chain]
	if n := len(queue); n > 0 {
		end = chainEnd{Number: queue[n-1].Header.Number, Hash: queue[n-1].Header.Hash(g)}
	}
	size := bytesOf(queue)
	for _, b := range post.Blocks {
		if !end.isParentOf(&b.Header) || b.Header.ChainID != g.Chains[chain].ChainID {
			continue
		}
		r := record.Rollup{Header: b.Header, Hashes: record.Flatten(b.Hashes), Body: b.Body}
		if len(queue) >= record.MaxRollups || size >= record.MaxHashes*common.HashLength || !hashesMatchHeader(&r) {
			break
		}
		if r.CheckExecuted(&g.Chains[chain]) != nil || m.isTooNew(&r.Header) {
			break
		}
		queue = append(queue, r)
		size += len(r.Content())
		end = chainEnd{Number: b.Header.Number, Hash: b.Header.Hash(g)}
	}
	m.posted[chain] = queue
}

// waiting returns a chain's posted blocks that the machine has yet to accept.
func (m *Member) waiting(chain int) []record.Rollup {
	queue := m.posted[chain]
	isNext := func(r record.Rollup) bool { return m.machine.Chains[chain].isParentOf(&r.Header) }
	if i := slices.IndexFunc(queue, isNext); i >= 0 {
		return queue[i:]
	}
	return nil
}

// bytesOf returns the total size of the blocks' content.
func bytesOf(blocks []record.Rollup) (size int) {
	for i := range blocks {
		size += len(blocks[i].Content())
	}
	return size
}

// nextPieces returns the pieces of rollup blocks for the next entry, each chain's oldest first. So that a backlog holds
// up no other chain, the chain that has the least in the open block goes next. And each chain keeps to an equal share,
// which leaves room for those that post later, until the entry that ends the block takes whatever is left.
func (m *Member) nextPieces(leastBudget int, endsBlock bool) (pieces []piece) {
	if len(m.posted) == 0 || !m.machine.roomForRollups() {
		return nil
	}
	backlog := 0
	for chain := range m.posted {
		m.posted[chain] = m.waiting(chain)
		backlog += bytesOf(m.posted[chain])
	}
	budget := uint64(max(leastBudget, backlog/4))
	share := uint64(record.MaxHashes / len(m.posted))
	queues, taken := slices.Clone(m.posted), slices.Clone(m.machine.taken)
	for budget > 0 && len(m.machine.Open.Rollups)+len(pieces) < record.MaxRollups {
		chain := m.nextChain(queues, taken)
		if chain < 0 || (taken[chain] >= share && !endsBlock) {
			break
		}
		r := &queues[chain][0]
		size := uint64(len(r.Content()))
		start := min(m.machine.Chains[chain].bytesReceived(&r.Header), size)
		end := min(start+budget, size)
		pieces = append(pieces, piece{r.Header, start, r.Content()[start:end], end == size})
		budget -= end - start
		taken[chain] += spaceOf(r)
		queues[chain] = queues[chain][1:]
	}
	return pieces
}

// nextChain returns the chain that has taken the least of those whose queue is not empty, or -1. Among equals, each
// settlement block prefers another chain.
func (m *Member) nextChain(queues [][]record.Rollup, taken []uint64) int {
	next := -1
	for i := range uint64(len(queues)) {
		chain := int((i + m.height) % uint64(len(queues)))
		if len(queues[chain]) > 0 && (next < 0 || taken[chain] < taken[next]) {
			next = chain
		}
	}
	return next
}

// status returns the writer's settlement status, with what the machine has accepted since. It leaves out the inclusions
// up to each chain's block in want.Final, which the asker has, and all those of a chain that want.Final lacks.
func (m *Member) status(want *protocol.WantSettlementStatus) *protocol.SettlementStatus {
	status := *m.machine.writer.SettlementStatus()
	status.AskedMs = want.SentMs
	status.Accepted = m.machine.next() - 1
	status.Basis = m.machine.Basis
	status.Eras = m.machine.Eras
	status.Members = m.log.List()
	// An override closes only the chains that the machine has, so no other may get promises.
	status.Chains = slices.Clone(status.Chains[:min(len(status.Chains), len(m.machine.Chains))])
	for chain := range status.Chains {
		c := &status.Chains[chain]
		c.Accepted, c.AcceptedHash = m.machine.Chains[chain].Number, m.machine.Chains[chain].Hash
		c.After = math.MaxUint64
		if chain < len(want.Final) {
			c.After, c.Due = want.Final[chain], nil // Only sequencers name final blocks, and they make no payments.
		}
		firstNew := sort.Search(len(c.Inclusions), func(i int) bool { return c.Inclusions[i].Block > c.After })
		c.Inclusions = c.Inclusions[firstNew:]
	}
	return &status
}
