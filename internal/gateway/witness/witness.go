// Package witness tells restarted sequencers how far the signatures go that have left through a gateway.
//
// Every signature leaves through some gateway. So a log that reaches as far as all gateways say lacks no signed promise,
// and the sequencers need not wait for a chain that is down. A gateway has no disk. It can speak for its earlier
// processes too, once it has heard from most sequencers how far their logs go: one of them holds each signed promise.
package witness

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A Witness is safe for concurrent use.
type Witness struct {
	net protocol.Sender

	mu         sync.Mutex
	basis      protocol.Basis
	sequencers map[string]sequencer
}

// A sequencer is what the gateway has heard from one.
type sequencer struct {
	firstEnd protocol.Basis // where its log ended when the gateway first heard of that, or zero
	// maySend is set from its first heartbeat on.
	maySend bool
	// ticket is that of its last question. Nothing that it sent before that is still on its way.
	ticket uint64
}

// New returns a Witness that answers through net.
func New(net protocol.Sender) *Witness {
	return &Witness{net: net, sequencers: map[string]sequencer{}}
}

// Note must get the basis of any signatures that do not come through Receive, before they leave.
func (w *Witness) Note(basis protocol.Basis) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.basis = w.basis.Max(basis)
}

// Receive must see each message of a sequencer before the gateway acts on it.
func (w *Witness) Receive(from string, message any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.sequencers[from]
	switch m := message.(type) {
	case *protocol.Answer:
		w.basis = w.basis.Max(m.Basis)
	case *protocol.Heartbeat:
		w.basis = w.basis.Max(m.Applied)
		s.maySend = true
		s.firstEnd = cmp.Or(s.firstEnd, m.LogEnd)
		w.sequencers[from] = s
	case *protocol.WantPassedOn:
		s.ticket = m.Ticket
		w.sequencers[from] = s
		w.net.Send(from, w.answer(m.Ticket, m.LogEnd))
	}
}

// answer names only the sequencers whose logs ended by logEnd. Any majority will do, and the others may have had entries
// that were never committed.
func (w *Witness) answer(ticket uint64, logEnd protocol.Basis) *protocol.PassedOn {
	answer := &protocol.PassedOn{Ticket: ticket, Basis: w.basis}
	for _, name := range slices.Sorted(maps.Keys(w.sequencers)) {
		s := w.sequencers[name]
		if s.firstEnd != (protocol.Basis{}) && !logEnd.Before(s.firstEnd) {
			answer.Basis = answer.Basis.Max(s.firstEnd)
			answer.Sequencers = append(answer.Sequencers, name)
		}
		if s.maySend && s.ticket != ticket {
			answer.Unsettled = append(answer.Unsettled, name)
		}
	}
	return answer
}
