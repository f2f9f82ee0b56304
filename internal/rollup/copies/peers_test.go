package copies

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

func TestWhileAChainIsDownANewKeeperCatchesUpOnlyWithAnothersCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSource(t)
		first, _, final := s.seal(), s.seal(), s.seal()
		s.feed.Publish(Progress{Generation: 1, Sealed: final.Number})
		c := s.keeperConfig()
		c.Final = func() (blockstore.ID, bool) { return final, true }
		old, stopOld := runKeeper(t, c)
		defer stopOld()
		time.Sleep(time.Second)
		s.feed.Publish(Progress{Generation: 1, Sealed: final.Number, Final: final})

		var reachesOld atomic.Bool
		c.Dir, c.Peers = t.TempDir(), func() []string { return []string{"old"} }
		c.Fetch = func(_ context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error {
			if from != "old" || !reachesOld.Load() {
				return io.ErrClosedPipe
			}
			var reply bytes.Buffer
			if err := keeperTransfers[strings.TrimSuffix(name, "/"+c.Chain)](old, argument, &reply); err != nil {
				return err
			}
			return read(bufio.NewReader(&reply))
		}
		k, stop := runKeeper(t, c)
		defer stop()
		time.Sleep(time.Minute)
		if held, hasCaughtUp := k.Describe(); hasCaughtUp || held.IsWhole {
			t.Fatalf("an empty copy counts as %+v", held)
		}
		reachesOld.Store(true)
		time.Sleep(3 * peerInterval)
		if held, hasCaughtUp := k.Describe(); !hasCaughtUp || !held.IsWhole || held.IsFed || k.store.Find(first) == nil {
			t.Fatalf("beside a whole copy, this one is %+v", held)
		}
	})
}

func TestAnEmptyCopyIsWholeUntilAJoinedChainHasAFinalBlockOfItsOwn(t *testing.T) {
	const brought = 1000
	for final, isWhole := range map[promise.BlockNumber]bool{brought: true, brought + 1: false} {
		c := newSource(t).keeperConfig()
		c.Genesis.Chains[0].BroughtNumber = brought
		c.Final = func() (blockstore.ID, bool) { return blockstore.ID{Number: final}, true }
		if held, hasCaughtUp := NewKeeper(c).Describe(); held.IsWhole != isWhole || hasCaughtUp != isWhole || held.Through != brought {
			t.Errorf("with the final block %d, the copy is %+v", final, held)
		}
	}
}
