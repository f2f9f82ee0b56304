// Package sequencer is the promiser: one of the replicas that keep the same book of promises on a replicated log.
//
// The way of a request is short, and Flush shows it. The leader puts gateways' frames into an entry, with what it knows
// of the chains and of settlement. Once a majority has fsynced the entry, and the leader has found that it is not late,
// every replica's book decides it. The leader then sends the legs to their chains, and only then signs. There is nothing
// to sign before that, since no promise exists outside the book.
//
// Every replica watches the chains' delay, gives statements to settlement, and streams legs to a chain that asks. So none
// of that depends on the leader.
//
// A Sequencer is pure. Run connects it to a node.
package sequencer

import (
	"log/slog"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	beatEvery      = 25 * time.Millisecond  // pings to the chains, reports to the leader, its standing to the gateways
	slowBeatEvery  = 100 * time.Millisecond // asking for views, and what followers say to all but the leader
	statementBytes = 1 << 20
	manyEntries    = entriesInFlight / 2 // for one Flush to decide
)

// A Host is the world around a Sequencer. No method blocks, or calls the sequencer before it returns.
type Host interface {
	protocol.Sender
	// SendLegs sends legs to a chain. It drops them rather than wait for the chain.
	SendLegs(chain string, legs *protocol.Legs)
	// Reply signs the reply with a Signer, and sends it to its gateway. The legs of all earlier calls of SendLegs
	// leave this process first.
	Reply(*Reply)
	// Gateways returns the names of the gateways that are connected now.
	Gateways() []string
	// FetchAccounts fetches protocol.ChainAccounts, and calls Adopt.
	FetchAccounts(chain int, block promise.BlockNumber)
	// Decided is told of each entry that the book has applied, for a simulation to check.
	Decided(at raftlog.EntryID)
}

// A Sequencer is one replica. Its methods must run on one goroutine.
type Sequencer struct {
	// Replica must be set, to a replica with this Sequencer as its machine, before any other call.
	Replica *raftlog.Replica

	network *config.Network
	host    Host
	logger  *slog.Logger
	book    *admission.Book
	now     time.Time
	signer  *common.Address // see SignAs

	peers, members []string

	sessions  sessions
	standings uint64 // sent so far

	chains   []chainLink
	progress []progress
	view     *protocol.SettlementStatus // the newest
	viewAt   time.Time                  // when its height was first seen
	witness  promise.Sequence           // the highest promise that settlement or a chain has heard of
	readyAt  time.Time                  // when this replica caught up

	held                             []*heldEntry      // see decide.go
	decided, checkpointed, announced raftlog.EntryID   // the last entry that the book, its checkpoint, and a protocol.Decided have had
	claim                            raftlog.EntryID   // from the newest protocol.Decided
	resignations                     map[uint64]uint64 // by term, from protocol.Resigned
	resigned                         *resignation      // this replica's own

	leadership *leadership  // nil unless this replica leads
	serving    *leaderState // nil unless it also serves requests
	replies    []*Reply     // decided, and waiting for their legs to be sent
	encoded    []byte       // the last proposal, whose memory the next one reuses
	retiring   bool
	resumeAt   time.Time // before which a leader that has stood still takes no requests

	appliedEpoch              promise.Epoch
	leaderChanges, placedAnew uint64

	lastFlush, lastBeat, lastSlowBeat, lastWarned, lastStepped time.Time
}

// New returns the sequencer name, with an empty book. The seed differs at every start.
func New(network *config.Network, name string, seed uint64, host Host, logger *slog.Logger) *Sequencer {
	s := &Sequencer{
		network: network, host: host, logger: logger, book: admission.New(network.Genesis), resignations: map[uint64]uint64{},
		members: network.Names(config.Settlement),
		peers:   slices.DeleteFunc(network.Names(config.Sequencer), func(peer string) bool { return peer == name }),
	}
	for _, c := range network.Genesis.Chains {
		s.chains = append(s.chains, chainLink{name: c.Name, nextPing: seed >> 1, reports: make([]report, len(s.peers))})
	}
	return s
}

// Book returns the book as of the last decided entry, for reading.
func (s *Sequencer) Book() *admission.Book { return s.book }

// Serving reports whether this replica leads and takes requests.
func (s *Sequencer) Serving() bool { return s.serving != nil && s.Replica.Leading() }

