package chain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAPrunedTransactionIsNeverDenied(t *testing.T) {
	damageIndex := func(r *copiesRig) {
		hash := hashOf(paymentOf(1))
		eachFile(r.t.(*testing.T), filepath.Join(r.dir, "pruned"), func(path string, content []byte) {
			if at := bytes.Index(content, hash[:8]); at >= 0 {
				content[at] ^= 1
				want(r.t, "error", os.WriteFile(path, content, 0o644), nil)
			}
		})
	}
	for name, harm := range map[string]func(*copiesRig){
		"no harm": func(*copiesRig) {},
		"damage while it runs": func(r *copiesRig) {
			damageIndex(r)
			want(r.t, "the payment is in doubt", errors.Is(r.readPayment(1), refusal.Unavailable), true)
			want(r.t, "the status tells of a repair", r.disk.history.isFillingIndex(), true)
		},
		"damage before a start": func(r *copiesRig) {
			r.stopChain()
			damageIndex(r)
			r.startChain()
		},
		"blocks that were pruned on a full disk": func(r *copiesRig) {
			r.grow(30)
			want(r.t, "error", r.disk.writeCheckpoint(context.Background(), r.state.Checkpoint(r.disk.log.Next()), math.Inf(1)), nil)
			want(r.t, "error", r.disk.history.prune(110), nil)
			r.publish()
		},
		"an empty disk, and restarted keepers": func(r *copiesRig) {
			r.stopChain()
			r.stopKeepers(members...)
			r.startKeepers(members...)
			r.loseChain()
		},
		"every disk in turn": func(r *copiesRig) {
			r.stopChain()
			r.startChain()
			for _, name := range members {
				r.loseKeeper(name)
				r.startKeepers(name)
				r.grow(1)
			}
			r.loseChain()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withCopies(t, func(t *testing.T, r *copiesRig) {
				r.grow(90)
				r.checkpoint()
				want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
				harm(r)
				want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
				for number := promise.BlockNumber(1); number <= r.state.final; number++ {
					err := r.readPayment(number)
					want(t, fmt.Sprint("block ", number, " gives ", err), errors.Is(err, refusal.Pruned) || err == nil && number > 1, true)
				}
				_, found, err := r.disk.history.find(hashOf(bob.pay(0)))
				want(t, "a transaction that never landed is found", found || err != nil, false)
			})
		})
	}
}

func TestAChainDeniesNothingOnceEveryIndexIsLost(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(90)
		r.checkpoint()
		r.stopChain()
		r.stopKeepers(members...)
		for _, dir := range r.copyDirs {
			want(t, "error", os.RemoveAll(filepath.Join(dir, "pruned")), nil)
		}
		r.startKeepers(members...)
		r.loseChain()
		want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
		want(t, "the first payment is called pruned", errors.Is(r.readPayment(1), refusal.Pruned), true)
		want(t, "the error for a retained payment", r.readPayment(90), nil)
	})
}

func TestASendersLatestPaymentOutlivesItsBlockAndTheChainsDisk(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(1)
		r.legs(2, 0, bob.pay(0), bob.pay(1), paymentOf(2))
		r.seal()
		r.grow(90)
		r.legs(r.sealed()+1, 0, user(3).pay(0), bob.pay(2)) // These are lost before they are final.
		r.checkpoint()
		r.loseChain()
		r.sealCopied(user(4).pay(0)) // Its row follows one that is unused now, and that no checkpoint holds.
		r.state.finalize(r.sealed())
		r.checkpoint()
		r.loseChain()
		for name, c := range map[string]struct {
			from     wallet
			nonce    uint64
			isLatest bool
		}{
			"an earlier payment": {bob, 0, false}, "the latest": {bob, 1, true}, "a lost one": {bob, 2, false},
			"a lost first one": {user(3), 0, false}, "a new sender's": {user(4), 0, true},
		} {
			want(t, name, r.state.isLatestPayment(c.from.address, hashOf(c.from.pay(c.nonce))), c.isLatest)
		}
	})
}

func TestARecoveredChainRemembersItsPrunedTransactions(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(90)
		r.checkpoint()
		r.stopChain()
		backup := copyOf(t, r.dir)
		want(t, "error", errors.Join(os.RemoveAll(filepath.Join(backup, "pruned")), r.repairer.CopyIndex(t.Context(), backup, 0, 90)), nil)
		r.stopKeepers(members...)
		for _, dir := range []string{r.dir, r.copyDirs["l1"], backup} {
			stopped, err := OpenStopped(disk.OS, r.genesis, r.state.chain, dir)
			want(t, "error", err, nil)
			remains, err := Salvage{Genesis: r.genesis, Chain: r.state.chain, Disks: []*StoppedDisk{stopped}}.Run()
			want(t, "error", err, nil)
			r.dir = t.TempDir()
			want(t, "error", errors.Join(remains.Write(disk.OS, r.dir, 1<<20), stopped.Close()), nil)
			r.startChain()
			r.disk.history.noteRepaired(0)
			want(t, "the first payment is called pruned", errors.Is(r.readPayment(1), refusal.Pruned), true)
			want(t, "the latest payment is known", r.restored.isLatestPayment(alice.address, hashOf(paymentOf(90))), true)
			r.stopChain()
		}
	})
}

func TestAChainSaysFromWhichBlockItsIndexIsWhole(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		wantIndexed := func(first promise.BlockNumber, wanted bool) {
			isIndexed, err := r.disk.history.isIndexedFrom(first)
			want(t, fmt.Sprint("block ", first, " gives ", err), isIndexed && err == nil, wanted)
		}
		r.grow(90)
		r.checkpoint()
		r.loseChain()
		want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
		want(t, "the first block is pruned", errors.Is(r.readPayment(1), refusal.Pruned), true)
		wantIndexed(1, true)
		r.stopChain()
		want(t, "error", os.RemoveAll(filepath.Join(r.dir, "pruned")), nil)
		r.startChain()
		wantIndexed(1, false)
		wantIndexed(90, true)
	})
}
