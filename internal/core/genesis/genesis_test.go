package genesis

import (
	"math"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

func TestAGenesisThatCouldNotKeepItsPromisesIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*Genesis)
		isValid bool
	}{
		"a long claim window":            {func(g *Genesis) { g.ClaimWindow = math.MaxInt64 }, true},
		"a claim window that wraps":      {func(g *Genesis) { g.ClaimWindow = math.MaxUint64 }, false},
		"blocks with other hashes":       {func(g *Genesis) { g.EthereumHashes = false }, false},
		"a grace period that wraps":      {func(g *Genesis) { g.GraceBlocks = math.MaxInt64 }, false},
		"a grace period of 285 years":    {func(g *Genesis) { g.GraceBlocks, g.SettlementBlockMs = 1e9, 9000 }, true},
		"a grace period of 317 years":    {func(g *Genesis) { g.GraceBlocks, g.SettlementBlockMs = 1e9, 10_000 }, false},
		"a deadline that clients reject": {func(g *Genesis) { g.GraceBlocks = 1 << 31 }, false},
		"a share that holds a transfer":  {func(g *Genesis) { g.Chains[1].GasLimit = 42_000 }, true},
		"a share that holds no transfer": {func(g *Genesis) { g.Chains[1].GasLimit = 41_999 }, false},
	} {
		g := Default(time.Now())
		g.Signers = []common.Address{{1}}
		c.change(g)
		if err := g.Validate(); (err == nil) != c.isValid {
			t.Errorf("%s gives the error %v", name, err)
		}
	}
}
