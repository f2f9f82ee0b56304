package recovery

import (
	"bufio"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/chain/machine"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/rollup/copies"
)

func TestTheGenesisStaysOnlyIfTheRecordIsProvablyWhole(t *testing.T) {
	for name, c := range map[string]struct {
		survives func(*world)
		choices  Choices
		outcome  Outcome
		says     string
	}{
		"each member has other damage": {func(w *world) {
			w.putRecord(height, members...)
			w.putAnchors(members[:2]...)
			for i, name := range members {
				w.damage(name, uint64(10+i))
			}
		}, Choices{}, NewGroup, "No block, balance or verdict will be lost"},
		"an oracle has what the members lost": {func(w *world) {
			w.putRecord(10, members...)
			w.putRecord(height, "oracle")
			w.putAnchors(members...)
		}, Choices{}, NewGroup, "as in an override"},
		"only an archive has a block": {func(w *world) {
			w.putRecord(height, "oracle")
			w.damage("oracle", 12)
			w.putArchive()
			w.putAnchors(members...)
		}, Choices{}, NewGroup, "whole up to block 20"},
		"the operator vouches for the end": {func(w *world) {
			w.putRecord(height, members...)
		}, Choices{End: height}, NewGroup, "No block, balance or verdict will be lost"},
		"an anchor contradicts the operator": {func(w *world) {
			w.putRecord(10, members...)
			w.putAnchors(members[0])
		}, Choices{End: 10}, Successor, "blocks 11 to 20"},
		"the anchors went back with the members": {func(w *world) {
			w.putRecord(10, members...)
			w.putAnchorsAt(10, members...)
			w.putRecord(11, "oracle")
		}, Choices{}, Successor, "the anchors have gone back too"},
		"everything went back but the operator's directory": {func(w *world) {
			w.putRecord(10, members...)
			w.putAnchorsAt(10, members...)
			w.putSeen(configDir, 15)
		}, Choices{}, Successor, "seen.json has seen a final block 15"},
		"the anchors are gone": {func(w *world) {
			w.putRecord(height, members...)
		}, Choices{}, Successor, "only 0 of 3"},
		"two machines are gone": {func(w *world) {
			w.putRecord(height, members[0], "oracle")
			w.putAnchors(members[0])
		}, Choices{}, Successor, "only 1 of 3"},
		"a block is damaged everywhere": {func(w *world) {
			w.putRecord(height, "oracle")
			w.damage("oracle", 12)
			w.putAnchors(members...)
		}, Choices{}, Successor, "damaged everywhere"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, members...)
			w.putFerrow(height)
			c.survives(w)
			w.fs.Observe(func() { t.Error("the disk is changed") })
			plan := w.plan(c.choices)
			if plan.Outcome != c.outcome || !strings.Contains(plan.String(), c.says) {
				t.Errorf("want the outcome %d, and %q in:\n%s", c.outcome, c.says, plan)
			}
			if plan.Outcome == NewGroup && plan.founding.End.Digest != w.Digest {
				t.Error("the merged record has another digest")
			}
			if plan.Outcome == Successor && plan.Apply(t.Context(), w.root) == nil {
				t.Error("a successor needs no consent")
			}
		})
	}
}

func TestANewGroupKeepsAChainsBlocksAndLegsThatAreNotFinal(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(10, members...)
	w.putAnchorsAt(10, members...)
	w.putFerrow(12)
	w.must(w.plan(Choices{}).Apply(t.Context(), "/out"))
	log, err := disk.Open("/out/data/ferrow/blocks", disk.Options{FS: w.fs, ReadOnly: true})
	w.must(err)
	defer log.Close()
	w.must(disk.ReadFileOn(w.fs, "/out/data/ferrow/"+copies.CheckpointFile, func(in *bufio.Reader) error {
		state, err := machine.Restore(w.Config, rulestest.Ferrow, in, log)
		if err == nil && state.Cursor() != (protocol.Cursor{Block: 13, Next: 1}) {
			t.Errorf("the chain restarts at %+v", state.Cursor())
		}
		return err
	}))
}

// claimAll runs a successor, in which every old promise is claimed twice, and returns the total of the penalties paid.
func claimAll(w *world) (*rulestest.Game, uint64) {
	successor := rulestest.NewGame(w.t, w.network().Genesis, w.t.TempDir())
	for range 2 {
		for _, b := range w.Blocks[:height] {
			successor.EndBlock(w.ClaimOf(b.Statement(b.First)), w.ClaimOf(b.Statement(b.First+1)))
		}
	}
	paid := successor.Ledger.Balance(rulestest.Alice)
	return successor, paid.Uint64()
}

