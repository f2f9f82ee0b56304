package genesis

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

func TestAFrozenGenesisGoesThroughItsAllocOnce(t *testing.T) {
	g := Default(time.Now())
	g.InitialBalance, g.Alloc = new(uint256.Int), map[common.Address]*uint256.Int{{1}: Ether(1), {2}: Ether(2)}
	g.Chains[1].UseEVM()
	hash := g.Hash()
	g.Freeze()
	later := g.next()
	allocations := testing.AllocsPerRun(10, func() {
		if later.Hash() != hash || later.Allocated(0) != later.Allocated(1) || len(later.FundingOf(1).Alloc) != 2 {
			t.Fatal("freezing has changed a value")
		}
	})
	if allocations > 0 || later.Allocated(0) != *Ether(3) {
		t.Errorf("the values took %v allocations, and the sum is %v", allocations, later.Allocated(0))
	}
	successor := later.Refounded()
	if successor.TimeMs++; successor.Hash() == hash {
		t.Error("a changed copy has kept the hash")
	}
}

func TestAbsurdCollateralIsAMistakeOnlyInANewGenesis(t *testing.T) {
	for field, change := range map[string]func(*Genesis){
		"escrow": func(g *Genesis) { g.Escrow = uint256.NewInt(1000) },
		"alloc": func(g *Genesis) {
			g.Alloc = map[common.Address]*uint256.Int{common.HexToAddress("0x4b65656c6861756c000000000000000000000002"): Ether(1)}
		},
		"feeRecipient": func(g *Genesis) { g.Chains[0].FeeRecipient = Filler },
		"largePenalty": func(g *Genesis) { g.LargePenalty = Ether(2) },
	} {
		for release, isRefused := range map[Release]bool{Release4: false, Release5: true} {
			g := Default(time.Now())
			g.Operator, g.Release = common.Address{1}, release
			change(g)
			if err := g.Mistakes(); (err != nil && strings.Contains(err.Error(), field)) != isRefused {
				t.Errorf("%s in release %d: %v", field, release, err)
			}
		}
	}
}