// Receive takes a message from another node.
func (s *Sequencer) Receive(now time.Time, from string, message any) {
	s.now = now
	switch m := message.(type) {
	case *protocol.Submit:
		s.take(from, m)
	case *protocol.Pong:
		s.chains[s.network.Genesis.ChainByName(from)].pong(now, m)
		s.witness = max(s.witness, m.Sequence)
	case *protocol.PullLegs:
		s.takePull(s.network.Genesis.ChainByName(from), m)
	case *protocol.Decided:
		s.claim = raftlog.EntryID{Index: m.Index, Term: m.Term}
	case *protocol.Resigned:
		s.takeResignation(m)
	case *protocol.ChainStatusReport:
		s.takeReport(from, m)
	case *protocol.WantStatements:
		if statements := s.book.Statements(m.From, statementBytes); statements != nil && !s.overriding() {
			s.host.Send(from, statements)
		}
	case *protocol.SettlementStatus:
		s.takeView(m)
	case *protocol.RelayedSettlementStatus:
		s.see(m.Status)
	case *protocol.Disconnected:
		if chain := s.network.Genesis.ChainByName(from); chain >= 0 {
			s.chains[chain].closedAt, s.chains[chain].clock = now, clockReading{} // Its clock may be set while it is down.
		}
		s.Replica.Receive(now, from, message)
	default:
		s.Replica.Receive(now, from, message)
	}
}

// Tick does what is due. Call it every few milliseconds.
func (s *Sequencer) Tick(now time.Time) {
	s.now = now
	s.Replica.Tick(now)
	if !s.Replica.CaughtUp() {
		return
	}
	if s.readyAt.IsZero() {
		s.readyAt = now
	}
	s.streamBacklogs()
	if now.Sub(s.lastBeat) >= beatEvery {
		s.lastBeat = now
		s.beat()
	}
	if s.serving != nil {
		s.serving.mayIdle = true
		s.fetchAccounts()
	}
}

func (s *Sequencer) beat() {
	slow := s.now.Sub(s.lastSlowBeat) >= slowBeatEvery
	s.announceDecisions()
	s.report(slow)
	s.ping()
	if slow || s.serving != nil {
		s.stand()
	}
	s.stepAside()
	if slow {
		s.lastSlowBeat = s.now
		s.askForView()
		s.sessions.forget(s.now, s.host.Gateways())
	}
}

// Flush takes requests along their way: it replicates, decides, delivers and signs. Then it proposes what has been waiting.
func (s *Sequencer) Flush(now time.Time) {
	if elapsed(s.lastFlush, now) > s.network.Tuning.SilenceLimit {
		// What this replica knows of the chains is as old as its pause. By the next beat they have answered again.
		s.resumeAt = now.Add(beatEvery)
	}
	s.now, s.lastFlush = now, now

	decidedBefore := s.decided.Index
	s.checkLeadership() // before a new leader's entries are applied
	s.Replica.Flush(now)
	s.checkLeadership()
	s.decideHeld()
	s.streamNewLegs()
	if s.decided.Index >= decidedBefore+manyEntries {
		s.Replica.SendHeartbeats() // To send so many legs takes about as long as to decide them; see decideThrough.
	}
	for _, reply := range s.replies {
		s.host.Reply(reply)
	}
	clear(s.replies)
	s.replies = s.replies[:0]

	s.checkReign()
	for s.serving != nil && s.propose() {
	}
	if s.leadership != nil && s.undecided() == 0 && s.announced != s.decided {
		s.announceDecisions() // No entry is on its way that would say it.
	}
	s.book.FinishEntry() // last, since no request waits for it
}

// noteEpoch counts the leaders that commit an entry, except those that this replica meets while it catches up.
func (s *Sequencer) noteEpoch(epoch promise.Epoch) {
	if epoch != s.appliedEpoch && s.appliedEpoch != 0 && !s.readyAt.IsZero() {
		s.leaderChanges++
	}
	s.appliedEpoch = epoch
}

// Checkpoint is part of raftlog.Machine. It leaves out the held entries, which a restart finds in the log.
func (s *Sequencer) Checkpoint() (raftlog.EntryID, checkpoint.Saver) {
	if s.decided == s.checkpointed {
		return s.decided, nil
	}
	s.checkpointed = s.decided
	return s.decided, s.book.Checkpoint()
}

// Restore is part of raftlog.Machine.
func (s *Sequencer) Restore(in *checkpoint.Reader) (install func(), err error) {
	proposals := *in
	proposals.Entry = func(index uint64) ([]byte, error) {
		stored, err := in.Entry(index)
		if err != nil {
			return nil, err
		}
		return raftlog.ProposalOf(stored), nil
	}
	book, err := admission.Restore(s.network.Genesis, &proposals)
	return func() {
		s.book, s.held, s.serving = book, nil, nil
		s.decided, s.checkpointed = in.At, in.At
	}, err
}
