package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestAPathDelaysOnlyItsPeerAndALossHoldsUpWhatFollows(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		paths map[string]Path
		want  []time.Duration // when the messages arrive that are sent at 0 and 10 ms
	}{
		"another's path": {map[string]Path{"other": {RoundTripMs: 30}}, []time.Duration{0, 10 * ms}},
		"a distance":     {map[string]Path{"peer": {RoundTripMs: 30}}, []time.Duration{15 * ms, 25 * ms}},
		// The second message shows the first loss, and only the timeout shows its own.
		"two losses": {map[string]Path{"peer": {RoundTripMs: 30, LossPercent: 100}}, []time.Duration{55 * ms, 255 * ms}},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, arrived := time.Now(), make(chan time.Duration, 2)
			filter := faultFilter{faults: new(faults), peer: config.Node{Name: "peer", Role: config.Sequencer}}
			filter.deliver = func([]any) { arrived <- time.Since(began).Truncate(ms) }
			defer filter.close()
			filter.faults.Store(&Fault{Paths: c.paths})
			filter.forward([]any{1}, 0)
			time.Sleep(10*ms + time.Microsecond)
			filter.forward([]any{2}, 0)
			if got := []time.Duration{<-arrived, <-arrived}; !slices.Equal(got, c.want) {
				t.Errorf("with %s, the messages arrive at %v, want %v", name, got, c.want)
			}
		})
	}
}
