package whole

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// finishUpgrade starts the latest release in a network that began with the one before. A fault strikes while the
// command first runs. It reports whether the story can go on.
func (w *world) finishUpgrade() bool {
	if w.Genesis.FirstRelease() == genesis.LatestRelease {
		return true
	}
	first, _ := w.startCommand("admin", "finish-upgrade", "--config", w.Dir)
	time.Sleep(between(w.random, time.Millisecond, 2*time.Duration(w.Genesis.SettlementBlockMs)*time.Millisecond))
	i := w.inject(oneOf(w.random, passingFaults...), w.drawVictims())
	time.Sleep(w.faultTime())
	w.heal(i)
	isSettled := w.settle()
	_ = first.Wait() // The fault may have made it fail.
	if isSettled {
		w.order("admin", "finish-upgrade")
		w.rest()
	}
	return isSettled
}
