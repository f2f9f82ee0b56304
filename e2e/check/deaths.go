package main

import (
	"slices"
	"time"
)

// deliveryTime is how soon after its receipt a leg has left the sequencers. It is four times what legs gather for.
const deliveryTime = 100 * time.Millisecond

// checkSequencerFaults applies if only sequencers had faults. It then lets a promise break only if the request was sent
// before one of the deaths, and its legs may have been undelivered at that death: the receipt arrived after it or just
// before, and no client had been told of the delivery (G18, G19, G22).
func (j *judge) checkSequencerFaults(h *requestHistory, missed []number) {
	if !j.SequencersOnly {
		return
	}
	wasInFlight := slices.ContainsFunc(j.Deaths, func(death time.Time) bool {
		wasDelivered := !h.delivered.IsZero() && !h.delivered.After(death)
		return h.sent.Before(death) && h.received.Add(deliveryTime).After(death) && !wasDelivered
	})
	j.expect(survivesSequencerFaults, missed == nil || wasInFlight,
		"promise %d broke, which was requested at %s and received at %s",
		h.receipt.Promise.Sequence, timeOfDay(h.sent), timeOfDay(h.received))
}

// countRepeats reports, for each death, how many receipts from before the death were given again after it. The figure
// shows how well the run tested G6. checkAnswers judges the repeats themselves.
func (j *judge) countRepeats() {
	for _, death := range j.Deaths {
		var count int
		var oldest time.Duration
		for _, h := range j.promised {
			for _, call := range h.calls {
				age := call.Answered.Sub(h.sent)
				gotReceipt := call.asksForReceipt() && call.outcome() == outcomeReceipt
				spansDeath := h.received.Before(death) && call.Sent.After(death)
				if gotReceipt && spansDeath && age < repeatWindow {
					count++
					oldest = max(oldest, age)
				}
			}
		}
		j.addFigure("%s: %d receipts from before this death were given again after it, the oldest after %.1f s",
			timeOfDay(death), count, oldest.Seconds())
	}
}
