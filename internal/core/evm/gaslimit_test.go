package evm

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestAHeaderShowsTheGasThatItsBlockSells(t *testing.T) {
	g := genesis.Default(time.Now())
	g.Chains[0].UseEVM()
	knownbug.Expect(t, 1782, func() error {
		if shown, sold := GenesisHeader(g, 0).GasLimit, g.Chains[0].GasLimit; shown != sold {
			return fmt.Errorf("it shows %d, and the block sells %d", shown, sold)
		}
		return nil
	})
}
