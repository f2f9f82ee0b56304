package workload

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

const (
	maxAccounts       = 1 << 28
	maxPublicAccounts = 100_000
	maxSeconds        = 30 * 24 * 3600
	maxEscrowEther    = 1e12
	// maxDataBytes leaves room for a transaction's other fields.
	maxDataBytes = ethtx.MaxBytes - 256
)

// problems collects everything that is wrong with a file, so that the user can fix it all at once.
type problems []error

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func (p *problems) requireFraction(name string, share float64) {
	p.require(share >= 0 && share <= 1, "set %s to between 0 and 1", name)
}

func (w *Workload) validate() error {
	var p problems
	p.require(w.Accounts >= 1 && w.Accounts <= maxAccounts, "set accounts to between 1 and %d", maxAccounts)
	p.require(w.Connections >= 1, "set connections to at least 1")
	p.require(w.Addresses >= 0 && w.Addresses <= 1<<16, "set addresses to at most 65,536, or leave it out")
	p.require(!w.Network.Public || w.Accounts <= maxPublicAccounts,
		"set accounts to at most %d, since a public network's genesis lists them all", maxPublicAccounts)
	p.require(!w.Network.Public || len(w.Faults) == 0, "a public network takes no faults, so inject them by other means")
	w.validateNetwork(&p)
	w.validateTransactions(&p)
	w.validateMix(&p, "", w.Mix)
	p.require(len(w.Phases) > 0, "list at least one phase in phases")
	for i := range w.Phases {
		w.validatePhase(&p, i)
	}
	for i, f := range w.Faults {
		p.require(f.At >= 0 && f.At <= w.Duration().Seconds(),
			"set faults[%d].at to between 0 and %g, when the phases end",
			i, w.Duration().Seconds())
		err := f.CheckAction(fmt.Sprintf("faults[%d].", i))
		p.require(err == nil, "%w", err)
		p.require(f.Target != "", "give faults[%d] a target", i)
		validDuration := f.For == nil || (*f.For >= 0 && *f.For <= maxSeconds)
		p.require(validDuration, "set faults[%d].for to a number of seconds, or leave it out", i)
	}
	return errors.Join(p...)
}

func (w *Workload) validateNetwork(p *problems) {
	g := genesis.Default(time.Time{})
	w.shapeChains(g)
	p.require(len(g.Chains) <= genesis.MaxRunningChains,
		"list at most %d chains; the six default ones count even if they are not listed", genesis.MaxRunningChains)
	for _, name := range slices.Sorted(maps.Keys(w.Chains)) {
		c := w.Chains[name]
		slotMs := g.Slot(g.ChainByName(name))
		p.require(slotMs >= genesis.MinSlotMs && slotMs <= genesis.MaxSlotMs,
			"set chains.%s.slotMs to between %d and %d", name, genesis.MinSlotMs, genesis.MaxSlotMs)
		p.require(c.Engine == genesis.Simulated || c.Engine == genesis.EVM, "remove chains.%s.engine, or set it to %q",
			name, genesis.EVM)
		p.require(c.Weight >= 0, "set chains.%s.weight to 0 or more", name)
		gasLimitInRange := c.GasLimit >= params.TxGas && c.GasLimit < 1<<40
		p.require(c.GasLimit == 0 || gasLimitInRange, "set chains.%s.gasLimit to between 21000 and 2^40", name)
		p.require(c.OffsetMs >= 0 && c.OffsetMs < slotMs, "set chains.%s.offsetMs to between 0 and %d",
			name, slotMs-1)
	}
	n := w.Network
	p.require(w.Gateways() >= 1, "set network.gateways to at least 1")
	p.require(n.LeadZone == "" || (n.Zones && slices.Contains([]string{"zone-1", "zone-2", "zone-3"}, n.LeadZone)),
		"set network.zones to true and network.leadZone to zone-1, zone-2 or zone-3, or leave the latter out")
	if ether := n.EscrowEther; ether != nil {
		p.require(*ether >= 0 && *ether <= maxEscrowEther, "set network.escrowEther to between 0 and %g",
			maxEscrowEther)
	}
	if share := n.AccountGasShare; share != nil {
		p.require(*share >= 0.0001 && *share <= 1, "set network.accountGasShare to between 0.0001 and 1")
	}
}

