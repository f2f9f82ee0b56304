package recovery

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/gateway/unrecorded"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/promise"
)

// runKeeper runs a gateway's Keeper for a minute after use, and returns its claims in order.
func (w *world) runKeeper(name string, use func(*unrecorded.Keeper)) (claimed []promise.Sequence) {
	synctest.Test(w.t, func(t *testing.T) {
		keeper, claims := unrecorded.New(w.fs, w.path(dataDir, name), 1<<30), make(chan promise.Sequence, 100)
		stop := keeper.Start(t.Context(), slog.New(slog.DiscardHandler), func(_ context.Context, a *unrecorded.Answer) error {
			claims <- a.Sequence
			return nil
		})
		use(keeper)
		time.Sleep(time.Minute)
		for stop(); len(claims) > 0; {
			claimed = append(claimed, <-claims)
		}
	})
	slices.Sort(claimed)
	return claimed
}

// putReceipt gives a gateway a receipt, and tells it how far the record is.
func (w *world) putReceipt(name string, sequence, recorded promise.Sequence, legs ...promise.Leg) {
	w.must(disk.MakeDir(w.fs, w.path(dataDir, name)))
	w.must(manifest.Of(w.network(), config.Node{Name: name, Role: config.Gateway}).Write(w.fs, w.path(dataDir, name)))
	statement := wire.AppendStatement(nil, &promise.Promise{Legs: legs, Deadline: 100})
	w.runKeeper(name, func(k *unrecorded.Keeper) {
		k.Keep([]unrecorded.Answer{{Sequence: sequence, Statement: statement, Batch: new(protocol.SignedBatch)}})
		k.Hear(&protocol.Heartbeat{Recorded: recorded})
	})
}

func (w *world) claimsOfSuccessor() []promise.Sequence {
	w.must(w.recover(consent))
	return w.runKeeper("gateway", func(k *unrecorded.Keeper) { k.Hear(&protocol.Heartbeat{Fence: 2000}) })
}

func TestASuccessorClaimsTheReceiptsOfAGatewayThatItDoesNotList(t *testing.T) {
	for _, gateways := range [][]string{{"removed"}, {"gateway", "removed", "added-later"}} {
		w := wholeWorld(t)
		var given []promise.Sequence
		for i, name := range gateways {
			given = append(given, promise.Sequence(1000+i))
			w.putReceipt(name, given[i], 0, promise.Leg{ChainID: w.Config.Chains[0].ChainID, BlockNumber: height + 5})
		}
		if claimed := w.claimsOfSuccessor(); !slices.Equal(claimed, given) {
			t.Errorf("with the directories of %v, the claims are %v, want %v", gateways, claimed, given)
		}
	}
}

func TestNoGatewayClaimsAReceiptOnlyBecauseItsBlockIsPruned(t *testing.T) {
	for _, recorded := range []promise.Sequence{0, 1999} {
		w := wholeWorld(t)
		leg := func(block promise.BlockNumber) promise.Leg {
			return promise.Leg{ChainID: w.Config.Chains[0].ChainID, BlockNumber: block, TxHash: common.Hash{1}}
		}
		pruned, displaced, undone := leg(1), leg(height), leg(height+5)
		for i, legs := range [][]promise.Leg{{pruned}, {displaced}, {undone}, {pruned, undone}} {
			w.putReceipt("gateway", promise.Sequence(1000+i), recorded, legs...)
		}
		if claimed, want := w.claimsOfSuccessor(), []promise.Sequence{1001, 1002, 1003}; !slices.Equal(claimed, want) {
			t.Errorf("with %d promises recorded, the claims are %v, want %v", recorded, claimed, want)
		}
	}
}
