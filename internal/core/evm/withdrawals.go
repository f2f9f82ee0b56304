package evm

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
)

// withdrawalsPerBlock is more than a block can have. It spaces the withdrawals' indexes, which thus rise from block to
// block without a counter.
const withdrawalsPerBlock = 100

// Withdrawals returns credits of whole gwei as the withdrawals of a block, which are Ethereum's way to bring ether in.
// The result is never nil.
func (c Credits) Withdrawals(block uint64) types.Withdrawals {
	list := types.Withdrawals{}
	for address, amount := range c.All {
		list = append(list, &types.Withdrawal{
			Index:   block*withdrawalsPerBlock + uint64(len(list)),
			Address: address,
			Amount:  amount.Div(&amount, uint256.NewInt(params.GWei)).Uint64(),
		})
	}
	return list
}

// WithdrawalsRoot returns the withdrawalsRoot of a block with these withdrawals.
func WithdrawalsRoot(list types.Withdrawals) common.Hash {
	encoded := make([][]byte, len(list))
	for i, w := range list {
		encoded[i] = encode(w)
	}
	return TransactionsRoot(encoded) // Both are tries of a list, by index.
}
