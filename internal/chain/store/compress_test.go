package store

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestBlocksAreCompressedOnlyOnceRelease6IsInForce(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		data := make([]byte, 4000)
		rand.Read(data[:1000])
		var calls [][]byte
		for _, release := range []genesis.Release{genesis.Release5, genesis.Release6} {
			final := protocol.ChainFinality{Final: r.Sealed(), FinalHash: r.HashAt(r.Sealed())}
			r.Deliver("l1", &protocol.SettlementStatus{Release: release, Chains: []protocol.ChainFinality{final}})
			r.disk.checkpointing = true // No goroutine would write one.
			r.disk.Follow(r.Now, r.Chain)
			calls = append(calls, Alice.Pay(uint64(len(calls)), func(tx *types.DynamicFeeTx) { tx.Gas, tx.Data = 1e6, data }))
			before := r.disk.Blocks.Size()
			r.sealCopied(calls[len(calls)-1])
			Want(t, "whether the block is compressed", r.disk.Blocks.Size()-before < int64(len(data)), release == genesis.Release6)
		}
		r.grow(1)
		r.checkpoint()
		r.grow(1)
		r.loseChain()
		Want(t, "error of the repair", r.disk.repairHistory(t.Context(), r.repairer), nil)
		for i, call := range calls {
			at, _, err := r.disk.History.Find(HashOf(call))
			Want(t, "error of the search", err, nil)
			b, err := r.disk.History.Block(at.Block)
			Want(t, "error of the block", err, nil)
			run, err := r.disk.History.ReadRun(b, b.Parts[0])
			if err != nil || !bytes.Equal(run.Legs[0].Raw, call) {
				t.Errorf("call %d came back changed from the copies; error: %v", i, err)
			}
		}
	})
}
