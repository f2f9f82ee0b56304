package geth

import (
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// Guarantees: G56.
func TestTheBlocksAfterACopyLeaveTimeForTheBacklog(t *testing.T) {
	g := genesis.Default(GenesisTime)
	e := NewEngine(Client{}, g, 0, blockstore.New(g, t.TempDir(), disk.Options{}), nil)
	defer e.blocks.Close()
	const final = 20
	for number := range promise.BlockNumber(final) { // Each takes the slowest contracts a second.
		h := protocol.Header{Number: number + 1, GasUsed: genesis.SlowestGasPerSecond, TxRoot: protocol.TxRoot(nil)}
		Want(t, "error", e.blocks.Add(blockstore.ID{Number: h.Number, Hash: h.Hash(g)}, [][]byte{blockstore.EncodeSeal(&h, 0)}), nil)
	}
	for overdue, want := range map[time.Duration]promise.BlockNumber{-time.Second: 10, 0: 10, 6 * time.Second: 4, 17 * time.Second: 1} {
		limit := e.limitAfterLoss(time.UnixMilli(g.SealMs(0, final+1)).Add(overdue), final)
		isDue := func(blocks promise.BlockNumber) bool {
			return e.isReplayLong(final-blocks, final, limit)
		}
		if isDue(want-1) || !isDue(want) {
			t.Errorf("with the next block overdue by %v, a copy is not first due after %d s of work", overdue, want)
		}
	}
}
