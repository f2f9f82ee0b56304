package rules_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAPayoutIsFoundAfterItsAccountHasMadeManyMore(t *testing.T) {
	g := publicGame(t)
	g.PayBob(ferrow, 100)
	for nonce := range uint64(20) {
		g.EndBlock(g.PayoutOf(nonce, ferrow, 1))
		g.SealPayouts(ferrow, nonce, g.PayoutOf(nonce, ferrow, 1))
	}
	restart(t, g)
	first := g.PayoutOf(0, ferrow, 1)
	if p := g.Transit.Find(first.Payout.Account, 0); p == nil || p.Stage != transit.Credited {
		t.Errorf("got %+v", p)
	}
	wantCheck(g, first, true, nil)
}

func TestRelease4SkipsAPayoutWithATag(t *testing.T) {
	g := publicGame(t, func(g *genesis.Genesis) { g.Release = genesis.Release4 })
	g.PayBob(ferrow, 100)
	tagged := g.PayoutOf(0, ferrow, 1)
	tagged.Tag = 1
	wantCheck(g, tagged, false, refusal.Unsupported)
	g.EndBlock(tagged)
	wantBob(t, g, 100)
}

// The others order a payout of 1 wei whenever the rules let them, and always before Bob.
func TestOthersCannotKeepAPartialPayoutOutOfTheQueue(t *testing.T) {
	for _, others := range []int{16, 300, 5000} {
		g := publicGame(t)
		tr, order := g.Transit, promise.Payout{ChainID: g.Config.Chains[ferrow].ChainID, To: rulestest.Alice, Amount: uint256.Int{1}}
		var queue []promise.Payout
		try := func(account common.Address) bool {
			g.Ledger.Return(account, uint256.Int{2})
			order.Account, order.Nonce = account, tr.Account(account).Nonce
			_, err := tr.CheckPayout(g.Config, g.Ledger, &order, 0)
			if err != nil || tr.CheckTurn(g.Config, g.Release(), g.Ledger, &order) != nil {
				return false
			}
			queue = append(queue, tr.PayOut(g.Ledger, ferrow, &order, 1, 0).Order)
			return true
		}
		made := 0
		for range 80 + 3*others/payments.MaxPayouts {
			for i := range others {
				for try(common.Address{1, byte(i), byte(i >> 8)}) {
				}
			}
			if try(rulestest.Bob) {
				made++
			}
			queue = queue[len(tr.Credit(ferrow, 1, queue[:payments.MaxPayouts])):]
			g.Ledger.TakeEntries()
		}
		if made < 3 {
			t.Errorf("beside %d others, Bob has made %d payouts", others, made)
		}
	}
}
