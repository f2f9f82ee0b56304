package store

import (
	"math"
	"testing"

	"github.com/holiman/uint256"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
)

func TestAChainCheckpointsNoBlockBeforeItHasThePages(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(2)
		r.noteFinal(page.ID{Height: 5})
		r.disk.startCheckpoint(r.State, math.Inf(1))
		Want(t, "whether a checkpoint has begun", r.disk.IsCheckpointing(), false)
		r.noteFinal(page.ID{})
		r.disk.startCheckpoint(r.State, math.Inf(1))
		Want(t, "whether one has begun once no page is missing", r.disk.IsCheckpointing(), true)
	})
}

func TestAnEmptyDiskFetchesNoPayoutBeforeThePages(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.Due = new(protocol.DuePayments)
		r.OrderPayout(1, Bob.Address, uint256.NewInt(1))
		r.SettlementStatus(0, 0)
		r.grow(2)
		r.stopChain()
		r.dir = t.TempDir()
		r.startChain()
		r.noteFinal(page.ID{Height: 5})
		Want(t, "whether the rebuild fails", r.tryRebuildAsBooked() != nil, true)
		Want(t, "the bytes of blocks", r.disk.Blocks.Size(), 0)

		hole, err := r.disk.NewRepairer(r.disk.Blocks, Members).Fill(t.Context(), 1, r.State.FinalID())
		Want(t, "error", err, nil)
		Want(t, "whether the block with the payout is left out", hole != nil && hole.Number == 1, true)
		Want(t, "error of the rebuild once no page is missing", r.tryRebuild(), nil)
	})
}
