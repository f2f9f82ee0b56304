package load

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/workload"
)

// publicEther is what each account has on each chain of a public network.
const publicEther = 1000

// PublicLabel returns the label of the accounts that Fund gives ether.
func PublicLabel(g *genesis.Genesis) string { return fmt.Sprint("public@", g.TimeMs) }

// Fund makes g the genesis of a public network, if the workload asks for one. It then lists the workload's accounts
// with their ether, since no other address has any.
func Fund(w *workload.Workload, g *genesis.Genesis) {
	if !w.Network.Public {
		return
	}
	g.Testing, g.InitialBalance = false, new(uint256.Int)
	if g.Alloc == nil {
		g.Alloc = map[common.Address]*uint256.Int{}
	}
	funder := crypto.PubkeyToAddress(crypto.ToECDSAUnsafe(common.FromHex(funderKey)).PublicKey)
	for _, address := range append(newKeyring(PublicLabel(g), w.Accounts).addresses, funder) {
		g.Alloc[address] = genesis.Ether(publicEther)
	}
}
