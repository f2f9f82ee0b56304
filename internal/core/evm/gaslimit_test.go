package evm

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

func TestAHeadersGasLimitDoesNotFollowTheGasThatItsBlockSells(t *testing.T) {
	for _, sold := range []uint64{20e6, 500e6} {
		g := genesis.Default(time.Now())
		g.Chains[0].UseEVM()
		g.Chains[0].GasLimit = sold
		if shown := GenesisHeader(g, 0).GasLimit; shown != 2e9 {
			t.Errorf("a block that sells %d shows %d", sold, shown)
		}
	}
}
