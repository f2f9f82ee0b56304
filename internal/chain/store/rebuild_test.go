package store

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/ethereum/go-ethereum/common/hexutil"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/chain/machinetest"
	"github.com/keelhaul/keelhaul/internal/chain/rpc"
	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/page"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/core/wire"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAChainsTransactionsOutliveItsDiskAndTheSequencersLogs(t *testing.T) {
	for name, harm := range map[string]func(t *testing.T, r *copiesRig, old string){
		"an empty disk":                func(t *testing.T, r *copiesRig, _ string) { r.dir = t.TempDir() },
		"an old disk":                  func(_ *testing.T, r *copiesRig, old string) { r.dir = old },
		"damage beyond the checkpoint": func(t *testing.T, r *copiesRig, _ string) { wipeSector(t, r.dir, 6) },
		"a lost log": func(t *testing.T, r *copiesRig, _ string) {
			Want(t, "error", os.RemoveAll(filepath.Join(r.dir, LogDir)), nil)
		},
		"damage to the log and the checkpoint": func(t *testing.T, r *copiesRig, _ string) {
			wipeSector(t, r.dir, 2)
			Want(t, "error", os.Truncate(filepath.Join(r.dir, copies.CheckpointFile), 100), nil)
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
				Want(t, "error", r.tryRebuild(), nil)
				r.grow(1)
				r.wantPayments(1)
			})
		})
	}
}

func TestARebuildKeepsTheAcknowledgedLegsOfLaterBlocks(t *testing.T) {
	unpayable := Bob.Pay(7)
	for name, c := range map[string]struct {
		txs  [][]byte
		want protocol.Cursor
	}{
		"all":                   {[][]byte{paymentOf(3)}, protocol.Cursor{Block: 4, Next: 1}},
		"up to a void position": {[][]byte{paymentOf(3), unpayable}, protocol.Cursor{Block: 3, Next: 1}},
	} {
		withCopies(t, func(t *testing.T, r *copiesRig) {
			r.grow(2)
			first := &protocol.Legs{After: protocol.Cursor{Block: 2, Next: 1}, Block: 3, Txs: c.txs}
			r.State.AcceptReceived(first, r.disk)
			r.State.AcceptReceived(&protocol.Legs{After: first.End(), Block: 4, Txs: [][]byte{paymentOf(4)}}, r.disk)
			r.stopChain()
			r.startChain()
			Want(t, "error", r.tryRebuild(), nil)
			Want(t, name+": the end of the legs, with no sequencer's help", r.State.Cursor(), c.want)
		})
	}
}

func TestARebuildNeedsNoKeeperThatHasEveryBlock(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.stopKeepers("l2")
		r.grow(2)
		r.stopKeepers("l1")
		transfers := r.disk.transfers(t.Context())
		delete(transfers, protocol.OldBlocks)
		r.offer(r.State.Rules().Name, transfers)
		r.startKeepers("l2")
		r.grow(2)
		r.stopKeepers("l2")
		r.stopChain()
		r.loseKeeper("l3")
		r.dir = t.TempDir()
		r.startChain()

		r.startKeepers("l2", "l3")
		err := r.tryRebuild()
		Want(t, "the chain waits for the third keeper", err != nil && !strings.Contains(err.Error(), "recover"), true)
		r.stopChain()
		r.startChain()
		r.stopKeepers("l2") // The first attempt has brought its blocks.
		r.startKeepers("l1")
		Want(t, "error", r.tryRebuild(), nil)
		r.wantPayments(1)
	})
}

// Guarantees: G23.
func TestABlockThatIsDamagedAtOtherBytesOnEveryDiskOutlivesTheChainsDisk(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(3)
		r.stopChain()
		r.stopKeepers(Members...)
		for i, name := range Members {
			FlipBit(t, r.copyDirs[name], paymentOf(2), 10*i)
		}
		r.startKeepers(Members...)
		r.dir = t.TempDir()
		r.startChain()
		Want(t, "error", r.tryRebuild(), nil)
		r.wantPayments(1)
	})
}

