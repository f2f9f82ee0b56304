package admission

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

func TestADelayedCopyIsNotAdmittedOnceItsNonceIsCancelled(t *testing.T) {
	r := newRig(t)
	delayed := r.request(spend{chain: quay, from: 1})
	retry := *delayed
	delayed.Origin, retry.Origin = protocol.Origin{Run: 7, Number: 1}, protocol.Origin{Run: 8, Number: 1}
	r.apply(Entry{Pauses: []Pause{{Chain: quay, Paused: true}}})
	if d := r.ask(&retry); d.Refusal != refusal.ChainLagging {
		t.Fatalf("with Quay paused, got %+v", d)
	}
	r.apply(Entry{Pauses: []Pause{{Chain: quay}}})
	r.promised(spend{chain: quay, from: 1, to: 1})
	if d := r.ask(delayed); d.Refusal != refusal.NonceTooLow {
		t.Errorf("the delayed copy got %+v", d)
	}
}
