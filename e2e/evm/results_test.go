package evm

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/promise"
)

// witnessCode returns the init code of a contract that logs whatever a leg might see too early: the count of its calls, the
// balance of an address that every block pays, the block's time and coinbase, and with any data the parent's hash.
func witnessCode(paid common.Address) []byte {
	code := "5f54600101805f555f52" + // MSTORE(0, SSTORE(0, SLOAD(0) + 1))
		fmt.Sprintf("73%x31602052", paid) + "42604052" + "41606052" // BALANCE, TIMESTAMP and COINBASE
	const parentsHash, jumpBytes = "6001430340608052", 5
	code += fmt.Sprintf("361560%02x57", len(code+parentsHash)/2+jumpBytes) + parentsHash + "5b" // unless CALLDATASIZE is 0
	code += "60a05fa0"                                                                          // LOG0
	return common.FromHex(fmt.Sprintf("60%02x8060095f395ff3%s", len(code)/2, code))
}

// An earlyResult is what a client was told of a leg with its receipt.
type earlyResult struct {
	promise.Leg
	*client.Result
}

// TestEarlyResultsAreTheFinalOnes has clients call one contract while the leader, an engine and a node of a chain with a standby
// fail. Each also reads the contract at "pending" through another gateway, and must see its own call there.
// Guarantees: G11.
func TestEarlyResultsAreTheFinalOnes(t *testing.T) {
	harness.LinkGeth(t, harness.Binary)
	network := harness.Start(t, devnet.Options{EVM: []string{"quay"}, Standbys: true, Genesis: func(g *genesis.Genesis) {
		g.Chains = g.Chains[g.ChainByName("quay"):][:1]
		g.Alloc = map[common.Address]*uint256.Int{}
		for sender := range 3 {
			g.Alloc[newPerson(fmt.Sprint(sender)).address] = genesis.Ether(100)
		}
	}})
	ctx, g := t.Context(), network.Config.Genesis
	c, err := client.Dial(ctx, network.Gateway(0))
	must(t, err)
	owner := newPerson("0")
	creation := types.MustSignNewTx(owner.key, types.LatestSignerForChainID(new(big.Int).SetUint64(g.Chains[0].ChainID)), &types.LegacyTx{
		Gas: 200_000, GasPrice: new(big.Int).SetUint64(10 * g.Chains[0].BaseFee), Data: witnessCode(g.Operator),
	})
	harness.Eventually(t, "the contract is promised", func() error {
		_, _, err := c.PromiseWithResults(ctx, []*types.Transaction{creation}, client.Options{})
		return err
	})
	contract := crypto.CreateAddress(owner.address, 0)

	const pause = 20 * time.Millisecond
	var mu sync.Mutex
	var results []earlyResult
	var count, pendingReads atomic.Int64
	sending, stop := context.WithCancel(ctx)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	for sender := range 3 {
		senders.Go(func() {
			pipeline := c.Pipeline(ctx, newPerson(fmt.Sprint(sender)).key)
			for n := 0; sending.Err() == nil; n++ {
				call := client.Call{Chain: "quay", To: contract, Gas: 80_000}
				if sender == 0 && n%20 == 0 {
					call.Data = []byte{1}
				}
				sent := pipeline.Send(client.Options{Result: true}, call)
				receipt, err := sent.Wait()
				if err != nil {
					rpcclient.Sleep(sending, pause)
					continue
				}
				result := earlyResult{receipt.Promise.Legs[0], sent.Results()[0]}
				var calls common.Hash
				url := network.Gateway(1) + "/chain/quay"
				if result.Result != nil && jsonrpc.Call(ctx, url, &calls, "eth_getStorageAt", contract, "0x0", "pending") == nil {
					if pendingReads.Add(1); calls.Cmp(common.Hash(result.Logs[0].Data)) < 0 {
						t.Errorf("pending has %v calls after the receipt of %+v", calls.Big(), result.Leg)
					}
				}
				mu.Lock()
				results = append(results, result)
				mu.Unlock()
				if result.Result != nil {
					count.Add(1)
				}
				rpcclient.Sleep(sending, pause)
			}
		})
	}
	awaitResults := func() {
		goal, reads := count.Load()+150, pendingReads.Load()
		harness.Eventually(t, "results come", func() error {
			if count.Load() < goal || pendingReads.Load() == reads {
				return errors.New("too few have come")
			}
			return nil
		})
	}
	for _, target := range []string{"leader", devnet.EngineName("quay"), "quay.standby"} {
		awaitResults()
		_, undo, err := network.Inject(ctx, devnet.Fault{Do: "kill", Target: target})
		must(t, err)
		awaitResults()
		must(t, undo(ctx))
		run(t, harness.Binary, "status", "--dir", network.Dir, "--wait", harness.Timeout.String(), "--ignore-collateral")
	}
	stop()
	senders.Wait()
	t.Logf("%d of %d receipts came with a result, and %d were checked at pending", count.Load(), len(results), pendingReads.Load())
	compareWithFinal(t, network, results)
}

func compareWithFinal(t *testing.T, network *harness.Network, results []earlyResult) {
	blocks := map[promise.BlockNumber][]*types.Receipt{}
	for _, early := range results {
		harness.Eventually(t, "the block is shown", func() error {
			if blocks[early.BlockNumber] != nil {
				return nil
			}
			var receipts []*types.Receipt
			err := jsonrpc.Call(t.Context(), quayURL(network), &receipts, "eth_getBlockReceipts", hexutil.Uint64(early.BlockNumber))
			if blocks[early.BlockNumber] = receipts; err == nil && receipts == nil {
				err = errors.New("it is not")
			}
			return err
		})
		receipts := blocks[early.BlockNumber]
		if int(early.Position) >= len(receipts) || receipts[early.Position].TxHash != early.TxHash {
			t.Fatalf("%+v has missed its block", early.Leg)
		}
		final := receipts[early.Position]
		final.Logs[0].BlockHash = common.Hash{}
		if want := (&client.Result{Succeeded: true, GasUsed: final.GasUsed, Logs: final.Logs}); early.Result != nil && !reflect.DeepEqual(early.Result, want) {
			t.Fatalf("%+v had %+v with %+v, and ends as %+v with %+v", early.Leg, early.Result, early.Logs[0], want, want.Logs[0])
		}
	}
}
