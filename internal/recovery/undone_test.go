package recovery

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/promise"
)

// putWholeRecord gives the oracle every block, also those before the look-back.
func putWholeRecord(w *world) {
	w.must(verdictstore.Create(w.fs, w.claim("oracle"), w.State, func(put func(*record.Block, *record.BlockVerdicts) error) error {
		for i, b := range w.Blocks {
			w.must(put(b, w.Verdicts[i]))
		}
		return nil
	}))
}

// sealFerrow seals the block that putFerrow(height) leaves open.
func sealFerrow(w *world) {
	log, err := disk.Open(filepath.Join(w.claim("ferrow"), "blocks"), disk.Options{FS: w.fs, KeepHoles: true})
	w.must(err)
	w.must(errors.Join(log.Append(w.ferrow[height][1]), log.Sync(), log.Close()))
}

// finalizeAnotherBlock makes Ferrow's open block final with a second transaction, and returns the promise for that.
func finalizeAnotherBlock(w *world) *promise.Promise {
	hashes, err := blockstore.HashesOf(w.ferrow[height])
	w.must(err)
	header, second := &w.Headers[0], crypto.Keccak256Hash([]byte("the second transaction"))
	header.TxRoot = protocol.TxRoot([]common.Hash{hashes[0], second})
	leg := promise.Leg{ChainID: header.ChainID, BlockNumber: header.Number, Position: 1, TxHash: second}
	undone := w.AddStatement(w.Promise(1, height+5, leg))
	w.Body.Rollups = []record.Rollup{{Header: *header, Hashes: slices.Concat(hashes[0][:], second[:])}}
	w.EndBlock()
	return undone
}

// In the record, Ferrow's last block has two transactions. Its only disk was copied when the first had arrived, and may
// have sealed the block without the second.
func TestASuccessorTakesNoOtherBlockInThePlaceOfAFinalOne(t *testing.T) {
	for name, c := range map[string]struct {
		isSealed, isBeyondLookback bool
	}{
		"open":             {false, false},
		"open, long ago":   {false, true},
		"sealed":           {true, false},
		"sealed, long ago": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, members...)
			undone := finalizeAnotherBlock(w)
			if c.isBeyondLookback {
				w.Seal(rulestest.Ferrow)
				w.EndBlocksUntil(w.Height + 2*rules.LookbackBlocks(w.Config))
			}
			putWholeRecord(w)
			if w.putFerrow(height); c.isSealed {
				sealFerrow(w)
			}

			if plan := w.plan(consent).String(); !strings.Contains(plan, "the FINAL blocks 21 to") {
				t.Errorf("the plan does not say that block 21 is lost:\n%s", plan)
			}
			w.must(w.recover(consent))
			successor := rulestest.NewGame(t, w.network().Genesis, t.TempDir())
			successor.EndBlock()
			successor.WantVerdict(undone, 1, 1)
		})
	}
}

func TestOpenLegsThatAddUpToAFinalBlockBringItBack(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, members...)
	w.putFerrow(height - 1)
	w.must(w.recover(consent))
	if _, paid := claimAll(w); paid != height {
		t.Errorf("%d wei were paid", paid)
	}
}

const unproven = "the proof that the blocks 21 to 21 of ferrow are the FINAL ones"

func TestABlockThatALostEndOfTheRecordMayHaveReplacedNeedsConsent(t *testing.T) {
	for name, c := range map[string]struct {
		anchorsAt  uint64
		isUnproven bool
	}{
		"the anchors show a later block": {height + 1, true},
		"the anchors are lost":           {0, true},
		"the record is provably whole":   {height, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, members...)
			finalizeAnotherBlock(w)
			w.putRecord(height, "oracle")
			if c.anchorsAt > 0 {
				w.putAnchorsAt(c.anchorsAt, members...)
			}
			w.putFerrow(height)
			sealFerrow(w)
			plan := w.plan(Choices{Successor: true})
			err := plan.Apply(t.Context(), w.root)
			if strings.Contains(plan.String(), unproven) != c.isUnproven || (err != nil) != c.isUnproven {
				t.Errorf("got %v for:\n%s", err, plan)
			}
		})
	}
}

