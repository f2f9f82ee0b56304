package rules_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

// publicGame returns a game that is not for testing, in which only Bob has ether: 500 wei on each chain.
func publicGame(t *testing.T, changes ...func(*genesis.Genesis)) *rulestest.Game {
	g := rulestest.SmallGenesis()
	g.Testing, g.InitialBalance = false, new(uint256.Int)
	g.Alloc = map[common.Address]*uint256.Int{rulestest.Bob: uint256.NewInt(500)}
	for _, change := range changes {
		change(g)
	}
	return rulestest.NewGame(t, g, t.TempDir())
}

// wantBob checks Bob's balance in the ledger, and the stages of his payouts.
func wantBob(t *testing.T, g *rulestest.Game, balance uint64, stages ...transit.Stage) {
	t.Helper()
	restart(t, g)
	var got []transit.Stage
	for _, p := range g.Transit.Account(rulestest.Bob).Recent {
		got = append(got, p.Stage)
	}
	if has := g.Ledger.Balance(rulestest.Bob); has.Uint64() != balance || !slices.Equal(got, stages) {
		t.Fatalf("at block %d, Bob has %d and the payouts %v; want %d and %v", g.Height, &has, got, balance, stages)
	}
}

// creditsForBook sums what the inclusions of a chain credit to an address.
func creditsForBook(g *rulestest.Game, chain int, address common.Address) (sum uint64) {
	for _, inclusion := range g.SettlementStatus().Chains[chain].Inclusions {
		for to, amount := range inclusion.Credits.All {
			if to == address {
				sum += amount.Uint64()
			}
		}
	}
	return sum
}

// Guarantees: G50.
func TestAForgedOrReplayedPayoutMovesNothing(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.PayBob(ferrow, 100)
	first := g.PayoutOf(0, ferrow, 30)
	g.EndBlock(first, first)
	wantCheck(g, first, true, nil)
	edited := func(isSigned bool, edit func(*promise.Payout)) *record.Action {
		a := g.PayoutOf(1, ferrow, 30)
		if edit(a.Payout); isSigned {
			must(t, a.Payout.Sign(g.Config.Domain(), rulestest.BobKey))
		}
		return a
	}
	for a, reason := range map[*record.Action]refusal.Reason{
		g.PayoutOf(0, rulestest.Quay, 30): refusal.NonceTooLow,
		g.PayoutOf(2, ferrow, 30):         refusal.NonceTooHigh,
		g.PayoutOf(1, ferrow, 71):         refusal.InsufficientFunds,
		g.PayoutOf(1, ferrow, 0):          refusal.Malformed,

		edited(true, func(p *promise.Payout) { p.ChainID = 5 }):                                        refusal.UnknownChain,
		edited(true, func(p *promise.Payout) { p.To = payments.FeeVault }):                             refusal.Malformed,
		edited(true, func(p *promise.Payout) { p.Account = rulestest.Alice }):                          refusal.BadSignature,
		edited(false, func(p *promise.Payout) { p.To[1]++ }):                                           refusal.BadSignature,
		edited(false, func(p *promise.Payout) { p.ChainID++ }):                                         refusal.BadSignature,
		edited(false, func(p *promise.Payout) { p.Signature = first.Payout.Signature }):                refusal.BadSignature,
		edited(false, func(p *promise.Payout) { must(t, p.Sign(promise.Domain{}, rulestest.BobKey)) }): refusal.BadSignature,
	} {
		wantCheck(g, a, false, reason)
		g.EndBlock(a, first)
	}
	wantBob(t, g, 70, transit.Pending)
}

func TestAChainIsCreditedOnlyWhatTheRecordHasOrdered(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.PayBob(ferrow, 100)
	ordered, invented := g.PayoutOf(0, ferrow, 30), g.PayoutOf(1, ferrow, 1e9)
	g.EndBlock(ordered)
	g.SealPayouts(rulestest.Quay, 0, ordered)
	g.SealPayouts(ferrow, 0, invented, ordered)
	g.EndBlock()
	wantBob(t, g, 70, transit.Pending)
	g.SealPayouts(ferrow, 0, ordered, invented)
	g.SealPayouts(ferrow, 0, ordered)
	g.EndBlock()
	wantBob(t, g, 70, transit.Credited)
	here, elsewhere := creditsForBook(g, ferrow, rulestest.Alice), creditsForBook(g, rulestest.Quay, rulestest.Alice)
	if here != 30 || elsewhere != 0 || g.Transit.Chains[ferrow].PaidIn.Uint64() != 30 {
		t.Fatalf("the book gets %d on the chain and %d on another", here, elsewhere)
	}
}

