package whole

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

const clockSteps = "large steps of a clock"

// largeSteps are what a wrong time zone, a bad time server or a dead battery does to a clock.
var largeSteps = []time.Duration{10 * time.Minute, time.Hour, 365 * 24 * time.Hour}

func (w *world) drawLargeStep() time.Duration {
	w.judge.counts[clockSteps]++
	return oneOf(w.random, largeSteps...) * oneOf[time.Duration](w.random, -1, 1, 1)
}

// stepAChainsClock is no incident, so the judges excuse nothing for it: the chain serves on, and keeps every promise.
func (w *world) stepAChainsClock() {
	for range 3 {
		chain, step := oneOf(w.random, w.of(config.ChainRole)...), w.drawLargeStep()
		w.tell("the clock of %v steps by %v", chain, step)
		chain.machine.SetClock(step)
		w.users.hurry()
		time.Sleep(oneOf(w.random, 3*time.Second, 12*time.Second))
		chain.machine.SetClock(0)
		w.users.hurry()
		w.rest()
	}
	w.bootWithAWrongClock(w.of(config.ChainRole)[:1])
}

// bootWithAWrongClock has nodes start before their clocks have been set. Only the power cut is an incident.
func (w *world) bootWithAWrongClock(victims nodes) {
	i, step := w.inject(powerCut, victims), w.drawLargeStep()
	w.tell("%v start with clocks that are wrong by %v", victims, step)
	victims.each(func(n *node) { n.machine.SetClock(step) })
	w.heal(i)
	time.Sleep(5 * time.Second)
	victims.each(func(n *node) { n.machine.SetClock(0) })
	if w.settle() {
		w.outlastAGap()
	}
}

// stepAHostsClock steps the clocks of the nodes that share a host in the usual layout, of which some may lead.
func (w *world) stepAHostsClock() {
	host := nodes{w.of(config.ChainRole)[0]}
	for _, role := range []config.Role{config.Sequencer, config.Settlement, config.Gateway, config.Oracle} {
		host = append(host, oneOf(w.random, w.of(role)...))
	}
	step := fault{"wrong clock", misled, func(w *world, i *incident) {
		offset := w.drawLargeStep()
		i.detail = " by " + offset.String()
		i.setClocks(offset)
	}}
	i := w.inject(step, host)
	time.Sleep(oneOf(w.random, 3*time.Second, 8*time.Second))
	if w.heal(i); w.settle() {
		w.outlastAGap()
	}
}

// outlastAGap goes on beyond the block at which a gap would begin, had a chain left one.
func (w *world) outlastAGap() {
	time.Sleep(45 * time.Second)
	w.users.hurry()
	w.rest()
}
