package recovery

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAnOverridesWindowStaysOpenInASuccessorForAKeyThatTheFundLimits(t *testing.T) {
	w := newWorld(t, members...)
	w.putKey(rulestest.UnlistedKey)
	lookback := rules.LookbackBlocks(w.Config)
	w.EndBlocksUntil(w.Height + 2*lookback)
	w.AddStatement(w.Promise(0, w.Height+5, w.Leg(rulestest.Quay, 1, 0, 1)))
	w.EndBlock()
	lost := w.Promise(3, w.Height+5, w.Leg(rulestest.Quay, 1, 1, 2))
	backdated := w.Promise(4, 1, w.Leg(rulestest.Quay, 1, 1, 3))
	w.Body.First += 1000
	w.EndBlocksUntil(w.Height + 2*lookback)
	putWholeRecord(w)
	w.putFerrow(height)
	w.must(w.recover(consent))
	successor := rulestest.NewGame(t, w.network().Genesis, t.TempDir())
	for range 2 {
		successor.EndBlock(w.ClaimOf(lost), w.ClaimOf(backdated))
	}
	if got := successor.Paid.Uint64(); got != 3 {
		t.Errorf("the successor has paid %d wei", got)
	}
}

// Each receipt's window has closed long before the predecessor's end.
// Guarantees: G37.
func TestASuccessorPaysExactlyTheLateClaimsThatItsPredecessorWouldHave(t *testing.T) {
	w := newWorld(t, members...)
	w.putKey(rulestest.SignerKey)
	var stated []*promise.Promise
	for p := range w.Blocks[2].Promises {
		stated = append(stated, new(*p))
		stated[len(stated)-1].Legs = slices.Clone(p.Legs)
	}
	kept, paid := stated[0], stated[1]
	hidden, neverSealed := w.Promise(7, kept.Deadline, w.Leg(rulestest.Ferrow, 3, 0, 3)), w.Promise(9, kept.Deadline, w.Leg(rulestest.Quay, 1, 0, 4))
	hidden.Sequence, neverSealed.Sequence = kept.Sequence, kept.Sequence
	inBlock0, onNoChain := w.Promise(20, kept.Deadline, w.Leg(rulestest.Ferrow, 0, 0, 5)), w.Promise(40, kept.Deadline, w.Leg(rulestest.Ferrow, 3, 0, 6))
	inBlock0.Sequence, onNoChain.Sequence, onNoChain.Legs[0].ChainID = kept.Sequence, kept.Sequence, 999
	w.EndBlocksUntil(w.Height + 3*rules.LookbackBlocks(w.Config))
	excerpt, err := w.Store.Excerpt(record.PositionOf(&kept.Legs[0]), w.Height)
	w.must(err)
	forged := *excerpt
	forged.Leaf.Height += 10
	claim := func(p *promise.Promise, excerpts ...record.Excerpt) *record.Action {
		a := w.ClaimOf(p)
		a.Excerpts = excerpts
		return a
	}
	putWholeRecord(w)
	w.putFerrow(height)
	w.must(w.recover(consent))
	successor := rulestest.NewGame(t, w.network().Genesis, t.TempDir())
	successor.EndBlock()
	before := successor.Paid.Uint64()
	if successor.EndBlock(claim(hidden)); successor.Paid.Uint64() != before {
		t.Error("a claim is paid that nothing shows to be broken")
	}
	for range 2 {
		successor.EndBlock(claim(kept, *excerpt), claim(kept, forged), claim(paid, *excerpt), claim(hidden, *excerpt), claim(neverSealed))
		successor.EndBlock(claim(inBlock0), claim(onNoChain))
		successor.EndBlocksUntil(successor.Height + 30)
	}
	if got := successor.Paid.Uint64() - before; got != 7+9+20+40 {
		t.Errorf("the successor has paid %d wei", got)
	}
}

