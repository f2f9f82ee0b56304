package api

import (
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/promise"
)

// Pending is what an EVM chain can say of a sender and a recipient after the promised legs, without running any of those.
// A trial that ran them would reveal them before their block does.
type Pending struct {
	// Balance is the sender's latest one, plus the values that the legs pay it, less the most that its own legs can cost.
	Balance hexutil.U256 `json:"balance"`
	// AnyCall is the last block that is not shown, and has a leg that may run a contract, or 0. OwnCall is the same for
	// the sender's legs, and Creation for a leg that creates the recipient.
	AnyCall  promise.BlockNumber `json:"anyCall"`
	OwnCall  promise.BlockNumber `json:"ownCall"`
	Creation promise.BlockNumber `json:"creation"`
	// RecipientHasCode is as of the latest block. It is false if AnyCall is 0.
	RecipientHasCode bool `json:"recipientHasCode"`
	// RecipientIsWallet says that it has a nonce and no code, so that nothing can create it. It too is false if AnyCall is 0.
	RecipientIsWallet bool `json:"recipientIsWallet"`
}
