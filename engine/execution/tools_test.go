package execution

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/filters"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/keelhaul/keelhaul/internal/core/evm/engineapi"
)

// A chainBackend gives bodies as the library's backend does.
type chainBackend struct {
	filters.Backend
	*rig
}

func (b chainBackend) ChainDb() ethdb.Database { return b.db }

func (b chainBackend) GetBody(_ context.Context, hash common.Hash, _ rpc.BlockNumber) (*types.Body, error) {
	return b.chain.GetBody(hash), nil
}

// Guarantees: G42.
func TestNoTraceOrSearchLeavesABlockInTheLibrarysCaches(t *testing.T) {
	r := newRig(t)
	if err := r.Seal(&engineapi.Order{Block: r.block(1, r.call(&bob, "")), Parent: r.chain.CurrentBlock().Hash()}, new(engineapi.Sealed)); err != nil {
		t.Fatal(err)
	}
	hash := r.chain.CurrentBlock().Hash()
	for needsBody, txs := range map[bool]int{false: 0, true: 1} {
		block := must((&toolBackend{engine: r.Engine, needsBody: needsBody}).BlockByNumber(t.Context(), 1))
		want(t, "the hash of a trace's block", block.Hash(), hash)
		want(t, "its transactions", len(block.Transactions()), txs)
	}
	body := must(uncachedBodies{chainBackend{rig: r}}.GetBody(t.Context(), hash, 1))
	want(t, "the transactions of a search's block", len(body.Transactions), 1)

	rawdb.DeleteBody(r.db, hash, 1)
	want(t, "the block in the library's cache", r.chain.GetBlock(hash, 1), nil)
	want(t, "the body in the library's cache", r.chain.GetBody(hash), nil)
}