var consent = Choices{Successor: true, LoseChainBlocks: true, TrustReplacedKeys: true, ClaimFor: time.Hour}

func TestASuccessorAdoptsTheChainsLaterBlocksAndOpenLegs(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(10, members...)
	w.putFerrow(15)
	w.must(w.recover(consent))
	// Each block broke one promise, and the blocks after the one with the open leg break both.
	if _, paid := claimAll(w); paid != 16+2*(height-16) {
		t.Errorf("%d wei were paid", paid)
	}
}

func TestASuccessorPaysTheReceiptOfAKeyThatOnlyALostBlockAdded(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(10, members...)
	w.putFerrow(10)
	drawn := "sequencer.signer." + rulestest.AddressOf(rulestest.UnlistedKey).Hex()
	w.must(writeFile(w.fs, w.path(configDir, keysDir, drawn), nil))
	w.must(w.recover(consent))
	successor := rulestest.NewGame(t, w.network().Genesis, t.TempDir())
	lost := w.Promise(1, 100, w.Leg(rulestest.Ferrow, 50, 0, 1))
	successor.EndBlock(&record.Action{Claim: w.Receipt(lost, rulestest.UnlistedKey)})
	successor.WantVerdict(lost, 1, 1)
}

func TestFinalTransactionsAreUndoneOnlyWithConsentAndArePaidFor(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, members...)
	w.putAnchors(members...)
	w.putFerrow(15)
	choices := consent
	choices.LoseChainBlocks = false
	if err := w.recover(choices); err == nil || !strings.Contains(err.Error(), "--lose-chain-blocks") {
		t.Fatalf("got %v", err)
	}
	choices.LoseChainBlocks = true
	w.must(w.recover(choices))
	successor, paid := claimAll(w)
	if unasked := len(successor.Verdicts[0].Broken); unasked != 4 || paid != height+4 {
		t.Errorf("%d promises were paid in the first block, and %d wei in all", unasked, paid)
	}
}

func TestAPromiseThatWasPaidInALostBlockIsNotPaidAgain(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.damage("oracle", 18)
	w.putFerrow(height)
	w.must(w.recover(consent))
	successor, paid := claimAll(w)
	lost := w.Blocks[17].Statement(w.Blocks[17].First + 1)
	if successor.WantVerdict(lost, 18, 1); paid != height {
		t.Errorf("%d wei were paid", paid)
	}
}

func TestARecoveryThatIsInterruptedAtAnyWriteIsFinishedByTheNext(t *testing.T) {
	for name, choices := range map[string]Choices{"new group": {}, "successor": consent} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, members[0]) // Further members would repeat the same writes.
			choices.End = 3
			w.putRecord(choices.End, members[0])
			w.putFerrow(int(choices.End))
			totals := w.plan(choices).record.state.Ledger.Totals
			before := w.files("")
			checkAfter := func(w *world) {
				w.must(w.recover(choices))
				w = w.on(w.fs.PowerCut(0, 0))
				kept := slices.Collect(maps.Values(w.files("")))
				for path, content := range before {
					if !slices.Contains(kept, content) {
						t.Fatalf("%s is erased", path)
					}
				}
				plan, g := w.plan(choices), w.network().Genesis
				if plan.Outcome != Recovered || plan.record.state.Ledger.Totals != totals {
					t.Fatalf("what is left needs another recovery:\n%s", plan)
				}
				if choices.Successor {
					key, err := crypto.HexToECDSA(strings.TrimSpace(string(w.read(configDir, keysDir, "sequencer.signer"))))
					if w.must(err); len(g.Succession.Predecessors) != 1 || g.Signers[0] != rulestest.AddressOf(key) {
						t.Fatal("the configuration mixes two successors")
					}
				}
			}
			var mu sync.Mutex
			var writes uint64
			w.fs.Observe(func() {
				mu.Lock()
				defer mu.Unlock()
				writes++
				checkAfter(w.on(w.fs.Restart()))
				checkAfter(w.on(w.fs.PowerCut(0.5, writes)))
			})
			checkAfter(w)
			t.Logf("%d writes", writes)
		})
	}
}
