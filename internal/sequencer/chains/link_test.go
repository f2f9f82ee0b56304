package chains

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/internal/testing/clocktest"
)

// To a replica, a step of its clock looks like a suspension. If the chain's clock were taken to have moved too, the
// blocks of that hour would close for good. If it were taken to have stood still, sealed blocks might be promised.
func TestAStepOfTheOwnClockCountsAsDelayAndNotAsTheChainsTime(t *testing.T) {
	const chainMs, step = 1_000_000, time.Hour
	for name, learn := range map[string]func(c *chainLink, before, after time.Time){
		"after a pong": func(c *chainLink, before, _ time.Time) {
			c.nodes[0].HandlePong(before, &protocol.Pong{ChainMs: chainMs})
		},
		"during a ping": func(c *chainLink, _, after time.Time) {
			c.nodes[0].HandlePong(after, &protocol.Pong{ChainMs: chainMs})
		},
		"after a report": func(c *chainLink, before, _ time.Time) {
			c.reports = []report{{ChainStatus: protocol.ChainStatus{Known: true, ArrivalMs: chainMs}, at: before}}
		},
		"between a reading of the chain's clock and a report": func(c *chainLink, before, after time.Time) {
			c.nodes[0].clock = clockReading{chainMs, before}
			c.reports = []report{{ChainStatus: protocol.ChainStatus{Known: true, ArrivalMs: chainMs}, at: after}}
		},
	} {
		before := time.Now()
		after := clocktest.Suspend(t, before, step)
		c := &chainLink{nodes: []*nodeLink{{nextPing: 1, unanswered: []ping{{sent: before}}}}}
		learn(c, before, after)
		status := c.bestStatus(after)
		if status.ArrivalMs-status.DelayMs > chainMs || status.DelayMs < timing.Millis(step) {
			t.Errorf("a step %s gives %+v, and the chain's clock read %d", name, status, chainMs)
		}
	}
}

func TestAnOldReportOfADistantChainShowsItsAge(t *testing.T) {
	const chainMs, pause = 1_000_000, 2 * time.Second
	now := time.Now()
	c := &chainLink{nodes: []*nodeLink{{nextPing: 1, unanswered: []ping{{sent: now.Add(-2 * promptRoundTrip)}}}}}
	c.nodes[0].HandlePong(now, &protocol.Pong{ChainMs: chainMs})
	now = now.Add(pause)
	c.reports = []report{{ChainStatus: protocol.ChainStatus{Known: true, ArrivalMs: chainMs}, at: now}}
	if status := c.bestStatus(now); status.DelayMs < timing.Millis(pause) {
		t.Errorf("after a pause of %v, the status is %+v", pause, status)
	}
}
