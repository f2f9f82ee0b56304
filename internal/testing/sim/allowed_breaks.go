package sim

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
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
func (j *judge) recordDeath(term uint64) { j.deaths = append(j.deaths, death{j.now, term}) }

// A pausedDecision is a pause of all sequencers that outlasts the chains' wait, while a follower may have had legs to deliver.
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

// checkBreakAllowed checks HarmlessStall and ReceiptsSurvive (G19, G22): an interruption may break a promise only if
// the promise was in flight and unsigned at a death, or decided and unsigned at a pausedDecision.
func (j *judge) checkBreakAllowed(p *trackedPromise) {
	if p.missed == 0 || !j.scenario.isInterruption() {
		return
	}
	index := slices.IndexFunc(j.clients.requests, func(r *request) bool { return r.ID == p.RequestID })
	r := j.clients.requests[index]
	first, signed := j.signatures[p.Sequence]
	allowed := slices.ContainsFunc(j.deaths, func(d death) bool {
		// Only a signature shows the epoch of the entry that admitted a promise.
		signedLaterForOldEntry := first.at > d.at && uint64(first.epoch) <= d.term
		unsignedAtDeath := !signed || signedLaterForOldEntry
		return r.began <= d.at && unsignedAtDeath
	})
	if allowed {
		j.counts["broken, in flight and unsigned at a death"]++
		return
	}
	if slices.ContainsFunc(j.pauses, func(d pausedDecision) bool { return p.Sequence < d.next && (!signed || first.at > d.at) }) {
		j.counts["expected failure, bug 1594: broken, decided and unsigned at a pause"]++
		return
	}
	rule := HarmlessStall
	if len(j.deaths) > 0 {
		rule = ReceiptsSurvive
	}
	j.violate(rule, "promise %d broke with legs %b missed of %v; asked for at %d ms; signed: %t, %+v; deaths: %+v",
		p.Sequence, p.missed, p.Legs, r.began, signed, first, j.deaths)
}
