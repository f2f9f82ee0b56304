package recovery

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/chain/store"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/rollup/pagestore"
	"github.com/keelhaul/keelhaul/promise"
)

// putQuay gives Quay a log with these records.
func (w *world) putQuay(records ...[]byte) {
	log, err := disk.Open(filepath.Join(w.claim(w.Config.Chains[rulestest.Quay].Name), store.LogDir), disk.Options{FS: w.fs, KeepHoles: true})
	w.must(err)
	for _, r := range records {
		w.must(log.Append(r))
	}
	w.must(errors.Join(log.Sync(), log.Close()))
}

// planWith is plan with consent, for a survey that a test changes.
func (w *world) planWith(change func(*Survey)) (*Plan, error) {
	survey, err := Inspect(Sources{FS: w.fs, Network: w.network(), Dirs: []string{w.root}})
	w.must(err)
	change(survey)
	choices := consent
	choices.Now, choices.Random = time.UnixMilli(w.Config.TimeMs), rand.NewChaCha8([32]byte{})
	return survey.Plan(w.t.Context(), choices)
}

func TestAChainCountsOnlyAsFarAsSomeCashbookHasItsPayouts(t *testing.T) {
	for _, release := range []genesis.Release{genesis.Release5, genesis.Release6} {
		g := rulestest.SmallGenesis()
		g.Release = release
		w := worldOf(t, rulestest.NewGame(t, g, t.TempDir()), members)
		w.putRecord(height, "oracle")
		tree, root := newBlockTree(g, rulestest.Quay)
		first := tree.seal(root, nil, nil)
		second := tree.seal(first, nil, []promise.Payout{*w.PayoutOf(0, rulestest.Quay, 5).Payout})
		w.putQuay(first.records[0], second.records[0])
		p, err := w.planWith(func(*Survey) {})
		if release == genesis.Release5 {
			if err == nil || !strings.Contains(err.Error(), "the program of release 5") {
				t.Errorf("disks without a cashbook give %v", err)
			}
			continue
		}
		w.must(err)
		if head := p.chains[rulestest.Quay].Head().Number; head != 1 || !strings.Contains(p.String(), "no intact and trusted cashbook") {
			t.Errorf("the chain goes on from block %d:\n%s", head, p)
		}
	}
}

func TestTheCashbookOfAnotherHistoryStopsTheRecovery(t *testing.T) {
	w, other := newWorld(t, members...), rulestest.SmallGame(t)
	w.putRecord(height, "oracle")
	for _, last := range []uint64{height, height + 5} {
		for other.Height < last {
			other.PayBob(rulestest.Quay, 1)
		}
		_, err := w.planWith(func(s *Survey) { s.cashbook = &pagestore.Run{Pages: other.Pages, Last: other.LastPage, Height: last} })
		if err == nil || !strings.Contains(err.Error(), "has forked") {
			t.Errorf("with the pages up to block %d: %v", last, err)
		}
	}
}

// The record has ended long before a promise was honored, and no disk has its block.
func TestAWindowThatHadClosedWhenTheCashbookWasSignedStaysClosed(t *testing.T) {
	w := newWorld(t, members...)
	w.putKey(rulestest.SignerKey)
	w.putRecord(height, "oracle")
	w.putFerrow(height)
	stated := w.AddStatement(w.Promise(3, height+2, w.Leg(rulestest.Ferrow, 1, 5, 1)))
	undone := w.AddStatement(w.Promise(4, height+2, w.Leg(rulestest.Ferrow, height+9, 0, 1)))
	unstated := w.Promise(5, height+2, w.Leg(rulestest.Ferrow, 1, 6, 1))
	p, err := w.planWith(func(s *Survey) {
		s.cashbook = &pagestore.Run{Pages: w.Pages, Last: w.LastPage, Height: 100, Recorded: undone.Sequence}
	})
	w.must(err)
	successor := rulestest.NewGame(t, p.next.Genesis, t.TempDir())
	if successor.EndBlock(w.ClaimOf(stated), w.ClaimOf(undone), w.ClaimOf(unstated)); successor.Paid.Uint64() != 4+5 {
		t.Errorf("the successor has paid %d wei", &successor.Paid)
	}
}

func TestAnInheritanceThatHonorsAnUndoneLegIsRefused(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putFerrow(height - 3)
	short := w.plan(consent)
	whole := w.on(w.fs.Restart())
	whole.must(disk.RemoveTree(whole.fs, whole.path(dataDir, "ferrow")))
	whole.putFerrow(height)
	inheritance, err := record.DecodeInheritance(whole.plan(consent).next.Genesis.Succession.Inheritance())
	w.must(err)
	if err := short.checkHonored(inheritance); err == nil || !strings.Contains(err.Error(), "lacks a leg") {
		t.Errorf("got %v", err)
	}
}

