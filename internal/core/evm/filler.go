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
	return signedByFiller(chainID, &types.LegacyTx{Nonce: nonce, Gas: params.TxGas, To: new(genesis.Filler)})
}

// LastFiller returns the transaction in which the filler burns its balance, but for the price of some unused gas.
func LastFiller(chainID, nonce uint64, balance *big.Int) []byte {
	const gas = 100_000
	selfDestruct := []byte{0x30, 0xff} // ADDRESS, SELFDESTRUCT
	value := new(big.Int).Sub(balance, big.NewInt(gas*genesis.EVMBaseFee))
	return signedByFiller(chainID, &types.LegacyTx{Nonce: nonce, Gas: gas, Value: value, Data: selfDestruct})
}

func signedByFiller(chainID uint64, tx *types.LegacyTx) []byte {
	key := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("keelhaul filler")))
	tx.GasPrice = big.NewInt(genesis.EVMBaseFee)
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