func TestAChainNamesTheCommandIfNoCopyHasABlockThatItNeeds(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(3)
		r.stopChain()
		r.stopKeepers(Members...)
		for _, dir := range r.copyDirs {
			wipeSector(t, dir, 2)
		}
		r.startKeepers(Members...)
		r.dir = t.TempDir()
		r.startChain()
		Want(t, "the command is named", strings.Contains(fmt.Sprint(r.tryRebuild()), "`keelhaul recover`"), true)
	})
}

func TestALostOrDamagedCopyIsMadeAgain(t *testing.T) {
	for name, harm := range map[string]func(*testing.T, *copiesRig){
		"lost": func(_ *testing.T, r *copiesRig) { r.loseKeeper("l1") },
		"damaged": func(t *testing.T, r *copiesRig) {
			r.stopKeepers("l1")
			wipeSector(t, r.copyDirs["l1"], 2)
			Want(t, "error", os.Truncate(filepath.Join(r.copyDirs["l1"], copies.CheckpointFile), 100), nil)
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
				Want(t, "error of the checkpoint", copies.ServeCheckpoint(path, io.Discard), nil)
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
		first := r.State

		r.stopChain()
		r.dir = old
		r.startChain()
		r.Now = r.Now.Add(-Slot) // Block 3 is not due yet.
		r.Resume(r.restored)
		r.sealCopied(Bob.Pay(0))

		r.stopChain()
		r.stopKeepers(Members...)
		r.startKeepers(Members...)
		r.startChain()
		r.Restart(first) // Its post has reached settlement after all.
		first.Finalize(3)
		Want(t, "error", r.tryRebuild(), nil)
		r.wantPayments(1)
		Want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
		_, found, err := r.disk.History.LegBlock(HashOf(Bob.Pay(0)))
		Want(t, "the transaction that is not final is found", found || err != nil, false)
	})
}

func TestADamagedBlockIsAHoleThatIsRepairedWhileTheChainRuns(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(5)
		r.checkpoint()
		r.wantPayments(1)
		r.takeServed()
		wipeSector(t, r.dir, 3)
		Want(t, "the damaged block is refused", errors.Is(r.readPayment(3), refusal.Unavailable), true)
		Want(t, "error for its neighbors", errors.Join(r.readPayment(2), r.readPayment(4)), nil)
		r.wantPayments(1)
		Want(t, "whole blocks fetched", r.takeServed()/len(paymentOf(3)), 1)
	})
}

