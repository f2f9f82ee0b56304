package evm

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

func TestAFrozenGenesisHashesEachFirstStateOnce(t *testing.T) {
	g := genesis.Default(time.Now())
	g.Alloc = map[common.Address]*uint256.Int{}
	for i := range 250 {
		g.Alloc[common.Address{1, byte(i)}] = genesis.Ether(1)
	}
	var roots []common.Hash
	for chain := range 3 {
		g.Chains[chain].UseEVM()
		g.Chains[chain].GuardsVault, g.Chains[chain].Unfunded = chain != 1, chain == 2
		roots = append(roots, GenesisHeader(g, chain).Root)
	}
	g.Freeze()
	for chain, want := range roots {
		allocations := testing.AllocsPerRun(2, func() {
			if GenesisHeader(g, chain).Root != want {
				t.Errorf("freezing has changed the root of chain %d", chain)
			}
		})
		if allocations > 100 {
			t.Errorf("the header of chain %d took %v allocations again", chain, allocations)
		}
	}
}
