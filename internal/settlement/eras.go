package settlement

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

const (
	// firstVersionWithEras is the first version of entries under which settlement issues the sequencers' eras.
	firstVersionWithEras = 4
	// lastUncountedEra is where the counter starts in a log that has older entries. Their sequencers chose their own
	// terms: at an override, a date in seconds times 2^20. This era lies beyond the year 2120, and they believed no
	// date after 2106.
	lastUncountedEra protocol.Era = 5_000_000_000
	// erasPerLog is how many eras the sequencers get between two overrides. So only the operator can use up all eras.
	erasPerLog protocol.Era = 1_000_000
)

// skipUncountedEras moves the counter beyond every term that sequencers can have chosen for themselves.
func (s *state) skipUncountedEras() { s.Eras.Last = max(s.Eras.Last, lastUncountedEra) }

// lastEraOfLog returns the last era that the sequencers' present log can reach.
func (s *state) lastEraOfLog() protocol.Era {
	first := s.Eras.Override.Era
	if s.Eras.Last >= lastUncountedEra {
		first = max(first, lastUncountedEra)
	}
	return max(first+erasPerLog, s.Eras.Last)
}

// erasAfter returns the Eras as a request would leave them, and whether it would change them.
func (m *Machine) erasAfter(request *protocol.EraRequest) (eras protocol.Eras, changed bool) {
	eras = m.Eras
	if eras.Held.Basis.Before(request.Held.Basis) {
		eras.Held, changed = request.Held, true
	}
	// After a million elections, the terms of one era run into the next.
	next := max(eras.Last, request.Reached, protocol.EraOf(m.Basis.Max(eras.Held.Basis).Term)) + 1
	hasEra := request.Ticket == eras.Ticket && request.Reached <= eras.Last
	switch order := request.Override; {
	case next > protocol.MaxEra:
	case order != nil && order.Replaces >= eras.Override.Era:
		eras.Last, eras.Ticket = next, 0
		eras.Override = m.planOverride(next, order)
		eras.Held.Basis = protocol.Basis{Term: next.FirstTerm()} // The old log can pause and resume no more.
		changed = true
	case request.Ticket != 0 && !hasEra:
		eras.Last, eras.Ticket = next, request.Ticket
		changed = true
	}
	return eras, changed
}

// planOverride returns an override that skips every sequence number and block that an earlier log can have promised
// (G33). Every later status carries the override, and a sequencer that gets one leaves its log. So no earlier log ever
// knows of more statements or final blocks than the machine has accepted now.
func (m *Machine) planOverride(era protocol.Era, order *protocol.OverrideOrder) protocol.Override {
	override := protocol.Override{
		Era:          era,
		NextSequence: max(m.next(), m.Eras.Override.NextSequence) + protocol.MaxUnrecorded,
		Founders:     order.Founders,
		Voters:       order.Voters,
	}
	for chain, end := range m.Chains {
		lastOpenable := protocol.LastOpenable(m.genesis, chain, end.Number)
		override.Closed = append(override.Closed, lastOpenable+m.genesis.MaxBlocksAheadOn(chain)-1)
	}
	return override
}

// skipsLatestLog reports whether a jump to that number would pass over the first promises of the last override's log.
// Only a log that the override has ended can ask for that.
func (m *Machine) skipsLatestLog(to promise.Sequence) bool {
	return m.Eras.Override.Era > 0 && to > m.Eras.Override.NextSequence
}

// takeEraRequest keeps a sequencer's request for the next entry, if it would change anything. Two can wait for each
// sequencer. One that finds no room is sent again.
func (m *Member) takeEraRequest(from string, request *protocol.EraRequest) {
	if request == nil || !slices.Contains(m.sequencers, from) {
		return
	}
	switch last := m.machine.lastEraOfLog(); {
	case max(request.Reached, m.machine.Eras.Last) < last:
	case request.Override == nil:
		return
	default: // A hostile sequencer can have raised the terms of the others.
		request = &protocol.EraRequest{Reached: last, Override: request.Override}
	}
	if !m.isWellFormed(request) {
		return
	}
	if _, changes := m.machine.erasAfter(request); changes && len(m.eraRequests) < 2*len(m.sequencers) {
		m.eraRequests = append(m.eraRequests, *request)
	}
}

// isWellFormed reports whether a correct sequencer can have sent a request. Every status repeats parts of it.
func (m *Member) isWellFormed(request *protocol.EraRequest) bool {
	order := request.Override
	if order != nil && (order.Replaces > request.Reached || max(len(order.Founders), len(order.Voters)) > len(m.sequencers)) {
		return false
	}
	if order != nil && !order.IsFromOperator(m.machine.genesis) {
		return false
	}
	held := &request.Held
	isInRange := protocol.EraOf(held.Basis.Term) <= request.Reached && request.Reached < protocol.MaxEra
	return isInRange && len(held.Paused) <= len(m.machine.genesis.Chains)
}
