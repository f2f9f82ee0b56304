package main

import (
	"slices"
	"time"
)

// deliveryTime is how soon after its receipt a leg has left the sequencers. It is four times what legs gather for.
const deliveryTime = 100 * time.Millisecond

// longDeaths returns the deaths after which no receipt came for as long as the chains wait. A shorter one may break no promise.
func (j *judge) longDeaths() []time.Time {
	const spareBlocks, lastAnswers = 5, time.Second
	chainsWait := time.Duration((int64(j.Network.GraceBlocks)-spareBlocks)*int64(j.Network.SettlementBlockMs)) * time.Millisecond
	return slices.DeleteFunc(slices.Clone(j.Deaths), func(death time.Time) bool {
		return slices.ContainsFunc(j.promised, func(h *requestHistory) bool {
			return h.sent.After(death.Add(lastAnswers)) && h.received.Before(death.Add(chainsWait))
		})
	})
}

// checkSequencerFaults applies if only sequencers had faults. It then lets a promise break only if the request was sent
// before one of the longDeaths, and its legs may have been undelivered at that death: the receipt arrived after it or just
// before, and no client had been told of the delivery (G18, G19, G22).
func (j *judge) checkSequencerFaults(h *requestHistory, missed []number) {
	if !j.SequencersOnly {
		return
	}
	wasInFlight := missed != nil && slices.ContainsFunc(j.longDeaths(), func(death time.Time) bool {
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
