package evm

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
)

// The tests of the package chain check the other roots, and block 0, against geth.
func TestNoTransactionsHaveEthereumsEmptyRoot(t *testing.T) {
	if root := TransactionsRoot(nil); root != types.EmptyTxsHash {
		t.Error(root)
	}
}

func TestAFillerIsSentByTheFillerAndCountsAsVoid(t *testing.T) {
	raw := Filler(7001, 3)
	if tx, err := ethtx.Decode(raw); err != nil || tx.From != genesis.Filler || LegHash(raw) != (common.Hash{}) {
		t.Errorf("it is from %s, and has the hash %s: %v", tx.From, LegHash(raw), err)
	}
}
