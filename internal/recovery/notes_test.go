package recovery

import (
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/platform/manifest"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/settlement"
)

func (w *world) putNotes(notes config.Notes) {
	text, err := json.Marshal(notes)
	w.must(err)
	w.must(writeFile(w.fs, w.path(configDir, config.NotesFile), text))
}

func (w *world) putKey(inUse *ecdsa.PrivateKey) {
	w.must(writeFile(w.fs, w.path(configDir, keysDir, "sequencer.signer"), fmt.Appendf(nil, "%x", crypto.FromECDSA(inUse))))
}

// succeededWithKey is succeeded for a configuration that has notes, and gives its sequencer a key.
func succeededWithKey(t *testing.T, inUse *ecdsa.PrivateKey, notes config.Notes, choices Choices) (*world, *rulestest.Game) {
	w := newWorld(t, members...)
	w.putKey(inUse)
	w.putNotes(notes)
	w.putRecord(height, "oracle")
	w.putFerrow(height)
	w.must(w.recover(choices))
	successor := rulestest.NewGame(t, w.network().Genesis, t.TempDir())
	successor.Body.First = successor.Config.Succession.FirstSequence
	return w, successor
}

// paidFor claims a broken old receipt that a key has signed, and returns what the successor pays.
func (w *world) paidFor(successor *rulestest.Game, key *ecdsa.PrivateKey, penalty uint64) uint64 {
	p := w.Promise(penalty, 100+successor.Height, w.Leg(rulestest.Ferrow, 50, 0, 1))
	before := successor.Paid.Uint64()
	successor.EndBlock(&record.Action{Claim: w.Receipt(p, key)})
	return successor.Paid.Uint64() - before
}

func TestAThiefCannotUseUpWhatTheHoldersOfOtherKeysReceiptsAreOwed(t *testing.T) {
	choices := consent
	choices.Fund, choices.Stolen = uint256.NewInt(10), []common.Address{rulestest.AddressOf(rulestest.StandbyKey)}
	w, successor := succeededWithKey(t, rulestest.SignerKey, config.Notes{}, choices)
	var paid []uint64
	for _, key := range []*ecdsa.PrivateKey{rulestest.SignerKey, rulestest.StandbyKey, rulestest.StandbyKey, rulestest.SignerKey} {
		paid = append(paid, w.paidFor(successor, key, 10))
	}
	if !slices.Equal(paid, []uint64{10, 10, 0, 10}) {
		t.Errorf("the claims were paid %v", paid)
	}
}

func TestAKeyWhoseRetirementIsLostMakesNoDebts(t *testing.T) {
	notes := config.Notes{Retired: []common.Address{rulestest.AddressOf(rulestest.SignerKey)}}
	w, successor := succeededWithKey(t, rulestest.SignerKey, notes, consent)
	for _, key := range []*ecdsa.PrivateKey{rulestest.SignerKey, rulestest.StandbyKey} {
		if paid := w.paidFor(successor, key, 1_000_000); paid != 0 || !successor.Ledger.Debt.IsZero() {
			t.Errorf("%d wei were paid, and %s are owed", paid, successor.Ledger.Debt.Dec())
		}
	}
}

func TestTheReceiptsOfADeletedKeyBindInASuccessor(t *testing.T) {
	notes := config.Notes{Signers: []common.Address{rulestest.AddressOf(rulestest.UnlistedKey)}}
	w, successor := succeededWithKey(t, rulestest.SignerKey, notes, consent)
	if paid := w.paidFor(successor, rulestest.UnlistedKey, 7); paid != 7 {
		t.Errorf("%d wei were paid", paid)
	}
}

func TestASuccessorOfAnyReleaseBeginsUnderTheLatest(t *testing.T) {
	for recorded := genesis.Release1; recorded <= genesis.LatestRelease; recorded++ {
		g := rulestest.SmallGenesis()
		g.Release = recorded
		w := worldOf(t, rulestest.NewGame(t, g, t.TempDir()), members)
		w.putRecord(height, "oracle")
		if release := w.plan(consent).founding.End.Release(); release != genesis.LatestRelease {
			t.Errorf("release %d is followed by release %d", recorded, release)
		}
	}
}

