package sequencer

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/promise"
)

// A State is what a sequencer is doing. This file has every move from one state to another:
//
//	CatchingUp -> Following -> TakingOver -> Serving <-> Draining
//	                  ^            ^                        |
//	                  +------------+------------------------+
//
// A leader that is deposed before it serves is Following again. One whose key is not active is LeadingWithoutKey in
// place of TakingOver. PrepareToStop leads from any state to Stopping, through Draining if the replica serves. Any state
// can end in Diverged or Overridden.
type State string

const (
	// CatchingUp is the state after a start. The replica takes the log, but is not trusted, and sends no legs.
	CatchingUp State = "catching up"
	// Following means that the replica decides what the leader has decided, and sends legs to a chain that asks.
	Following State = "following"
	// TakingOver means that the replica leads, and takes no requests yet. It is deciding the entries that it inherited,
	// or waits for the status of settlement and the chains.
	TakingOver State = "taking over"
	// LeadingWithoutKey means that the replica leads, and its key is not an active signer. It tries to hand over, and
	// meanwhile proposes only settlement's status.
	LeadingWithoutKey State = "leading without a key"
	// Serving means that the replica leads, and proposes the gateways' requests.
	Serving State = "serving"
	// Draining means that the replica has served, and now only answers what it has proposed. It is handing over, has
	// lost its majority or its key, or is about to stop.
	Draining State = "draining"
	// Stopping means that the node shuts down once no successor needs anything from it.
	Stopping State = "stopping"
	// Diverged means that the book is of another history than the leader's, and that the node is stopping with an error.
	Diverged State = "diverged"
	// Overridden means that an override has ended the log, and that the host is starting a replica on the next one.
	Overridden State = "overridden"
)

// silentChainWait is how long after catching up a replica waits for the first status of every chain, so that it refuses
// no request for a healthy chain. After that time the replica may serve without the chains that have not answered.
const silentChainWait = time.Second

// A lifecycle holds what only some states have. Only this file changes it.
type lifecycle struct {
	caughtUpAt time.Time   // when this replica first caught up with the log, or zero until then
	leadership *leadership // nil unless this replica is the Raft leader
	intake     *intake     // nil except in Serving and Draining
	stopping   bool        // set for good by PrepareToStop
}

// A leadership is the parts that propose and decide entries in one term in which this replica is the Raft leader.
type leadership struct {
	term     uint64
	sharer   *workSharer
	proposer *proposer
	permits  *permits
	decider  *decider

	hasServed bool
}

// State returns the replica's state. It is derived and not stored, because Raft and settlement can change it with any
// message.
func (s *Sequencer) State() State {
	switch {
	case s.keeper.hasDiverged():
		return Diverged
	case s.isOverridden():
		return Overridden
	case s.Serving() && !s.key.isInactive() && !s.stopping:
		return Serving
	case s.intake != nil:
		return Draining
	case s.stopping:
		return Stopping
	case s.leadership != nil && s.key.isInactive():
		return LeadingWithoutKey
	case s.leadership != nil:
		return TakingOver
	case s.Replica.CaughtUp():
		return Following
	default:
		return CatchingUp
	}
}

// Serving reports whether the gateways should send their requests to this replica. That holds in the state Serving, and
// in Draining for as long as the replica leads and is not handing over.
func (s *Sequencer) Serving() bool { return s.intake != nil && s.Replica.Leading() }

// updateCaughtUp reports whether the replica has caught up with the log, and notes when it first did.
func (s *Sequencer) updateCaughtUp() bool {
	caughtUp := s.Replica.CaughtUp()
	if caughtUp && s.caughtUpAt.IsZero() {
		s.caughtUpAt = s.now
	}
	return caughtUp
}

// updateLeadership notices that this replica has ceased or begun to lead.
func (s *Sequencer) updateLeadership() {
	if s.leadership != nil && !s.Replica.LeadsIn(s.leadership.term) {
		s.stopLeading()
	}
	if s.leadership == nil && s.Replica.Leading() {
		s.startLeading()
	}
}

func (s *Sequencer) startLeading() {
	env, term := s.environment, s.Replica.Term()
	leader := &leadership{term: term}
	leader.sharer = &workSharer{
		environment: env, load: s.load,
		deliverers: deliverers{environment: env, streams: s.streams, term: term, nodes: map[string]*deliveryWatch{}},
		checks:     sharedChecks{environment: env, term: term, restUntil: map[string]time.Time{}},
	}
	leader.proposer = &proposer{
		environment: env, keeper: s.keeper, settlement: s.settlement, windows: s.windows, pause: &s.pause,
		sharer: leader.sharer, accountedUntil: s.now,
	}
	leader.permits = &permits{
		environment: env, permitGiver: s.permitGiver,
		term: term, given: map[string]uint64{}, earlier: map[string]uint64{},
	}
	leader.decider = &decider{
		environment: env, keeper: s.keeper, chains: s.chains, settlement: s.settlement, windows: s.windows,
		announcer: s.announcer, counters: &s.counters,
		proposer: leader.proposer, permits: leader.permits,
		term: term,
	}
	s.leadership = leader
	leader.proposer.allowForLinks()
	leader.permits.send() // The answers say how far earlier leaders can have decided.
	s.streams.startLeading()
}

