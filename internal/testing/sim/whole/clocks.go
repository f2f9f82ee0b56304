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

var largeStep = fault{"wrong clock", misled, func(w *world, i *incident) { i.setClocks(w.drawLargeStep()) }}

// stepEachRolesClocks steps the clocks of one role after another: those of its leader, of any one node, or of all.
func (w *world) stepEachRolesClocks() {
	roles := []config.Role{config.Gateway, config.Sequencer, config.Settlement, config.Oracle, config.ChainRole}
	w.random.Shuffle(len(roles), func(i, j int) { roles[i], roles[j] = roles[j], roles[i] })
	for _, role := range roles {
		all := w.of(role)
		victims := nodes{oneOf(w.random, all...)}
		if leaders := all.where(func(n *node) bool { return n.status().Leader }); len(leaders) > 0 && w.random.IntN(2) == 0 {
			victims = leaders
		}
		i := w.inject(largeStep, oneOf(w.random, victims, all))
		time.Sleep(oneOf(w.random, time.Second, 4*time.Second, 12*time.Second))
		if w.heal(i); !w.settle() {
			return
		}
		w.users.hurry()
		w.rest()
	}
	w.outlastAGap()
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
	i := w.inject(largeStep, host)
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
