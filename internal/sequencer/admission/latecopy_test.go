package admission

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestACopyWithoutAnExpiryIsNotAdmittedAfterARefusalElsewhere(t *testing.T) {
	r := newRig(t)
	delayed := r.request(spend{chain: quay, from: 1})
	retry := *delayed
	delayed.Origin, retry.Origin = protocol.Origin{Run: 7, Number: 1}, protocol.Origin{Run: 8, Number: 1}
	r.apply(Entry{Pauses: []Pause{{Chain: quay, Paused: true}}})
	if d := r.ask(&retry); d.Refusal != refusal.ChainLagging {
		t.Fatalf("with Quay paused, got %+v", d)
	}
	r.apply(Entry{Pauses: []Pause{{Chain: quay}}})
	knownbug.Expect(t, 6, func() error {
		if r.ask(delayed).Refusal == refusal.None {
			return errors.New("the delayed copy is admitted")
		}
		return nil
	})
}
