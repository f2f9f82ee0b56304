// Package workload reads the files that workloads/README.md describes, and draws their traffic. It has no clock and no
// I/O beyond Load: the same file and seed give the same arrivals on every machine.
//
// workload.go defines the file format, validate.go checks a file, faults.go describes the faults, phases.go answers
// questions about the phases, and arrivals.go draws the requests.
package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/textfile"
)

// A Workload is a network, its traffic and its faults.
type Workload struct {
	Name        string `json:"name"`
	About       string `json:"about"`
	Seed        int64  `json:"seed"`
	Accounts    int    `json:"accounts"`
	Connections int    `json:"connections"`
	// Addresses is the number of loopback addresses that the connections come from. Zero leaves the choice to the
	// system.
	Addresses    int              `json:"addresses,omitempty"`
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
	SlotMs   int64   `json:"slotMs,omitzero"` // zero keeps the default
	// Engine is genesis.EVM if the chain's legs are transfers of a token, whatever Transactions says.
	Engine genesis.Engine `json:"engine,omitzero"`
}

const (
	// TokenHolders is how many accounts can send on an EVM chain, where each must first be given ether and tokens.
	TokenHolders = 10_000
	// TokenTransferGas is the gas limit that a wallet would choose for a transfer to a new holder.
	TokenTransferGas = 53_000
)

// A Transaction is one kind of leg.
type Transaction struct {
	Share     float64 `json:"share"`
	Gas       uint64  `json:"gas"`
	DataBytes int     `json:"dataBytes"`
}

// A Mix holds the settings of the traffic that a phase may override. A field that the file leaves out is nil.
type Mix struct {
	Senders       *Skew           `json:"senders,omitempty"`
	Recipients    *Skew           `json:"recipients,omitempty"`
	Legs          map[int]float64 `json:"legs,omitempty"`
	NextBlockOnly *float64        `json:"nextBlockOnly,omitempty"`
	Bound         *float64        `json:"bound,omitempty"`
	Delivered     *float64        `json:"delivered,omitempty"`
	Results       *float64        `json:"results,omitempty"`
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
	Hijack    float64 `json:"hijack,omitempty"`
}

// A Phase is a period of traffic at a constant rate, or at a rate that ramps linearly to RampTo.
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

// rateAt returns the rate that many seconds into the phase.
func (p *Phase) rateAt(seconds float64) float64 {
	return p.Rate + (p.lastRate()-p.Rate)*seconds/p.Seconds
}

// Network holds changes to the defaults of a local network.
type Network struct {
	Gateways        *int     `json:"gateways,omitempty"`
	Public          bool     `json:"public,omitempty"`
	Standbys        bool     `json:"standbys,omitempty"`
	Zones           bool     `json:"zones,omitempty"`
	LeadZone        string   `json:"leadZone,omitempty"`
	EscrowEther     *float64 `json:"escrowEther,omitempty"`
	AccountGasShare *float64 `json:"accountGasShare,omitempty"`
}

// Load reads and checks a workload file.
func Load(path string) (*Workload, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("%w; name a workload file, such as workloads/smoke.json", err)
	}
	w, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w\nworkloads/README.md describes every field", path, err)
	}
	return w, nil
}

// Parse reads and checks the text of a workload file.
func Parse(text []byte) (*Workload, error) {
	w := new(Workload)
	if err := textfile.DecodeJSON(text, w); err != nil {
		return nil, err
	}
	return w, w.validate()
}

// Shape changes g into the genesis of the workload's network.
func (w *Workload) Shape(g *genesis.Genesis) {
	w.shapeChains(g)
	if ether := w.Network.EscrowEther; ether != nil {
		// The amount is rounded to a millionth of an ether, which is 1e12 wei.
		g.Escrow = new(uint256.Int).Mul(uint256.NewInt(uint64(math.Round(*ether*1e6))), uint256.NewInt(1e12))
	}
	if share := w.Network.AccountGasShare; share != nil {
		g.AccountGasShareBps = uint64(math.Round(*share * 10_000))
	}
}

// shapeChains sets the parameters of the workload's chains. It adds those that g lacks, in the order of their names.
func (w *Workload) shapeChains(g *genesis.Genesis) {
	var lastID uint64
	for _, c := range g.Chains {
		lastID = max(lastID, c.ChainID)
	}
	for _, name := range slices.Sorted(maps.Keys(w.Chains)) {
		if g.ChainByName(name) < 0 {
			lastID++
			g.Chains = append(g.Chains, genesis.Chain{
				Name: name, ChainID: lastID, GasLimit: genesis.DefaultGasLimit, BaseFee: genesis.DefaultBaseFee,
			})
		}
		wanted, c := w.Chains[name], &g.Chains[g.ChainByName(name)]
		if c.Engine = genesis.Simulated; wanted.Engine == genesis.EVM {
			c.UseEVM()
		}
		c.GasLimit, c.SlotMs = cmp.Or(wanted.GasLimit, c.GasLimit), cmp.Or(wanted.SlotMs, c.SlotMs)
		c.OffsetMs = wanted.OffsetMs
	}
}

// Rows returns how many rows of accounts a long run adds: one for each account on each chain.
func (w *Workload) Rows() int64 { return int64(w.Accounts) * int64(len(w.Chains)) }

// Gateways returns how many gateways the workload's network has.
func (w *Workload) Gateways() int { return *cmp.Or(w.Network.Gateways, new(2)) }
