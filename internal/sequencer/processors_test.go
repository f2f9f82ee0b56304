package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/cores"
	"github.com/keelhaul/keelhaul/internal/sequencer/offer"
)

func TestALeaderThatIsShortOfCoresHandsOver(t *testing.T) {
	const long = 10 * time.Second
	for name, test := range map[string]struct {
		needed        float64 // the cores that a leader would use; a follower uses a quarter of the leader's
		first, others float64 // the cores that the first leader and the others can have
		lasts         time.Duration
		handsOver     bool
	}{
		"it has lost half of its cores":  {6, 4, 8, long, true},
		"it has a small quota":           {6, 0.5, 8, long, true},
		"nobody has enough, and it less": {20, 4, 8, long, true},
		"it is starved briefly":          {6, 4, 8, 2 * time.Second, false},
		"it is merely overloaded":        {20, 8, 8, long, false},
		"all share one busy machine":     {20, 8, 2, long, false},
		"it has fewer, but enough":       {2, 4, 32, long, false},
		"all hosts are about as bad":     {6, 4, 5, long, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			first := c.leader()
			term := first.Replica.Term()
			available := func(r *replica) float64 {
				if r == first {
					return test.first
				}
				return test.others
			}
			for range test.lasts / offer.ProcessorInterval {
				leader := c.leader()
				for _, r := range c.replicas {
					used := min(test.needed, available(leader))
					if r != leader {
						used /= 4
					}
					r.offer.AddReading(offer.Reading{Use: cores.Use{Used: used, Spare: available(r) - used}})
				}
				c.run(offer.ProcessorInterval)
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
