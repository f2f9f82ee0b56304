package chain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

func TestABlockIsPostedOnlyOnceMostKeepersHaveThatBlock(t *testing.T) {
	r := newReadyRig(t)
	r.keepers = newKeepers(members)
	posted := func() (blocks int) {
		r.run(tick)
		_, posts := drain[protocol.PostBlocks](r)
		for _, post := range posts {
			blocks += len(post.Blocks)
		}
		return blocks
	}
	r.seal()
	r.seal()
	want(t, "posted with one copy", posted(), 0)
	r.copied("a", 1, 2)
	want(t, "posted on the word of a node that is no keeper", posted(), 0)
	r.deliver("l2", &protocol.Copied{First: 1, Last: 2, Hash: common.Hash{1}})
	want(t, "posted with a copy of other blocks", posted(), 0)
	r.copied("l2", 2, 2)
	want(t, "posted with a copy that lacks the first block", posted(), 0)
	r.copied("l3", 1, 1)
	want(t, "posted with two copies of the first block", posted(), 1)
	r.settlementStatus(0, 1)
	want(t, "posted with two copies of the second block", posted(), 1)
}

func TestAChainsTransactionsOutliveItsDiskAndTheSequencersLogs(t *testing.T) {
	for name, harm := range map[string]func(t *testing.T, r *copiesRig, old string){
		"an empty disk":                func(t *testing.T, r *copiesRig, _ string) { r.dir = t.TempDir() },
		"an old disk":                  func(_ *testing.T, r *copiesRig, old string) { r.dir = old },
		"damage beyond the checkpoint": func(t *testing.T, r *copiesRig, _ string) { wipeSector(t, r.dir, 6) },
		"a lost log": func(t *testing.T, r *copiesRig, _ string) {
			want(t, "error", os.RemoveAll(filepath.Join(r.dir, logDir)), nil)
		},
		"damage to the log and the checkpoint": func(t *testing.T, r *copiesRig, _ string) {
			wipeSector(t, r.dir, 2)
			want(t, "error", os.Truncate(filepath.Join(r.dir, copies.CheckpointFile), 100), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCopies(t, func(t *testing.T, r *copiesRig) {
				r.grow(2)
				old := copyOf(t, r.dir)
				r.grow(2)
				r.checkpoint()
				r.grow(3)
				r.stopChain()
				r.loseKeeper("l1")
				harm(t, r, old)
				r.startChain()
				want(t, "error", r.tryRebuild(), nil)
				r.grow(1)
				r.wantPayments(1)
			})
		})
	}
}

func TestARebuildKeepsTheAcknowledgedLegsOfLaterBlocks(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(2)
		legs := &protocol.Legs{After: protocol.Cursor{Block: 2, Next: 1}, Block: 3, Txs: [][]byte{paymentOf(3)}}
		want(t, "error", r.disk.received.save([]*protocol.Legs{legs}), nil)
		r.stopChain()
		want(t, "error", os.RemoveAll(filepath.Join(r.dir, logDir)), nil)
		r.startChain()
		want(t, "error", r.tryRebuild(), nil)
		want(t, "the end of the legs, with no sequencer's help", r.state.Cursor(), legs.End())
	})
}

func TestARebuildNeedsNoKeeperThatHasEveryBlock(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.stopKeepers("l2")
		r.grow(2)
		r.stopKeepers("l1")
		transfers := r.disk.transfers(t.Context())
		delete(transfers, protocol.OldBlocks)
		r.offer(r.state.rules().Name, transfers)
		r.startKeepers("l2")
		r.grow(2)
		r.stopKeepers("l2")
		r.stopChain()
		r.loseKeeper("l3")
		r.dir = t.TempDir()
		r.startChain()

		r.startKeepers("l2", "l3")
		err := r.tryRebuild()
		want(t, "the chain waits for the third keeper", err != nil && !strings.Contains(err.Error(), "recover"), true)
		r.stopChain()
		r.startChain()
		r.stopKeepers("l2") // The first attempt has brought its blocks.
		r.startKeepers("l1")
		want(t, "error", r.tryRebuild(), nil)
		r.wantPayments(1)
	})
}

