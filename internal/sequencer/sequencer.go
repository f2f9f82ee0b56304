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
	// heartbeatInterval is how often a replica pings the chains and reports their status to the leader, and how often
	// the leader sends heartbeats to the gateways.
	heartbeatInterval = 25 * time.Millisecond
	// slowHeartbeatInterval is how often a replica asks for the settlement status, and how often a follower sends its
	// reports and heartbeats to nodes other than the leader.
	slowHeartbeatInterval = 100 * time.Millisecond
	// shortestPause is the time between two flushes beyond which the event loop counts as having paused. It is far
	// longer than the time between two ticks.
	shortestPause = 80 * time.Millisecond
	// statementBytes is about the most that one message of statements to settlement holds.
	statementBytes = 1 << 20
	// manyEntries is the number of entries, decided in one Flush, at or above which the leader sends extra Raft
	// heartbeats.
	manyEntries = maxEntriesInFlight / 2
)

// A Host does the I/O of a Sequencer. No method blocks, or calls the sequencer before the method returns.
type Host interface {
	protocol.Sender
	// SendLegs sends legs to a chain. SendLegs drops the legs rather than wait for the chain.
	SendLegs(chain string, legs *protocol.Legs)
	// Reply signs the reply with a Signer, and sends the answer to the reply's gateway. The legs of all earlier calls
	// of SendLegs leave this process first. A frame's reply may come in parts, which must be answered in order.
	Reply(*Reply)
	// Gateways returns the names of the gateways that are connected now.
	Gateways() []string
	// FetchAccounts fetches protocol.ChainAccounts, and later calls Sequencer.ImportAccounts with the result.
	FetchAccounts(chain int, block promise.BlockNumber)
	// Wake asks for another Flush soon.
	Wake()
	// Decided is called for each entry that the book has decided, so that a simulation can check the book.
	Decided(at raftlog.EntryID)
}

