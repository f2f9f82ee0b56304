package config

import (
	"fmt"
	"math"

	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// A Rate is the most requests a second that a network is sized for. A request is taken to be like those of
// workloads/steady.json. A Rate only raises sizes, since the defaults also cover bursts and large transactions.
type Rate float64

const (
	// defaultRate is what DefaultTuning and the default escrow carry.
	defaultRate = 40_000
	// loadTestRate is the rate at which the busiest sender of steady.json takes two thirds of LoadTestLimits.
	loadTestRate = 200_000
	// maxRate is about what a block of the record holds.
	maxRate = 1_000_000
	// gasPerRequest leaves blocks two thirds full.
	gasPerRequest = 258_000
	// busiestChain is how many equal shares of the gas any one chain can take.
	busiestChain = 2
)

// Validate returns an error if no network can be sized for r.
func (r Rate) Validate() error {
	if r > 0 && r <= maxRate {
		return nil
	}
	return fmt.Errorf("give a rate above 0 and at most %d requests a second", maxRate)
}

// raise raises a size to what r needs, given that the rate base needs sizeAtBase.
func (r Rate) raise(size *int64, sizeAtBase int64, base Rate) {
	needed := math.Ceil(float64(sizeAtBase) * float64(min(r, maxRate)) / float64(base))
	if r > base {
		*size = max(*size, int64(needed))
	}
}

// SizeTuning raises the sizes of the logs, and the chains' assumed speed.
func (r Rate) SizeTuning(t *Tuning) {
	d := DefaultTuning()
	r.raise(&t.LogMiB, d.LogMiB, defaultRate)
	r.raise(&t.RetainMiB, d.RetainMiB, defaultRate)
	r.raise(&t.ChainLegsPerSecond, d.ChainLegsPerSecond, defaultRate)
	r.raise(&t.ChainMiBPerSecond, d.ChainMiBPerSecond, defaultRate)
}

// SizeLoadTest is SizeTuning for a network with LoadTestLimits, whose busiest sender grows with the rate.
func (r Rate) SizeLoadTest(t *Tuning) {
	r.SizeTuning(t)
	d := LoadTestLimits()
	r.raise(&t.Limits.ConnectionRate, d.ConnectionRate, loadTestRate)
	r.raise(&t.Limits.SenderRate, d.SenderRate, loadTestRate)
	r.raise(&t.Limits.AddressRate, d.AddressRate, loadTestRate)
}

// SizeGenesis raises the default escrow, and the gas limits of all chains but those with an EVM, which geth limits.
func (r Rate) SizeGenesis(g *genesis.Genesis) {
	gasPerMs := float64(r) * gasPerRequest / 1000 * min(1, busiestChain/float64(len(g.Chains)))
	for i := range g.Chains {
		if c := &g.Chains[i]; !c.IsEVM() {
			c.GasLimit = min(max(c.GasLimit, uint64(math.Round(gasPerMs))*uint64(g.Slot(i))), maxSizedGasLimit)
		}
	}
	g.Escrow = new(uint256.Int).Mul(g.Escrow, uint256.NewInt(uint64(max(r, defaultRate))))
	g.Escrow.Div(g.Escrow, uint256.NewInt(defaultRate))
}

// maxSizedGasLimit is more than the ordinary legs in all of a block's positions take.
const maxSizedGasLimit = genesis.MaxPositions * gasPerRequest
