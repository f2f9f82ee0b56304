package genesis

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/promise"
)

// The package payments says what the vaults are for. Both addresses begin with "Keelhaul" in ASCII.
var (
	FeeVault     = common.HexToAddress("0x4b65656c6861756c000000000000000000000001")
	DepositVault = promise.DepositVault
)

// Reserved has the addresses that the network itself uses, and from which nobody can spend.
var Reserved = []common.Address{FeeVault, DepositVault, Filler}
