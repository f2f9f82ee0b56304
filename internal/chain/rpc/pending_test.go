package rpc

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

func TestATransferWithSpareGasIsNoCall(t *testing.T) {
	contract, plain, used := common.Address{1}, common.Address{2}, common.Address{3}
	kinds := map[common.Address]accountKind{contract: contractAccount, plain: unusedAccount, used: walletAccount}
	leg := func(from Wallet, to *common.Address, data ...byte) blockstore.Leg {
		raw := from.Pay(0, func(tx *types.DynamicFeeTx) { tx.To, tx.Gas, tx.Data = to, 100_000, data })
		return blockstore.Leg{From: from.Address, Raw: raw}
	}
	for name, c := range map[string]struct {
		legs             []blockstore.Leg // one for each block from 1 on
		anyCall, ownCall promise.BlockNumber
	}{
		"padded gas and memos":         {[]blockstore.Leg{leg(Bob, &plain, 1), leg(Alice, &plain), leg(Alice, &plain, 1)}, 0, 0},
		"a payment to a contract":      {[]blockstore.Leg{leg(Alice, &contract)}, 1, 1},
		"after a creation":             {[]blockstore.Leg{leg(Alice, nil, 1), leg(Alice, &plain)}, 2, 2},
		"after a stranger's call":      {[]blockstore.Leg{leg(Bob, &contract), leg(Alice, &plain)}, 1, 0},
		"data after a stranger's call": {[]blockstore.Leg{leg(Bob, &contract), leg(Alice, &plain, 1)}, 2, 2},
		"a memo to a wallet after one": {[]blockstore.Leg{leg(Bob, &contract), leg(Alice, &used, 1)}, 1, 0},
		"after a stranger's creation":  {[]blockstore.Leg{leg(Bob, nil, 1), leg(Alice, new(crypto.CreateAddress(Bob.Address, 0)))}, 2, 2},
	} {
		var open []machine.PendingLegs
		for i := range c.legs {
			open = append(open, machine.PendingLegs{Block: promise.BlockNumber(i + 1), Legs: c.legs[i : i+1]})
		}
		got := pendingAfter(open, Alice.Address, *genesis.Ether(1), &plain, func(a common.Address) accountKind { return kinds[a] })
		Want(t, name+": any call", got.AnyCall, c.anyCall)
		Want(t, name+": own call", got.OwnCall, c.ownCall)
	}
}
