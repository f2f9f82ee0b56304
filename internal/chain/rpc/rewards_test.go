package rpc

import (
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/history"
	"github.com/keelhaul/keelhaul/internal/chain/machinetest"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// Guarantees: G43.
func TestPastRewardsAreTheTipsThatWerePaid(t *testing.T) {
	s := serve(t, machinetest.NewReadyRig(t))
	pay := func(nonce, gas uint64, tip int64) []byte {
		return Alice.Pay(nonce, func(tx *types.DynamicFeeTx) {
			tx.Gas, tx.GasTipCap, tx.GasFeeCap = gas, big.NewInt(tip), big.NewInt(1e9)
		})
	}
	s.Legs(1, 0, pay(0, 25_000, 9), nil, pay(1, 50_000, 2), pay(2, 25_000, 5))
	s.seal()
	s.seal()
	rewards := func(newest string) string {
		return fmt.Sprint(call[struct{ Reward [][]string }](s, "eth_feeHistory", 2, newest, []int{0, 50, 51, 100}).Reward)
	}
	Want(t, "the rewards of the past", rewards("0x2"), "[[0x2 0x2 0x5 0x9] [0x0 0x0 0x0 0x0]]")
	for _, tag := range []string{"latest", "pending"} {
		Want(t, "the rewards from which a wallet takes its tip", rewards(tag), "[[0x0 0x0 0x0 0x0] [0x0 0x0 0x0 0x0]]")
	}
}

func TestAnEVMChainsPastRewardsAreThoseThatGethGives(t *testing.T) {
	r := newGethReadsRig(t)
	rules := r.Genesis.Chains[0]
	var txs [][]byte
	for nonce, code := range []string{"00", "fe", "60015f55"} { // All have the same limit, and only the second uses it up.
		tx := &types.LegacyTx{Nonce: uint64(nonce), Gas: 200_000, GasPrice: big.NewInt(int64(3-nonce) * 1e9), Data: common.FromHex(code)}
		raw, _ := types.MustSignNewTx(Alice.Key, types.LatestSignerForChainID(new(big.Int).SetUint64(rules.ChainID)), tx).MarshalBinary()
		txs = append(txs, raw)
	}
	r.Legs(1, 0, slices.Insert(txs, 1, nil)...) // A filler takes the void position.
	r.Seal()
	r.Seal()
	rewards := func(newest string) string {
		params := jsonrpc.Params{[]byte("2"), []byte(newest), []byte("[0,20,30,70,80,100]")}
		answer, err := r.methods["eth_feeHistory"](t.Context(), params)
		Want(t, "error", err, nil)
		text, _ := json.Marshal(answer.(feeHistory).Rewards)
		return string(text)
	}
	var stock struct{ Reward json.RawMessage }
	Want(t, "error", r.geth.Client.Call(t.Context(), &stock, "eth_feeHistory", 2, "0x2", []int{0, 20, 30, 70, 80, 100}), nil)
	Want(t, "the rewards of the past", rewards(`"0x2"`), string(stock.Reward))
	var now [][]string
	Want(t, "error", json.Unmarshal([]byte(rewards(`"latest"`)), &now), nil)
	Want(t, "a wallet's tip after an empty block", now[1][1], fmt.Sprintf("%#x", rules.BaseFee-rules.HeaderBaseFee()))
}

func TestTheRewardsOfOneCallReadBoundedGas(t *testing.T) {
	kept := func(gas ...uint64) int {
		var blocks []*history.Block
		for _, used := range gas {
			blocks = append(blocks, &history.Block{Header: protocol.Header{GasUsed: used}})
		}
		return len(withinRewardsGas(blocks))
	}
	Want(t, "blocks that fit", kept(0, maxRewardsGas-1, 1), 3)
	Want(t, "the newest that fit", kept(1, maxRewardsGas-1, 1), 2)
	Want(t, "one that is too large", kept(0, maxRewardsGas+1), 1)
}