// A Sequencer is one replica. Its methods must run on one goroutine, the event loop.
type Sequencer struct {
	// Replica is the Raft replica whose state machine is this Sequencer. Replica must be set before any other call.
	Replica *raftlog.Replica

	network *config.Network
	host    Host
	logger  *slog.Logger
	book    *admission.Book
	now     time.Time       // the time given to the current call of Receive, Tick or Flush
	signer  *common.Address // the address of the host's signing key, or nil before SignAs

	peers             []string // the names of the other sequencers
	settlementMembers []string

	sessions       sessions
	heartbeatsSent uint64 // numbers the heartbeats to the gateways
	reach          gatewayReach
	starvation     starvation

	chains   []chainLink
	progress []progress // where the book stood at each recent heartbeat, oldest first

	settlement   *protocol.SettlementStatus // the newest settlement status, or nil before the first
	heightSeenAt time.Time                  // when the height of that status was first seen
	// settlementAt is heightSeenAt, or the time of the latest question that was answered if that is earlier. An answer
	// that was long on its way says nothing of the blocks since the question.
	settlementAt time.Time
	// directStatusAt is when this replica asked for the last status that it kept from settlement's leader itself.
	directStatusAt time.Time
	// awaited is a promise that the book held at some settlement height. It shows how long statements wait.
	awaited    awaitedStatement
	rollback   rollbackCheck
	witnesses  witnesses
	caughtUpAt time.Time // when this replica first caught up with the log, or zero until then
	// retiredSigners are the keys whose retirement this replica has seen.
	retiredSigners []common.Address
	// hasSeenOldStatus is whether a rollback check has begun since the last status was kept.
	hasSeenOldStatus bool

	// These fields track how far the log is decided. The comment at the top of decide.go explains how that knowledge
	// travels between the replicas.
	held          []*heldEntry     // the entries that are committed and not yet decided, in log order
	decided       raftlog.EntryID  // the last entry that the book has decided
	checkpointed  raftlog.EntryID  // the last entry in the newest checkpoint
	announced     raftlog.EntryID  // the value of decided at the last announceDecisions
	leaderDecided protocol.Decided // the newest that the leader has sent
	// toCompare is the lowest of those that the book has yet to reach, or nil. A book that lags never reaches the newest.
	toCompare *protocol.Decided
	// isCompared is set once the book is known to be of the leader's history. The replica is not trusted before.
	isCompared bool
	// basis is the entry whose block windows the book's last promise got, or else that of the restored checkpoint.
	basis protocol.Basis
	// refusalBasis is the last entry that placed decided requests anew, had the first requests of its term, or paused or
	// resumed a chain. A log that ends before it would promise requests that were refused, or undo the operator's order.
	refusalBasis protocol.Basis
	// diverged is set once the book differs from the leader's. Until the node has stopped, that book is neither saved
	// nor streamed to the chains.
	diverged bool
	// partlyDecided is set while the book has decided only some of the entries that were placed anew together.
	partlyDecided bool
	permitted     uint64 // the highest index for which this replica has given a permit since its start
	// resignations maps a term to the last index that the term's leader decided, as sent in a protocol.Resigned.
	resignations map[uint64]uint64
	resigned     *resignation // this replica's own last resignation, or nil

	leadership  *leadership   // nil unless this replica is the Raft leader
	serving     *servingState // nil unless this replica is the leader and also takes requests
	replies     []*Reply      // the replies that are decided, and wait for the chains to have their legs
	partlySent  []*Reply      // the replies whose receipts have left, except for those that name a slow chain
	entryBuffer []byte        // the last proposal, whose memory the next proposal reuses
	stopping    bool          // set for good by PrepareToStop
	resumeAt    time.Time     // the time before which a leader proposes nothing after a pause of its event loop
	// followerBehindAt is when this replica, as the leader, last saw that a successor would have to wait for a
	// follower.
	followerBehindAt time.Time

	appliedEpoch   promise.Epoch // the epoch of the last decided entry
	leaderChanges  uint64        // a metric; see countLeaderChange
	placeAnewCount uint64        // a metric: how often this replica has placed entries anew

	lastFlush         time.Time
	lastHeartbeat     time.Time
	lastSlowHeartbeat time.Time
	lastWarning       time.Time // when the replica last logged why it does not serve
	lastHandOver      time.Time // when the replica last handed over because it could not serve
	handOvers         int       // how many peers those hand-overs have tried
}

// New returns the sequencer with the given name, and with an empty book. The seed must differ at every start, so that
// the answer to a ping from an earlier start is not taken for the answer to a new ping.
func New(network *config.Network, name string, seed uint64, host Host, logger *slog.Logger) *Sequencer {
	isSelf := func(peer string) bool { return peer == name }
	s := &Sequencer{
		network:           network,
		host:              host,
		logger:            logger,
		book:              admission.New(network.Genesis),
		resignations:      map[uint64]uint64{},
		settlementMembers: network.Names(config.Settlement),
		peers:             slices.DeleteFunc(network.Names(config.Sequencer), isSelf),
	}
	s.witnesses.answeredAt = make([]time.Time, len(network.Genesis.Chains)+1)
	s.witnesses.ofGateways = map[string]protocol.Basis{}
	s.witnesses.ofVoters = map[string]protocol.BookTime{}
	s.witnesses.votersBooks = map[string]protocol.Decided{}
	s.reach = gatewayReach{links: map[string]*gatewayLink{}}
	s.reach.ofPeers = make([]reachReport, len(s.peers))
	s.starvation.ofPeers = map[string]uint64{}
	firstPing := seed >> 1 // The top bit is clear, so ping IDs never overflow.
	for _, c := range network.Genesis.Chains {
		s.chains = append(s.chains, chainLink{name: c.Name, nextPing: firstPing, reports: make([]report, len(s.peers))})
	}
	return s
}