func TestAChainNamesTheCommandIfNoCopyHasABlockThatItNeeds(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(3)
		r.stopChain()
		r.stopKeepers(members...)
		for _, dir := range r.copyDirs {
			wipeSector(t, dir, 2)
		}
		r.startKeepers(members...)
		r.dir = t.TempDir()
		r.startChain()
		want(t, "the command is named", strings.Contains(fmt.Sprint(r.tryRebuild()), "`keelhaul recover`"), true)
	})
}

func TestALostOrDamagedCopyIsMadeAgain(t *testing.T) {
	for name, harm := range map[string]func(*testing.T, *copiesRig){
		"lost": func(_ *testing.T, r *copiesRig) { r.loseKeeper("l1") },
		"damaged": func(t *testing.T, r *copiesRig) {
			r.stopKeepers("l1")
			wipeSector(t, r.copyDirs["l1"], 2)
			want(t, "error", os.Truncate(filepath.Join(r.copyDirs["l1"], copies.CheckpointFile), 100), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCopies(t, func(t *testing.T, r *copiesRig) {
				r.grow(3)
				r.checkpoint()
				r.grow(2)
				harm(t, r)
				r.startKeepers("l1")
				path := filepath.Join(r.copyDirs["l1"], copies.CheckpointFile)
				want(t, "error of the checkpoint", copies.ServeCheckpoint(path, io.Discard), nil)
				r.loseKeeper("l2")
				r.loseKeeper("l3")
				r.loseChain()
				r.wantPayments(1)
			})
		})
	}
}

func TestABlockThatWasSealedAnewIsKeptBecauseItMayStillBecomeFinal(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(2)
		old := copyOf(t, r.dir)
		r.sealCopied(paymentOf(3))
		first := r.state

		r.stopChain()
		r.dir = old
		r.startChain()
		r.state = r.restored
		r.sealCopied(bob.pay(0))

		r.stopChain()
		r.stopKeepers(members...)
		r.startKeepers(members...)
		r.startChain()
		r.state = first // Its post has reached settlement after all.
		first.finalize(3)
		want(t, "error", r.tryRebuild(), nil)
		r.wantPayments(1)
		want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
		_, found, err := r.disk.history.legBlock(hashOf(bob.pay(0)))
		want(t, "the transaction that is not final is found", found || err != nil, false)
	})
}

func TestADamagedBlockIsAHoleThatIsRepairedWhileTheChainRuns(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(5)
		r.checkpoint()
		r.wantPayments(1)
		r.takeServed()
		wipeSector(t, r.dir, 3)
		want(t, "the damaged block is refused", errors.Is(r.readPayment(3), refusal.Unavailable), true)
		want(t, "error for its neighbors", errors.Join(r.readPayment(2), r.readPayment(4)), nil)
		r.wantPayments(1)
		want(t, "whole blocks fetched", r.takeServed()/len(paymentOf(3)), 1)
	})
}

func TestADamagedLegIsNotDeniedBeforeItsBlockIsFinal(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		withCopies(t, func(t *testing.T, r *copiesRig) {
			r.grow(2)
			if isSealed {
				r.sealCopied(paymentOf(3))
			} else {
				r.legs(3, 0, paymentOf(3))
				want(t, "error", r.disk.log.Sync(), nil)
			}
			wipeSector(t, r.dir, 3)
			for range 2 { // The first lookup meets the damage.
				want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
				_, _, err := r.disk.history.legBlock(hashOf(paymentOf(3)))
				want(t, "the lookup is refused", errors.Is(err, refusal.Unavailable), true)
			}
			if isSealed {
				r.settlementStatus(3, 3)
				r.disk.noteFinal(3, r.state.finalID())
				want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
				want(t, "error once the block is final", errors.Join(r.readPayment(3), r.disk.history.checkRepaired()), nil)
			}
		})
	}
}

func TestARebuiltChainDeniesNothingUntilItHasItsOlderBlocks(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(3)
		r.checkpoint()
		r.grow(1)
		r.loseChain()
		r.grow(2)
		r.checkpoint() // The keepers must not take the blocks that the chain lacks for pruned.
		r.stopKeepers(members...)
		want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
		_, err := r.disk.history.block(1)
		want(t, "the block is refused", errors.Is(err, refusal.Unavailable), true)
		want(t, "the transaction is refused", errors.Is(r.readPayment(1), refusal.Unavailable), true)
		r.startKeepers(members...)
		r.wantPayments(1)
	})
}

