package sequencer

import (
	"testing"
	"time"
)

func TestALeaderWhoseHostWithholdsItsCoresHandsOver(t *testing.T) {
	starved, overloaded := processorTimes{busy: 400, stolen: 400}, processorTimes{busy: 790, stolen: 10}
	calm := processorTimes{busy: 200, idle: 600}
	for name, test := range map[string]struct {
		leader, followers processorTimes // in each second
		seconds           int
		handsOver         bool
	}{
		"it alone is starved":     {starved, calm, 10, true},
		"it is starved briefly":   {starved, calm, 2, false},
		"it is merely overloaded": {overloaded, calm, 10, false},
		"it is nearly idle":       {processorTimes{busy: 5, idle: 790, stolen: 5}, calm, 10, false},
		"all hosts are as bad":    {starved, processorTimes{busy: 100, idle: 600, stolen: 100}, 10, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			first := c.leader()
			term := first.Replica.Term()
			for second := range uint64(test.seconds) {
				for _, r := range c.replicas {
					each, n := test.followers, second+1
					if r == first {
						each = test.leader
					}
					r.judge.handOverIfStarved(processorTimes{n * each.busy, n * each.idle, n * each.stolen})
					c.run(time.Second / 3)
				}
			}
			c.run(recoveryTime)
			if test.handsOver {
				term++
			}
			if leader := c.leader(); (leader != first) != test.handsOver || leader.Replica.Term() != term {
				t.Errorf("%s leads in term %d, want term %d", leader.name, leader.Replica.Term(), term)
			}
		})
	}
}

func TestProcessorTimesAreReadFromTheKernelsFirstLine(t *testing.T) {
	times, ok := parseProcessorTimes([]byte("cpu  1 2 4 8 16 32 64 128 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n"))
	if want := (processorTimes{busy: 103, idle: 24, stolen: 128}); !ok || times != want {
		t.Errorf("got %+v, want %+v", times, want)
	}
}
