package main

import (
	"slices"
	"time"
)

// checkBinding lets a promise break only if it was asked for before a death, and its receipt came after that death.
func (t *trial) checkBinding(s *story, missed []number) {
	if !t.SequencersOnly {
		return
	}
	wasInFlight := slices.ContainsFunc(t.Deaths, func(death time.Time) bool {
		return s.sent.Before(death) && s.held.After(death)
	})
	t.expect(staysBinding, missed == nil || wasInFlight,
		"promise %d broke, which was asked for at %s and held at %s", s.receipt.Promise.Sequence, clock(s.sent), clock(s.held))
}

// countRepeats shows how well each death has put the memory of requests to the test. checkAnswers judges the repeats.
func (t *trial) countRepeats() {
	for _, death := range t.Deaths {
		var count int
		var oldest time.Duration
		for _, s := range t.promised {
			for _, call := range s.calls {
				age := call.Answered.Sub(s.sent)
				isRepeat := call.Method == askPromise || call.Method == askReceipt
				spansDeath := s.held.Before(death) && call.Sent.After(death)
				if isRepeat && spansDeath && age < memory && call.outcome() == "receipt" {
					count++
					oldest = max(oldest, age)
				}
			}
		}
		t.figure("%s: %d receipts from before this death were given again after it, the oldest after %.1f s", clock(death), count, oldest.Seconds())
	}
}