func TestAChainThatRestartsWithoutItsOldestBlockDoesNotCallItPruned(t *testing.T) {
	for _, blocks := range []int{3, 80} { // The latter are more than it retains.
		withCopies(t, func(t *testing.T, r *copiesRig) {
			r.grow(blocks)
			r.checkpoint()
			oldest := r.disk.blocks.Oldest()
			want(t, "some blocks are pruned", oldest > 1, blocks > 3)
			r.stopChain()
			r.startChain() // Pruned blocks come back if they share a file with later ones.
			firstInFiles := r.disk.blocks.Oldest()
			r.stopChain()
			for number := firstInFiles; number <= oldest; number++ {
				wipeSector(t, r.dir, number)
			}
			for _, name := range members {
				r.loseKeeper(name)
			}
			r.startKeepers(members...)
			for range 2 {
				r.startChain()
				want(t, "error", errors.Join(r.disk.indexAndPrune(), r.disk.repairHistory(t.Context(), r.repairer)), nil)
				want(t, "the repair has ended", r.disk.history.isRepaired(), true)
				for number := promise.BlockNumber(1); number <= oldest; number++ {
					_, err := r.disk.history.block(number)
					want(t, fmt.Sprint("pruned, block ", number), errors.Is(err, refusal.Pruned), number < oldest)
					want(t, fmt.Sprint("unavailable, block ", number), errors.Is(err, refusal.Unavailable), number == oldest)
				}
				r.stopChain()
			}
		})
	}
}

func TestAChainOnAnEmptyDiskCallsOnlyThoseBlocksPrunedThatAKeeperPruned(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(3)
		r.checkpoint()
		r.stopChain()
		r.stopKeepers(members...)
		for _, name := range members {
			wipeSector(t, r.copyDirs[name], 1)
		}
		r.startKeepers(members...)
		r.dir = t.TempDir()
		r.startChain()
		want(t, "error", errors.Join(r.tryRebuild(), r.disk.repairHistory(t.Context(), r.repairer), r.disk.indexAndPrune()), nil)
		_, err := r.disk.history.block(1)
		want(t, "a block that every copy lost is unavailable", errors.Is(err, refusal.Unavailable), true)
	})
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(80)
		r.checkpoint()
		r.loseChain()
		want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
		_, err := r.disk.history.block(1)
		want(t, "a block that every copy pruned is pruned", errors.Is(err, refusal.Pruned), true)
	})
}

func TestACopyIsPrunedWithItsChain(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		for round := range 16 {
			r.grow(15)
			r.checkpoint()
			switch round {
			case 5:
				r.loseKeeper("l1")
				r.startKeepers("l1")
			case 7:
				r.loseChain()
				r.wantPayments(r.state.final - 55)
			}
			for _, dir := range []string{r.dir, r.copyDirs["l1"], r.copyDirs["l2"]} {
				var size int
				eachFile(t, dir, func(_ string, content []byte) { size += len(content) })
				if size > 2<<20 {
					t.Fatalf("%s has %d bytes after %d blocks, with 1 MiB to retain", dir, size, r.state.final)
				}
			}
		}
		r.loseChain()
		r.wantPayments(r.state.final - 55)
	})
}

// storeVersion1 replaces the chain's disk with one of version 1, which has three blocks and no copies.
func (r *copiesRig) storeVersion1() {
	r.stopChain()
	r.dir, r.dataState = r.t.TempDir(), manifest.Marked
	for number := range promise.BlockNumber(3) {
		r.legs(number+1, 0, paymentOf(number+1))
		r.seal()
	}
	r.state.finalize(1)
	c := r.state.Checkpoint(r.Next())
	r.store(r.records...)
	want(r.t, "error", disk.WriteFile(filepath.Join(r.dir, version1CheckpointFile), func(w io.Writer) error {
		return errors.Join(rlp.Encode(w, []any{c.Final, c.Resume, c.Applied, c.Sequence}), c.accounts.Write(w))
	}), nil)
	r.state.finalize(3)
}

func TestADiskOfVersion1IsUploadedOnce(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.storeVersion1()
		r.startChain()
		want(t, "restored", r.restored.accounts.Digest(), r.state.accounts.Digest())
		r.disk.checkpointIfDue(r.now, r.restored)
		want(t, "checkpoints begun", len(r.disk.jobs), 1)
		r.checkpoint()
		_, err := os.Stat(filepath.Join(r.dir, version1CheckpointFile))
		want(t, "the old checkpoint is gone", errors.Is(err, fs.ErrNotExist), true)
		want(t, "blocks uploaded", r.takeServed()/len(paymentOf(1)), 3*len(members))

		r.stopKeepers(members...)
		r.startKeepers(members...)
		want(t, "bytes uploaded again", r.takeServed(), 0)
		r.loseChain()
		r.wantPayments(1)
	})
}

