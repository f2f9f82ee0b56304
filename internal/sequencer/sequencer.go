package sequencer

import (
	"log/slog"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/checkpoint"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/raftlog"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/promise"
)

// manyEntries is the number of entries, decided in one Flush, at or above which the leader sends extra Raft
// heartbeats.
const manyEntries = minWindowEntries / 2

// A Host does the I/O of a Sequencer. No method blocks, or calls the sequencer before the method returns.
type Host interface {
	protocol.Sender
	// SendLegs sends legs to a chain. SendLegs drops the legs rather than wait for the chain.
	SendLegs(chain string, legs *protocol.Legs)
	// Check starts to check the senders in frames from the log, and asks for a Flush if Check.End says so.
	Check(frames [][]byte) *Check
	// Proposing is given each entry just before it is proposed, with the checks of its frames. It must not keep data.
	Proposing(at raftlog.EntryID, data []byte, checks []*Check)
	// Sign may have a Signer prepare a decided reply, while its legs travel.
	Sign(*Reply)
	// Reply sends the Signer's answer to the reply's gateway. A frame's reply may come in parts, which must be answered
	// in order.
	Reply(*Reply)
	// Anchor has a promise written to the node's anchor, at once if isAwaited, and returns the last that is durable there.
	// It asks for a Flush when that changes.
	Anchor(last protocol.HighestSequence, isAwaited bool) promise.Sequence
	// Gateways returns the names of the gateways that are connected now.
	Gateways() []string
	// BeginLog replaces the sequencer, which does nothing more, with a new one on an empty log.
	BeginLog(Log)
	// Wake asks for another Flush soon.
	Wake()
	// Decided is called for each entry that the book has decided.
	Decided(at raftlog.EntryID)
}

// A Sequencer is one replica. Its methods must run on one goroutine, the event loop.
//
// A Sequencer only passes messages and time to its parts, and moves between the states of lifecycle.go. A part changes
// only its own fields. Its first fields name the parts that it uses, all of which come before it in this list.
type Sequencer struct {
	*environment

	keeper      *bookkeeper     // the book, and the committed entries that it has yet to decide
	chains      *chainMonitor   // each chain's delay, and the legs that it holds
	streams     *legStreams     // the legs that have been sent
	eras        *eraView        // what settlement holds for the sequencers
	outbox      *outbox         // the replies that wait for their legs to arrive
	settlement  *settlementView // settlement's status
	windows     *windowChooser  // the blocks that new requests may get
	witnesses   *witnesses      // the promises that other nodes know
	announcer   *announcer      // how far leaders have decided
	permitGiver *permitGiver    // how far leaders may decide
	key         *signerKey      // whether this replica may sign
	releaser    *releaser       // which promises may be shown to readers
	offer       *offerMeter     // what this replica could deliver as the leader
	load        *loadMeter      // how fast the log grows
	assistant   *assistant      // the work that this replica has taken from the leader
	sessions    sessions        // the order of each gateway's frames
	pause       loopPause
	heartbeats  heartbeats
	counters    counters

	lifecycle // a leader's proposer, permits, decider and intake
}

// New returns the sequencer with the given name, and with an empty book. The seed must differ at every start, so that
// the answer to a ping from an earlier start is not taken for the answer to a new ping.
func New(network *config.Network, name string, log Log, seed uint64, host Host, logger *slog.Logger) *Sequencer {
	peers := slices.DeleteFunc(network.Names(config.Sequencer), func(peer string) bool { return peer == name })
	env := &environment{network: network, peers: peers, log: log, host: host, logger: logger}

	s := &Sequencer{environment: env}
	s.keeper = &bookkeeper{environment: env, listener: s, book: admission.New(network.Genesis)}
	s.chains = newChainMonitor(env, s.keeper, seed)
	s.streams = &legStreams{environment: env, keeper: s.keeper, chains: s.chains}
	s.eras = &eraView{environment: env, keeper: s.keeper}
	s.settlement = &settlementView{
		environment: env, keeper: s.keeper, eras: s.eras, members: network.CurrentTopology().Names(config.Settlement),
	}
	s.outbox = &outbox{
		environment: env, keeper: s.keeper, eras: s.eras, chains: s.chains, settlement: s.settlement,
		deliveries: map[int]chainDelivery{},
	}
	s.windows = &windowChooser{environment: env, keeper: s.keeper, chains: s.chains, settlement: s.settlement}
	s.witnesses = &witnesses{
		chains:      s.chains,
		environment: env, keeper: s.keeper, eras: s.eras, settlement: s.settlement,
		anchorHeardAt: map[string]time.Time{},
	}
	s.announcer = &announcer{environment: env, keeper: s.keeper, resignations: map[uint64]uint64{}}
	s.permitGiver = &permitGiver{environment: env, keeper: s.keeper}
	s.key = &signerKey{settlement: s.settlement}
	s.releaser = newReleaser(s)
	s.offer = newOfferMeter(env)
	s.load = &loadMeter{environment: env}
	s.assistant = &assistant{environment: env, keeper: s.keeper}
	s.followBookChains()
	return s
}