func TestADamagedLegIsNotDeniedBeforeItsBlockIsFinal(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		withCopies(t, func(t *testing.T, r *copiesRig) {
			r.grow(2)
			if isSealed {
				r.sealCopied(paymentOf(3))
			} else {
				r.Legs(3, 0, paymentOf(3))
				Want(t, "error", r.disk.log.Sync(), nil)
			}
			wipeSector(t, r.dir, 3)
			for range 2 { // The first lookup meets the damage.
				Want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
				_, _, err := r.disk.History.LegBlock(HashOf(paymentOf(3)))
				Want(t, "the lookup is refused", errors.Is(err, refusal.Unavailable), true)
			}
			if isSealed {
				r.SettlementStatus(3, 3)
				r.disk.noteFinal(3, r.State.FinalID())
				Want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
				Want(t, "error once the block is final", errors.Join(r.readPayment(3), r.disk.History.CheckRepaired()), nil)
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
		r.stopKeepers(Members...)
		Want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
		_, err := r.disk.History.Block(1)
		Want(t, "the block is refused", errors.Is(err, refusal.Unavailable), true)
		Want(t, "the transaction is refused", errors.Is(r.readPayment(1), refusal.Unavailable), true)
		r.startKeepers(Members...)
		r.wantPayments(1)
	})
}

func TestAChainThatRestartsWithoutItsOldestBlockDoesNotCallItPruned(t *testing.T) {
	for _, blocks := range []int{3, 80} { // The latter are more than it retains.
		withCopies(t, func(t *testing.T, r *copiesRig) {
			r.grow(blocks)
			r.checkpoint()
			oldest := r.disk.Blocks.Oldest()
			Want(t, "some blocks are pruned", oldest > 1, blocks > 3)
			r.stopChain()
			r.startChain() // Pruned blocks come back if they share a file with later ones.
			firstInFiles := r.disk.Blocks.Oldest()
			r.stopChain()
			for number := firstInFiles; number <= oldest; number++ {
				wipeSector(t, r.dir, number)
			}
			for _, name := range Members {
				r.loseKeeper(name)
			}
			r.startKeepers(Members...)
			for range 2 {
				r.startChain()
				Want(t, "error", errors.Join(r.disk.indexAndPrune(), r.disk.repairHistory(t.Context(), r.repairer)), nil)
				Want(t, "the repair has ended", r.disk.History.IsRepaired(), true)
				for number := promise.BlockNumber(1); number <= oldest; number++ {
					_, err := r.disk.History.Block(number)
					Want(t, fmt.Sprint("pruned, block ", number), errors.Is(err, refusal.Pruned), number < oldest)
					Want(t, fmt.Sprint("lost, block ", number), errors.Is(err, refusal.Lost), number == oldest)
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
		r.stopKeepers(Members...)
		for _, name := range Members {
			wipeSector(t, r.copyDirs[name], 1)
		}
		r.startKeepers(Members...)
		r.dir = t.TempDir()
		r.startChain()
		Want(t, "error", errors.Join(r.tryRebuild(), r.disk.repairHistory(t.Context(), r.repairer), r.disk.indexAndPrune()), nil)
		_, err := r.disk.History.Block(1)
		Want(t, "a block that every copy lost is called lost", errors.Is(err, refusal.Lost), true)
	})
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(80)
		r.checkpoint()
		r.loseChain()
		Want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
		_, err := r.disk.History.Block(1)
		Want(t, "a block that every copy pruned is pruned", errors.Is(err, refusal.Pruned), true)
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
				r.wantPayments(r.State.LastFinal() - 55)
			}
			for _, dir := range []string{r.dir, r.copyDirs["l1"], r.copyDirs["l2"]} {
				var size int
				eachFile(t, dir, func(_ string, content []byte) { size += len(content) })
				if size > 2<<20 {
					t.Fatalf("%s has %d bytes after %d blocks, with 1 MiB to retain", dir, size, r.State.LastFinal())
				}
			}
		}
		r.loseChain()
		r.wantPayments(r.State.LastFinal() - 55)
	})
}

// storeVersion1 replaces the chain's disk with one of version 1, which has three blocks and no copies.
func (r *copiesRig) storeVersion1() {
	r.stopChain()
	r.dir, r.dataState = r.T.TempDir(), manifest.Marked
	for number := range promise.BlockNumber(3) {
		r.Legs(number+1, 0, paymentOf(number+1))
		r.Seal()
	}
	r.State.Finalize(1)
	c := r.State.Checkpoint(r.Next())
	var saved bytes.Buffer
	Want(r.T, "error", c.Write(&saved), nil)
	in := bufio.NewReader(&saved)
	Want(r.T, "error", wire.ReadRLP(in, new(machine.Checkpoint)), nil)
	table, err := accounts.Load(in, r.Genesis.FundingOf(0))
	Want(r.T, "error", err, nil)
	r.store(r.Records...)
	Want(r.T, "error", disk.WriteFile(filepath.Join(r.dir, Version1CheckpointFile), func(w io.Writer) error {
		return errors.Join(rlp.Encode(w, []any{c.Final, c.Resume, c.Applied, c.Sequence}), table.Snapshot().Write(w))
	}), nil)
	r.State.Finalize(3)
}

func TestADiskOfVersion1IsUploadedOnce(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.storeVersion1()
		r.startChain()
		Want(t, "restored", r.restored.Digest(), r.State.Digest())
		r.noteFinal(page.ID{})
		r.disk.checkpointIfDue(r.Now, r.restored)
		Want(t, "checkpoints begun", len(r.disk.jobs), 1)
		r.checkpoint()
		_, err := os.Stat(filepath.Join(r.dir, Version1CheckpointFile))
		Want(t, "the old checkpoint is gone", errors.Is(err, fs.ErrNotExist), true)
		Want(t, "blocks uploaded", r.takeServed()/len(paymentOf(1)), 3*len(Members))

		r.stopKeepers(Members...)
		r.startKeepers(Members...)
		Want(t, "bytes uploaded again", r.takeServed(), 0)
		r.loseChain()
		r.wantPayments(1)
	})
}

