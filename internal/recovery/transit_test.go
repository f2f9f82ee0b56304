package recovery

import (
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

// Quay's blocks are lost, and have credited more payouts than Bob's account keeps.
// Guarantees: G50.
func TestUndonePayoutsComeFromTheRecordOrElseStopTheRecovery(t *testing.T) {
	for _, source := range []string{"an oracle", "an archive", "nothing"} {
		w := newWorld(t, members...)
		w.PayBob(rulestest.Quay, 100)
		for nonce := range uint64(20) {
			payout := w.PayoutOf(nonce, rulestest.Quay, 2)
			w.EndBlock(payout)
			w.SealPayouts(rulestest.Quay, nonce, payout)
		}
		w.EndBlocksUntil(w.Height + 2*rules.LookbackBlocks(w.Config))
		w.putFerrow(height)
		choices, pending := consent, uint64(40)
		w.states = append(make([][]byte, w.Height), w.Checkpoint())
		switch source {
		case "an oracle":
			putWholeRecord(w)
		case "an archive": // A gap lies between it and the oracle's first block.
			w.putRecord(w.Height, "oracle")
			w.putArchiveOf(1, height+22)
		default:
			w.putRecord(w.Height, "oracle")
			if err := w.recover(choices); err == nil || !strings.Contains(err.Error(), "--misplace-ether") {
				t.Fatalf("got %v", err)
			}
			choices.MisplaceEther, pending = true, 32
		}
		w.must(w.recover(choices))
		if got := rules.NewState(w.network().Genesis).Transit.Chains[rulestest.Quay].InFlight(); got.Uint64() != pending {
			t.Errorf("with %s, %d wei are pending, want %d", source, &got, pending)
		}
	}
}

// Quay has credited three payouts that the record lacks. The header of the second is in a lost settlement block.
func TestPayoutsComeFromSettlementBlocksBeyondAGap(t *testing.T) {
	w := newWorld(t, members...)
	w.PayBob(rulestest.Quay, 100)
	end := w.Height
	w.states = append(make([][]byte, end), w.Checkpoint())
	for nonce := range uint64(4) {
		payout := w.PayoutOf(nonce, rulestest.Quay, 1<<nonce)
		w.EndBlock(payout)
		w.SealPayouts(rulestest.Quay, nonce, payout)
	}
	w.EndBlock()
	w.putRecord(end, "oracle")
	w.putArchiveOf(end+2, end+2)
	w.putArchiveOf(end+4, end+5)
	w.putFerrow(height)

	merged, head := w.plan(consent).record, w.Blocks[end+3].Rollups[0].Header
	state, err := rules.Restore(w.Config, w.states[end])
	w.must(err)
	survivor := &transit.Survivor{Head: head, Headers: merged.strayHeaders(&head)}
	survivor.Account = func(common.Address) (nonce uint64, balance uint256.Int) { return 0, balance }
	mismatch := state.Transit.Reconcile(&transit.Predecessor{
		Rules: w.Config, IsRelease4: true, Ledger: state.Ledger, Survivors: []*transit.Survivor{nil, survivor},
	})[rulestest.Quay]
	if left := state.Ledger.Balance(rulestest.Bob); left.Uint64() != 100-1-4 || mismatch.Undebited != 1 {
		t.Errorf("Bob has %d wei left, with %+v", &left, mismatch)
	}
}

func TestALostRemovalWithoutTheChainsDiskStopsTheRecovery(t *testing.T) {
	for release := genesis.Release2; release <= genesis.LatestRelease; release++ {
		g := rulestest.SmallGenesis()
		g.Release, g.Testing, g.InitialBalance = release, false, new(uint256.Int)
		g.Alloc = map[common.Address]*uint256.Int{txtest.Sender: genesis.Ether(1)}
		w := worldOf(t, rulestest.NewGame(t, g, t.TempDir()), members)
		w.putRecord(height, "oracle")
		w.editTopology(func(n *config.Network) {
			n.Nodes = slices.DeleteFunc(n.Nodes, func(node config.Node) bool { return node.Name == "ferrow" })
			n.Revoked = []string{"ferrow"}
		})
		if plan := w.plan(consent).String(); !strings.Contains(plan, "that ferrow held") || !strings.Contains(plan, "--misplace-ether") {
			t.Errorf("under release %d:\n%s", release, plan)
		}
	}
}

func TestAnAdvanceThatNoBalanceCoversStopsTheRecovery(t *testing.T) {
	for balance, stops := range map[uint64]bool{0: true, 59: true, 60: false, 100: false} {
		inheritance := &record.Inheritance{
			Accounts: []ledger.Account{{Address: rulestest.Bob, Balance: *uint256.NewInt(balance)}},
			Transit:  &transit.Transit{Accounts: []*transit.Account{{Address: rulestest.Bob, Advance: *uint256.NewInt(60)}}},
		}
		inheritance.Transit.Index(0)
		var p Plan
		if p.noteAdvances(nil, inheritance); p.misplacesEther != stops {
			t.Errorf("with a balance of %d, the losses are %q", balance, p.Losses)
		}
	}
}
