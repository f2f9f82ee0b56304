package chains

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/sequencer/admission"
	"github.com/keelhaul/keelhaul/internal/sequencer/timing"
	"github.com/keelhaul/keelhaul/promise"
)

// A chain's delay and backlog move its cut-off. So that neither can grow much unseen, healthy windows are chosen anew
// after windowLifetime or windowPromises, whichever comes first.
const (
	windowLifetime = 10 * time.Millisecond
	windowPromises = 512
)

// A WindowCache has the block windows for a leader's next entry. A leader proposes thousands of entries a second, while
// a healthy chain's window changes only a few times in a slot. So most entries look only at the chains in trouble.
type WindowCache struct {
	// windows has every chain's window. It is replaced and never changed, since proposals keep it.
	windows   admission.BlockWindows
	unhealthy admission.ChainSet

	inputs        windowInputs
	chosenAt      time.Time
	lifetime      time.Duration // until the next cut-off or seal of any chain, at most
	firstSequence promise.Sequence
}

// windowInputs are the facts whose every change outdates the windows.
type windowInputs struct {
	commitMargin   time.Duration
	settlement     *protocol.SettlementStatus
	chains         int
	disconnections uint64
	bookIsComplete bool
}

// Windows returns the window of every chain, as of the last update.
func (c *WindowCache) Windows() admission.BlockWindows { return c.windows }

// Update brings the windows up to date, and returns those that have changed.
func (c *WindowCache) Update(now time.Time, w *WindowChooser, commitMargin time.Duration) (changes admission.BlockWindows) {
	book, before := w.book, c.windows
	inputs := windowInputs{commitMargin, w.settlement.Status(), len(w.chains.links), w.chains.disconnections, w.bookIsComplete}
	isOld := timing.Elapsed(c.chosenAt, now) >= c.lifetime || book.NextSequence() >= c.firstSequence+windowPromises
	if !isOld && inputs == c.inputs && !c.unhealthyHasChanged(now, w) {
		return nil
	}
	*c = WindowCache{
		windows: make(admission.BlockWindows, inputs.chains),
		inputs:  inputs, chosenAt: now, lifetime: windowLifetime, firstSequence: book.NextSequence(),
	}
	for chain := range book.Genesis().Running {
		window, lifetime, _ := w.chooseWindow(now, chain, commitMargin)
		c.windows[chain] = window
		if window.Healthy {
			c.lifetime = min(c.lifetime, lifetime)
		} else {
			c.unhealthy.Add(chain)
		}
	}
	return c.windows.ChangesSince(before)
}

func (c *WindowCache) unhealthyHasChanged(now time.Time, w *WindowChooser) bool {
	for chain := range c.unhealthy.All {
		if window := w.BlockWindow(now, chain, c.inputs.commitMargin); !window.Equal(&c.windows[chain]) {
			return true
		}
	}
	return false
}
