package devnet

import (
	"context"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// evmSwapperKey is that of the ninth account of the test mnemonic.
const evmSwapperKey = "dbda1821b80551c9d65939329250298aa3472ba22feea921c0cf5d620ea67b97"

// SignSwap signs a leg for each chain. On a simulated chain of a local network every address has funds, so it takes a
// new key there.
func (c Controls) SignSwap(ctx context.Context, chains ...*genesis.Chain) (txs []*types.Transaction, err error) {
	newKey, _ := crypto.GenerateKey() // the system's randomness does not fail
	pool := common.HexToAddress("0x5eaf00d")
	price := big.NewInt(params.GWei)
	for _, chain := range chains {
		key, nonce := newKey, hexutil.Uint64(0)
		if chain.IsEVM() {
			key, _ = crypto.HexToECDSA(evmSwapperKey) // The constant is valid.
			url := c.network.Of(config.Gateway)[0].URL() + "/chain/" + chain.Name
			err := jsonrpc.Call(ctx, url, &nonce, "eth_getTransactionCount", crypto.PubkeyToAddress(key.PublicKey), "pending")
			if err != nil {
				return nil, err
			}
		}
		id := new(big.Int).SetUint64(chain.ChainID)
		txs = append(txs, types.MustSignNewTx(key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{
			ChainID: id, Nonce: uint64(nonce), To: &pool, Value: big.NewInt(params.Ether), Gas: 180_000, GasTipCap: price, GasFeeCap: price,
		}))
	}
	return txs, nil
}
