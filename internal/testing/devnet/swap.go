package devnet

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

// SignSwap signs a leg for each chain with a new key. On a local network every address has funds.
func SignSwap(chainIDs ...uint64) (txs []*types.Transaction) {
	key, _ := crypto.GenerateKey() // the system's randomness does not fail
	pool := common.HexToAddress("0x5eaf00d")
	price := big.NewInt(params.GWei)
	for _, chainID := range chainIDs {
		id := new(big.Int).SetUint64(chainID)
		txs = append(txs, types.MustSignNewTx(key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{
			ChainID: id, To: &pool, Value: big.NewInt(params.Ether), Gas: 180_000, GasTipCap: price, GasFeeCap: price,
		}))
	}
	return txs
}
