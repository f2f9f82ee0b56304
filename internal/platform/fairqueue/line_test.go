package fairqueue

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

type numberedJob struct {
	flow   Flow
	number int
	cost   time.Duration
}

func (j numberedJob) Cost() time.Duration { return j.cost }

func TestALineKeepsEachFlowsOrderAndLosesNoJob(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var line Line[numberedJob]
		pushed, left := map[Flow]int{}, map[Flow]int{}
		leave := func(job numberedJob) {
			if job.number != left[job.flow] {
				t.Fatalf("job %d of %v leaves after %d others", job.number, job.flow, left[job.flow])
			}
			left[job.flow]++
		}
		for range 300 {
			switch action := rapid.IntRange(0, 9).Draw(t, "action"); {
			case action < 6:
				flow := Flow{rapid.Uint64Range(0, 30).Draw(t, "client"), rapid.Uint64Range(0, 30).Draw(t, "connection")}
				line.Push(flow, numberedJob{flow, pushed[flow], time.Duration(rapid.IntRange(1, 100).Draw(t, "cost"))})
				pushed[flow]++
			case action == 9:
				for _, job := range line.DropWhile(func(job numberedJob) bool { return job.cost > 90 }) {
					leave(job)
				}
			case line.Len() > 0:
				leave(line.Pop())
			}
		}
		for line.Len() > 0 {
			leave(line.Pop())
		}
		for flow, count := range pushed {
			if left[flow] != count || line.ExceedsShare(0.5, flow, time.Hour) || line.root.waitingCost != 0 {
				t.Fatalf("%d of %d jobs of %v have left, and a cost of %v waits", left[flow], count, flow, line.root.waitingCost)
			}
		}
	})
}

func TestALightClientOvertakesAFloodInALine(t *testing.T) {
	var line Line[numberedJob]
	for i := range uint64(1000) {
		flow := Flow{Client: 1, Connection: i % 100}
		line.Push(flow, numberedJob{flow: flow, cost: time.Millisecond})
	}
	light := Flow{Client: 2}
	line.Push(light, numberedJob{flow: light, cost: time.Millisecond})
	if line.ExceedsShare(0.5, light, time.Millisecond) || !line.ExceedsShare(0.5, Flow{Client: 1}, time.Millisecond) {
		t.Error("the light client counts as heavy, or the flood does not")
	}
	if first, second := line.Pop(), line.Pop(); first.flow != light && second.flow != light {
		t.Error("the light client's job is not among the next two")
	}
}
