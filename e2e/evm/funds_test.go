package evm

import (
	"errors"
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/chain/geth"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

func TestOnlyASenderThatAContractHasPaidWaitsForFinality(t *testing.T) {
	t.Parallel()
	harness.LinkGeth(t, harness.Binary)
	banker, pauper := newPerson("banker"), newPerson("pauper")
	network := harness.Start(t, devnet.Options{EVM: []string{"quay"}, Genesis: func(g *genesis.Genesis) {
		g.Chains = g.Chains[g.ChainByName("quay"):][:1]
		g.InitialBalance, g.Alloc = new(uint256.Int), map[common.Address]*uint256.Int{banker.address: genesis.Ether(1000)}
		// A settlement block can end within the 100 ms that a refusal takes. With such slots, it cannot do so after every seal.
		g.SlotMs = 2*g.SettlementBlockMs + 300
	}})
	g := network.Config.Genesis
	send := func(from person, tx types.LegacyTx) (receipt promise.Receipt, err error) {
		tx.GasPrice = new(big.Int).SetUint64(10 * g.Chains[0].BaseFee)
		raw, _ := types.MustSignNewTx(from.key, types.LatestSignerForChainID(new(big.Int).SetUint64(g.Chains[0].ChainID)), &tx).MarshalBinary()
		request := map[string]any{"txs": []hexutil.Bytes{raw}, "maxBlocksAhead": genesis.MaxBlocksAhead}
		err = jsonrpc.Call(t.Context(), network.Gateway(0), &receipt, "keelhaul_promise", request)
		return receipt, err
	}
	transfer, nonce := types.LegacyTx{Gas: 21_000, To: &common.Address{0xfe}, Value: common.Big1}, uint64(0)
	harness.Eventually(t, "a refusal comes before the block is final", func() error {
		payee := newPerson(fmt.Sprint("payee ", nonce))
		paid, err := send(banker, types.LegacyTx{Nonce: nonce, Gas: 200_000, Value: genesis.Ether(1).ToBig(), Data: payingCode(payee.address)})
		if err != nil {
			return err
		}
		nonce++
		block := paid.Promise.Legs[0].BlockNumber
		time.Sleep(time.Until(time.UnixMilli(g.SealMs(0, block))))
		spent := make(chan error, 1)
		go func() {
			_, err := send(payee, transfer)
			spent <- err
		}()
		if _, err := send(pauper, transfer); !errors.Is(err, refusal.InsufficientFunds) {
			t.Fatalf("a sender that has got nothing hears: %v", err)
		}
		var final geth.BlockID
		must(t, jsonrpc.Call(t.Context(), quayURL(network), &final, "eth_getHeaderByNumber", "finalized"))
		if must(t, <-spent); promise.BlockNumber(final.Number) >= block {
			return fmt.Errorf("block %d was final by then", block)
		}
		return nil
	})
}
