package sequencer

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/order"
)

func TestFramesGatherOnlyWhileTheLeadersDiskWrites(t *testing.T) {
	c := newCluster(t)
	leader := c.leader()
	c.propose()
	c.now = c.now.Add(order.LongestGathering / 4)
	if c.submitOn(0, c.frames); leader.service.queue.IsEmpty() {
		t.Fatal("a frame has left during a write")
	}
	leader.advanceDisk()
	if leader.Flush(c.now); !leader.service.queue.IsEmpty() {
		t.Error("a frame waits although the write has ended")
	}
}

// delayReplicas makes each message between two sequencers take that much longer.
func (c *cluster) delayReplicas(delay time.Duration) (step func()) {
	var travelling [][]envelope // by the step in which they were sent
	isReplica := map[string]bool{}
	for _, r := range c.replicas {
		isReplica[r.name] = true
	}
	return func() {
		var near, far []envelope
		for _, sent := range c.inFlight {
			if isReplica[sent.from] && isReplica[sent.to] {
				far = append(far, sent)
			} else {
				near = append(near, sent)
			}
		}
		if travelling = append(travelling, far); len(travelling) > int(delay/clusterStep) {
			near, travelling = append(near, travelling[0]...), travelling[1:]
		}
		c.inFlight = near
		c.step()
	}
}

func TestARequestTakesOneRoundTripToDistantFollowers(t *testing.T) {
	const roundTrip, slack, warmUp = 80 * time.Millisecond, 8 * clusterStep, 2000 // The first cut-off teaches the leader its margin.
	c := newCluster(t)
	step, oldest := c.delayReplicas(roundTrip/2), 0
	var sentAt []time.Time
	for range warmUp + 2000 {
		c.submitOn(0, c.frames)
		sentAt = append(sentAt, c.now)
		step()
		for _, o := range c.outputs {
			if o.reply != nil {
				oldest += o.reply.RequestCount
			}
		}
		c.outputs = nil
		if waited := c.now.Sub(sentAt[oldest]); len(sentAt) > warmUp && waited > roundTrip+slack {
			t.Fatalf("request %d has waited for %v", oldest, waited)
		}
	}
}
