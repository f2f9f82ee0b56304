package gateway

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/promise"
)

func TestABoundLegIsRefusedAloneBeforeTheBookChecksBindings(t *testing.T) {
	s := newTestNetworkOf(t, genesis.Release2)
	s.serve("oracle-1", past{}.oracle("oracle-1"))
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, next: 2})
	leg := txtest.Transfer(s.Genesis.Chains[0].ChainID, 0, func(tx *types.DynamicFeeTx) {
		tx.Gas, tx.AccessList = 30_000, types.AccessList{{Address: promise.BindingAddress, StorageKeys: []common.Hash{{1}}}}
	})
	if got := s.post("/", "keelhaul_promise", `[{"txs":[`+quoted(leg)+`]}]`).gist(); got != "bundle_required" {
		t.Errorf("the answer is %s", got)
	}
}