func TestAPayoutToAChainThatClosesIsReturnedOnce(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.PayBob(ferrow, 100)
	early, late := g.PayoutOf(0, ferrow, 30), g.PayoutOf(1, ferrow, 20)
	g.EndBlock(early, late)
	g.SealPayouts(ferrow, 0, early)
	g.EndBlock(g.ChainTxOf(record.RemoveChain, &record.ChainTerms{Name: "ferrow"}))
	g.SealPayouts(ferrow, 1, late)
	g.EndBlock(late)
	wantBob(t, g, 70, transit.Credited, transit.Returned)
	wantCheck(g, g.PayoutOf(2, ferrow, 1), false, refusal.UnknownChain)
	if got := creditsForBook(g, ferrow, rulestest.Alice); got != 30 {
		t.Fatalf("the book gets %d", got)
	}
}

func TestPendingPayoutsAndTheirInclusionsAreBounded(t *testing.T) {
	g := rulestest.SmallGame(t)
	g.PayBob(ferrow, 1000)
	g.Seal(ferrow, 1)
	for nonce := range uint64(protocol.MaxInclusions + 2) {
		payout := g.PayoutOf(nonce, ferrow, 1)
		g.EndBlock(payout)
		g.SealPayouts(ferrow, nonce, payout)
	}
	g.EndBlock()
	status := g.SettlementStatus().Chains[ferrow]
	if len(status.Inclusions) != protocol.MaxInclusions+1 || status.Inclusions[0].End != 1 || status.CreditsAfter != 3 {
		t.Fatalf("there are %d inclusions from %+v on, with the credits after block %d",
			len(status.Inclusions), status.Inclusions[0], status.CreditsAfter)
	}
	next := func() *record.Action { return g.PayoutOf(g.Transit.Account(rulestest.Bob).Nonce, ferrow, 1) }
	for range 16 {
		wantCheck(g, next(), false, nil)
		g.EndBlock(next())
	}
	wantCheck(g, next(), false, refusal.BlockFull)
}

func TestADepositComesOutOfABalanceOnceAndAWithdrawalGoesToOne(t *testing.T) {
	g := publicGame(t)
	transfer := g.TransferOf(ferrow, 0, 200)
	for _, wrong := range []*record.Action{
		g.DepositOf(record.DepositEscrow, 200, nil, nil),
		g.DepositOf(record.DepositEscrow, 201, transfer, nil),
		g.DepositOf(record.DepositEscrow, 200, transfer[1:], nil),
		g.DepositOf(record.DepositEscrow, 200, bytes.Replace(transfer, payments.DepositVault[:], rulestest.Bob[:], 1), nil),
		g.DepositOf(record.Withdraw, 200, transfer, nil),
	} {
		wantCheck(g, wrong, false, refusal.Malformed)
	}
	g.EndBlock(g.DepositOf(record.DepositBond, 200, transfer, nil))
	g.SealTransfer(rulestest.Quay, transfer)
	g.EndBlock()
	wantBalances(g, balances{escrow: 1000, bond: 2000})
	restart(t, g)
	g.SealTransfer(ferrow, transfer)
	g.SealTransfer(ferrow, transfer)
	g.EndBlock(g.OperatorTxOf(record.Withdraw, 70, common.Address{}))
	wantCheck(g, g.DepositOf(record.DepositEscrow, 200, transfer, nil), false, refusal.Malformed)
	g.EndBlocksUntil(g.Height + rules.LookbackBlocks(g.Config))
	wantBalances(g, balances{escrow: 930, bond: 2200})
	if got := g.Ledger.Balance(g.Config.Operator); got.Uint64() != 70 {
		t.Fatalf("the operator has %d", &got)
	}
}

