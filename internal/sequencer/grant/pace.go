package grant

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
)

const (
	// rateMemory is about the time over which the rate is averaged. A pause and a silent gateway are remembered for about memory.
	rateMemory, memory = 100 * time.Millisecond, 500 * time.Millisecond
	// A flood offers over floodFactor times what is answered. Short spans cost a busy leader some of its rate, since it then works in
	// smaller batches. That alone must not pass for a flood.
	floodFactor = 1.1
	// maxExcess is how much of a flood is remembered. It bridges the time between two waves.
	maxExcess = 200 * time.Millisecond
	// maxSlack bounds what the pauses of the leader add to the wait of a light client in a flood.
	maxSlack = 100 * time.Millisecond
	// A cycle over longCycle takes more than that. maxWait bounds what it adds, so that no request expires at the leader.
	longCycle, maxWait = 75 * time.Millisecond, time.Second
)

// pace follows what the leader answers, and whether that keeps up with what the gateways are offered.
type pace struct {
	// offered and answered count the units since measuredAt.
	reviewedAt, measuredAt time.Time
	offered, answered      float64
	// The rates are in units a second. meanRate is averaged over memory, and bestRate is its highest of the last seconds.
	rate, meanRate, bestRate float64
	// gap is the longest that has lately passed without an answer, and pause the most of such a time that their size does not explain.
	gap, pause time.Duration
	// cycle is the longest gap that has lately come twice, as when the answers wait for one slow write after another.
	cycle time.Duration
	// excess is the work by which the offers have outrun floodFactor times the rate. It keeps noise from beginning or ending a flood.
	excess    time.Duration
	isFlooded bool
	// calmAt is when the load was last no flood.
	calmAt time.Time
	// queuedAt is when there last was a queue, or a probe that emptied it.
	queuedAt time.Time
}

// measure reports whether anything has been answered since its last call.
func (p *pace) measure(now time.Time, t totals, last *probe) bool {
	interval := min(max(now.Sub(p.reviewedAt), timing.HeartbeatInterval), timing.SlowHeartbeatInterval)
	if p.reviewedAt = now; p.answered == 0 {
		return false
	}
	passed := min(max(now.Sub(p.measuredAt), time.Microsecond), time.Minute)
	// A single pause, such as a failover, says nothing about the capacity. One that comes again does.
	counted := min(passed, interval+2*(p.gap+shortQueue))
	gap := min(passed-interval, t.roundTrip)
	p.cycle = max(fade(p.cycle, passed, memory+8*p.cycle), min(gap, p.gap))
	p.gap = max(fade(p.gap, passed, memory), gap)
	p.rate = average(p.rate, p.answered, counted, max(rateMemory, t.distance, p.wait()))
	p.meanRate = average(p.meanRate, p.answered, counted, memory)
	p.bestRate = max(p.meanRate, fade(p.bestRate, passed, 20*memory))
	p.pause = fade(p.pause, passed, memory)
	if last.isUnderWay() || t.hasQueue() {
		p.queuedAt = now
	}
	if !last.isUnderWay() {
		p.pause = max(p.pause, min(passed-workOf(p.answered+extraUnits, p.rate), t.roundTrip)) // Every grant has those units to spare.
		if last.isRoutine && p.isStarved(now) && p.slack() < maxSlack {                        // The leader waits for the gateways, which may be short of cores.
			p.pause += counted / 8
		}
	}
	p.judge(p.offered*counted.Seconds()/passed.Seconds(), counted, t)
	if !p.isFlooded {
		p.calmAt = now
	}
	p.measuredAt, p.offered, p.answered = now, 0, 0
	return true
}

// judge decides whether the load is a flood. If it is no more than has lately been served, the leader may only be late, and short
// spans would starve it. So that is a flood only once a gateway refuses requests.
func (p *pace) judge(offered float64, passed time.Duration, t totals) {
	capacity, served := max(p.bestRate, p.rate), p.answered
	isCalm := !p.isFlooded && !t.isRefusing
	if isCalm && !t.hasQueue() {
		p.excess, p.bestRate = 0, max(p.bestRate, min(p.rate, t.offered))
		return
	}
	if isCalm || !t.isHeld { // The leader may only be late, or could have done more.
		served = capacity * passed.Seconds()
	}
	p.excess = min(max(p.excess+workOf(offered-floodFactor*served, capacity), 0), maxExcess)
	p.isFlooded = p.isFlooded && p.excess > 0 || p.excess > shortQueue
}

// isStarved reports whether the leader has had no queue for a while, and not for a probe.
func (p *pace) isStarved(now time.Time) bool { return now.Sub(p.queuedAt) > rateMemory }

// slack returns what a span needs to keep the leader busy through such pauses as it has lately had.
func (p *pace) slack() time.Duration { return max(min(p.pause*3/2, maxSlack), p.wait()) }

// wait returns how long a request must expect to wait for long cycles, however short the queue is: for the rest of one, for
// its own, and one to spare. A span without that would be shorter than a round trip, and each grant would make the next one smaller.
func (p *pace) wait() time.Duration { return min(max(3*(p.cycle-longCycle), 0), maxWait) }

// workOf returns how long some units take at a rate.
func workOf(units, rate float64) time.Duration {
	return time.Duration(units / max(rate, 1) * float64(time.Second))
}

// average returns a rate after some more units have been counted in some more time.
func average(rate, units float64, passed, memory time.Duration) float64 {
	return (rate*memory.Seconds() + units) / (memory + min(max(passed, 0), time.Minute)).Seconds()
}

// fade returns what is left of a value after some time.
func fade[T ~int64 | float64](value T, passed, memory time.Duration) T {
	return T(float64(value) / (1 + passed.Seconds()/memory.Seconds()))
}
