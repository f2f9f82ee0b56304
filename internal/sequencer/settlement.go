package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// askForSettlementStatus asks every settlement member for what has become final since the book's final blocks.
func (s *Sequencer) askForSettlementStatus() {
	want := &protocol.WantSettlementStatus{
		ViaFollowers: s.now.Sub(s.directStatusAt) >= protocol.RelayAfter,
		SentMs:       uint64(s.now.UnixMilli()),
		WithProof:    s.rollback.known != nil,
	}
	for i := range s.chains {
		want.Final = append(want.Final, s.book.Final(i))
	}
	for _, member := range s.settlementMembers {
		s.host.Send(member, want)
	}
}

// sendStatements answers a settlement member's request for the promise log, if there is anything to say.
func (s *Sequencer) sendStatements(member string, want *protocol.WantStatements) {
	answer := s.book.Statements(want.From, statementBytes)
	// A replica that is not current may hold an override that a later one has given up.
	if answer == nil && s.book.AwaitsJump(want.From) && s.Replica.Current() {
		answer = &protocol.Statements{First: s.book.Fence, Jump: true}
	}
	if want.WithEnd {
		answer = cmp.Or(answer, new(protocol.Statements))
		answer.End = &protocol.PromiseLogEnd{Last: s.book.LastStatement(), Height: s.book.Height}
	}
	if answer != nil {
		answer.Basis = s.basis
		s.host.Send(member, answer)
	}
}

// handleSettlementStatus handles an answer that came from settlement's leader itself.
func (s *Sequencer) handleSettlementStatus(status *protocol.SettlementStatus) {
	s.shareSettlementStatus(status)
	if s.settlement == status {
		s.directStatusAt = status.AskedAt(s.now)
	}
}

// shareSettlementStatus keeps a settlement member's answer. A status that has news is relayed to the other replicas,
// so the leader needs no connection to settlement (G20).
func (s *Sequencer) shareSettlementStatus(status *protocol.SettlementStatus) {
	highest := protocol.HighestSequence{Sequence: max(status.Accepted, status.Recorded), Basis: status.Basis}
	s.handleWitnessAnswer(len(s.chains), highest)
	s.checkForRollback(status)
	askedAt := status.AskedAt(s.now)
	hasNews := s.keepSettlementStatus(status, askedAt)
	if !hasNews {
		return
	}
	for _, peer := range s.peers {
		s.host.Send(peer, &protocol.RelayedSettlementStatus{Status: status, AgeMs: millis(s.now.Sub(askedAt))})
	}
}

// keepSettlementStatus keeps a status if this book can use the status, and reports whether its height is new, or
// more recent than was known.
func (s *Sequencer) keepSettlementStatus(status *protocol.SettlementStatus, askedAt time.Time) (hasNews bool) {
	isOlder := extentOf(status).lacks(s.knownExtent())
	if isOlder || len(status.Chains) != len(s.chains) || !hasValidVoids(status) {
		return false
	}
	for i := range status.Chains {
		if status.Chains[i].After > s.book.Final(i) {
			return false // The status was made for a book that is ahead, and omits inclusions that this book needs.
		}
	}
	if s.settlement == nil || status.Height > s.settlement.Height {
		s.heightSeenAt, hasNews = s.now, true
	}
	if at := slices.MinFunc([]time.Time{askedAt, s.heightSeenAt}, time.Time.Compare); at.After(s.settlementAt) {
		s.settlementAt, hasNews = at, true
	}
	s.noteRetiredSigners(status)
	s.settlement, s.rollback, s.hasSeenOldStatus = status, rollbackCheck{}, false
	s.Replica.RaiseWatermark(uint64(max(status.Accepted, status.Recorded)))
	if !s.awaitsStatement() {
		s.awaited = awaitedStatement{sequence: s.book.LastStatement(), since: status.Height}
	}
	return hasNews
}

// hasValidVoids reports whether the void positions of each block ascend, and lie within the block. The book relies on
// that. A status that broke it would be in the log of every replica, and would stop each of them at every start.
func hasValidVoids(status *protocol.SettlementStatus) bool {
	for _, chain := range status.Chains {
		for _, inclusion := range chain.Inclusions {
			var least promise.Position
			for _, position := range inclusion.Voids {
				if position < least || position >= inclusion.End {
					return false
				}
				least = position + 1
			}
		}
	}
	return true
}

// An awaitedStatement is the book's last promise at the time when the settlement height was since.
type awaitedStatement struct {
	sequence promise.Sequence
	since    uint64
}

// awaitsStatement reports whether settlement has yet to accept the awaited statement.
func (s *Sequencer) awaitsStatement() bool { return s.awaited.sequence > s.settlement.Accepted }

// settlementIsStale reports whether no promise may be sold, because the settlement status is too old to set deadlines
// by, because settlement has lost final blocks or a key's retirement, or because it makes blocks without the statements.
// A promise has no reserve and no verdict until its statement is recorded.
func (s *Sequencer) settlementIsStale() bool {
	if s.rollback.isProven || len(s.revivedSigners()) > 0 || s.now.Sub(s.settlementAt) > s.halfGrace() {
		return true
	}
	return s.awaitsStatement() && s.settlement.Height > s.awaited.since+s.network.Genesis.GraceBlocks/2
}

// bookCountsOnLostEscrow reports whether the book's own settlement status is stale, and the escrow has shrunk since, by
// penalties or a withdrawal. After a long stall, the book decides the held entries before it gets a newer status.
func (s *Sequencer) bookCountsOnLostEscrow() bool {
	isStale := s.settlement != nil && s.settlement.Height > s.book.Height+s.network.Genesis.GraceBlocks/2
	return isStale && s.settlement.Escrow.Lt(&s.book.Escrow)
}

// hasRecentStatus reports whether the settlement status is that of the newest block, or of the one before.
func (s *Sequencer) hasRecentStatus() bool {
	blockTime := time.Duration(s.network.Genesis.SettlementBlockMs) * time.Millisecond
	return s.settlement != nil && elapsed(s.settlementAt, s.now) < 2*blockTime
}

// halfGrace returns half of the time from a block's seal to the deadline of its promises. New promises stop once a
// delay has used up that half, so that the promises already made have the other half left.
func (s *Sequencer) halfGrace() time.Duration {
	g := s.network.Genesis
	return time.Duration(int64(g.GraceBlocks)*g.SettlementBlockMs) * time.Millisecond / 2
}
