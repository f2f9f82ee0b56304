package admission

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

func TestABlockTakesNoMoreWithdrawalsThanTheRecordCounts(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) { g.Chains[ferrow].GasLimit = 1e7 })
	request := func(data string, wei int64, senders ...byte) *protocol.Request {
		request := &protocol.Request{MaxBlocksAhead: 3}
		for _, from := range senders {
			raw, _ := types.NewTx(&types.DynamicFeeTx{
				ChainID: new(big.Int).SetUint64(r.genesis.Chains[ferrow].ChainID), To: &payments.DepositVault, Value: big.NewInt(wei),
				Data: []byte(data), Gas: 30_000, GasFeeCap: big.NewInt(gwei), R: big.NewInt(int64(from)),
			}).MarshalBinary()
			request.Txs = append(request.Txs, ethtx.Tx{Raw: raw, Hash: crypto.Keccak256Hash(raw), From: common.Address{from}})
		}
		return request
	}
	promised := func(request *protocol.Request) {
		if d := r.ask(request); d.Refusal != refusal.None {
			t.Fatal(d.Refusal)
		}
	}
	r.refused(refusal.Unsupported, request("withdraw!", 1, 1))
	r.refused(refusal.Unsupported, request(promise.WithdrawalData, 0, 1))
	for from := range byte(payments.MaxWithdrawals - 1) {
		promised(request(promise.WithdrawalData, 1, from+1))
	}
	r.save(0)
	r.restart()
	r.refused(refusal.AccountBusy, request(promise.WithdrawalData, 1, 200, 201))
	promised(request(promise.WithdrawalData, 1, 200))
	r.refused(refusal.AccountBusy, request(promise.WithdrawalData, 1, 201))
}

// Guarantees: G7.
func TestAWithdrawalKeepsTheFloorOfItsPenalty(t *testing.T) {
	r := newRig(t)
	r.status.Chains[ferrow].Surety = uint256.NewInt(1)
	r.sendStatus()
	raw, _ := types.NewTx(&types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(r.genesis.Chains[ferrow].ChainID), To: &payments.DepositVault, Value: big.NewInt(1),
		Data: []byte(promise.WithdrawalData), Gas: 30_000, GasFeeCap: big.NewInt(gwei),
	}).MarshalBinary()
	withdrawal := ethtx.Tx{Raw: raw, Hash: crypto.Keccak256Hash(raw), From: common.Address{1}}
	r.refused(refusal.ExposureLimit, &protocol.Request{MaxBlocksAhead: 3, TakesLess: true, Txs: []ethtx.Tx{withdrawal}})
}
