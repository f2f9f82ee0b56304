package recovery

import (
	"crypto/ecdsa"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func callStolen(successor *rulestest.Game, key *ecdsa.PrivateKey) {
	successor.EndBlock(successor.OperatorTxOf(record.RetireSigner, record.StolenSigner, rulestest.AddressOf(key)))
}

// withFund returns choices that leave SignerKey without a limit, and give the other keys a fund.
func withFund(wei uint64) Choices {
	choices := consent
	choices.Fund, choices.Stolen = uint256.NewInt(wei), []common.Address{rulestest.AddressOf(rulestest.StandbyKey)}
	return choices
}

// Guarantees: G39.
func TestALaterOrderPutsAPredecessorsKeyUnderTheFund(t *testing.T) {
	w, successor := succeededWithKey(t, rulestest.SignerKey, config.Notes{}, withFund(25))
	paid := []uint64{w.paidFor(successor, rulestest.SignerKey, 30)}
	callStolen(successor, rulestest.SignerKey)
	for _, penalty := range []uint64{30, 20, 6, 5, 1} {
		paid = append(paid, w.paidFor(successor, rulestest.SignerKey, penalty))
	}
	if got := fmt.Sprint(paid); got != "[30 0 20 0 5 0]" {
		t.Errorf("the claims were paid %s", got)
	}
}

// Guarantees: G39.
func TestAStolenKeysLateClaimsArePaidOutOfTheFund(t *testing.T) {
	w := newWorld(t, members...)
	w.putKey(rulestest.SignerKey)
	var claims []*record.Action
	for _, penalty := range []uint64{20, 6, 5} {
		hidden := w.Promise(penalty, 7, w.Leg(rulestest.Quay, 1, 0, 4))
		hidden.Sequence = 5
		claims = append(claims, w.ClaimOf(hidden))
	}
	w.EndBlocksUntil(w.Height + 3*rules.LookbackBlocks(w.Config))
	putWholeRecord(w)
	w.putFerrow(height)
	w.must(w.recover(withFund(25)))
	successor := rulestest.NewGame(t, w.network().Genesis, t.TempDir())
	callStolen(successor, rulestest.SignerKey)
	before := successor.Paid.Uint64()
	if successor.EndBlock(claims...); successor.Paid.Uint64()-before != 25 || !successor.Funds[0].IsZero() {
		t.Errorf("%d wei are paid, and %s are left of the fund", successor.Paid.Uint64()-before, &successor.Funds[0])
	}
}

// Guarantees: G39.
func TestAStolenKeyStaysUnderTheFundInASecondSuccessor(t *testing.T) {
	for _, isOrderLost := range []bool{false, true} {
		w, successor := succeededWithKey(t, rulestest.SignerKey, config.Notes{}, withFund(25))
		first := w.Game
		if w.Game = successor; isOrderLost {
			successor.EndBlock()
		} else {
			callStolen(successor, rulestest.SignerKey)
		}
		w.putNotes(config.Notes{Retired: []common.Address{rulestest.AddressOf(rulestest.SignerKey)}})
		for _, name := range append([]string{"oracle"}, members...) {
			w.must(disk.RemoveTree(w.fs, w.path(dataDir, name)))
		}
		putWholeRecord(w)
		w.must(w.recover(consent))
		second := rulestest.NewGame(t, w.network().Genesis, t.TempDir())
		second.EndBlock()
		w.Game = first
		if beyond, within := w.paidFor(second, rulestest.SignerKey, 26), w.paidFor(second, rulestest.SignerKey, 25); beyond != 0 || within != 25 {
			t.Errorf("the order is lost: %v; the claims are paid %d and %d", isOrderLost, beyond, within)
		}
	}
}

func TestAThiefOfAKeyInUseTakesNothingFromASuccessor(t *testing.T) {
	w, successor := succeededWithKey(t, rulestest.SignerKey, config.Notes{}, consent)
	callStolen(successor, rulestest.SignerKey)
	paid := w.paidFor(successor, rulestest.SignerKey, 500)
	knownbug.Expect(t, 4704, func() error {
		if paid > 0 {
			return fmt.Errorf("a receipt that was signed after the recovery is paid %d wei", paid)
		}
		return nil
	})
}
