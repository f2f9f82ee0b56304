package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	. "github.com/keelhaul/keelhaul/internal/chain/chaintest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAPrunedTransactionIsNeverDenied(t *testing.T) {
	damageIndex := func(r *copiesRig) {
		hash := HashOf(paymentOf(1))
		eachFile(r.T.(*testing.T), filepath.Join(r.dir, "pruned"), func(path string, content []byte) {
			if at := bytes.Index(content, hash[:8]); at >= 0 {
				content[at] ^= 1
				Want(r.T, "error", os.WriteFile(path, content, 0o644), nil)
			}
		})
	}
	for name, harm := range map[string]func(*copiesRig){
		"no harm": func(*copiesRig) {},
		"damage while it runs": func(r *copiesRig) {
			damageIndex(r)
			Want(r.T, "the payment is in doubt", errors.Is(r.readPayment(1), refusal.Unavailable), true)
			Want(r.T, "the status tells of a repair", r.disk.History.IsFillingIndex(), true)
		},
		"damage before a start": func(r *copiesRig) {
			r.stopChain()
			damageIndex(r)
			r.startChain()
		},
		"blocks that were pruned on a full disk": func(r *copiesRig) {
			r.grow(30)
			Want(r.T, "error", r.disk.writeCheckpoint(context.Background(), r.State.Checkpoint(r.disk.log.Next()), math.Inf(1)), nil)
			Want(r.T, "error", r.disk.History.Prune(110), nil)
			r.publish()
		},
		"an empty disk, and restarted keepers": func(r *copiesRig) {
			r.stopChain()
			r.stopKeepers(Members...)
			r.startKeepers(Members...)
			r.loseChain()
		},
		"every disk in turn": func(r *copiesRig) {
			r.stopChain()
			r.startChain()
			for _, name := range Members {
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
				Want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
				harm(r)
				Want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
				for number := promise.BlockNumber(1); number <= r.State.LastFinal(); number++ {
					err := r.readPayment(number)
					Want(t, fmt.Sprint("block ", number, " gives ", err), errors.Is(err, refusal.Pruned) || err == nil && number > 1, true)
				}
				_, found, err := r.disk.History.Find(HashOf(Bob.Pay(0)))
				Want(t, "a transaction that never landed is found", found || err != nil, false)
			})
		})
	}
}

// Guarantees: G40, G56.
func TestAPrunedBlockIsFoundByItsHash(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(1)
		first := r.State.Head()
		r.grow(89)
		r.checkpoint()
		Want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
		_, err := r.disk.History.Block(1)
		Want(t, "the block is pruned", errors.Is(err, refusal.Pruned), true)
		place, _, err := r.disk.History.Find(first.Hash)
		Want(t, "error", err, nil)
		Want(t, "the block with that hash", place.Block, 1)
	})
}

func TestAChainDeniesNothingOnceEveryIndexIsLost(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(90)
		r.checkpoint()
		r.stopChain()
		r.stopKeepers(Members...)
		for _, dir := range r.copyDirs {
			Want(t, "error", os.RemoveAll(filepath.Join(dir, "pruned")), nil)
		}
		r.startKeepers(Members...)
		r.loseChain()
		Want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
		Want(t, "the first payment is called pruned", errors.Is(r.readPayment(1), refusal.Pruned), true)
		Want(t, "the error for a retained payment", r.readPayment(90), nil)
	})
}

func TestASendersLatestPaymentOutlivesItsBlockAndTheChainsDisk(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(1)
		r.Legs(2, 0, Bob.Pay(0), Bob.Pay(1), paymentOf(2))
		r.Seal()
		r.grow(90)
		r.Legs(r.Sealed()+1, 0, User(3).Pay(0), Bob.Pay(2)) // These are lost before they are final.
		r.checkpoint()
		r.loseChain()
		r.sealCopied(User(4).Pay(0)) // Its row follows one that is unused now, and that no checkpoint holds.
		r.State.Finalize(r.Sealed())
		r.checkpoint()
		r.loseChain()
		for name, c := range map[string]struct {
			from     Wallet
			nonce    uint64
			isLatest bool
		}{
			"an earlier payment": {Bob, 0, false}, "the latest": {Bob, 1, true}, "a lost one": {Bob, 2, false},
			"a lost first one": {User(3), 0, false}, "a new sender's": {User(4), 0, true},
		} {
			Want(t, name, r.State.IsLatestPayment(c.from.Address, HashOf(c.from.Pay(c.nonce))), c.isLatest)
		}
	})
}

// CheckThatPrunedTransactionsOutlast checks a function that writes a chain's directory from another one, or from a copy.
// Its caller is in another package, since the salvage imports this one.
func CheckThatPrunedTransactionsOutlast(t *testing.T, salvage func(t *testing.T, g *genesis.Genesis, from, to string)) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		r.grow(90)
		r.checkpoint()
		r.stopChain()
		backup := copyOf(t, r.dir)
		Want(t, "error", errors.Join(os.RemoveAll(filepath.Join(backup, "pruned")), r.repairer.CopyIndex(t.Context(), backup, 90)), nil)
		r.stopKeepers(Members...)
		for _, dir := range []string{r.dir, r.copyDirs["l1"], backup} {
			r.dir = t.TempDir()
			salvage(t, r.Genesis, dir, r.dir)
			r.startChain()
			r.disk.History.NoteRepaired(0)
			Want(t, "the first payment is called pruned", errors.Is(r.readPayment(1), refusal.Pruned), true)
			Want(t, "the latest payment is known", r.restored.IsLatestPayment(Alice.Address, HashOf(paymentOf(90))), true)
			r.stopChain()
		}
	})
}

func TestAChainSaysFromWhichBlockItsIndexIsWhole(t *testing.T) {
	withCopies(t, func(t *testing.T, r *copiesRig) {
		wantIndexed := func(first promise.BlockNumber, wanted bool) {
			isIndexed, err := r.disk.History.IsIndexedFrom(first)
			Want(t, fmt.Sprint("block ", first, " gives ", err), isIndexed && err == nil, wanted)
		}
		r.grow(90)
		r.checkpoint()
		r.loseChain()
		Want(t, "error", r.disk.repairHistory(t.Context(), r.repairer), nil)
		Want(t, "the first block is pruned", errors.Is(r.readPayment(1), refusal.Pruned), true)
		wantIndexed(1, true)
		r.stopChain()
		Want(t, "error", os.RemoveAll(filepath.Join(r.dir, "pruned")), nil)
		r.startChain()
		wantIndexed(1, false)
		wantIndexed(90, true)
	})
}
