package settlement

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record/query"
)

// An endSearch is one call of FindEnd that has yet to be answered.
type endSearch struct {
	id    uint64
	began time.Time
	ends  map[string]uint64 // by member, the index at which its log ended after the search began
	found func(height uint64)
}

// FindEnd calls found with a height that no block that has ended by now exceeds, unless the member cannot tell within
// query.ProofTimeout. The id must be random, so that an answer to an earlier search is never taken for one to
// this search, even after a restart.
//
// It asks every member where its log ends. A committed entry is in the log of some member of any majority. So once this
// member has applied as many entries as each member of a majority had, it has applied all that were committed. The
// argument needs no leader, and no clock.
//
// The majority is one of the list that this member has applied by then. It overlaps every majority of the next list, and
// so would have led the member to that list's entry, if anything had been committed after it.
func (m *Member) FindEnd(now time.Time, id uint64, found func(height uint64)) {
	search := &endSearch{id: id, began: now, ends: map[string]uint64{}, found: found}
	m.searches = append(m.searches, search)
	if end := m.logEnd(id); end != nil {
		search.ends[m.name] = end.Index
	}
	for _, member := range m.log.List().Voters {
		if member != m.name {
			m.net.Send(member, &protocol.WantLogEnd{ID: id})
		}
	}
}

// logEnd returns this member's answer to a search. It has none until it has caught up, because its disk may have lost
// committed entries.
func (m *Member) logEnd(id uint64) *protocol.LogEnd {
	if !m.log.CaughtUp() {
		return nil
	}
	return &protocol.LogEnd{ID: id, Index: m.log.Position().Last.Index, Incarnation: m.log.Trust().Incarnation}
}

// takeLogEnd notes another member's answer.
func (m *Member) takeLogEnd(from string, end *protocol.LogEnd) {
	if m.log.IsReplaced(from, end.Incarnation) {
		return
	}
	if i := slices.IndexFunc(m.searches, func(s *endSearch) bool { return s.id == end.ID }); i >= 0 {
		m.searches[i].ends[from] = end.Index
	}
}

// finishSearches ends the searches that have succeeded or run out of time.
func (m *Member) finishSearches(now time.Time) {
	m.searches = slices.DeleteFunc(m.searches, func(s *endSearch) bool {
		list, applied := m.log.List(), m.log.Position().Applied.Index
		isReached := func(member string) bool {
			index, hasAnswered := s.ends[member]
			return hasAnswered && index <= applied
		}
		if list.Since.Index > applied || !list.IsMajority(isReached) {
			return now.Sub(s.began) > query.ProofTimeout
		}
		s.found(m.machine.Height)
		return true
	})
}

// A proof is a search for the end that a question WithProof has started.
type proof struct {
	askedMs uint64 // the question's SentMs
	began   time.Time
	end     uint64 // the height that the search has found, or math.MaxUint64
}

// answerWantStatus returns the status for a node. The status carries the node's proof once it reaches the end that the
// proof has found. A node has one proof at a time, so it cannot fill the member with searches.
func (m *Member) answerWantStatus(
	now time.Time, asker string, want *protocol.WantSettlementStatus,
) *protocol.SettlementStatus {
	m.takeEraRequest(asker, want.Eras)
	status := m.status(want)
	if chain := m.machine.genesis.ChainOfNode(asker); chain >= 0 && chain < len(status.Chains) {
		// A chain needs only its own part. Otherwise the statuses would grow with the square of the number of chains.
		status.Chains = status.Chains[:chain+1]
		clear(status.Chains[:chain])
		if own := &status.Chains[chain]; own.Due != nil && status.Page.Height > 0 && !want.KeepsPages {
			own.Due = &protocol.DuePayments{SinceMs: own.Due.SinceMs, Credited: own.Due.Credited}
		}
		status.AnnouncedMs = m.appliedMs + protocol.NoticeMs(m.genesis)
	}
	if m.attestor != nil && !slices.Contains(m.sequencers, asker) {
		if want.Attestation == nil || want.Attestation.Height < status.Height {
			status.Attestation = m.attestor.attest(status)
		}
	}
	if want.Progress != nil {
		status.TwinLeg, status.TwinIsSilent = m.lastLegs.ofTwin(now, asker)
	} else if _, isSilent := m.lastLegs.ofTwin(now, asker); !isSilent {
		status.HearsTwin = true
	}
	switch p := m.proofs[asker]; {
	case p == nil || now.Sub(p.began) > query.ProofTimeout:
	case status.Height >= p.end:
		status.ProvenMs = p.askedMs
	default:
		return status
	}
	delete(m.proofs, asker)
	if want.WithProof {
		p := &proof{askedMs: want.SentMs, began: now, end: math.MaxUint64}
		m.proofs[asker] = p
		m.FindEnd(now, rand.Uint64(), func(height uint64) { p.end = height })
	}
	return status
}
