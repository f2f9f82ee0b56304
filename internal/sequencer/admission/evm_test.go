package admission

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// newEVMRig returns a rig whose Ferrow has an EVM. Only account 1 has ether there.
func newEVMRig(t *testing.T) *rig {
	return newRig(t, func(g *genesis.Genesis) {
		g.Chains[ferrow].Engine, g.Chains[ferrow].GasLimit = genesis.EVM, genesis.DefaultEVMGasLimit
		g.Alloc = map[common.Address]*uint256.Int{{1}: genesis.Ether(100)}
	})
}

func TestUnusedGasBuysNoPenalty(t *testing.T) {
	r := newEVMRig(t)
	if p := r.promised(spend{from: 1, gas: ethtx.MaxGas}); p.Penalty != *uint256.NewInt(plainPenalty) {
		t.Errorf("the penalty is %s wei; want that of a plain transfer", &p.Penalty)
	}
}

func TestOnlyAQuarterOfABlockIsSoldAsUnpaidGas(t *testing.T) {
	r := newEVMRig(t)
	r.promised(spend{from: 1, nonce: 0, gas: ethtx.MaxGas})
	r.promised(spend{from: 1, nonce: 1, gas: ethtx.MaxGas})
	d := r.refused(refusal.Underpriced, r.request(spend{from: 1, nonce: 2, gas: ethtx.MaxGas}))
	if surelyPaid, quarter := d.Number*21_000, uint64(genesis.DefaultBaseFee*ethtx.MaxGas/4); quarter-surelyPaid > 21_000 {
		t.Errorf("at the price that is asked, the leg surely pays %d wei; want %d", surelyPaid, quarter)
	}
	r.promised(spend{from: 1, nonce: 2, gas: ethtx.MaxGas, price: d.Number})
	r.promised(spend{from: 1, nonce: 3, gas: 4 * 21_000, price: genesis.DefaultBaseFee})
}

func TestNoMoreGasIsPromisedThanSlowContractsRunInTime(t *testing.T) {
	r := newEVMRig(t)
	heavy := func(nonce uint64) spend { return spend{from: 1, nonce: nonce, gas: 10e6, price: 50 * gwei} }
	const fit = 34 // 20 s at 17 million gas a second
	for nonce := range uint64(fit) {
		r.promised(heavy(nonce))
	}
	r.refused(refusal.ChainLagging, r.request(heavy(fit)))
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 15})
	r.promised(heavy(fit))
}

func TestOnlyAFinalBlocksCreditsPayAnyone(t *testing.T) {
	r := newEVMRig(t)
	r.promised(spend{from: 1, to: 2, value: genesis.Ether(1)})
	r.refused(refusal.InsufficientFunds, r.request(spend{from: 3}))
	credits := evm.Credits(nil).Append(common.Address{3}, genesis.Ether(1)) // Account 2 has passed the ether on.
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1, Credits: credits})
	r.sendStatus() // It repeats the credits.
	r.refused(refusal.InsufficientFunds, r.request(spend{from: 2}))
	r.refused(refusal.InsufficientFunds, r.request(spend{from: 3, value: genesis.Ether(1)}))
	r.promised(spend{from: 3})
}
