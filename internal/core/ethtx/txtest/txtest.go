// Package txtest signs transactions for tests.
package txtest

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

var key = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("txtest")))

// Sender signs every transaction of this package.
var Sender = crypto.PubkeyToAddress(key.PublicKey)

// Transfer returns a transfer of 21,000 gas at 1 gwei, after any changes.
func Transfer(chainID, nonce uint64, changes ...func(*types.DynamicFeeTx)) *types.Transaction {
	tx := &types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(chainID), Nonce: nonce, To: &common.Address{1}, Value: big.NewInt(1),
		Gas: 21_000, GasTipCap: big.NewInt(1e9), GasFeeCap: big.NewInt(1e9),
	}
	for _, change := range changes {
		change(tx)
	}
	return types.MustSignNewTx(key, types.LatestSignerForChainID(tx.ChainID), tx)
}

// Raw returns the bytes that a wallet sends for tx.
func Raw(tx *types.Transaction) []byte {
	raw, _ := tx.MarshalBinary() // fails only for a negative amount
	return raw
}
