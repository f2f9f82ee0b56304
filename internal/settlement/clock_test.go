package settlement

import (
	"testing"
	"time"
)

// Guarantees: G29.
func TestABlockGetsTheSequencersTimeOnlyIfTheLeadersClockHasLeftIt(t *testing.T) {
	const hour = time.Hour
	right, names := time.Unix(1_800_000_000, 0), []string{"a", "b", "c"}
	for name, c := range map[string]struct {
		host, last, want time.Duration
		sequencers       []time.Duration
		age              time.Duration
	}{
		"the leader is ahead":           {host: hour, sequencers: []time.Duration{0, 0, 0}},
		"the leader is behind":          {host: -hour, sequencers: []time.Duration{0, 0, 0}},
		"its host has a sequencer too":  {host: hour, sequencers: []time.Duration{hour, 0, 0}},
		"it is ahead after an outage":   {host: hour, last: -24 * hour, sequencers: []time.Duration{0, 0}},
		"the sequencers are ahead":      {sequencers: []time.Duration{hour, hour, hour}},
		"the sequencers are behind":     {sequencers: []time.Duration{-hour, -hour, -hour}},
		"all are put right":             {last: hour, sequencers: []time.Duration{0, 0, hour}},
		"the clocks are seconds apart":  {host: 5 * time.Second, want: 5 * time.Second, sequencers: []time.Duration{0, 0, 0}},
		"only one sequencer is heard":   {host: hour, want: hour, sequencers: []time.Duration{0}},
		"the sequencers have gone mute": {host: hour, want: hour, sequencers: []time.Duration{0, 0, 0}, age: time.Minute},
	} {
		now, clocks := right.Add(c.host), sequencerClocks{}
		for i, offset := range c.sequencers {
			clocks[names[i]] = clockReading{right.Add(offset - c.age).UnixMilli(), now.Add(-c.age)}
		}
		got := clocks.blockMs(now, names, uint64(right.Add(c.last-time.Second).UnixMilli()))
		if offset := time.UnixMilli(int64(got)).Sub(right); offset != c.want {
			t.Errorf("if %s, the block's time is wrong by %v, want %v", name, offset, c.want)
		}
	}
}
