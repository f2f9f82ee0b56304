package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// Begins returns when a phase begins. The run ends when phase len(w.Phases) would.
func (w *Workload) Begins(phase int) (at time.Duration) {
	for _, p := range w.Phases[:phase] {
		at += Seconds(p.Seconds)
	}
	return at
}

// Duration returns how long the phases last.
func (w *Workload) Duration() time.Duration { return w.Begins(len(w.Phases)) }

// Until returns the workload shortened to the given end. It does not change w.
func (w *Workload) Until(end time.Duration) *Workload {
	if end >= w.Duration() {
		return w
	}
	shortened := *w
	last := w.PhaseAt(end)
	shortened.Phases = slices.Clone(w.Phases[:last+1])
	p := &shortened.Phases[last]
	seconds := (end - w.Begins(last)).Seconds()
	if p.RampTo != nil {
		p.RampTo = new(p.rateAt(seconds))
	}
	p.Seconds = seconds
	return &shortened
}

// PeakRate returns the highest rate of valid requests.
func (w *Workload) PeakRate() (peak float64) {
	for _, p := range w.Phases {
		peak = max(peak, p.Rate, p.lastRate())
	}
	return peak
}

// Scale multiplies the rates and the blocks' capacities alike, so that the peak rate is peak, and blocks are as
// full as before.
func (w *Workload) Scale(peak float64) error {
	before := w.PeakRate()
	if !(before > 0 && peak > 0) {
		return errors.New("only a rate above 0 can be scaled, and only to another; correct the rate or the workload")
	}
	for i := range w.Phases {
		p := &w.Phases[i]
		p.Rate = p.Rate * peak / before
		if p.RampTo != nil {
			p.RampTo = new(*p.RampTo * peak / before)
		}
	}
	g := genesis.Default(time.Time{})
	w.Shape(g)
	for name, chain := range w.Chains {
		chain.GasLimit = uint64(math.Ceil(float64(g.Chains[g.ChainByName(name)].GasLimit) * peak / before))
		w.Chains[name] = chain
	}
	if err := w.validate(); err != nil {
		return fmt.Errorf("the workload does not scale to %g a second; choose a rate nearer to %g, or %w",
			peak, before, err)
	}
	return nil
}

// PhaseAt returns the index of the phase that contains a moment, or of the nearest phase.
func (w *Workload) PhaseAt(at time.Duration) (phase int) {
	for ; phase < len(w.Phases)-1; phase++ {
		at -= Seconds(w.Phases[phase].Seconds)
		if at < 0 {
			break
		}
	}
	return phase
}

// Weight returns a chain's share of the legs in a phase.
func (w *Workload) Weight(phase int, chain string) float64 {
	if weights := w.Phases[phase].Weights; weights != nil {
		return weights[chain]
	}
	return w.Chains[chain].Weight
}

// mix returns the mix of a phase, with every field set.
func (w *Workload) mix(phase int) Mix {
	m := w.Phases[phase].Mix
	m.Senders = cmp.Or(m.Senders, w.Senders, new(Skew))
	m.Recipients = cmp.Or(m.Recipients, w.Recipients, new(Skew))
	m.NextBlockOnly = cmp.Or(m.NextBlockOnly, w.NextBlockOnly, new(0.0))
	m.Results = cmp.Or(m.Results, w.Results, new(0.0))
	m.Delivered = cmp.Or(m.Delivered, w.Delivered, new(0.0))
	m.Bound = cmp.Or(m.Bound, w.Bound, new(0.0))
	m.Noise = cmp.Or(m.Noise, w.Noise, new(Noise))
	if m.Legs == nil {
		m.Legs = w.Legs
	}
	if m.Legs == nil {
		m.Legs = map[int]float64{1: 1}
	}
	return m
}

// Seconds converts a number of seconds, as workload files give it, to a duration.
func Seconds(s float64) time.Duration { return time.Duration(math.Round(s * float64(time.Second))) }