func TestAnIncompleteDiskOfVersion1IsRefused(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.storeVersion1()
		wipeSector(t, r.dir, 2)
		_, _, err := r.open(0)
		want(t, "refused", errors.Is(err, errIncompleteVersion1), true)
	})
}

func TestARebuildRefusesADiskWhoseFinalBlocksAreOfALostHistory(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(3)
		lost := newReadyRig(t)
		lost.legs(1, 0, bob.pay(0))
		lost.state.finalize(lost.seal().Header.Number)
		r.stopChain()
		r.startChain()
		r.restored = lost.state
		want(t, "error", r.tryRebuild(), errFork)
	})
}

func TestARebuildShowsNoBlockThatNoMemberCanConfirm(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(80)
		r.checkpoint()
		r.stopChain()
		lost := newDiskRig(t)
		lost.store(lost.records...)
		r.dir = lost.dir
		r.startChain()
		want(t, "error", r.tryRebuild(), nil)
		for range 2 {
			_, err := r.disk.history.block(1)
			want(t, "a block of the lost history is shown", err == nil, false)
			r.stopChain()
			r.startChain()
		}
	})
}

func TestAChainStopsOnceSettlementIsProvedToHaveGoneBack(t *testing.T) {
	r := newReadyRig(t)
	r.seal()
	r.seal()
	r.settlementStatus(2, 2)
	old := &protocol.SettlementStatus{Chains: []protocol.ChainFinality{{Final: 1, FinalHash: r.state.block(1).hash}}}
	old.ProvenMs = uint64(r.now.UnixMilli())
	r.deliver("l1", old)
	r.run(statusInterval)
	r.deliver("l1", old)
	want(t, "a stale status stops the chain", r.failure != nil || !r.Ready(), false)
	old.ProvenMs = uint64(r.now.UnixMilli())
	r.deliver("l1", old)
	want(t, "failure", r.failure, errFork)
	r.settlementStatus(2, 2)
	want(t, "the state is in use", r.State() != nil, false)
}

func TestAChainStopsIfSettlementHasAnotherFinalBlock(t *testing.T) {
	r := newReadyRig(t)
	r.seal()
	r.settlementStatus(1, 1)
	r.settlementStatusWithHash(1, common.Hash{1}, 1)
	want(t, "failure", r.failure, errFork)
	want(t, "a rebuild has begun", r.target != nil, false)
}

func TestAReadWaitsAMomentForTheRepairOfTheHistory(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(3)
		r.checkpoint()
		r.loseChain()
		a := &api{history: r.disk.history, showWait: showWait}
		read := a.awaitingRepair(jsonrpc.Methods{
			"": func(context.Context, jsonrpc.Params) (any, error) { return nil, r.readPayment(1) },
		})[""]
		var none jsonrpc.Params
		_, err := read(t.Context(), none)
		want(t, "refused without a repair", errors.Is(err, refusal.Unavailable), true)
		repaired := make(chan error)
		time.AfterFunc(showWait/2, func() { repaired <- r.disk.repairHistory(t.Context(), r.repairer) })
		_, err = read(t.Context(), none)
		want(t, "error", errors.Join(err, <-repaired), nil)
	})
}

func TestACopyIsWholeOnlyOnceItCouldRebuildTheChain(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		wereWhole := func() bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			known := newKeepers(members)
			for name, report := range r.reports {
				known.note(name, &report)
			}
			return known.wereWhole
		}
		r.publish()
		want(t, "whole at the genesis", wereWhole(), true)
		r.grow(70)
		r.checkpoint()
		for _, withheld := range []string{protocol.ChainCheckpoint, protocol.OldBlocks, "nothing"} {
			r.loseKeeper("l1")
			r.loseKeeper("l2")
			transfers := r.disk.transfers(t.Context())
			delete(transfers, withheld)
			r.offer(r.state.rules().Name, transfers)
			r.startKeepers("l1", "l2")
			r.grow(1)
			want(t, "whole without "+withheld, wereWhole(), withheld == "nothing")
		}
	})
}
