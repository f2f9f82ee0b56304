// Package witness tells restarted sequencers how far the signatures go that have left through a gateway.
//
// Every signature leaves through some gateway. So a log that reaches as far as all gateways say lacks no signed promise,
// and the sequencers need not wait for a chain that is down. A gateway has no disk. It can speak for its earlier
// processes too, once it has heard from each sequencer how far that one's log goes.
package witness

import (
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

// A Witness is safe for concurrent use.
type Witness struct {
	net protocol.Sender

	mu    sync.Mutex
	basis protocol.Basis
	// covers says of each sequencer whether basis covers all that it has ever sent to this gateway.
	covers map[string]bool
	// tickets has the last question of each sequencer. Nothing that it sent before that is still on its way.
	tickets map[string]uint64
}

// New returns a Witness that answers through net.
func New(net protocol.Sender) *Witness {
	return &Witness{net: net, covers: map[string]bool{}, tickets: map[string]uint64{}}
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
	switch m := message.(type) {
	case *protocol.Answer:
		w.basis = w.basis.Max(m.Basis)
	case *protocol.Heartbeat:
		w.basis, w.covers[from] = w.basis.Max(m.Applied), m.Applied != protocol.Basis{}
	case *protocol.WantPassedOn:
		w.tickets[from] = m.Ticket
		answer := &protocol.PassedOn{Ticket: m.Ticket, Basis: w.basis}
		for sequencer, ticket := range w.tickets {
			if ticket == m.Ticket && w.covers[sequencer] {
				answer.Sequencers = append(answer.Sequencers, sequencer)
			}
		}
		slices.Sort(answer.Sequencers)
		w.net.Send(from, answer)
	}
}
