package sim

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// A signature is a sequencer's on one promise. It counts from when it is sent, whether or not a client ever gets it.
type signature struct {
	at    millis
	epoch promise.Epoch
}

// A death is the kill of a leader, alone during a stall or with all its followers.
type death struct {
	at   millis
	term uint64
}

// signed notes the promises of an answer that a sequencer sends.
func (j *judge) signed(answer *protocol.Answer) {
	for _, o := range answer.Outcomes {
		_, known := j.signatures[o.Sequence()]
		if len(o.Statement) > 0 && !known {
			j.signatures[o.Sequence()] = signature{j.now, answer.Batches[o.Batch].Batch.Epoch}
		}
	}
}

func (j *judge) died(term uint64) { j.deaths = append(j.deaths, death{j.now, term}) }

// checkExcuse lets a standstill break a promise only if the promise was in flight and unsigned at a death.
func (j *judge) checkExcuse(p *promised) {
	if p.missed == 0 || !j.script.isStandstill() {
		return
	}
	r := j.clients.requests[slices.IndexFunc(j.clients.requests, func(r *request) bool { return r.ID == p.RequestID })]
	first, signed := j.signatures[p.Sequence]
	excused := slices.ContainsFunc(j.deaths, func(d death) bool {
		// Only a signature shows the epoch of the entry that admitted a promise.
		signedLaterForOldEntry := first.at > d.at && uint64(first.epoch) <= d.term
		return r.began <= d.at && (!signed || signedLaterForOldEntry)
	})
	if excused {
		j.counts["broken, in flight and unsigned at a death"]++
		return
	}
	rule := OnlyTime
	if len(j.deaths) > 0 {
		rule = Binding
	}
	j.violate(rule, "promise %d broke with legs %b missed of %v; asked for at %d ms; signed: %t, %+v; deaths: %+v",
		p.Sequence, p.missed, p.Legs, r.began, signed, first, j.deaths)
}
