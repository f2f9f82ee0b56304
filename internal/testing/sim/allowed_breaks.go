package sim

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// A signature says when, and in which epoch, a promise was signed. A promise counts as signed from the moment that a
// sequencer sends it, whether or not a client ever receives it.
type signature struct {
	at    millis
	epoch promise.Epoch
}

// A death is the killing of a leader, either alone during a stall or together with all its followers.
type death struct {
	at   millis
	term uint64
	// first is the lowest sequence number that the death excuses without a signature.
	first promise.Sequence
}

// signed records the first signature of each promise in an answer that a sequencer sends.
func (j *judge) signed(answer *protocol.Answer) {
	for _, o := range answer.Outcomes {
		_, known := j.signatures[o.Sequence()]
		if len(o.Statement) > 0 && !known {
			j.signatures[o.Sequence()] = signature{j.now, answer.Batches[o.Batch].Batch.Epoch}
		}
	}
}

// recordDeath records that the leader of a term is killed now.
func (j *judge) recordDeath(term uint64, first promise.Sequence) {
	j.deaths = append(j.deaths, death{j.now, term, first})
}

// A pausedDecision is a pause of all sequencers that outlasts the chains' wait.
type pausedDecision struct {
	at millis
	// next is the first sequence number that the leader had not given.
	next promise.Sequence
}

// recordPause records that all sequencers are paused now, and how far the leader has decided.
func (j *judge) recordPause(leader *replica) {
	index := slices.IndexFunc(j.sequencers, func(s *sequencerNode) bool { return s.replica == leader })
	j.pauses = append(j.pauses, pausedDecision{j.now, j.sequencers[index].core.Book().NextSequence})
}

const (
	// gatheringTime is the longest that a leader keeps the legs of a signed promise: until the tick after its next Ping is due.
	gatheringTime = millis(timing.HeartbeatInterval/time.Millisecond) + tickEvery
	// transitTime is the longest that a message takes in an interruption.
	transitTime millis = 2
)

// checkBreakAllowed checks HarmlessStall and ReceiptsSurvive (G19, G22). Only a death or a pause that outlasts the chains'
// wait may break a promise, and then only one that was in flight or whose legs were gathering. No receipt may break for
// whose delivery the client has waited.
func (j *judge) checkBreakAllowed(p *trackedPromise) {
	if p.missed == 0 || !j.scenario.isInterruption() {
		return
	}
	index := slices.IndexFunc(j.clients.requests, func(r *request) bool { return r.ID == p.RequestID })
	r := j.clients.requests[index]
	first, signed := j.signatures[p.Sequence]
	mayBeUndelivered := func(at millis) bool {
		wasDelivered := r.deliveredAt > 0 && r.deliveredAt <= at+transitTime
		return !wasDelivered && (!signed || first.at > at-gatheringTime)
	}
	excusing := slices.IndexFunc(j.deaths, func(d death) bool {
		// Only a signature shows the epoch of the entry that admitted a promise.
		return r.began <= d.at && mayBeUndelivered(d.at) && (signed && uint64(first.epoch) <= d.term || !signed && p.Sequence >= d.first)
	})
	if excusing >= 0 {
		j.counts["broken, and undelivered at a death"]++
		if signed && first.at <= j.deaths[excusing].at {
			j.counts["broken and paid, with a receipt from before a death"]++
		}
		return
	}
	if slices.ContainsFunc(j.pauses, func(d pausedDecision) bool { return p.Sequence < d.next && mayBeUndelivered(d.at) }) {
		j.counts["broken, and undelivered at a pause"]++
		return
	}
	rule := HarmlessStall
	if len(j.deaths) > 0 {
		rule = ReceiptsSurvive
	}
	j.violate(rule, "promise %d broke with legs %b missed of %v; asked for at %d ms; signed: %t, %+v; deaths: %+v",
		p.Sequence, p.missed, p.Legs, r.began, signed, first, j.deaths)
}