func (s *Sequencer) stopLeading() {
	leader := s.leadership
	leader.decider.finish()
	s.streams.streamNewLegs(s.outbox.hasNewReplies())
	s.streams.stopLeading()
	s.leadership = nil
	s.announcer.resign(leader.term, leader.proposer.lastProposed)
}

// updateServing starts or ends this replica's service, and sends the gateways a heartbeat if either happens.
//
// A leader starts to serve only when no frame of its epoch is undecided, so every such frame has a waiting
// reply. Service may end and resume within one epoch, but the sessions end with it. The gateways then start new
// sessions, so no session continues with frames missing.
func (s *Sequencer) updateServing() {
	switch state := s.State(); state {
	case TakingOver:
		if s.isReadyToServe() {
			s.startServing()
			s.sendGatewayHeartbeats()
		}
	case Serving, Draining:
		epochEnded := s.intake.epoch != promise.Epoch(s.Replica.Term())
		drained := state == Draining && s.keeper.undecided() == 0 && s.outbox.isEmpty()
		if epochEnded || drained || s.witnesses.lacksPromises() {
			s.stopServing()
			s.sendGatewayHeartbeats()
		}
	}
}

func (s *Sequencer) isReadyToServe() bool {
	ready := s.Replica.Leading() && (s.keeper.undecided() == 0 || s.mayServeEarly()) && s.hasFirstStatuses()
	return ready && !s.eras.lacksOverride() && !s.witnesses.lacksPromises()
}

// mayServeEarly reports whether a new leader may take requests while its first entries are undecided, which saves two
// round trips. The book must have decided all that earlier leaders may have, and the other inherited entries must be
// placed anew, or about to be. An override and an import go on from what the book says, so they wait for all of the log.
func (s *Sequencer) mayServeEarly() bool {
	leader := s.leadership
	isResolved := leader.decider.opened && (!s.keeper.holdsInherited() || leader.proposer.isPlacingAnew())
	imports := slices.ContainsFunc(s.keeper.held, func(held *heldEntry) bool { return held.AccountsChunk != nil })
	return isResolved && !leader.hasServed && !imports && !s.keeper.overridePending()
}

// holdsInherited reports whether the next entry to decide has the block windows of an earlier term.
func (k *bookkeeper) holdsInherited() bool {
	return len(k.held) > 0 && k.held[0].windowSource.at.Term < k.Replica.Term()
}

// hasFirstStatuses reports whether settlement has given its status, and the chains have had their chance to.
func (s *Sequencer) hasFirstStatuses() bool {
	doneWithChains := s.chains.allKnown(s.witnesses.silentChains) || s.now.Sub(s.caughtUpAt) > silentChainWait
	return s.settlement.status != nil && doneWithChains
}

func (s *Sequencer) startServing() {
	s.leadership.hasServed = true
	epoch := promise.Epoch(s.Replica.Term())
	s.intake = &intake{
		environment: s.environment, keeper: s.keeper, settlement: s.settlement, eras: s.eras,
		sessions: &s.sessions, proposer: s.leadership.proposer, decider: s.leadership.decider, load: s.load,
		epoch:    epoch,
		importer: importer{environment: s.environment, keeper: s.keeper},
	}
	if s.keeper.overridePending() {
		s.intake.beginWithOverride()
	}
	s.sessions.restart(epoch)
	s.windows.setBookIsComplete(true)
	s.logger.Info("serving", "epoch", epoch, "nextSequence", s.keeper.book.NextSequence)
}

func (s *Sequencer) stopServing() {
	s.intake = nil
	s.windows.setBookIsComplete(false)
}

// PrepareToStop prepares the replica for a graceful shutdown: the replica takes no more requests, and hands over the
// leadership. PrepareToStop reports whether the replica may stop now. A leader or former leader may not stop while one
// of its entries may have to be placed anew.
func (s *Sequencer) PrepareToStop() bool {
	s.stopping = true
	if s.isOverridden() {
		return true
	}
	mayStop := s.Replica.PrepareToStop() && s.outbox.isEmpty()
	if s.leadership != nil {
		return mayStop && s.leadership.proposer.lastProposed <= s.keeper.decided.Index
	}
	return mayStop && !s.announcer.leavesEntriesUndecided()
}
