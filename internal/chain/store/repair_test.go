package store

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

// The chain lacks blocks 2 to 4, and no member has block 4.
func TestABlockIsCalledLostOnlyWhileEveryMemberDeniesIt(t *testing.T) {
	lost, unknown := refusal.Lost, refusal.Unavailable
	for name, c := range map[string]struct {
		holders, silent []string // those with blocks 2 and 3, and those that are down
		want            [3]error
	}{
		"no member has the others": {want: [3]error{lost, lost, lost}},
		"one has them":             {holders: Members[:1], want: [3]error{unknown, unknown, lost}},
		"most have them":           {holders: Members[:2], want: [3]error{unknown, unknown, lost}},
		"one is down":              {silent: Members[:1], want: [3]error{unknown, unknown, unknown}},
	} {
		t.Run(name, func(t *testing.T) {
			withCopies(t, func(t *testing.T, r *copiesRig) {
				wantBlocks := func(want [3]error) {
					t.Helper()
					Want(t, "error", errors.Join(r.disk.indexAndPrune(), r.disk.repairHistory(t.Context(), r.repairer)), nil)
					for i, wanted := range want {
						_, err := r.disk.History.Block(promise.BlockNumber(2 + i))
						Want(t, fmt.Sprint("block ", 2+i, " gives ", err), errors.Is(err, wanted), true)
					}
				}
				r.grow(6)
				r.checkpoint()
				r.stopChain()
				r.stopKeepers(Members...)
				whole := copyOf(t, r.copyDirs["l1"])
				for number := promise.BlockNumber(2); number <= 4; number++ {
					wipeSector(t, r.dir, number)
					for _, name := range Members {
						if number == 4 || !slices.Contains(c.holders, name) {
							wipeSector(t, r.copyDirs[name], number)
						}
					}
				}
				r.startKeepers(Members...)
				r.stopKeepers(c.silent...)
				r.startChain()
				wantBlocks(c.want)

				r.stopKeepers("l1")
				r.copyDirs["l1"] = whole
				r.startKeepers("l1")
				time.Sleep(time.Minute)
				wantBlocks([3]error{})
			})
		})
	}
}

func TestAChainStopsAskingForBlocksThatEveryMemberHasPruned(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(80)
		r.checkpoint()
		r.loseChain()
		asked := 0
		count := func(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error {
			asked++
			return r.fetch(ctx, from, name, argument, read)
		}
		repairer := copies.NewRepairer(r.disk.Blocks, r.State.Rules(), count, Members)
		for range 3 {
			asked = 0
			time.Sleep(time.Minute)
			Want(t, "error", r.disk.repairHistory(t.Context(), repairer), nil)
		}
		Want(t, "the questions of the third repair", asked, 0)
	})
}

func TestWhatTheMembersHavePrunedIsNotLostToAnOldDisk(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(3)
		r.checkpoint()
		old := copyOf(t, r.dir)
		r.grow(90)
		r.checkpoint()
		r.stopChain()
		r.dir = old
		r.startChain()
		Want(t, "error of the rebuild", r.tryRebuild(), nil)
		Want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
		_, err := r.disk.History.Block(10)
		Want(t, fmt.Sprint("block 10 gives ", err), errors.Is(err, refusal.Pruned), true)
	})
}

func TestAKeeperReplacesACheckpointThatRotsUnread(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(3)
		r.checkpoint()
		path := filepath.Join(r.copyDirs["l1"], copies.CheckpointFile)
		whole, err := os.ReadFile(path)
		Want(t, "error", errors.Join(err, os.WriteFile(path, make([]byte, len(whole)), 0o600)), nil)
		for range 15 {
			r.publish()
		}
		now, err := os.ReadFile(path)
		Want(t, "whether the checkpoint is whole again", err == nil && string(now) == string(whole), true)
	})
}