func TestAPauseAndItsEndOutliveAllLogs(t *testing.T) {
	pauseNote := func(paused bool) config.Notes {
		return config.Notes{Pauses: map[string]config.PauseNote{"ferrow": {Paused: paused, TimeMs: 1}}}
	}
	for name, c := range map[string]struct {
		goOn   func(*world)
		paused int
	}{
		"still paused":   {func(*world) {}, 1},
		"a noted resume": {func(w *world) { w.putNotes(pauseNote(false)) }, 0},
		"a resume that only a promise shows": {func(w *world) {
			w.putNotes(config.Notes{})
			w.AddStatement(w.Promise(1, 5, w.Leg(rulestest.Ferrow, 99, 0, 1)))
		}, 0},
	} {
		w, successor := succeededWithKey(t, rulestest.SignerKey, pauseNote(true), consent)
		if len(successor.Config.Succession.Paused) != 1 {
			t.Fatal("the successor has forgotten the pause")
		}
		w.Game = successor
		c.goOn(w)
		w.EndBlock()
		for _, member := range members {
			w.must(disk.RemoveTree(w.fs, w.path(dataDir, member)))
		}
		putWholeRecord(w)
		w.putAnchorsAt(w.Height, members...)
		w.must(w.recover(Choices{LoseChainBlocks: true}))
		log, err := settlement.ReadLog(w.fs, w.Config, w.path(dataDir, members[0]))
		w.must(err)
		if ids, _ := (settlement.Past{Logs: []*settlement.StoppedLog{log}}).Paused(rulestest.SmallGenesis()); len(ids) != c.paused {
			t.Errorf("%s: the new group pauses %v", name, ids)
		}
	}
}

func TestAKeyHasNoLimitUntilItIsRetired(t *testing.T) {
	replaced := []common.Address{rulestest.AddressOf(rulestest.SignerKey)}
	for _, retired := range [][]common.Address{nil, replaced} {
		w, successor := succeededWithKey(t, rulestest.UnlistedKey, config.Notes{Signers: replaced, Retired: retired}, consent)
		w.paidFor(successor, rulestest.SignerKey, 1_000_000)
		if isLimited := successor.Ledger.Debt.IsZero(); isLimited != (retired != nil) {
			t.Errorf("with %v retired, the debt is %s", retired, successor.Ledger.Debt.Dec())
		}
	}
}

// Guarantees: G39.
func TestNoSuccessorTrustsAReplacedKeyUnasked(t *testing.T) {
	replaced := []common.Address{rulestest.AddressOf(rulestest.SignerKey)}
	for name, c := range map[string]struct {
		inUse  *ecdsa.PrivateKey
		change func(*config.Notes, *Choices)
		stops  bool
	}{
		"replaced":     {rulestest.UnlistedKey, func(*config.Notes, *Choices) {}, true},
		"still in use": {rulestest.SignerKey, func(*config.Notes, *Choices) {}, false},
		"retired":      {rulestest.UnlistedKey, func(n *config.Notes, _ *Choices) { n.Retired = replaced }, false},
		"vouched for":  {rulestest.UnlistedKey, func(_ *config.Notes, c *Choices) { c.TrustReplacedKeys = true }, false},
		"stolen":       {rulestest.UnlistedKey, func(_ *config.Notes, c *Choices) { c.Fund, c.Stolen = uint256.NewInt(1), replaced }, false},
	} {
		w, notes, choices := worldWithoutItsEnd(t), config.Notes{Signers: replaced}, consent
		choices.TrustReplacedKeys = false
		c.change(&notes, &choices)
		w.putKey(c.inUse)
		w.putNotes(notes)
		if err := w.recover(choices); (err != nil) != c.stops || (c.stops && !strings.Contains(err.Error(), "--trust-replaced-keys")) {
			t.Errorf("with a key that is %s, the recovery ends with %v", name, err)
		}
	}
}

