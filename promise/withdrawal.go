package promise

import "github.com/ethereum/go-ethereum/common"

// DepositVault is the address, on every chain, through which ether moves to the ledger. Nobody has its key.
var DepositVault = common.HexToAddress("0x4b65656c6861756c000000000000000000000002")

// WithdrawalData is the call data of a transfer to DepositVault whose value goes to its sender's balance in the ledger.
const WithdrawalData = "withdraw"
