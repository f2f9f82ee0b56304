package sequencer

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"
)

// The host of a virtual machine may withhold so much processor time that a leader cannot keep up. A busy event loop is
// no sign of that, because in plain overload every leader's is busy, and an election would not help (G16). So each
// replica reports the time that its kernel counts as stolen, and a leader hands over to a follower that loses far less.
// Replicas on one machine lose the same, and never hand over for this reason.

const (
	// processorInterval is how often a replica reads its machine's processor times.
	processorInterval = time.Second
	// starvedPercent is the part of all its cores' time that a machine must lose to count as starved.
	starvedPercent = 25
	// starvedIntervals is for how many intervals in a row a follower must be better off than a starved leader.
	starvedIntervals = 3
)

// processorTimes divides the time of all of a machine's cores since its start, in the kernel's ticks.
type processorTimes struct{ busy, idle, stolen uint64 }

// starvation is what a replica knows of the processor time that it and its peers lose.
type starvation struct {
	times processorTimes // the last reading
	// stolenPercent is the stolen part of the time that the machine wanted. Unlike the part of all time, it can be
	// compared between a busy leader and an idle follower.
	stolenPercent uint64
	ofPeers       map[string]uint64 // the stolenPercent in each peer's last report
	worseFor      streak            // the intervals in a row in which this replica was starved, and a peer was not
}

// advance takes the next reading, and returns those of the peers that have long been far better off.
func (st *starvation) advance(times processorTimes, peers []string) (better []int) {
	before := st.times
	st.times = times
	// The kernel's counts can go back, as when a virtual machine has moved to another host.
	busy := times.busy - min(before.busy, times.busy)
	idle := times.idle - min(before.idle, times.idle)
	stolen := times.stolen - min(before.stolen, times.stolen)
	st.stolenPercent = 100 * stolen / max(busy+stolen, 1)

	isStarved := 100*stolen > starvedPercent*(busy+idle+stolen)
	for peer, name := range peers {
		if percent, known := st.ofPeers[name]; isStarved && known && 2*percent < st.stolenPercent {
			better = append(better, peer)
		}
	}
	return st.worseFor.extend(better, starvedIntervals)
}

// handOverIfStarved runs once in each processorInterval. It makes a starved leader hand over to a follower that is
// better off. That follower must reach as many gateways, or it would hand the lead back.
func (j *leaderJudge) handOverIfStarved(times processorTimes) {
	better := j.starvation.advance(times, j.peers)
	better = slices.DeleteFunc(better, func(peer int) bool { return j.reach.advantageOf(peer) < 0 })
	const reason = "this machine's host withholds processor time"
	if j.handOverToOneOf(better, reason, "stolenPercent", j.starvation.stolenPercent) {
		j.starvation.worseFor = 0
	}
}

// watchProcessors gives the sequencer the machine's processor times until ctx ends, if the system tells them.
func (h *nodeHost) watchProcessors(ctx context.Context) {
	for {
		stat, err := os.ReadFile("/proc/stat")
		if times, ok := parseProcessorTimes(stat); err == nil && ok {
			h.Post(func(time.Time) { h.sequencer.judge.handOverIfStarved(times) })
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(processorInterval):
		}
	}
}

// parseProcessorTimes reads the first line of Linux's /proc/stat.
func parseProcessorTimes(stat []byte) (times processorTimes, ok bool) {
	var user, nice, system, idle, ioWait, irq, softIRQ, stolen uint64
	_, err := fmt.Sscanf(string(stat), "cpu %d %d %d %d %d %d %d %d",
		&user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &stolen)
	return processorTimes{busy: user + nice + system + irq + softIRQ, idle: idle + ioWait, stolen: stolen}, err == nil
}
