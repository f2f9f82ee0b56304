package evm

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// Filler returns the transaction that takes a void position, so that the later legs keep theirs. In it, genesis.Filler
// pays nothing to itself.
func Filler(chainID, nonce uint64) []byte {
	key := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("keelhaul filler")))
	tx := &types.LegacyTx{Nonce: nonce, GasPrice: big.NewInt(genesis.EVMBaseFee), Gas: params.TxGas, To: new(genesis.Filler)}
	return encode(types.MustSignNewTx(key, types.NewEIP155Signer(new(big.Int).SetUint64(chainID)), tx))
}

// LegHash returns the hash that a position with this transaction has in the record, which is zero for a filler. A
// filler is known by its price, which is below that of any leg.
func LegHash(raw []byte) common.Hash {
	var tx ethtx.Tx
	if tx.Parse(raw) == nil && tx.FeeCap.CmpUint64(genesis.EVMBaseFee) == 0 {
		return common.Hash{}
	}
	return crypto.Keccak256Hash(raw)
}