func TestAReopenedWindowClosesWithAllOthers(t *testing.T) {
	choices := consent
	choices.ClaimFor = 10 * time.Minute
	w, successor := succeededWithKey(t, rulestest.SignerKey, config.Notes{}, choices)
	claim := w.ClaimOf(w.Promise(3, 1, w.Leg(rulestest.Quay, 1, 0, 1)))
	successor.EndBlocksUntil(successor.Config.Succession.ClaimsUntil - 1)
	for _, want := range []error{nil, refusal.ClaimExpired} {
		if _, err := successor.Check(claim, successor.Store); !errors.Is(err, want) {
			t.Errorf("after block %d the claim gets %v", successor.Height, err)
		}
		successor.EndBlock()
	}
}

// claimLateInASuccessor claims a hidden receipt with the excerpt of an archive whose record ends that many look-backs after the inherited one.
// A member's disk has the last look-back, and the roots of all blocks.
func claimLateInASuccessor(t *testing.T, lookbacksAhead int) error {
	w := newWorld(t, members...)
	w.putKey(rulestest.SignerKey)
	var hidden *promise.Promise
	var position record.Subject
	for kept := range w.Blocks[2].Promises {
		hidden, position = w.Promise(7, kept.Deadline, w.Leg(rulestest.Ferrow, 3, 0, 3)), record.PositionOf(&kept.Legs[0])
		hidden.Sequence = kept.Sequence
		break
	}
	lookback := rules.LookbackBlocks(w.Config)
	w.EndBlocksUntil(w.Height + 5*lookback)
	putWholeRecord(w)
	w.putFerrow(height)
	w.must(w.recover(consent))
	ended := w.Height
	archived := uint64(int(ended) + lookbacksAhead*int(lookback))
	w.EndBlocksUntil(max(ended, archived))
	putBlocks(w, "/whole", 1, ended)
	putBlocks(w, "/member", ended-lookback, ended)
	w.must(verdictstore.MergeRoots(w.fs, "/member", ended, []string{"/whole"}))
	putBlocks(w, "/archive", 1, archived)
	records, err := verdictstore.OpenStopped(w.fs, "/member", "/archive")
	w.must(err)
	excerpt, err := records.Excerpt(position)
	w.must(errors.Join(err, records.Close()))
	claim := w.ClaimOf(hidden)
	claim.Excerpts = []record.Excerpt{*excerpt}
	successor := rulestest.NewGame(t, w.network().Genesis, t.TempDir())
	successor.EndBlock()
	before := successor.Paid.Uint64()
	successor.EndBlock(claim)
	successor.EndBlocksUntil(successor.Height + 30)
	if paid := successor.Paid.Uint64() - before; paid != 7 {
		return fmt.Errorf("the successor has paid %d wei, want 7", paid)
	}
	return nil
}

func TestASuccessorTakesALateClaimFromAnArchiveThatIsAhead(t *testing.T) {
	if err := claimLateInASuccessor(t, 6); err != nil {
		t.Error(err)
	}
}

func TestASuccessorTakesALateClaimFromAnArchiveThatIsFarBehind(t *testing.T) {
	if err := claimLateInASuccessor(t, -4); err != nil {
		t.Error(err)
	}
}

// putBlocks writes a data directory with some of the record's blocks.
func putBlocks(w *world, dir string, first, last uint64) {
	replay := rulestest.NewGame(w.t, w.Config, w.t.TempDir())
	for _, b := range w.Blocks[:last] {
		_, err := replay.ApplyBlock(b, w.Store)
		w.must(err)
	}
	w.must(disk.MakeDir(w.fs, dir))
	w.must(verdictstore.Create(w.fs, dir, replay.State, func(put func(*record.Block, *record.BlockVerdicts) error) error {
		for i := first - 1; i < last; i++ {
			w.must(put(w.Blocks[i], w.Verdicts[i]))
		}
		return nil
	}))
}
