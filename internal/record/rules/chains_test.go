package rules_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

func TestAnAddedChainIsJudgedAlikeByEveryReplay(t *testing.T) {
	g := rulestest.SmallGame(t)
	founding := g.Config
	skerry := g.AddSkerry()
	kept := g.AddStatement(g.Promise(1, 9, g.Leg(skerry, 1, 0, 1), g.Leg(rulestest.Ferrow, 1, 0, 2)))
	g.Seal(skerry, 1)
	g.Seal(rulestest.Ferrow, 2)
	hash := g.Headers[skerry].Hash(g.Config)
	g.EndBlock(g.ChainTxOf(record.SetChain, &record.ChainTerms{Name: "skerry", GasLimit: 5e6}))
	g.WantVerdict(kept, 2, 0)
	if g.Rules().Hash() != founding.Hash() || g.SettlementStatus().Chains[skerry].FinalHash != hash {
		t.Error("a change of the chains has changed the hash of the genesis, or of a block")
	}

	restored, err := rules.Restore(founding, g.Checkpoint())
	rulestest.Must(t, err)
	replayed := rules.NewState(g.Rules())
	for _, b := range g.Blocks {
		_, err := replayed.ApplyBlock(b, g.Store)
		rulestest.Must(t, err)
	}
	for _, s := range []*rules.State{restored, replayed} {
		if !bytes.Equal(s.Checkpoint(), g.Checkpoint()) || s.Rules().Chains[skerry].GasLimit != 5e6 {
			t.Errorf("another oracle has the chains %+v", s.Rules().Chains)
		}
	}
}

// Guarantees: G46.
func TestAChainLeavesOnlyOnceItsPromisesAreJudged(t *testing.T) {
	g := rulestest.SmallGame(t)
	skerry := g.AddSkerry()
	g.EndBlock(g.ChainTxOf(record.RemoveChain, &record.ChainTerms{Name: "skerry"}))
	endWith := func(complete, wantRemovedAt uint64) {
		t.Helper()
		g.Body.Actions = [][]byte{record.Complete(complete)}
		g.EndBlock()
		if c := g.Rules().Chains[skerry]; c.ClosedAt != 2 || c.RemovedAt != wantRemovedAt {
			t.Fatalf("after block %d the chain is %+v", g.Height, c)
		}
	}
	endWith(1, 0) // The sequencers may have promised more before they saw block 2.
	late := g.AddStatement(g.Promise(3, 6, g.Leg(rulestest.Ferrow, 1, 0, 2), g.Leg(skerry, 1, 0, 1)))
	endWith(2, 0)
	g.Seal(skerry, 1, 7)
	endWith(2, 0) // The bundle still waits for Ferrow.
	endWith(2, 6)
	g.WantVerdict(late, 6, 0b01)

	kept, broken := g.Promise(5, 6, g.Leg(skerry, 1, 1, 7)), g.Promise(7, 6, g.Leg(skerry, 2, 0, 8))
	broken.Sequence++
	g.EndBlock(g.ClaimOf(kept), g.ClaimOf(broken))
	g.WantVerdict(kept, 7, 0)
	g.WantVerdict(broken, 7, 0b1)
	if paid := g.Ledger.Balance(rulestest.Alice); paid.Uint64() != 3+7 {
		t.Errorf("the holder was paid %v", &paid)
	}
}

// Guarantees: G46.
func TestAMistakeAboutAChainChangesNothing(t *testing.T) {
	type terms = record.ChainTerms
	g := rulestest.SmallGame(t)
	g.AddSkerry()
	for _, name := range []string{"skerry", "almsgate"} {
		g.EndBlock(g.ChainTxOf(record.RemoveChain, &terms{Name: name}))
	}
	add := func(change func(*terms)) *record.Action {
		sound := &terms{Name: "eighth", ChainID: 8, GasLimit: 1e6, BaseFee: 1}
		change(sound)
		return g.ChainTxOf(record.AddChain, sound)
	}
	forged := add(func(*terms) {})
	forged.OperatorTx.Chain.GasLimit++
	for action, advice := range map[*record.Action]string{
		forged: "signed by the operator",
		add(func(t *terms) { t.Name = "skerry" }):                               "no name is used twice",
		add(func(t *terms) { t.Name = "../eighth" }):                            "letters, digits",
		add(func(t *terms) { t.ChainID = 7 }):                                   "no ID is used twice",
		add(func(t *terms) { t.ChainID = g.Config.SettlementChainID }):          "settlement's",
		add(func(t *terms) { t.ChainID = 0 }):                                   "chainId",
		add(func(t *terms) { t.ChainID = 1 << 53 }):                             "chainId",
		add(func(t *terms) { t.SlotMs = 199 }):                                  "slotMs",
		add(func(t *terms) { t.SlotMs = 601 }):                                  "slotMs",
		add(func(t *terms) { t.OffsetMs = 100 }):                                "offsetMs",
		add(func(t *terms) { t.GasLimit = 41_999 }):                             "gasLimit",
		add(func(t *terms) { t.BaseFee = 0 }):                                   "baseFee",
		add(func(t *terms) { t.Engine = "other" }):                              "engine",
		g.ChainTxOf(record.AddChain, nil):                                       "names a chain",
		g.ChainTxOf(record.AddSigner, &terms{}):                                 "names a chain",
		g.ChainTxOf(record.SetChain, &terms{Name: "ferrow", GasLimit: 1 << 40}): "gasLimit",
		g.ChainTxOf(record.SetChain, &terms{Name: "skerry", GasLimit: 1e6}):     "was removed",
		g.ChainTxOf(record.RemoveChain, &terms{Name: "eighth"}):                 "no chain named",
		g.ChainTxOf(record.RemoveChain, &terms{Name: "ferrow"}):                 "last chain",
	} {
		before, nonce := g.Rules(), g.Nonce()
		if _, err := g.Check(action, g.Store); err == nil || !strings.Contains(err.Error(), advice) {
			t.Errorf("%+v gives %v, and should say %q", action.OperatorTx.Chain, err, advice)
		}
		if g.EndBlock(action); g.Rules() != before || g.Nonce() != nonce {
			t.Fatalf("%+v took effect", action.OperatorTx.Chain)
		}
	}
}

func TestTheChainsDoNotChangeUnderRelease1(t *testing.T) {
	old := rulestest.SmallGenesis()
	old.Release = 0
	g := rulestest.NewGame(t, old, t.TempDir())
	_, err := g.Check(g.ChainTxOf(record.RemoveChain, &record.ChainTerms{Name: "ferrow"}), g.Store)
	if err == nil || !strings.Contains(err.Error(), "finish-upgrade") {
		t.Errorf("got %v", err)
	}
}