func TestAKeyThatWasGivenUpHasALimitUntilItIsRegistered(t *testing.T) {
	drawn := rulestest.AddressOf(rulestest.UnlistedKey)
	for _, isRegistered := range []bool{false, true} {
		notes := config.Notes{Signers: []common.Address{drawn}, Discarded: []common.Address{drawn}}
		if isRegistered {
			notes.AddSigner(drawn)
		}
		w, successor := succeededWithKey(t, rulestest.SignerKey, notes, consent)
		w.paidFor(successor, rulestest.UnlistedKey, 1_000_000)
		if successor.Ledger.Debt.IsZero() == isRegistered {
			t.Errorf("with %+v, the debt is %s", notes, successor.Ledger.Debt.Dec())
		}
	}
}

func (w *world) putSeen(dir string, block uint64) {
	text, err := json.Marshal(config.Seen{Genesis: w.network().Genesis.Hash(), Block: block})
	w.must(err)
	w.must(writeFile(w.fs, w.path(dir, config.SeenFile), text))
}

func TestASuccessorKeepsAPauseThatOnlyABackupOrAnotherDirectoryKnows(t *testing.T) {
	for name, put := range map[string]func(w *world, dir string){
		"a backup": func(w *world, dir string) {
			w.must(manifest.Of(w.network(), config.Node{Role: backupRole}).Write(w.fs, dir))
		},
		"another directory": func(w *world, dir string) {
			for _, file := range []string{config.GenesisFile, config.TopologyFile} {
				w.must(writeFile(w.fs, filepath.Join(dir, file), w.read(configDir, file)))
			}
		},
	} {
		w := newWorld(t, members...)
		w.putRecord(height, "oracle")
		w.putFerrow(height)
		w.putNotes(config.Notes{Pauses: map[string]config.PauseNote{"ferrow": {TimeMs: w.Config.TimeMs}}})
		text, err := json.Marshal(config.Notes{Pauses: map[string]config.PauseNote{"ferrow": {Paused: true, TimeMs: w.Config.TimeMs + 5000}}})
		w.must(errors.Join(err, disk.MakeDir(w.fs, w.path("other"))))
		put(w, w.path("other"))
		w.must(writeFile(w.fs, w.path("other", config.NotesFile), text))
		if paused := w.plan(consent).next.Genesis.Succession.Paused; len(paused) != 1 {
			t.Errorf("with %s, the successor pauses %v", name, paused)
		}
	}
}

func TestASuccessorTakesOrdersOnlyFromACopyThatHasTheOperatorsKey(t *testing.T) {
	newOperator := common.Address{0x0e}
	for key, counts := range map[string]bool{"the operator's": true, "a stranger's": false} {
		w := newWorld(t, members...)
		w.putRecord(height, "oracle")
		w.putFerrow(height)
		w.putNotes(config.Notes{Pauses: map[string]config.PauseNote{"ferrow": {Paused: true, TimeMs: w.Config.TimeMs + 1000}}})
		resumed, err := json.Marshal(config.Notes{Pauses: map[string]config.PauseNote{"ferrow": {TimeMs: w.Config.TimeMs + 5000}}})
		w.must(err)
		orders := config.Notes{Orders: map[string]config.OrderNote{config.OperatorOrder: {Genesis: w.network().Genesis.Hash(), Address: newOperator}}}
		w.must(writeFile(w.fs, w.path(configDir, keysDir, "operator.key"), []byte("the operator's")))
		for name, content := range map[string][]byte{
			config.GenesisFile: w.read(configDir, config.GenesisFile), config.TopologyFile: w.read(configDir, config.TopologyFile),
			config.NotesFile: resumed, config.OrdersFile: orders.OrdersText(), "keys/operator.key": []byte(key),
		} {
			w.must(writeFile(w.fs, w.path("other", name), content))
		}
		plan := w.plan(consent)
		next := plan.next.Genesis
		if (next.CurrentOperator() == newOperator) != counts || (len(next.Succession.Paused) == 0) != counts ||
			strings.Contains(plan.String(), "orders do not count") == counts {
			t.Errorf("with %s key, the successor pauses %v, and the plan is:\n%s", key, next.Succession.Paused, plan)
		}
	}
}
