// Package workload reads the files that docs/workloads.md describes, and draws their traffic. It has no clock and
// no I/O beyond Load: the same file and seed give the same arrivals on every machine.
package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/config"
)

// A Workload is a network, its traffic and its faults.
type Workload struct {
	Name         string           `json:"name"`
	About        string           `json:"about"`
	Seed         int64            `json:"seed"`
	Accounts     int              `json:"accounts"`
	Connections  int              `json:"connections"`
	Chains       map[string]Chain `json:"chains"`
	Transactions []Transaction    `json:"transactions"`
	Mix
	Phases  []Phase `json:"phases"`
	Network Network `json:"network"`
	Faults  []Fault `json:"faults"`
}

// A Chain is a rollup's capacity, and its share of the legs.
type Chain struct {
	Weight   float64 `json:"weight"`
	GasLimit uint64  `json:"gasLimit"` // zero keeps the default
	OffsetMs int64   `json:"offsetMs"`
}

// A Transaction is one kind of leg.
type Transaction struct {
	Share     float64 `json:"share"`
	Gas       uint64  `json:"gas"`
	DataBytes int     `json:"dataBytes"`
}

// A Mix holds what a phase may replace. Nil is a field that the file leaves out.
type Mix struct {
	Senders       *Skew           `json:"senders,omitempty"`
	Recipients    *Skew           `json:"recipients,omitempty"`
	Legs          map[int]float64 `json:"legs,omitempty"`
	NextBlockOnly *float64        `json:"nextBlockOnly,omitempty"`
	Noise         *Noise          `json:"noise,omitempty"`
}

// A Skew gives HotShare of all draws to Hot accounts, by Zipf's law, and the rest evenly to the others.
type Skew struct {
	Hot      int     `json:"hot"`
	HotShare float64 `json:"hotShare"`
	Zipf     float64 `json:"zipf"`
}

// Noise holds the shares of extra requests, on top of the rate.
type Noise struct {
	Duplicate float64 `json:"duplicate"`
	Conflict  float64 `json:"conflict"`
	Overspend float64 `json:"overspend"`
	Invalid   float64 `json:"invalid"`
}

// A Phase is a stretch of traffic.
type Phase struct {
	Seconds float64            `json:"seconds"`
	Rate    float64            `json:"rate"`
	RampTo  *float64           `json:"rampTo,omitempty"`
	Measure *bool              `json:"measure,omitempty"`
	Weights map[string]float64 `json:"weights,omitempty"`
	Mix
}

// Measured reports whether the phase counts in the report.
func (p *Phase) Measured() bool { return p.Measure == nil || *p.Measure }

// lastRate returns the rate at the phase's end.
func (p *Phase) lastRate() float64 { return *cmp.Or(p.RampTo, &p.Rate) }

// Network holds changes to the defaults of a local network.
type Network struct {
	Gateways        *int     `json:"gateways,omitempty"`
	EscrowEther     *float64 `json:"escrowEther,omitempty"`
	AccountGasShare *float64 `json:"accountGasShare,omitempty"`
}

// A Fault is done At seconds into the run, and undone For seconds later, or never.
type Fault struct {
	At     float64  `json:"at"`
	Do     string   `json:"do"`
	Target string   `json:"target"`
	For    *float64 `json:"for,omitempty"`
	Ms     int      `json:"ms,omitempty"`
}

// Load reads and checks a workload file.
func Load(path string) (*Workload, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; name a workload file, such as workloads/smoke.json", err)
	}
	w, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w\ndocs/workloads.md describes every field", path, err)
	}
	return w, nil
}

// Parse reads and checks the text of a workload file.
func Parse(text []byte) (*Workload, error) {
	w := new(Workload)
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(w)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		err = fmt.Errorf("line %d: %w", 1+bytes.Count(text[:syntax.Offset], []byte("\n")), err)
	}
	if err != nil {
		return nil, err
	}
	if decoder.More() {
		return nil, errors.New("remove the text after the workload's closing brace")
	}
	return w, w.validate()
}

// Shape changes g into the genesis of the workload's network.
func (w *Workload) Shape(g *config.Genesis) {
	for i := range g.Chains {
		if chain, ok := w.Chains[g.Chains[i].Name]; ok {
			g.Chains[i].GasLimit, g.Chains[i].OffsetMs = cmp.Or(chain.GasLimit, g.Chains[i].GasLimit), chain.OffsetMs
		}
	}
	if ether := w.Network.EscrowEther; ether != nil {
		g.Escrow = new(uint256.Int).Mul(uint256.NewInt(uint64(math.Round(*ether*1e6))), uint256.NewInt(1e12))
	}
	if share := w.Network.AccountGasShare; share != nil {
		g.AccountGasShareBps = uint64(math.Round(*share * 10_000))
	}
}

// Gateways returns how many gateways the workload's network has.
func (w *Workload) Gateways() int { return *cmp.Or(w.Network.Gateways, new(2)) }

// Begins returns when a phase begins. The run ends when phase len(w.Phases) would.
func (w *Workload) Begins(phase int) (at time.Duration) {
	for _, p := range w.Phases[:phase] {
		at += Seconds(p.Seconds)
	}
	return at
}

// Duration returns how long the phases last.
func (w *Workload) Duration() time.Duration { return w.Begins(len(w.Phases)) }

// Until returns the workload without what comes after end.
func (w *Workload) Until(end time.Duration) *Workload {
	if end >= w.Duration() {
		return w
	}
	cut, last := *w, w.PhaseAt(end)
	cut.Phases = slices.Clone(w.Phases[:last+1])
	cut.Phases[last].Seconds = (end - w.Begins(last)).Seconds()
	return &cut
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
		if p.Rate = p.Rate * peak / before; p.RampTo != nil {
			p.RampTo = new(*p.RampTo * peak / before)
		}
	}
	g := config.DefaultGenesis(time.Time{})
	w.Shape(g)
	for name, chain := range w.Chains {
		chain.GasLimit = uint64(math.Ceil(float64(g.Chains[g.ChainByName(name)].GasLimit) * peak / before))
		w.Chains[name] = chain
	}
	if err := w.validate(); err != nil {
		return fmt.Errorf("the workload does not scale to %g a second; choose a rate nearer to %g, or %w", peak, before, err)
	}
	return nil
}

// PhaseAt returns the phase that a moment belongs to, or the nearest one.
func (w *Workload) PhaseAt(at time.Duration) (phase int) {
	for ; phase < len(w.Phases)-1; phase++ {
		if at -= Seconds(w.Phases[phase].Seconds); at < 0 {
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
	m.Noise = cmp.Or(m.Noise, w.Noise, new(Noise))
	if m.Legs == nil {
		m.Legs = w.Legs
	}
	if m.Legs == nil {
		m.Legs = map[int]float64{1: 1}
	}
	return m
}

// Seconds converts the unit of workload files.
func Seconds(s float64) time.Duration { return time.Duration(math.Round(s * float64(time.Second))) }