func TestAnIncompleteDiskOfVersion1IsRefused(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.storeVersion1()
		wipeSector(t, r.dir, 2)
		_, _, err := r.open(0)
		Want(t, "refused", errors.Is(err, errIncompleteVersion1), true)
	})
}

func TestARebuildRefusesADiskWhoseFinalBlocksAreOfALostHistory(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(3)
		lost := machinetest.NewReadyRig(t)
		lost.Legs(1, 0, Bob.Pay(0))
		lost.State.Finalize(lost.Seal().Header.Number)
		r.stopChain()
		r.startChain()
		r.restored = lost.State
		Want(t, "error", r.tryRebuild(), machine.ErrFork)
	})
}

func TestARebuildShowsNoBlockThatNoMemberCanConfirm(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(80)
		r.checkpoint()
		r.stopChain()
		lost := newDiskRig(t)
		lost.store(lost.Records...)
		r.dir = lost.dir
		r.startChain()
		Want(t, "error", r.tryRebuild(), nil)
		for range 2 {
			_, err := r.disk.History.Block(1)
			Want(t, "a block of the lost history is shown", err == nil, false)
			r.stopChain()
			r.startChain()
		}
	})
}

func TestAReadWaitsAMomentForTheRepairOfTheHistory(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(3)
		r.checkpoint()
		r.loseChain()
		mux := http.NewServeMux()
		rpc.Register(mux, rpc.Source{
			Rules: r.State.Rules(), Chain: r.Chain, History: r.disk.History,
			Published: func() *machine.Progress { return &machine.Progress{CaughtUp: true, Shown: 4, Final: 4} },
		})
		read := func() string {
			body := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"eth_getRawTransactionByHash","params":["%s"]}`, HashOf(paymentOf(1)))
			request, answer := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)), httptest.NewRecorder()
			request.Header.Set("Content-Type", "application/json")
			mux.ServeHTTP(answer, request)
			return answer.Body.String()
		}
		Want(t, "refused without a repair", strings.Contains(read(), refusal.Unavailable.String()), true)
		repaired := make(chan error)
		time.AfterFunc(machine.StatusInterval, func() { repaired <- r.disk.repairHistory(t.Context(), r.repairer) })
		Want(t, "the transaction is found", strings.Contains(read(), hexutil.Encode(paymentOf(1))), true)
		Want(t, "error", <-repaired, nil)
	})
}

func TestACopyIsWholeOnlyOnceItCouldRebuildTheChain(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		wereWhole := func() bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			whole := 0
			for _, report := range r.reports {
				if report.IsWhole {
					whole++
				}
			}
			return whole >= copies.Quorum(len(Members))
		}
		r.publish()
		Want(t, "whole at the genesis", wereWhole(), true)
		r.grow(70)
		r.checkpoint()
		for _, withheld := range []string{protocol.ChainCheckpoint, protocol.OldBlocks, "nothing"} {
			r.loseKeeper("l1")
			r.loseKeeper("l2")
			transfers := r.disk.transfers(t.Context())
			delete(transfers, withheld)
			r.offer(r.State.Rules().Name, transfers)
			r.startKeepers("l1", "l2")
			r.grow(1)
			Want(t, "whole without "+withheld, wereWhole(), withheld == "nothing")
		}
	})
}

// The highest promise is for a block that is not final, so no copy brings it back.
func TestARebuildThatIsCutShortKeepsTheHighestPromise(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(3)
		basis := protocol.Basis{Index: 7, Term: 2}
		r.Deliver("b", &protocol.Legs{Block: 4, Sequence: 900, Basis: basis, Txs: [][]byte{paymentOf(4)}})
		restart := func() {
			r.stopChain()
			r.startChain()
			kept, sequence := r.restored.Promises()
			Want(t, "the highest sequence number", sequence, 900)
			Want(t, "the basis", kept, basis)
		}
		r.stopChain()
		wipeSector(t, r.dir, 2)
		r.stopKeepers(Members...)
		restart()
		Want(t, "a rebuild without keepers fails", r.tryRebuild() != nil, true)
		restart()
		r.startKeepers(Members...)
		Want(t, "error", r.tryRebuild(), nil)
		restart()
	})
}
