package admission

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

func TestACallWhosePromiseBrokeAndCannotBeRenewedGetsThatPromise(t *testing.T) {
	r := newRig(t)
	call := r.request(spend{chain: ferrow, from: 1})
	call.Origin, call.AnySalt, call.Renews = protocol.Origin{Run: 7, Number: 1}, true, true
	won := r.ask(call)
	block := promiseOf(won).Legs[0].BlockNumber
	r.windows[ferrow].First, r.windows[ferrow].Due = block+1, block
	r.finalize(ferrow, protocol.Inclusion{Block: block})
	r.apply(Entry{Pauses: []Pause{{Chain: ferrow, Paused: true}}})
	if d := r.ask(call); d.Batch == nil || d.Sequence() != won.Sequence() {
		t.Errorf("the gateway's copy got %+v", d)
	}
	call.Origin.Number++
	if d := r.ask(call); d.Refusal != refusal.ChainLagging {
		t.Errorf("a later call got %+v", d)
	}
}
