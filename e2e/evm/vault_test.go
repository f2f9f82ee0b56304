package evm

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// payingCode returns init code that passes its value on to an address, whether or not that takes it.
func payingCode(to common.Address) []byte {
	return slices.Concat(
		[]byte{0x5f, 0x5f, 0x5f, 0x5f, 0x34, 0x73}, // PUSH0 four times, CALLVALUE, PUSH20
		to[:],
		[]byte{0x5a, 0xf1}, // GAS, CALL
	)
}

func theDepositVaultRejectsAContractsEther(t *testing.T, network *harness.Network) {
	key, err := crypto.HexToECDSA(tenthKey)
	must(t, err)
	url, g := quayURL(network), network.Config.Genesis
	chain := &g.Chains[g.ChainByName("quay")]
	for to, want := range map[common.Address]hexutil.Uint64{genesis.DepositVault: 0, newPerson("payee").address: 5} {
		var nonce, balance hexutil.Uint64
		must(t, jsonrpc.Call(t.Context(), url, &nonce, "eth_getTransactionCount", crypto.PubkeyToAddress(key.PublicKey), "pending"))
		raw, err := types.MustSignNewTx(key, types.LatestSignerForChainID(new(big.Int).SetUint64(chain.ChainID)), &types.LegacyTx{
			Nonce: uint64(nonce), Gas: 200_000, GasPrice: new(big.Int).SetUint64(10 * chain.BaseFee), Value: big.NewInt(5), Data: payingCode(to),
		}).MarshalBinary()
		must(t, err)
		var receipt struct{ Status, BlockNumber hexutil.Uint64 }
		must(t, jsonrpc.Call(t.Context(), url, &receipt, "eth_sendRawTransactionSync", hexutil.Bytes(raw)))
		must(t, jsonrpc.Call(t.Context(), url, &balance, "eth_getBalance", to, receipt.BlockNumber))
		if receipt.Status != 1 || balance != want {
			t.Errorf("a contract has paid %s %d wei, with the status %d", to, balance, receipt.Status)
		}
	}
}