// Book returns the book as of the last decided entry. The caller must only read the book.
func (s *Sequencer) Book() *admission.Book { return s.keeper.book }

// Flush moves every request as far along its path as the request can go now. The package comment explains the steps.
// Proposing comes after the other steps, because a decided entry makes room in the log for the next one.
func (s *Sequencer) Flush(now time.Time) {
	s.now = now
	if s.isOverridden() {
		return
	}
	s.pause.observe(now)
	decidedBefore := s.keeper.decided.Index

	s.replicate()
	s.outbox.release() // The replies that are ready need not wait for the book.
	s.decide()
	s.advanceAnchor()
	s.deliver(decidedBefore)
	s.outbox.release()

	s.updateServing()
	s.propose()
	s.releaser.flush(s.intake != nil)
	if s.leadership != nil {
		s.announcer.announceIfIdle()
	}
	s.keeper.parsing.start(s.Replica, s.keeper.book)
	s.keeper.book.FinishEntry() // The book's cleanup comes last, because no request waits for it.
}

// replicate lets Raft write and send entries. Raft passes each newly committed entry to Apply, which holds the entry.
func (s *Sequencer) replicate() {
	s.updateLeadership() // Apply must know whether an entry is this leader's own.
	s.assistant.advanceChecks()
	s.assistant.learnCommits()
	s.Replica.Flush(s.now)
	s.updateLeadership()
}

// decide gives the book the held entries that may be decided now.
func (s *Sequencer) decide() {
	s.keeper.followLeaderDecisions()
	s.assistant.decideConfirmed()
	if s.leadership != nil {
		s.leadership.decider.decide()
	}
}

// deliver sends the legs of the new promises to their chains. decidedBefore is the index of the last entry that
// was decided before this Flush.
func (s *Sequencer) deliver(decidedBefore uint64) {
	s.streams.streamNewLegs(s.outbox.hasNewReplies())
	if s.keeper.decided.Index >= decidedBefore+manyEntries {
		// Sending so many legs takes about as long as deciding them, and could cost the leadership; see decider.decide.
		s.Replica.SendHeartbeats()
	}
}

func (s *Sequencer) propose() {
	switch s.State() {
	case Serving:
		s.intake.propose()
	case LeadingWithoutKey:
		s.proposeStatusWithoutKey()
	}
}

// Receive handles a message from another node.
func (s *Sequencer) Receive(now time.Time, from string, message any) {
	s.now = now
	if s.isOverridden() {
		return
	}
	switch m := message.(type) {
	case *protocol.Submit:
		s.Receive(now, from, &UncheckedSubmit{Submit: m})
	case *UncheckedSubmit:
		s.offer.reach.hear(from)
		if s.intake != nil {
			s.intake.handleSubmit(from, m)
		}
	case *protocol.HeartbeatAck:
		s.offer.reach.hearAck(from, m)

	case *protocol.Pong, *protocol.LegsAck, *protocol.PullLegs, *protocol.Accounts:
		s.receiveFromChain(from, message)
	case *protocol.ChainStatusReport:
		s.chains.handleReport(from, m)
		s.offer.handleReport(from, m)
		s.outbox.anchoredAtPeer = max(s.outbox.anchoredAtPeer, m.Anchored)
		s.windows.learnPeaks(m.PricePeaks)

	case *protocol.WantHighestSequence:
		s.witnesses.testify(from)
	case *protocol.HighestSequence:
		s.witnesses.handleAnswer(from, *m)
	case *protocol.PassedOn:
		s.witnesses.keepPassedOn(from, m)
	case *protocol.Testimony:
		s.witnesses.keepTestimony(m)

	case *protocol.Decided:
		if from == s.Replica.Leader() {
			s.keeper.handleDecided(m)
		}
	case *protocol.WantReleases, *protocol.Released:
		s.releaser.receive(from, message)
	case *protocol.Confirmed, *protocol.Deliveries, *protocol.WantCheck, *protocol.Checked:
		s.receiveSharedWork(from, message)
	case *protocol.Resigned:
		s.announcer.handleResignation(m)
	case *protocol.WantPermit:
		if permit := s.permitGiver.give(m); permit != nil {
			s.host.Send(from, permit)
		}
	case *protocol.Permit:
		if s.leadership != nil {
			s.leadership.permits.keep(from, m)
		}

	case *protocol.WantStatements:
		s.settlement.sendStatements(from, m)
	case *protocol.SettlementStatus:
		s.settlement.handleStatus(m)
	case *protocol.RelayedSettlementStatus:
		if slices.Contains(s.peers, from) {
			s.settlement.keepStatus(m.Status, now.Add(-time.Duration(m.AgeMs)*time.Millisecond))
		} else {
			s.settlement.shareStatus(m.Status)
		}

	case *protocol.Disconnected:
		s.chains.handleDisconnect(from)
		s.Replica.Receive(now, from, message)
	default:
		s.Replica.Receive(now, from, message)
	}
	if s.isOverridden() {
		s.leaveLog()
	}
}