func (w *Workload) validateTransactions(p *problems) {
	total := 0.0
	for i, t := range w.Transactions {
		total += t.Share
		// This floor is the least gas that EIP-7623 allows if no byte of the data is zero.
		floor := params.TxGas + uint64(max(0, t.DataBytes))*params.TxTokenPerNonZeroByte*params.TxCostFloorPerToken
		p.requireFraction(fmt.Sprintf("transactions[%d].share", i), t.Share)
		p.require(t.DataBytes >= 0 && t.DataBytes <= maxDataBytes, "set transactions[%d].dataBytes to between 0 and %d",
			i, maxDataBytes)
		p.require(t.Gas >= floor && t.Gas <= ethtx.MaxGas,
			"set transactions[%d].gas to between %d, the floor for its data, and %d",
			i, floor, ethtx.MaxGas)
	}
	p.require(total > 0, "list in transactions at least one kind with a share above 0")
}

func (w *Workload) validatePhase(p *problems, i int) {
	phase := w.Phases[i]
	name := fmt.Sprintf("phases[%d].", i)
	p.require(phase.Seconds > 0 && phase.Seconds <= maxSeconds, "set %sseconds to above 0 and at most %d",
		name, maxSeconds)
	p.require(phase.Rate >= 0 && (phase.RampTo == nil || *phase.RampTo >= 0), "set %srate and rampTo to 0 or more",
		name)
	w.validateMix(p, name, phase.Mix)
	for _, chain := range slices.Sorted(maps.Keys(phase.Weights)) {
		_, known := w.Chains[chain]
		p.require(known, "%sweights has %q; add it to chains, or remove it", name, chain)
		p.require(phase.Weights[chain] >= 0, "set %sweights.%s to 0 or more", name, chain)
	}
	chains := 0
	most := 0
	for chain := range w.Chains {
		if w.Weight(i, chain) > 0 {
			chains++
		}
	}
	for legs, share := range w.mix(i).Legs {
		if share > 0 {
			most = max(most, legs)
		}
	}
	p.require(most > 0, "give some number of legs a share above 0 in phases[%d]", i)
	p.require(most <= chains,
		"phases[%d] has requests of %d legs, each for another chain, but only %d chains have a weight above 0",
		i, most, chains)
}

func (w *Workload) validateMix(p *problems, name string, m Mix) {
	skew := func(name string, s *Skew) {
		if s != nil {
			p.requireFraction(name+".hotShare", s.HotShare)
			p.require(s.Hot >= 0 && s.Hot <= w.Accounts, "set %s.hot to between 0 and accounts", name)
			p.require(s.Hot > 0 || s.HotShare == 0, "set %s.hot above 0, or hotShare to 0", name)
			p.require(s.Zipf >= 0, "set %s.zipf to 0 or more", name)
		}
	}
	skew(name+"senders", m.Senders)
	skew(name+"recipients", m.Recipients)
	for _, legs := range slices.Sorted(maps.Keys(m.Legs)) {
		p.require(legs >= 1, "%slegs has %d; a request has at least 1 leg", name, legs)
		p.requireFraction(fmt.Sprintf("%slegs.%d", name, legs), m.Legs[legs])
	}
	if m.NextBlockOnly != nil {
		p.requireFraction(name+"nextBlockOnly", *m.NextBlockOnly)
	}
	if m.Results != nil {
		p.requireFraction(name+"results", *m.Results)
	}
	if m.Delivered != nil {
		p.requireFraction(name+"delivered", *m.Delivered)
	}
	if m.Bound != nil {
		p.requireFraction(name+"bound", *m.Bound)
	}
	if n := m.Noise; n != nil {
		p.require(min(n.Duplicate, n.Conflict, n.Overspend, n.Invalid, n.Hijack) >= 0, "set every share in %snoise to 0 or more",
			name)
	}
}
