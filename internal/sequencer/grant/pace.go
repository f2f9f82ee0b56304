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
	// excess is the work by which the offers have outrun floodFactor times the rate. It keeps noise from beginning or ending a flood.
	excess    time.Duration
	isFlooded bool
	// calmAt is when the load was last no flood.
	calmAt time.Time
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
	p.gap = max(fade(p.gap, passed, memory), min(passed-interval, t.roundTrip))
	p.rate = average(p.rate, p.answered, counted, max(rateMemory, t.distance))
	p.meanRate = average(p.meanRate, p.answered, counted, memory)
	p.bestRate = max(p.meanRate, fade(p.bestRate, passed, 20*memory))
	p.pause = fade(p.pause, passed, memory)
	if !last.isUnderWay() {
		p.pause = max(p.pause, min(passed-workOf(p.answered, p.rate), t.roundTrip))
		if last.isRoutine && !t.hasQueue() && p.slack() < maxSlack { // The leader waits for the gateways, which may be short of cores.
			p.pause += counted / 4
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

// slack returns what a span needs to keep the leader busy through such pauses as it has lately had.
func (p *pace) slack() time.Duration { return min(p.pause*3/2, maxSlack) }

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