// Tick does the periodic work that is due. Call Tick every few milliseconds.
func (s *Sequencer) Tick(now time.Time) {
	s.now = now
	if s.isOverridden() {
		return
	}
	s.peers = s.Replica.Peers()
	s.settlement.askIfDue()
	advice := s.witnesses.consult()
	advice.UnfitToLead, advice.Reach = s.key.isInactive() || s.settlement.isStale(), s.offer.measured
	s.Replica.Advise(advice)
	s.Replica.Tick(now)
	if caughtUp := s.updateCaughtUp(); !caughtUp {
		return
	}
	s.shareWork()
	s.streams.streamBacklogs()
	s.heartbeat()
	if s.intake != nil {
		s.intake.tick()
	}
}

// Apply is part of raftlog.StateMachine. The entry is held until it may be decided.
func (s *Sequencer) Apply(at raftlog.EntryID, data []byte) {
	var proposed proposal
	if leader := s.leadership; leader != nil && leader.term == at.Term {
		proposed = leader.proposer.takeCommitted()
	}
	if s.awaits(at) {
		s.intake.noteCommitted(at.Index)
	}
	if entry := s.keeper.hold(at, data, proposed); entry.DropsFrames && s.awaits(at) {
		s.intake.dropFrames()
		s.heartbeats.sent++ // A gap in the heartbeats makes each gateway send its requests again at once.
		s.sendGatewayHeartbeats()
	}
}

// awaits reports whether this replica proposed an entry, and still has the replies that wait for it.
func (s *Sequencer) awaits(at raftlog.EntryID) bool {
	return s.intake != nil && uint64(s.intake.epoch) == at.Term
}

// frameDecided is part of decisionListener. It moves the frame's reply from the intake to the outbox.
func (s *Sequencer) frameDecided(at raftlog.EntryID, frame loggedFrame, decisions *admission.Decisions) {
	if decisions.Waited != nil {
		s.waitsEnded(at, decisions)
	} else if s.awaits(at) {
		reply := s.intake.takeReply(frame)
		s.sessions.noteWaiting(reply, decisions.Waiting)
		s.outbox.add(reply, decisions)
	}
}

// entryDecided is part of decisionListener.
func (s *Sequencer) entryDecided(at raftlog.EntryID, entry *admission.Entry) {
	if entry.Registry != nil {
		s.followBookChains()
	}
	s.load.noteDecided(entry)
	s.counters.countLeaderChange(promise.Epoch(at.Term), !s.caughtUpAt.IsZero())
	if s.awaits(at) {
		s.intake.noteDecided(entry)
	}
	s.host.Decided(at)
}

// Checkpoint is part of raftlog.StateMachine.
func (s *Sequencer) Checkpoint() (raftlog.EntryID, checkpoint.Saver) { return s.keeper.checkpoint() }

// Restore is part of raftlog.StateMachine.
func (s *Sequencer) Restore(in *checkpoint.Reader) (install func(), err error) {
	installBook, err := s.keeper.restore(in)
	return func() {
		installBook()
		s.followBookChains()
		s.stopServing()
	}, err
}
