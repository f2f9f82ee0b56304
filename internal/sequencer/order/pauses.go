package order

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/epochs"
)

// maxUnconfirmedPauses bounds the orders that wait for the log or for settlement.
const maxUnconfirmedPauses = 1024

// Pause puts a pause or a resumption into the next entry, and calls done once settlement holds that entry.
func (f *Filler) Pause(p admission.Pause, done func()) error {
	if len(f.pauses.orders) >= maxUnconfirmedPauses {
		return errors.New("too many pauses await their confirmation; see keelhaul status")
	}
	f.pauses.add(p, done)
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
func (q *pauseQueue) confirm(eras *epochs.View) {
	for q.decided > 0 && eras.Holds(q.orders[0].basis) {
		q.orders[0].done()
		q.orders = q.orders[1:]
		q.decided--
	}
}
