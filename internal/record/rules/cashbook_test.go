package rules_test

import (
	"bytes"
	"slices"
	"strconv"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"
	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/ledger"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

// moneyOf encodes all that a state says of ether.
func moneyOf(s *rules.State) []byte {
	l, balances, accounts := s.Ledger, s.Ledger.Accounts(), slices.Clone(s.Transit.Accounts)
	slices.SortFunc(balances, func(a, b ledger.Account) int { return a.Address.Cmp(b.Address) })
	slices.SortFunc(accounts, func(a, b *transit.Account) int { return a.Address.Cmp(b.Address) })
	return record.Encode([]any{
		&l.Escrow, &l.Bond, &l.Burned, &l.Debt, &l.Announced, l.Debts, l.Withdrawals, balances, accounts, s.Transit.Chains,
		s.OperatorTxs, s.OldSigners(), s.Rules().Registry(), s.Funds, s.OldPayments, uint(len(s.Slashes)),
	})
}

// wantPagesToTellAll fails unless a game's pages alone give its money, and all its payments.
func wantPagesToTellAll(g *rulestest.Game) {
	g.T.Helper()
	read := rules.NewState(g.Config)
	_, err := read.AdoptCashbook(g.Pages)
	must(g.T, err)
	if !bytes.Equal(moneyOf(read), moneyOf(g.State)) || !g.HasCashbookOf(g.Pages) {
		g.T.Fatalf("after block %d, the pages give another cashbook than the state has", g.Height)
	}
	for _, verdicts := range g.Verdicts[g.PaidSince()-1:] {
		for _, paid := range verdicts.Broken {
			if v, isPaid := read.PaidVerdict(paid.PromiseHash); !isPaid || v.Missed != paid.Missed {
				g.T.Fatalf("the pages have %+v for %+v", v, paid)
			}
		}
	}
}

func TestThePagesAloneGiveTheCashbook(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		player, blocks := newPlayer(t)
		for range blocks {
			if player.Draw(10) == 0 {
				player.Body.Actions = append(player.Body.Actions, []byte(record.Snapshot))
			}
			player.PlayBlock()
			wantPagesToTellAll(player.Game)
		}
	})
}

func TestABlockThatMovesNoEtherYieldsNoPage(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.EndBlock()
	g.AddStatement(g.Promise(10, 9, g.Leg(ferrow, 1, 0, 1)))
	g.EndBlock()
	g.Seal(ferrow, 1)
	g.EndBlocksUntil(40)
	if len(g.Pages) != 1 || !g.Pages[0].IsSnapshot || g.Honored != 1 {
		t.Errorf("there are %d pages", len(g.Pages))
	}
}

func TestTheUpgradeYieldsASnapshotThatLogsTheKeptPayouts(t *testing.T) {
	g := publicGame(t, func(g *genesis.Genesis) { g.Release = genesis.Release5 })
	g.PayBob(ferrow, 100)
	for nonce := range uint64(20) {
		payout := g.PayoutOf(nonce, ferrow, 2)
		g.EndBlock(payout)
		g.SealPayouts(ferrow, nonce, payout)
	}
	if g.EndBlock(); len(g.Pages) > 0 {
		t.Fatal("release 5 has yielded a page")
	}
	g.Body.MayStart = genesis.Release6
	g.EndBlock(g.OperatorTxOf(record.StartRelease, 6, common.Address{}))
	wantPagesToTellAll(g)
	if logged := len(g.Transit.Chains[ferrow].Book.Log); len(g.Pages) != 1 || !g.Pages[0].IsSnapshot || logged != 20 {
		t.Errorf("there are %d pages, and %d payouts in the log", len(g.Pages), logged)
	}
}

func TestTheBalancesOfAChainThatHasLeftAreCreditedSomeInEachBlock(t *testing.T) {
	const owners = 5 * 4096
	g := publicGame(t, func(g *genesis.Genesis) { g.Alloc[rulestest.Bob] = uint256.NewInt(owners) })
	g.Body.Actions = append(g.Body.Actions, record.Complete(1))
	g.EndBlock(g.ChainTxOf(record.RemoveChain, &record.ChainTerms{Name: "ferrow"}))
	var balances evm.Credits
	for i := 1; i <= owners; i++ {
		if balances = balances.Append(common.Address{1, byte(i >> 8), byte(i)}, uint256.NewInt(1)); i%4096 == 0 {
			g.EndBlock(returnOf(g, balances))
			balances = nil
		}
	}
	for _, want := range []int{0, 4 * 4096, owners} {
		wantPagesToTellAll(g)
		if got := len(g.Ledger.Accounts()); got != want {
			t.Fatalf("after block %d the ledger has %d balances, want %d", g.Height, got, want)
		}
		restart(t, g)
		g.EndBlock(returnOf(g, nil))
	}
}

func TestDustCannotGrowALongLogOfPayouts(t *testing.T) {
	g := publicGame(t, func(g *genesis.Genesis) { g.Escrow = genesis.Ether(1) })
	g.PayBob(ferrow, 2e15)
	g.Transit.Chains[ferrow].Credited = 1 << 20
	wantCheck(g, g.PayoutOf(0, ferrow, 1e15-1), false, refusal.BlockFull)
	wantCheck(g, g.PayoutOf(0, ferrow, 1e15), false, nil)
	wantCheck(g, g.PayoutOf(0, rulestest.Quay, 1), false, nil)
	g.EndBlock(g.PayoutOf(0, ferrow, 2e15-1))
	wantCheck(g, g.PayoutOf(1, ferrow, 1), false, nil)
}

// BenchmarkSnapshot applies a block that yields a snapshot of a million balances.
func BenchmarkSnapshot(b *testing.B) {
	g := rulestest.NewGame(b, rulestest.SmallGenesis(), b.TempDir())
	for i := range 1_000_000 {
		g.Ledger.Return(common.Address(crypto.Keccak256([]byte(strconv.Itoa(i)))), uint256.Int{42e12})
	}
	g.Ledger.TakeEntries()
	for b.Loop() {
		g.Body.Actions, g.Pages = append(g.Body.Actions, []byte(record.Snapshot)), nil
		g.EndBlock()
	}
	b.ReportMetric(float64(len(g.Page())), "bytes/page")
}
