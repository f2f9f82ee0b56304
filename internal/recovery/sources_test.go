package recovery

import (
	"bufio"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/rollup/blockstore"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

// planFrom is plan for a result that is written elsewhere.
func (w *world) planFrom(dirs ...string) *Plan {
	survey, err := Inspect(Sources{FS: w.fs, Network: w.network(), Dirs: dirs})
	w.must(err)
	plan, err := survey.Plan(w.t.Context(), Choices{Now: time.UnixMilli(w.Config.TimeMs), Random: rand.NewChaCha8([32]byte{})})
	w.must(err)
	return plan
}

// succeeded returns a world whose configuration is that of a successor, and the successor's game.
func succeeded(t *testing.T) (*world, *rulestest.Game) {
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putFerrow(height)
	w.must(w.recover(consent))
	return w, rulestest.NewGame(t, w.network().Genesis, t.TempDir())
}

func TestASuccessorThatHasAddedAChainGetsANewGroup(t *testing.T) {
	w, successor := succeeded(t)
	w.Game = successor
	w.AddSkerry()
	putWholeRecord(w)
	w.putAnchorsAt(w.Height, members...)
	w.must(w.recover(Choices{LoseChainBlocks: true}))
	if w.network().SettlementGroup == 0 {
		t.Error("the group is the old one")
	}
}

func TestAResultThatWasWrittenElsewhereProvesNoEnd(t *testing.T) {
	w, _ := succeeded(t)
	if plan := w.planFrom(w.path(dataDir)); plan.Outcome != Successor {
		t.Errorf("with a copy of a result:\n%s", plan)
	}
	w = newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putFerrow(height)
	w.must(w.plan(consent).Apply(t.Context(), "/out"))
	w.root = "/out"
	if plan := w.plan(consent); plan.Outcome != Successor {
		t.Errorf("within the result:\n%s", plan)
	}
}

func TestAnchorsThatWereLeftBehindProveNoEnd(t *testing.T) {
	for name, goOn := range map[string]func(*config.Network){
		"a move":      func(n *config.Network) { n.Nodes[len(n.Nodes)-1].Peer = "another:1" },
		"a new group": func(n *config.Network) { n.SettlementGroup++ },
	} {
		w := newWorld(t, members...)
		w.putRecord(height, members[1:]...)
		w.putAnchors(members...)
		w.putFerrow(height)
		w.editTopology(goOn)
		if plan := w.plan(Choices{}); plan.Outcome != Successor || !plan.undoesFinality {
			t.Errorf("after %s:\n%s", name, plan)
		}
	}
}

func TestAPredecessorsArchiveIsLeftOut(t *testing.T) {
	for _, first := range []uint64{1, 5} {
		w, _ := succeeded(t)
		w.putArchiveOf(first, height)
		if plan := w.plan(Choices{}); plan.record.highestSeen() != 0 {
			t.Errorf("with an archive from block %d:\n%s", first, plan)
		}
	}
}

func TestAPredecessorsDisksGiveTheInheritedBlocksAndNoOthers(t *testing.T) {
	w, _ := succeeded(t)
	if plan := w.planFrom(w.path(dataDir + ".before-recovery-1")); plan.chains[0].Head().Number != height+1 {
		t.Errorf("the inherited blocks are lost:\n%s", plan)
	}
	w = newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putFerrow(height)
	mislaid := w.path(dataDir+".before-recovery-1", "ferrow")
	first := w.planFrom(w.path(dataDir, "oracle"))
	first.choices = consent
	w.must(first.Apply(t.Context(), w.root))
	if plan := w.planFrom(mislaid); plan.chains[0].Head().Number != 0 {
		t.Errorf("undone blocks come back:\n%s", plan)
	}
}

// The first successor took Ferrow back to block 6, and sealed other blocks from there. Those are lost with the second.
func TestAThirdRecoveryRevivesNoBlockThatTheFirstHasUndone(t *testing.T) {
	w := newWorld(t, members...)
	w.putFerrow(height)
	mislaid := w.path("mislaid")
	w.must(w.fs.Rename(w.path(dataDir), mislaid))
	w.putRecord(height, "oracle")
	w.putFerrow(5)
	succeed := func(dirs ...string) {
		plan := w.planFrom(dirs...)
		plan.choices = consent
		w.must(plan.Apply(t.Context(), w.root))
	}
	succeed(w.path(dataDir))

	w.Game = rulestest.NewGame(t, w.network().Genesis, t.TempDir())
	blocks := blockstore.New(w.Config, w.path(dataDir, "ferrow", copies.BlocksDir), disk.Options{FS: w.fs, KeepHoles: true})
	w.must(blocks.Load())
	for h := w.Headers[0]; h.Number < 2*height; {
		h = protocol.Header{
			ChainID: h.ChainID, Number: h.Number + 1, ParentHash: h.Hash(w.Config), TxRoot: protocol.TxRoot(nil), StateDigest: h.StateDigest,
		}
		w.must(blocks.Add(blockstore.ID{Number: h.Number, Hash: h.Hash(w.Config)}, [][]byte{blockstore.EncodeSeal(&h, 0)}))
	}
	w.must(errors.Join(blocks.Sync(), blocks.Close()))
	succeed(w.path(dataDir))
	if head := w.network().Genesis.Succession.Heads[0].Number; head != 2*height {
		t.Fatalf("the second successor begins at block %d", head)
	}
	if plan := w.planFrom(mislaid); plan.chains[0].Head().Number != 6 {
		t.Errorf("the first network's disk gives block %d", plan.chains[0].Head().Number)
	}
}

// archiveBeyondLookback lets the record go on until its promises are beyond the look-back, and archives all of it.
func archiveBeyondLookback(w *world) {
	w.EndBlocksUntil(w.Height + 2*rules.LookbackBlocks(w.Config))
	w.states = append(append(w.states, make([][]byte, w.Height-height-1)...), w.Checkpoint())
	w.putArchiveOf(1, w.Height)
}

func TestUndonePromisesThatOnlyAnArchiveHasArePaidUnasked(t *testing.T) {
	for _, hasLaterStore := range []bool{false, true} {
		w := newWorld(t, members...)
		w.putRecord(5, "oracle")
		w.putFerrow(15)
		if archiveBeyondLookback(w); hasLaterStore {
			w.putRecord(w.Height, members[0])
		}
		w.must(w.recover(consent))
		if successor, paid := claimAll(w); len(successor.Verdicts[0].Broken) != 4 || paid != height+4 {
			t.Errorf("with a later store: %t; %d wei were paid", hasLaterStore, paid)
		}
	}
}

func TestANewGroupGetsTheBlocksThatOnlyAnArchiveHas(t *testing.T) {
	for _, hasLaterStore := range []bool{false, true} {
		w := newWorld(t, members...)
		w.putRecord(5, "oracle")
		w.putFerrow(height)
		if archiveBeyondLookback(w); hasLaterStore {
			w.putRecord(w.Height, members[0])
		}
		w.putAnchorsAt(w.Height, members...)
		w.must(w.recover(Choices{}))
		written, err := verdictstore.OpenCopy(w.fs, w.Config, w.path(dataDir, members[1]))
		w.must(err)
		for i, want := range w.Verdicts {
			if _, verdicts, err := readJudged(written, uint64(i+1)); err != nil || verdicts.Digest != want.Digest {
				t.Fatalf("with a later store: %t; block %d gives %v", hasLaterStore, i+1, err)
			}
		}
	}
}

func TestASuccessorTakesOverAGapThatOnlyTheChainKnows(t *testing.T) {
	const gap = 3 * time.Hour
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putFerrow(height)
	w.Headers[0].DelayMs = uint64(gap.Milliseconds())
	w.ferrow[height][1] = blockstore.EncodeSeal(&w.Headers[0], 1)
	sealFerrow(w)
	g := w.plan(Choices{Now: time.UnixMilli(w.Config.SealMs(0, height+1)).Add(gap)}).next.Genesis
	if last := protocol.LastOldBlock(g, 0); last > height+100 {
		t.Errorf("the chain is closed up to block %d", last)
	}
}

func TestASuccessorGivesANodeToAChainThatHasNone(t *testing.T) {
	w := newWorld(t, members...)
	w.AddSkerry()
	putWholeRecord(w)
	w.putFerrow(height)
	_, err := config.Create(w.path(configDir), rulestest.SmallGenesis(), w.network().Topology) // for its authority
	w.must(errors.Join(err, w.recover(consent)))
	next := w.network()
	w.must(next.Topology.Validate(next.Genesis))
	if len(w.read(configDir, keysDir, "skerry.crt")) == 0 {
		t.Error("the node has no certificate")
	}
}

func TestABackupIsCheckedAsARecoveryWouldUseIt(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putFerrow(height)
	w.must(checkRestores(t.Context(), w.fs, w.network(), w.root, height))
	w.damage("oracle", height-1)
	w.must(disk.RemoveTree(w.fs, w.path(dataDir, "ferrow")))
	for _, lack := range []string{"damaged everywhere", "block 1 of ferrow"} {
		if err := checkRestores(t.Context(), w.fs, w.network(), w.root, height); err == nil || !strings.Contains(err.Error(), lack) {
			t.Errorf("got %v, want %q", err, lack)
		}
	}
}

func TestABackupNeedsNoNotes(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putFerrow(height)
	w.must(writeFile(w.fs, w.path(configDir, config.NotesFile), []byte("{damaged")))
	sources := Sources{FS: w.fs, Network: w.network(), Dirs: []string{w.path(dataDir)}}
	w.must(checkRestores(t.Context(), w.fs, w.network(), w.path(dataDir), height))
	if _, err := Inspect(sources); err == nil || strings.Contains(err.Error(), "--without") {
		t.Errorf("a recovery gets %v", err)
	}
}

func TestABackupFailsIfItsLinkDropsWhileBlocksAreCopied(t *testing.T) {
	dropped := errors.New("the link has dropped")
	b := &backup{network: newWorld(t, members...).network(), dir: t.TempDir()}
	b.fetch = func(context.Context, string, string, []byte, func(*bufio.Reader) error) error { return dropped }
	if err := b.copyBlocks(t.Context(), 0, blockstore.ID{Number: 5}); !errors.Is(err, dropped) {
		t.Errorf("got %v", err)
	}
}
