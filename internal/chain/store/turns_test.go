package store

import (
	"bufio"
	"context"
	"slices"
	"testing"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/promise"
)

// keptCheckpoints returns the block of each running keeper's checkpoint, in ascending order.
func (r *copiesRig) keptCheckpoints() (blocks []promise.BlockNumber) {
	for name := range r.stops {
		Want(r.T, "error", r.fetch(r.T.Context(), name, protocol.ChainCheckpoint, nil, func(in *bufio.Reader) error {
			state, err := machine.ReadFinalState(r.Genesis, 0, in)
			if err == nil {
				blocks = append(blocks, state.LastFinal())
			}
			return err
		}), nil)
	}
	slices.Sort(blocks)
	return blocks
}

func (r *copiesRig) wantKeptCheckpoints(want ...promise.BlockNumber) {
	r.T.Helper()
	if got := r.keptCheckpoints(); !slices.Equal(got, want) {
		r.T.Fatalf("the keepers have the checkpoints of the blocks %v, not %v", got, want)
	}
}

// saveEveryFiveBlocks makes that many checkpoints.
func (r *copiesRig) saveEveryFiveBlocks(checkpoints int) {
	for range checkpoints {
		r.grow(5)
		r.checkpoint()
	}
}

func TestKeepersTakeTurnsAtCheckpointsAndEachAloneRebuildsTheChain(t *testing.T) {
	for _, survivor := range Members {
		withCopies(t, func(t *testing.T, r *copiesRig) {
			r.saveEveryFiveBlocks(1)
			r.wantKeptCheckpoints(5, 5, 5)
			r.saveEveryFiveBlocks(4)
			r.wantKeptCheckpoints(15, 20, 25)
			r.stopKeepers(slices.DeleteFunc(slices.Clone(Members), func(name string) bool { return name == survivor })...)
			r.loseChain()
			r.wantPayments(1)
		})
	}
}

func TestARebuildStartsFromTheNewestCheckpointOfAnyKeeper(t *testing.T) {
	for checkpoints := 3; checkpoints <= 5; checkpoints++ {
		withCopies(t, func(t *testing.T, r *copiesRig) {
			r.saveEveryFiveBlocks(checkpoints)
			r.grow(2)
			r.takeServed()
			r.loseChain()
			if served := r.takeServed(); served > 3*len(paymentOf(1)) {
				t.Errorf("a rebuild that needs two blocks has fetched %d bytes", served)
			}
		})
	}
}

func TestASilentKeeperDoesNotHoldUpARebuild(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.saveEveryFiveBlocks(3)
		r.stopChain()
		r.dir = t.TempDir()
		r.startChain()
		r.disk.fetch = func(ctx context.Context, from, name string, argument []byte, read func(*bufio.Reader) error) error {
			if from == Members[0] && name == protocol.ChainCheckpoint {
				<-ctx.Done()
				return ctx.Err()
			}
			return r.fetch(ctx, from, name, argument, read)
		}
		Want(t, "error of the rebuild", r.tryRebuild(), nil)
	})
}

func TestAKeeperTakesACheckpointOutOfTurnOnceTheChainHasPrunedPastItsOwn(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.saveEveryFiveBlocks(3)
		r.grow(150)
		r.checkpoint()
		r.wantKeptCheckpoints(165, 165, 165)
	})
}
