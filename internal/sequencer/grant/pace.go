package grant

import "time"

const (
	// rateMemory is about the time over which the rate is averaged. A pause and a silent gateway are remembered for about memory.
	rateMemory, memory = 100 * time.Millisecond, 500 * time.Millisecond
	// A flood offers over floodFactor times what is answered. Short spans cost a busy leader some of its rate, since it then works in
	// smaller batches. That alone must not pass for a flood.
	floodFactor = 1.1
)

// pace follows what the leader answers, and whether that keeps up with what the gateways are offered.
type pace struct {
	// answered counts the units since measuredAt.
	measuredAt time.Time
	answered   float64
	// rate is in units a second, and bestRate is the highest of the last few seconds.
	rate, bestRate float64
	// pause is the most time that has lately been lost between two answers.
	pause time.Duration
	// excess is the work by which the offers have outrun floodFactor times the rate. It keeps noise from beginning or ending a flood.
	excess    time.Duration
	isFlooded bool
}

// measure reports whether anything has been answered since its last call.
func (p *pace) measure(now time.Time, t totals) bool {
	if p.answered == 0 && t.offered > 0 {
		return false
	}
	passed := min(max(now.Sub(p.measuredAt), 0), time.Minute)
	// A single pause, such as a failover, says nothing about the capacity. One that comes again does.
	counted := min(passed, 2*(p.pause+2*shortQueue))
	p.rate = (p.rate*rateMemory.Seconds() + p.answered) / (rateMemory + counted).Seconds()
	p.bestRate = max(p.rate, fade(p.bestRate, passed, 20*memory))
	lost := passed - workOf(p.answered, p.rate)
	p.pause = max(fade(p.pause, passed, memory), min(lost, t.roundTrip))
	p.measuredAt, p.answered = now, 0
	p.judge(counted, t)
	return true
}

// judge decides whether the load is a flood. If it is no more than has lately been served, the leader may only be late, and short
// spans would starve it. So that is a flood only once a gateway refuses requests.
func (p *pace) judge(passed time.Duration, t totals) {
	capacity := p.rate
	if !p.isFlooded && !t.isRefusing {
		if hasQueue := t.roundTrip > t.distance*9/8+shortQueue; !hasQueue {
			p.excess = 0
			return
		}
		capacity = p.bestRate
	}
	p.excess = min(max(p.excess+workOf((t.offered-floodFactor*capacity)*passed.Seconds(), capacity), 0), wholeSpan/3)
	p.isFlooded = p.isFlooded && p.excess > 0 || p.excess > shortQueue
}

// workOf returns how long some units take at a rate.
func workOf(units, rate float64) time.Duration {
	return time.Duration(units / max(rate, 1) * float64(time.Second))
}

// fade returns what is left of a value after some time.
func fade[T ~int64 | float64](value T, passed, memory time.Duration) T {
	return T(float64(value) / (1 + passed.Seconds()/memory.Seconds()))
}