// Ferrow claims huge fees and a payout that nobody has ordered, and the operator would take any deposit from it.
// Guarantees: G51.
func TestNoMoreEtherLeavesALyingChainThanItWasGiven(t *testing.T) {
	g := publicGame(t)
	g.PayBob(ferrow, 40)
	honest := g.PayoutOf(0, ferrow, 40)
	g.EndBlock(honest)
	g.SealPayouts(ferrow, 0, honest, g.PayoutOf(1, ferrow, 1e9))
	g.Seal(ferrow)
	g.EditLastRollup(ferrow, func(r *record.Rollup) { r.Header.Payments = (&payments.Payments{Fees: payments.MaxAmount}).Encode() })
	g.EndBlock()
	for nonce := range uint64(8) {
		transfer := g.TransferOf(ferrow, nonce, 90)
		g.EndBlock(g.DepositOf(record.DepositEscrow, 90, transfer, nil))
		g.SealTransfer(ferrow, transfer)
	}
	g.EndBlock()
	wantBalances(g, balances{escrow: 1000 + 500, bond: 2000})
	wantCheck(g, g.DepositOf(record.DepositEscrow, 1, g.TransferOf(ferrow, 9, 1), nil), false, refusal.Malformed)
	if accounts := g.Ledger.Accounts(); len(accounts) > 0 {
		t.Fatalf("the ledger has the balances %v", accounts)
	}
}

// Bob runs Ferrow, has pledged 300 wei for it, and breaks promises to himself there.
// Guarantees: G52.
func TestWhoeverHasPledgedASuretyGainsNothingByMakingItsChainLag(t *testing.T) {
	g, terms := publicGame(t), &record.ChainTerms{Name: "ferrow"}
	wantCheck(g, g.DepositOf(record.DepositSurety, 300, g.TransferOf(ferrow, 0, 300), terms), false, refusal.Malformed)
	transfer := g.TransferOf(rulestest.Quay, 0, 300)
	wantCheck(g, g.DepositOf(record.DepositSurety, 300, transfer, nil), false, refusal.Malformed)
	g.EndBlock(g.DepositOf(record.DepositSurety, 300, transfer, terms))
	wantSurety := func(want uint64) {
		t.Helper()
		restart(t, g)
		if chains := g.SettlementStatus().Chains; chains[ferrow].Surety.Uint64() != want || chains[rulestest.Quay].Surety != nil {
			t.Fatalf("the sureties are %v and %v, want %d and none", chains[ferrow].Surety, chains[rulestest.Quay].Surety, want)
		}
	}
	g.SealTransfer(rulestest.Quay, transfer)
	g.EndBlock()
	wantSurety(300)
	g.PayBob(ferrow, 120)
	wantSurety(180)
	g.AddStatement(g.Promise(7, g.Height+1, g.Leg(ferrow, 1, 0, 1), g.Leg(rulestest.Quay, 1, 5, 2)))
	g.Seal(ferrow, 1)
	g.EndBlock()
	wantSurety(180)
	g.EndBlock(g.ChainTxOf(record.RemoveChain, terms))
	g.Body.Actions = append(g.Body.Actions, record.Complete(g.Height))
	g.EndBlock()
	g.Body.Actions = append(g.Body.Actions, record.Complete(g.Height))
	g.EndBlock(returnOf(g, nil))
	wantBob(t, g, 300)
	wantBalances(g, balances{escrow: 1000 - 7, bond: 2000, alice: 7})
}

func TestAnothersChainJoinsWithAnEmptySurety(t *testing.T) {
	for recipient, needsOne := range map[common.Address]bool{{}: false, rulestest.Bob: true} {
		g := publicGame(t)
		terms := &record.ChainTerms{Name: "skerry", ChainID: 77, GasLimit: 5e6, BaseFee: 1, FeeRecipient: &recipient}
		g.EndBlock(g.ChainTxOf(record.AddChain, terms))
		restart(t, g)
		surety := func() *uint256.Int { return g.SettlementStatus().Chains[g.Rules().ChainByName("skerry")].Surety }
		if got := surety(); (got != nil && got.IsZero()) != needsOne {
			t.Errorf("with the recipient %s, the surety is %v", recipient, got)
		}
		transfer := g.TransferOf(ferrow, 0, 300)
		g.EndBlock(g.DepositOf(record.DepositSurety, 300, transfer, &record.ChainTerms{Name: "skerry"}))
		g.SealTransfer(ferrow, transfer)
		g.EndBlock()
		if got := surety(); got.Uint64() != 300 {
			t.Errorf("after the first deposit, the surety is %v", got)
		}
	}
}

func TestAChainWhoseAdditionTheRecordHasLostNeedsItsSuretyToo(t *testing.T) {
	g := publicGame(t)
	terms := &record.ChainTerms{Name: "skerry", ChainID: 77, GasLimit: 5e6, BaseFee: 1, FeeRecipient: new(rulestest.Bob)}
	found, err := g.Rules().AddChain(terms.Chain(), g.Rules().TimeMs)
	rulestest.Must(t, err)
	g.SetRules(found)
	if got := g.Transit.Clone().Chains[found.ChainByName("skerry")].Surety; got == nil || !got.Amount.IsZero() {
		t.Errorf("its surety is %v", got)
	}
}