// Book returns the book as of the last decided entry. The caller must only read the book.
func (s *Sequencer) Book() *admission.Book { return s.book }

// Serving reports whether this replica leads and takes requests.
func (s *Sequencer) Serving() bool { return s.serving != nil && s.Replica.Leading() }

// Flush moves every request as far along its path as the request can go now. The package comment explains the steps.
// Proposing comes after the other steps, because a decided entry makes room in the log for the next one.
func (s *Sequencer) Flush(now time.Time) {
	s.beginFlush(now)
	decidedBefore := s.decided.Index

	s.replicate()
	s.decide()
	s.deliver(decidedBefore)
	s.sign()

	s.updateServing()
	s.propose()
	s.proposeStatusWithoutKey()
	s.announceIfIdle()
	s.book.FinishEntry() // The book's cleanup comes last, because no request waits for it.
}

// beginFlush sets the time, and notices a follower that is behind or an event loop that has paused. After a pause, this
// replica's knowledge of the chains is as old as the pause, so proposals wait one heartbeat interval for new answers.
// A pause within that wait does not begin another, or a process that runs only in short turns would never propose.
func (s *Sequencer) beginFlush(now time.Time) {
	wasWaiting := s.lastFlush.Before(s.resumeAt)
	if elapsed(s.lastFlush, now) > shortestPause && !wasWaiting {
		s.resumeAt = now.Add(heartbeatInterval)
	}
	s.now = now
	s.lastFlush = now
	if s.leadership != nil && s.Replica.SuccessorWouldWait() {
		s.followerBehindAt = now
	}
}

// replicate lets Raft write and send entries. Raft passes each newly committed entry to Apply, which holds the entry.
func (s *Sequencer) replicate() {
	// An empty disk has no history of its own, and the election of a suspect leader has compared its log.
	s.isCompared = s.isCompared || s.Replica.Last().Index == 0 || s.Replica.LeadsIn(s.Replica.Term())
	s.Replica.SetStateInDoubt(!s.isCompared)
	s.updateLeadership() // Apply must know whether an entry is this leader's own.
	s.Replica.Flush(s.now)
	s.updateLeadership()
}

// deliver sends the legs of the new promises to their chains. decidedBefore is the index of the last entry that
// was decided before this Flush.
func (s *Sequencer) deliver(decidedBefore uint64) {
	s.streamNewLegs()
	if s.decided.Index >= decidedBefore+manyEntries {
		// Sending so many legs takes about as long as deciding them, and could cost the leadership; see decideThrough.
		s.Replica.SendHeartbeats()
	}
}

// Receive handles a message from another node.
func (s *Sequencer) Receive(now time.Time, from string, message any) {
	s.now = now
	switch m := message.(type) {
	case *protocol.Submit:
		s.reach.hear(from)
		s.handleSubmit(from, m)
	case *protocol.HeartbeatAck:
		s.reach.hearAck(from, m)
		s.witnesses.hearGateway(from, m.Basis)
	case *protocol.Pong:
		s.chains[s.network.Genesis.ChainByName(from)].handlePong(now, m)
	case *protocol.HighestSequence:
		s.handleWitnessAnswer(s.network.Genesis.ChainByName(from), *m)
	case *protocol.Testimony:
		s.keepTestimony(m)
	case *protocol.WantBookTime:
		s.describeBook(from)
	case *protocol.BookTime:
		s.witnesses.ofVoters[from] = *m
	case *protocol.PullLegs:
		s.handlePull(s.network.Genesis.ChainByName(from), m)
	case *protocol.Decided:
		s.handleDecided(from, m)
	case *protocol.Resigned:
		s.handleResignation(m)
	case *protocol.WantPermit:
		if permit := s.givePermit(m); permit != nil {
			s.host.Send(from, permit)
		}
	case *protocol.Permit:
		s.keepPermit(from, m)
	case *protocol.LegsAck:
		s.chains[s.network.Genesis.ChainByName(from)].handleAck(m)
	case *protocol.ChainStatusReport:
		s.handleReport(from, m)
		s.reach.keepReport(slices.Index(s.peers, from), m)
		s.starvation.ofPeers[from] = m.StolenPercent
	case *protocol.WantStatements:
		s.sendStatements(from, m)
	case *protocol.SettlementStatus:
		s.handleSettlementStatus(m)
	case *protocol.RelayedSettlementStatus:
		if slices.Contains(s.peers, from) {
			s.keepSettlementStatus(m.Status, now.Add(-time.Duration(m.AgeMs)*time.Millisecond))
		} else {
			s.shareSettlementStatus(m.Status)
		}
	case *protocol.Disconnected:
		if chain := s.network.Genesis.ChainByName(from); chain >= 0 {
			s.chains[chain].handleDisconnect(now)
		}
		s.Replica.Receive(now, from, message)
	default:
		s.Replica.Receive(now, from, message)
	}
}

