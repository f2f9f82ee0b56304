package sequencer

import (
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
)

// maxUnconfirmedPauses bounds the orders that wait for the log or for settlement.
const maxUnconfirmedPauses = 1024

// Pause stops new promises on a chain, or lets them resume. Open promises are still delivered. The change takes effect
// once it is decided. Pause calls done once settlement holds it too, so that neither a backup nor an override undoes
// it, and never calls done if this replica is deposed first.
func (s *Sequencer) Pause(p admission.Pause, done func()) error {
	switch {
	case !s.Serving():
		return errors.New("this replica does not lead; try again")
	case int(p.Chain) >= len(s.chains.links):
		return fmt.Errorf("there is no chain %d; use this network's genesis", p.Chain)
	case len(s.intake.pauses.orders) >= maxUnconfirmedPauses:
		return errors.New("too many pauses await their confirmation; see keelhaul status")
	}
	s.intake.pauses.add(p, done)
	return nil
}

// A pauseQueue follows the operator's pauses and resumes from their order to their confirmation.
type pauseQueue struct {
	unproposed []admission.Pause
	orders     []pauseOrder // all that are not confirmed, oldest first
	decided    int          // how many of those the book has decided
}

type pauseOrder struct {
	done  func()
	basis protocol.Basis // what settlement must hold, once the order is decided
}

func (q *pauseQueue) add(p admission.Pause, done func()) {
	q.unproposed = append(q.unproposed, p)
	q.orders = append(q.orders, pauseOrder{done: done})
}

// take returns the pauses for the next entry.
func (q *pauseQueue) take() (pauses []admission.Pause) {
	pauses, q.unproposed = q.unproposed, nil
	return pauses
}

// noteDecided notes that the book has decided the next count orders.
func (q *pauseQueue) noteDecided(count int, basis protocol.Basis) {
	for range count {
		q.orders[q.decided].basis = basis
		q.decided++
	}
}

// confirm ends the orders that settlement holds.
func (q *pauseQueue) confirm(eras *eraView) {
	for q.decided > 0 && eras.holds(q.orders[0].basis) {
		q.orders[0].done()
		q.orders = q.orders[1:]
		q.decided--
	}
}
