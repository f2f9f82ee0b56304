package recovery

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/gateway/unrecorded"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/promise"
)

func TestASuccessorClaimsTheReceiptsOfAGatewayThatItDoesNotList(t *testing.T) {
	for _, gateways := range [][]string{{"removed"}, {"gateway", "removed", "added-later"}} {
		w := wholeWorld(t)
		var given, claimed []promise.Sequence
		run := func(name string, use func(*unrecorded.Keeper)) {
			synctest.Test(t, func(t *testing.T) {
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
		}
		for i, name := range gateways {
			w.must(disk.MakeDir(w.fs, w.path(dataDir, name)))
			w.must(manifest.Of(w.network(), config.Node{Name: name, Role: config.Gateway}).Write(w.fs, w.path(dataDir, name)))
			given = append(given, promise.Sequence(1000+i))
			run(name, func(k *unrecorded.Keeper) {
				k.Keep([]unrecorded.Answer{{Sequence: given[i], Batch: new(protocol.SignedBatch)}})
			})
		}
		w.must(w.recover(consent))
		run("gateway", func(k *unrecorded.Keeper) { k.Hear(&protocol.Heartbeat{Fence: 2000}) })
		if slices.Sort(claimed); !slices.Equal(claimed, given) {
			t.Errorf("with the directories of %v, the claims are %v, want %v", gateways, claimed, given)
		}
	}
}