// The settlement block that made block 21 final is lost. A later one, which honors a promise by it, survives.
func TestPromisesInABlockThatCannotBeProvedFinalAreJudgedAgain(t *testing.T) {
	w := newWorld(t, members...)
	leg := finalizeAnotherBlock(w).Legs[0]
	undone := w.AddStatement(w.Promise(1, height+5, leg))
	w.Seal(rulestest.Ferrow)
	w.EndBlock()
	w.WantVerdict(undone, height+2, 0)
	putWholeRecord(w)
	w.damage("oracle", height+1)
	w.putFerrow(height)
	sealFerrow(w)
	if plan := w.plan(consent).String(); !strings.Contains(plan, unproven) {
		t.Errorf("the plan passes block 21 off as final:\n%s", plan)
	}
	w.must(w.recover(consent))
	successor := rulestest.NewGame(t, w.network().Genesis, t.TempDir())
	successor.EndBlock()
	successor.WantVerdict(undone, 1, 1)
}

func TestASuccessorOwesWhatItsCollateralCannotPay(t *testing.T) {
	w, successor := succeededWithKey(t, rulestest.SignerKey, config.Notes{}, consent)
	collateral := successor.Ledger.Escrow.Uint64() + successor.Ledger.Bond.Uint64()
	successor.EndBlock(w.ClaimOf(w.Promise(collateral+7, 100, w.Leg(rulestest.Ferrow, 50, 0, 1))))
	if debt := successor.Ledger.Debt.Uint64(); debt != 7 {
		t.Errorf("the debt is %d wei", debt)
	}
}

// A backup ends before two promises, and the surviving record begins long after them. Bob's was broken, and Alice's is undone.
func TestAnUndonePromiseThatNoSurvivingBlockHasIsPaidOnceOnAClaim(t *testing.T) {
	w := newWorld(t, members...)
	w.putKey(rulestest.SignerKey)
	w.putRecord(height, "oracle")
	w.putFerrow(height - 1)
	undone := w.AddStatement(w.Promise(3, height+5, w.Leg(rulestest.Ferrow, height+2, 0, 1)))
	finalizeAnotherBlock(w)
	w.Seal(rulestest.Ferrow, 1)
	paid := w.PayBob(rulestest.Ferrow, 5)
	archiveBeyondLookback(w)
	w.must(disk.RemoveTree(w.fs, w.path("archive")))
	w.putRecord(w.Height, members[0])
	w.must(w.recover(consent))
	successor := rulestest.NewGame(t, w.network().Genesis, t.TempDir())
	for range 2 {
		successor.EndBlock(w.ClaimOf(undone), w.ClaimOf(paid))
	}
	if got := successor.Paid.Uint64(); got != 3 {
		t.Errorf("the successor has paid %d wei", got)
	}
}

func TestAReceiptThatWasNeverStatedCanBeClaimedHoweverLateTheSuccession(t *testing.T) {
	w, successor := succeededWithKey(t, rulestest.SignerKey, config.Notes{}, consent)
	lost := w.Promise(3, 1, w.Leg(rulestest.Quay, 1, 0, 1))
	successor.EndBlock(w.ClaimOf(lost))
	successor.WantVerdict(lost, 1, 1)
}

// A lost block has paid Bob 5 wei. That explains one of his four promises, and nothing shows which. He claims it last.
func TestAPaymentInALostBlockVoidsOnlyAsManyClaimsAsItExplains(t *testing.T) {
	w := newWorld(t, members...)
	w.putKey(rulestest.SignerKey)
	w.putRecord(height, "oracle")
	w.putFerrow(height - 1)
	var claims []*record.Action
	for position := range promise.Position(3) {
		undone := w.Promise(4, height+5, w.Leg(rulestest.Ferrow, height+2, position, 1))
		undone.Beneficiary = rulestest.Bob
		claims = append(claims, w.ClaimOf(w.AddStatement(undone)))
	}
	finalizeAnotherBlock(w)
	w.Seal(rulestest.Ferrow, 1, 1, 1)
	claims = append(claims, w.ClaimOf(w.PayBob(rulestest.Ferrow, 5)))
	archiveBeyondLookback(w)
	w.must(disk.RemoveTree(w.fs, w.path("archive")))
	w.putRecord(w.Height, members[0])
	w.must(w.recover(consent))
	g := rulestest.NewGame(t, w.network().Genesis, t.TempDir())
	for range 2 {
		g.EndBlock(claims...)
		restored, err := rules.Restore(g.Config, g.Checkpoint())
		w.must(err)
		g.State = restored
		g.EndBlock(claims...)
		done, err := g.Check(claims[0], g.Store)
		if got := g.Ledger.Balance(rulestest.Bob); got.Uint64() != 3*4+5 || !done {
			t.Fatalf("Bob has %d wei, and his first claim gets %v", &got, err)
		}
		head := g.Headers[rulestest.Ferrow].Number
		g = g.Successor(t, 0, rules.ChainRemains{Shared: head, Head: head})
	}
}
