// Package sequencer is the promiser: one of the replicas that keep the same book of promises on a replicated log.
//
// The way of a request is short. The leader puts gateways' frames into an entry, with what it knows of the chains
// and of settlement. Once a majority has fsynced the entry, every replica's book decides it, and the leader signs.
// There is nothing to sign before that, since no promise exists outside the book.
//
// Everything else is done by every replica, so that it does not depend on the leader: streaming legs to the chains,
// watching their delay, and giving statements to settlement.
//
// A Sequencer is pure. Run connects it to a node.
package sequencer

import (
	"bufio"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/protocol"
	"github.com/keelhaul/keelhaul/internal/replog"
)

const (
	beatEvery      = 25 * time.Millisecond  // pings to the chains, reports to the leader, its standing to the gateways
	slowBeatEvery  = 100 * time.Millisecond // asking for views, and what followers say to all but the leader
	statementBytes = 1 << 20
)

// A Host is the world around a Sequencer. No method blocks, or calls the sequencer before it returns.
type Host interface {
	protocol.Sender
	// Reply signs the reply with a Signer, and sends it to its gateway.
	Reply(*Reply)
	// FetchAccounts fetches protocol.ChainAccounts, and calls Adopt.
	FetchAccounts(chain int, block uint64)
}

// A Sequencer is one replica. Its methods must run on one goroutine.
type Sequencer struct {
	// Log must be set, to a replica with this Sequencer as its machine, before any other call.
	Log *replog.Replica

	network *config.Network
	host    Host
	logger  *slog.Logger
	book    *admission.Book
	now     time.Time
	signer  *common.Address // see SignAs

	gateways, peers, members []string

	sessions  sessions
	standings uint64 // sent so far

	chains   []chainLink
	progress []progress
	view     *protocol.View // the newest
	viewAt   time.Time      // when its height was first seen
	witness  uint64         // the highest promise that settlement or a chain has heard of
	readyAt  time.Time      // when this replica caught up
	reign    *reign         // nil unless this replica serves requests

	appliedEpoch, leaderChanges uint64

	lastFlush, lastBeat, lastSlowBeat, lastWarned, lastStepped time.Time
}

// New returns the sequencer name, with an empty book. The seed differs at every start.
func New(network *config.Network, name string, seed uint64, host Host, logger *slog.Logger) *Sequencer {
	s := &Sequencer{
		network: network, host: host, logger: logger, book: admission.New(network.Genesis),
		gateways: network.Names(config.Gateway), members: network.Names(config.Settlement),
		peers: slices.DeleteFunc(network.Names(config.Sequencer), func(peer string) bool { return peer == name }),
	}
	for _, c := range network.Genesis.Chains {
		s.chains = append(s.chains, chainLink{name: c.Name, nextPing: seed >> 1, reports: make([]report, len(s.peers))})
	}
	return s
}

// Book returns the book as of the last applied entry, for reading.
func (s *Sequencer) Book() *admission.Book { return s.book }

// Serving reports whether this replica leads and takes requests.
func (s *Sequencer) Serving() bool { return s.reign != nil && s.Log.Leading() }

// Receive takes a message from another node.
func (s *Sequencer) Receive(now time.Time, from string, message any) {
	s.now = now
	switch m := message.(type) {
	case *protocol.Submit:
		s.take(from, m)
	case *protocol.Pong:
		s.chains[s.network.Genesis.ChainByName(from)].pong(now, m)
		s.witness = max(s.witness, m.Sequence)
	case *protocol.Pull:
		c := &s.chains[s.network.Genesis.ChainByName(from)]
		c.streaming, c.streamed = !m.Stop, m.From
	case *protocol.Report:
		s.takeReport(from, m)
	case *protocol.WantStatements:
		if statements := s.book.Statements(m.From, statementBytes); statements != nil && !s.overriding() {
			s.host.Send(from, statements)
		}
	case *protocol.View:
		s.takeView(m)
	case *protocol.Relay:
		s.see(m.View)
	case *protocol.Hangup:
		if chain := s.network.Genesis.ChainByName(from); chain >= 0 {
			s.chains[chain].closedAt = now
		}
		s.Log.Receive(now, from, message)
	default:
		s.Log.Receive(now, from, message)
	}
}

// Tick does what is due. Call it every few milliseconds: legs are streamed once a tick.
func (s *Sequencer) Tick(now time.Time) {
	s.now = now
	s.Log.Tick(now)
	if !s.Log.CaughtUp() {
		return
	}
	if s.readyAt.IsZero() {
		s.readyAt = now
	}
	if !s.overriding() { // Those legs may contradict receipts that were lost with the other disks.
		s.stream()
	}
	if now.Sub(s.lastBeat) >= beatEvery {
		s.lastBeat = now
		s.beat()
	}
	if s.reign != nil {
		s.reign.mayIdle = true
		s.fetchAccounts()
	}
}

func (s *Sequencer) beat() {
	slow := s.now.Sub(s.lastSlowBeat) >= slowBeatEvery
	s.report(slow)
	s.ping()
	if slow || s.reign != nil {
		s.stand()
	}
	s.stepAside()
	if slow {
		s.lastSlowBeat = s.now
		s.askForView()
	}
}

// Flush applies what has been committed, and then proposes what has been waiting.
func (s *Sequencer) Flush(now time.Time) {
	if s.reign != nil && now.Sub(s.lastFlush) > s.network.Tuning.Election {
		s.reign.doubt = stalled
	}
	s.now, s.lastFlush = now, now
	s.Log.Flush(now)
	s.checkReign()
	for s.reign != nil && s.propose() {
	}
}

// Apply is part of replog.Machine.
func (s *Sequencer) Apply(term uint64, data []byte) {
	entry, err := admission.DecodeEntry(data)
	if err != nil {
		panic(err) // No later entry may be applied, let alone signed.
	}
	s.noteEpoch(term)
	s.book.Apply(term, entry, func(decisions []admission.Decision) {
		if r := s.reign; r != nil && r.epoch == term {
			reply := r.proposed[0]
			r.proposed[0], r.proposed = nil, r.proposed[1:]
			r.proposedBytes -= len(reply.Submit.Requests)
			reply.Decisions, reply.Committed = decisions, s.now
			s.host.Reply(reply)
		}
	})
	if r := s.reign; r != nil && r.epoch == term {
		r.confirm(len(entry.Pauses))
	}
}

// noteEpoch counts the leaders that commit an entry, except those that this replica meets while it catches up.
func (s *Sequencer) noteEpoch(epoch uint64) {
	if epoch != s.appliedEpoch && s.appliedEpoch != 0 && !s.readyAt.IsZero() {
		s.leaderChanges++
	}
	s.appliedEpoch = epoch
}

// Checkpoint is part of replog.Machine.
func (s *Sequencer) Checkpoint() func(io.Writer) error { return s.book.Checkpoint() }

// Restore is part of replog.Machine.
func (s *Sequencer) Restore(in *bufio.Reader) (install func(), err error) {
	book, err := admission.Restore(s.network.Genesis, in)
	return func() { s.book = book }, err
}
