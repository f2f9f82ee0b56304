package settlement

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/oracle/verdictstore"
)

// An endSearch is one call of FindEnd that has yet to be answered.
type endSearch struct {
	id    uint64
	began time.Time
	ends  map[string]uint64 // by member, the index at which its log ended after the search began
	found func(height uint64)
}

// FindEnd calls found with a height that no block that has ended by now exceeds, unless the member cannot tell within
// verdictstore.ProofTimeout. The id must be random, so that an answer to an earlier search is never taken for one to
// this search, even after a restart.
//
// It asks every member where its log ends. A committed entry is in the log of some member of any majority. So once this
// member has applied as many entries as each member of a majority had, it has applied all that were committed. The
// argument needs no leader, and no clock.
func (m *Member) FindEnd(now time.Time, id uint64, found func(height uint64)) {
	search := &endSearch{id: id, began: now, ends: map[string]uint64{}, found: found}
	m.searches = append(m.searches, search)
	if end := m.logEnd(id); end != nil {
		search.ends[m.name] = end.Index
	}
	for _, member := range m.members {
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
	return &protocol.LogEnd{ID: id, Index: m.log.Last().Index}
}

// takeLogEnd notes another member's answer.
func (m *Member) takeLogEnd(from string, end *protocol.LogEnd) {
	if i := slices.IndexFunc(m.searches, func(s *endSearch) bool { return s.id == end.ID }); i >= 0 {
		m.searches[i].ends[from] = end.Index
	}
}

// finishSearches ends the searches that have succeeded or run out of time.
func (m *Member) finishSearches(now time.Time) {
	m.searches = slices.DeleteFunc(m.searches, func(s *endSearch) bool {
		reached := 0
		for _, index := range s.ends {
			if index <= m.log.Applied().Index {
				reached++
			}
		}
		if reached <= len(m.members)/2 {
			return now.Sub(s.began) > verdictstore.ProofTimeout
		}
		s.found(m.machine.Height)
		return true
	})
}