// Tick does the periodic work that is due. Call Tick every few milliseconds.
func (s *Sequencer) Tick(now time.Time) {
	s.now = now
	s.consultWitnesses()
	s.Replica.SetUnfitToLead(s.signerInactive() || s.settlementIsStale())
	s.Replica.Tick(now)
	if !s.Replica.CaughtUp() {
		return
	}
	if s.caughtUpAt.IsZero() {
		s.caughtUpAt = now
	}
	s.streamBacklogs()
	if now.Sub(s.lastHeartbeat) >= heartbeatInterval {
		s.lastHeartbeat = now
		s.heartbeat()
	}
	if s.serving != nil {
		s.serving.mayProposeCleanup = true
		s.fetchAccounts()
	}
}

// heartbeat does the work of one heartbeatInterval, and that of a slowHeartbeatInterval if one has passed.
func (s *Sequencer) heartbeat() {
	slow := s.now.Sub(s.lastSlowHeartbeat) >= slowHeartbeatInterval
	s.announceDecisions()
	s.askAgainForPermits()
	s.reportChainStatus(slow)
	s.pingChains()
	if slow || s.serving != nil {
		s.sendGatewayHeartbeats()
	}
	s.handOverIfSignerInactive()
	s.handOverIfCutFromGateways()
	if slow {
		s.lastSlowHeartbeat = s.now
		s.askForSettlementStatus()
		s.sessions.forget(s.now, s.host.Gateways())
	}
}

// countLeaderChange is given the epoch of each decided entry, and counts the leaders that commit an entry. Leaders
// whose entries this replica meets while catching up do not count.
func (s *Sequencer) countLeaderChange(epoch promise.Epoch) {
	if epoch != s.appliedEpoch && s.appliedEpoch != 0 && !s.caughtUpAt.IsZero() {
		s.leaderChanges++
	}
	s.appliedEpoch = epoch
}

// Checkpoint is part of raftlog.StateMachine. A checkpoint leaves out the held entries, which a restart finds in the
// log. Entries that were placed anew together are never split, because Apply has moved their ElapsedMs to the first.
func (s *Sequencer) Checkpoint() (raftlog.EntryID, checkpoint.Saver) {
	if s.decided == s.checkpointed || s.partlyDecided || s.diverged {
		return s.checkpointed, nil
	}
	s.checkpointed = s.decided
	return s.decided, s.book.Checkpoint()
}

// Restore is part of raftlog.StateMachine. Restore reads a book from a checkpoint, and install puts that book in use.
func (s *Sequencer) Restore(in *checkpoint.Reader) (install func(), err error) {
	// The book refers to transactions inside log entries, and must read each entry as the entry was proposed.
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
		s.book = book
		s.held = nil
		s.partlyDecided = false
		s.serving = nil
		s.decided = in.At
		s.basis = protocol.Basis(in.At)
		s.checkpointed = in.At
	}, err
}
