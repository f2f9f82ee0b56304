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
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

// Quay's blocks are lost, and have credited more payouts than Bob's account keeps.
func TestUndonePayoutsComeFromTheRecordOrElseStopTheRecovery(t *testing.T) {
	for _, hasWholeRecord := range []bool{true, false} {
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
		if hasWholeRecord {
			putWholeRecord(w)
		} else {
			w.states = append(make([][]byte, w.Height), w.Checkpoint())
			w.putRecord(w.Height, "oracle")
			if err := w.recover(choices); err == nil || !strings.Contains(err.Error(), "--misplace-ether") {
				t.Fatalf("got %v", err)
			}
			choices.MisplaceEther, pending = true, 32
		}
		w.must(w.recover(choices))
		if got := rules.NewState(w.network().Genesis).Transit.Chains[rulestest.Quay].InFlight(); got.Uint64() != pending {
			t.Errorf("%d wei are pending, want %d", &got, pending)
		}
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