// Quay has an EVM, and has received a deposit that no cashbook has announced, and a payment after it.
func TestAnEVMChainsOpenLegsBehindALostDepositAreCarriedIfTheyArePaidFor(t *testing.T) {
	for wei, isCarried := range map[int64]bool{60: true, 61: false} {
		g := randomGenesis()
		g.Chains, g.Alloc[rulestest.Bob] = g.Chains[:2], &uint256.Int{100}
		g.Alloc[txtest.Sender] = genesis.Ether(1)
		w := worldOf(t, rulestest.NewGame(t, g, t.TempDir()), members)
		w.putRecord(height, "oracle")
		tree, root := newBlockTree(g, evmChain)
		deposit := newPayment(rulestest.BobKey, root.Header.ChainID, 0, 50_000, payments.DepositVault, 40, "bond")
		first := tree.seal(root, deposit, nil)
		second := tree.seal(first, newPayment(rulestest.BobKey, root.Header.ChainID, 1, 50_000, alice, wei, ""), nil)
		w.putQuay(first.records[0], second.records[0])
		p := w.plan(consent)
		if (p.carried[evmChain].Last == 2) != isCarried {
			t.Fatalf("with a payment of %d wei, the legs up to block %d are carried", wei, p.carried[evmChain].Last)
		}
		successor := rulestest.NewGame(t, p.next.Genesis, t.TempDir())
		successor.Body.Rollups = []record.Rollup{first.Rollup}
		if successor.EndBlock(); isCarried && weiOf(successor.Ledger.Bond) != weiOf(*g.Bond)+40 {
			t.Errorf("the bond is %d wei", &successor.Ledger.Bond)
		}
	}
}

// Quay's blocks are lost. They have credited more payouts than release 5 has kept in a successor, or by the upgrade.
func TestUndonePayoutsFromBeforeTheLogAreNeverLostInSilence(t *testing.T) {
	for _, isUpgraded := range []bool{false, true} {
		g := rulestest.SmallGenesis()
		g.Release = genesis.Release5
		w := worldOf(t, rulestest.NewGame(t, g, t.TempDir()), members)
		w.PayBob(rulestest.Quay, 100)
		for nonce := range uint64(20) {
			payout := w.PayoutOf(nonce, rulestest.Quay, 2)
			w.EndBlock(payout)
			w.SealPayouts(rulestest.Quay, nonce, payout)
		}
		w.EndBlock()
		if w.Transit.Earlier = nil; isUpgraded {
			w.Body.MayStart = genesis.Release6
			w.EndBlock(w.OperatorTxOf(record.StartRelease, uint64(genesis.Release6), common.Address{}))
		}
		w.states = append(make([][]byte, w.Height), w.Checkpoint())
		w.putRecord(w.Height, "oracle")
		p, err := w.planWith(func(*Survey) {})
		want := map[bool]string{false: "the program of release 5", true: "4 payouts from before release 6"}[isUpgraded]
		if !strings.Contains(fmt.Sprint(p, err), want) {
			t.Errorf("got %v and %v, want %q", p, err, want)
		}
	}
}

func TestASuccessorHasTheChainsAndSignersThatOnlyTheCashbookKnows(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putFerrow(height)
	_, err := config.Create(w.path(configDir), rulestest.SmallGenesis(), w.network().Topology) // for its authority
	w.must(err)
	skerry := w.AddSkerry()
	w.PayBob(rulestest.Quay, 100)
	w.EndBlock(w.PayoutOf(0, skerry, 30), w.OperatorTxOf(record.AddSigner, 0, rulestest.AddressOf(rulestest.UnlistedKey)))
	p, err := w.planWith(func(s *Survey) { s.cashbook = &pagestore.Run{Pages: w.Pages, Last: w.LastPage, Height: w.Height} })
	w.must(err)
	successor := rulestest.NewGame(t, p.next.Genesis, t.TempDir())
	if pending, paid := successor.Transit.Chains[skerry].InFlight(), w.paidFor(successor, rulestest.UnlistedKey, 7); pending.Uint64() != 30 || paid != 7 {
		t.Errorf("%d wei are pending on the added chain, and %d are paid for the added signer's receipt", &pending, paid)
	}
}

func TestAPlanNamesTheLostBlocksOfAChainThatHasLeftSinceTheRecord(t *testing.T) {
	w := newWorld(t, members...)
	w.putRecord(height, "oracle")
	w.putFerrow(height)
	w.Seal(rulestest.Quay, 1)
	w.Body.Actions = append(w.Body.Actions, record.Complete(height+1))
	name := w.Config.Chains[rulestest.Quay].Name
	w.EndBlock(w.ChainTxOf(record.RemoveChain, &record.ChainTerms{Name: name}))
	p, err := w.planWith(func(s *Survey) { s.cashbook = &pagestore.Run{Pages: w.Pages, Last: w.LastPage, Height: w.Height} })
	w.must(err)
	if !p.rules().Chains[rulestest.Quay].HasLeft() || !strings.Contains(p.String(), "transactions of 1 blocks of "+name) {
		t.Errorf("the plan is:\n%s", p)
	}
}
