package sequencer

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/waiver"
	"github.com/keelhaul/keelhaul/internal/sequencer/chains"
	"github.com/keelhaul/keelhaul/internal/sequencer/deliver"
	"github.com/keelhaul/keelhaul/internal/sequencer/intake"
	"github.com/keelhaul/keelhaul/internal/sequencer/order"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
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

// A lifecycle holds what only some states have. Only this file changes it.
type lifecycle struct {
	caughtUpAt time.Time   // when this replica first caught up with the log, or zero until then
	leadership *leadership // nil unless this replica is the Raft leader
	service    *service    // nil except in Serving and Draining
	stopping   bool        // set for good by PrepareToStop
	// lastLegs are those that the chains had yet to acknowledge when the replica last ceased to serve.
	lastLegs []deliver.AwaitedLegs
}

// A leadership is the parts that propose and decide entries in one term in which this replica is the Raft leader.
type leadership struct {
	term     uint64
	proposer *order.Proposer
	permits  *order.Permits
	decider  *order.Decider

	hasServed bool
}

// A service is the parts that a leader has while it takes requests. It lasts for at most one epoch.
type service struct {
	epoch    promise.Epoch
	queue    *intake.Queue
	filler   *order.Filler
	importer *chains.Importer
	notifier *deliver.Notifier
	closures []closureLog // by chain
}

// State returns the replica's state. It is derived and not stored, because Raft and settlement can change it with any
// message.
func (s *Sequencer) State() State {
	switch {
	case s.book.HasDiverged():
		return Diverged
	case s.eras.IsOverridden():
		return Overridden
	case s.Serving() && !s.key.IsInactive() && !s.stopping:
		return Serving
	case s.service != nil:
		return Draining
	case s.stopping:
		return Stopping
	case s.leadership != nil && s.key.IsInactive():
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
func (s *Sequencer) Serving() bool { return s.service != nil && s.Replica.Leading() }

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
	replica, tuning, host := s.Replica, &s.network.Tuning, s.host
	leader := &leadership{term: replica.Term()}
	leader.proposer = order.NewProposer(
		s.now, replica, s.book, s.network, s.settlement, s.chains, s.windows, &s.pause, host.Proposing)
	leader.permits = order.NewPermits(replica, s.permitGiver, host, s.otherSequencers)
	leader.decider = order.NewDecider(s.keeper, tuning, s.chains, s.settlement, s.windows, s.announcer,
		leader.proposer, leader.permits, host.Wake, s.counters.countPlacedAnew)
	s.leadership = leader
	leader.proposer.AllowForLinks()
	leader.permits.Ask(s.now)
	s.streams.StartLeading(s.now)
}

func (s *Sequencer) stopLeading() {
	leader := s.leadership
	leader.decider.Finish()
	s.streams.StopLeading()
	s.leadership = nil
	s.announcer.Resign(leader.term, leader.proposer.LastProposed())
}

// updateServing starts or ends this replica's service, and sends the gateways a heartbeat if either happens.
//
// A leader starts to serve only when no frame of its epoch is undecided, so every such frame is known to be in
// flight. Service may end and resume within one epoch, but the sessions end with it. The gateways then start new
// sessions, so no session continues with frames missing.
func (s *Sequencer) updateServing() {
	switch state := s.State(); state {
	case TakingOver:
		if s.isReadyToServe() {
			s.startServing()
			s.sendGatewayHeartbeats()
		}
	case Serving, Draining:
		epochEnded := s.service.epoch != promise.Epoch(s.Replica.Term())
		drained := state == Draining && s.book.Undecided() == 0
		if epochEnded || drained || s.witnesses.LacksPromises(s.now) {
			s.stopServing()
			s.sendGatewayHeartbeats()
		}
	}
}

// Waive takes the operator's waiver for the election that is under way.
func (s *Sequencer) Waive(nodes ...string) waiver.Answer { return s.witnesses.Waive(s.now, nodes...) }

func (s *Sequencer) isReadyToServe() bool {
	ready := s.Replica.Leading() && (s.book.Undecided() == 0 || s.mayServeEarly()) && s.hasFirstStatuses()
	return ready && s.eras.IsInUse() && !s.eras.LacksOverride() && !s.witnesses.LacksPromises(s.now)
}

// mayServeEarly reports whether a new leader may take requests while its first entries are undecided, which saves two
// round trips. An override and an import go on from what the book says, so they wait for all of the log.
func (s *Sequencer) mayServeEarly() bool {
	leader := s.leadership
	return leader.decider.HasResolvedInherited() && !leader.hasServed && !s.keeper.HoldsAccounts() && !s.book.OverridePending()
}

// hasFirstStatuses reports whether settlement has given its status, and the chains have had their chance to.
func (s *Sequencer) hasFirstStatuses() bool {
	doneWithChains := s.chains.AllKnown(s.now, s.witnesses.SilentChains()) || s.now.Sub(s.caughtUpAt) > timing.SilentChainWait
	return s.settlement.Status() != nil && doneWithChains
}

func (s *Sequencer) startServing() {
	s.leadership.hasServed = true
	epoch := promise.Epoch(s.Replica.Term())
	queue := intake.NewQueue(&s.sessions, epoch)
	importer := chains.NewImporter(s.book, s.chains, &s.network.Tuning, s.host)
	filler := order.NewFiller(queue, importer, s.settlement, s.eras, s.load, s.leadership.proposer, s.leadership.decider)
	if s.book.OverridePending() {
		filler.BeginWithOverride(s.network.Current())
	}
	notifier := deliver.NewNotifier(epoch, s.book, s.tracker, s.settlement, s.host)
	s.service = &service{epoch: epoch, queue: queue, filler: filler, importer: importer, notifier: notifier}
	s.windows.SetBookIsComplete(true)
	s.logger.Info("serving", "epoch", epoch, "nextSequence", s.book.NextSequence())
}

func (s *Sequencer) stopServing() {
	if s.service != nil {
		s.lastLegs = s.tracker.Unacknowledged()
	}
	s.service = nil
	s.windows.SetBookIsComplete(false)
}

// PrepareToStop prepares the replica for a graceful shutdown: the replica takes no more requests, and hands over the
// leadership. PrepareToStop reports whether the replica may stop now. A leader or former leader may not stop while one
// of its entries may have to be placed anew, or while the legs of its receipts are on their way.
func (s *Sequencer) PrepareToStop() bool {
	s.stopping = true
	if s.eras.IsOverridden() {
		return true
	}
	s.tracker.Refresh()
	mayStop := s.Replica.PrepareToStop() && s.service == nil && !s.tracker.ExpectsSoon(s.now, s.lastLegs)
	if s.leadership != nil {
		return mayStop && s.leadership.proposer.LastProposed() <= s.book.Decided().Index
	}
	return mayStop && !s.announcer.LeavesEntriesUndecided()
}
