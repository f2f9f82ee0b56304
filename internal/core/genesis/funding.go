package genesis

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// Funding says with how much wei each address starts on a chain.
type Funding struct {
	// Everyone is the balance of an address that Alloc does not list.
	Everyone uint256.Int
	Alloc    map[common.Address]*uint256.Int
}

// Funding returns the balances with which the founding chains start.
func (g *Genesis) Funding() Funding { return Funding{Everyone: *g.InitialBalance, Alloc: g.Alloc} }

// Of returns the first balance of an address. The caller must not change it.
func (f *Funding) Of(address *common.Address) *uint256.Int {
	if balance, isListed := f.Alloc[*address]; isListed {
		return balance
	}
	return &f.Everyone
}

// IsEmpty reports whether no address has any ether, so that nobody can send a transaction.
func (f Funding) IsEmpty() bool { return f.Everyone.IsZero() && len(f.Alloc) == 0 }

// HasFreeEther reports whether the network is for tests, where ether comes from nowhere.
func (g *Genesis) HasFreeEther() bool { return g.Testing || !g.InitialBalance.IsZero() }