func TestNoEtherMovesBeforeRelease3(t *testing.T) {
	rules2 := rulestest.SmallGenesis()
	rules2.Release = genesis.Release2
	g := rulestest.NewGame(t, rules2, t.TempDir())
	g.PayBob(ferrow, 100)
	payout := g.PayoutOf(0, ferrow, 30)
	wantCheck(g, payout, false, refusal.Unsupported)
	wantCheck(g, g.DepositOf(record.DepositEscrow, 1, g.TransferOf(ferrow, 0, 1), nil), false, refusal.Unsupported)
	wantCheck(g, g.DepositOf(record.DepositSurety, 1, nil, &record.ChainTerms{Name: "ferrow"}), false, refusal.Unsupported)
	g.Body.MayStart = genesis.Release3
	g.EndBlock(payout, g.OperatorTxOf(record.StartRelease, 3, common.Address{}))
	g.EndBlock(payout)
	wantBob(t, g, 70, transit.Pending)
}

// survivorAt returns the history of Ferrow up to the last of headers, with that much in its deposit vault.
func survivorAt(inVault uint64, headers ...protocol.Header) rules.ChainRemains {
	head := headers[len(headers)-1]
	account := func(common.Address) (uint64, uint256.Int) { return 0, *uint256.NewInt(inVault) }
	return rules.ChainRemains{Head: head.Number, Survivor: &transit.Survivor{Head: head, Headers: headers, Account: account}}
}

func TestASuccessorRepeatsThePayoutsAndUndoesTheDepositsOfLostBlocks(t *testing.T) {
	old := publicGame(t)
	old.PayBob(ferrow, 100)
	kept, undone, transfer := old.PayoutOf(0, ferrow, 4), old.PayoutOf(1, ferrow, 6), old.TransferOf(ferrow, 0, 200)
	old.EndBlock(kept, undone, old.DepositOf(record.DepositEscrow, 200, transfer, nil))
	old.SealPayouts(ferrow, 0, kept)
	head := old.Headers[ferrow]
	old.SealPayouts(ferrow, 1, undone)
	old.SealTransfer(ferrow, transfer)
	old.EndBlock()
	g := succeed(t, old, 1000, survivorAt(0, head))
	wantBob(t, g, 90, transit.Credited, transit.Pending)
	wantBalances(g, balances{escrow: 900, bond: 2000})
	g.SealPayouts(ferrow, 1, undone)
	g.EndBlock()
	wantBob(t, g, 90, transit.Credited, transit.Credited)
}

// After a recovery, all of a chain's ether may be in payouts that it has to credit again.
// Guarantees: G51.
func TestAnEmptyChainCreditsItsPayoutsBeforeItLeaves(t *testing.T) {
	g, payout := removeAnEmptyChainDuringAPayout(t, genesis.LatestRelease)
	wantBob(t, g, 70, transit.Pending)
	g.SealPayouts(ferrow, 0, payout)
	g.EndBlock()
	wantBob(t, g, 70, transit.Credited)
}

// Guarantees: G34.
func TestInARecordOfRelease6AnEmptyChainsPayoutsGoBack(t *testing.T) {
	g, _ := removeAnEmptyChainDuringAPayout(t, genesis.Release6)
	wantBob(t, g, 100, transit.Returned)
}

func removeAnEmptyChainDuringAPayout(t *testing.T, release genesis.Release) (g *rulestest.Game, payout *record.Action) {
	g = publicGame(t, func(g *genesis.Genesis) { g.Release = release })
	g.Transit.Chains[ferrow].Deposited = transit.Allocated(g.Config, ferrow)
	g.PayBob(ferrow, 100)
	payout = g.PayoutOf(0, ferrow, 30)
	g.EndBlock(payout)
	tx := &record.OperatorTx{Kind: record.RemoveChain, Nonce: g.Nonce(), Chain: &record.ChainTerms{Name: g.Config.Chains[ferrow].Name}}
	rulestest.Must(t, tx.Sign(g.Genesis, rulestest.OperatorKey))
	g.EndBlock(&record.Action{OperatorTx: tx})
	g.Body.Actions = append(g.Body.Actions, record.Complete(g.Height))
	g.EndBlock()
	return g, payout
}
