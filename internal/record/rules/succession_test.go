package rules_test

import (
	"maps"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
)

// Bob deposits 100 wei to the bond, and 300 to Quay's surety.
//
// Guarantees: G51.
func TestASuccessorKeepsEachDepositForItsPurpose(t *testing.T) {
	for name, c := range map[string]struct{ isAnnounced, isFinal, isOnChain, hasBlocks bool }{
		"only the chain has them":     {false, false, true, true},
		"they were not final yet":     {true, false, true, true},
		"their blocks are pruned":     {true, true, true, false},
		"both have them":              {true, true, true, true},
		"their transfers were undone": {true, true, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			old := publicGame(t)
			history := survivorAt(0, old.Headers[ferrow])
			deposit := func(kind record.OperatorTxKind, nonce, amount uint64, terms *record.ChainTerms) {
				raw := old.TransferOf(ferrow, nonce, amount)
				action := old.DepositOf(kind, amount, raw, terms)
				if c.isAnnounced {
					old.EndBlock(action)
				}
				if c.isFinal {
					old.SealTransfer(ferrow, raw)
					old.EndBlock()
				}
				if s := history.Survivor; c.hasBlocks {
					d := transit.Deposit{TxHash: crypto.Keccak256Hash(raw), From: rulestest.Bob, Nonce: nonce, Amount: action.OperatorTx.Amount}
					s.Transfers = append(s.Transfers, transit.Transfer{Deposit: d, Purpose: action.OperatorTx.Purpose()})
				}
			}
			deposit(record.DepositBond, 0, 100, nil)
			deposit(record.DepositSurety, 1, 300, &record.ChainTerms{Name: old.Config.Chains[rulestest.Quay].Name})
			var bond, surety uint64
			if c.isOnChain {
				bond, surety, history.Survivor.Proven = 100, 300, old.Headers[ferrow].Number
				history.Survivor.Account = func(common.Address) (uint64, uint256.Int) { return 2, *uint256.NewInt(400) }
			}
			g := succeed(t, old, 0, history)
			wantBalances(g, balances{escrow: 1000, bond: 2000 + bond})
			if got := g.SettlementStatus().Chains[rulestest.Quay].Surety; (got != nil) != c.isOnChain || (got != nil && got.Uint64() != surety) {
				t.Errorf("the surety is %v, want %d", got, surety)
			}
		})
	}
}

// backTo gives a game the record that ended with a checkpoint, and the cashbook of all its pages.
func backTo(g *rulestest.Game, checkpoint []byte) {
	state, err := rules.Restore(g.Config, checkpoint)
	must(g.T, err)
	_, err = state.AdoptCashbook(g.Pages)
	must(g.T, err)
	g.State = state
}

// Guarantees: G50.
func TestASuccessorRepeatsMoreUndonePayoutsThanAnAccountKeeps(t *testing.T) {
	for _, release := range []genesis.Release{genesis.Release5, genesis.Release6} {
		old := publicGame(t, func(g *genesis.Genesis) { g.Release = release })
		old.PayBob(ferrow, 100)
		history := survivorAt(0, old.Headers[ferrow])
		for nonce := range uint64(20) {
			payout := old.PayoutOf(nonce, ferrow, 2)
			payout.Tag = 1 + nonce
			old.EndBlock(payout)
			old.SealPayouts(ferrow, nonce, payout)
		}
		old.EndBlock()
		g := succeed(t, old, 0, history)
		restart(t, g)
		if c := g.Transit.Chains[ferrow]; new(c.InFlight()).Uint64() != 40 || !c.PaidIn.IsZero() {
			t.Errorf("%d wei are pending, and %d paid", new(c.InFlight()), &c.PaidIn)
		}
		first := g.PayoutOf(0, ferrow, 2)
		first.Tag = 1
		wantCheck(g, first, true, nil)
		first.Tag = 2
		wantCheck(g, first, false, refusal.AlreadyKnown)
	}
}

// Ferrow has a surety. Lost blocks have paid Bob for one promise, and he has paid that out. Another promise has broken unseen.
//
// Guarantees: G50.
func TestAPenaltyThatLostBlocksHavePaidIsPaidOnceAndTakesNoOther(t *testing.T) {
	old := publicGame(t, func(g *genesis.Genesis) { g.Chains[ferrow].FeeRecipient = rulestest.Bob })
	old.EndBlock()
	backup, paid := old.Checkpoint(), old.PayBob(rulestest.Quay, 100)
	unpaid, payout := old.Promise(30, 9, old.Leg(rulestest.Quay, 1, 0, 1)), old.PayoutOf(0, ferrow, 100)
	unpaid.Beneficiary = rulestest.Bob
	old.EndBlock(payout)
	old.SealPayouts(ferrow, 0, payout)
	backTo(old, backup)
	g := succeed(t, old, 1000, survivorAt(0, old.Headers[ferrow]))
	if supply := g.Transit.Supply(g.Rules(), ferrow); supply.Uint64() != 500+100 {
		t.Errorf("%d wei can leave the chain", &supply)
	}
	g.EndBlock(old.ClaimOf(paid), old.ClaimOf(unpaid))
	g.PayBob(rulestest.Quay, 5)
	g.WantVerdict(paid, 2, 1)
	wantBob(t, g, 30+5, transit.Credited)
	wantBalances(g, balances{escrow: 1000 - 135, bond: 2000})
}

func TestAPayoutThatNoCashbookHasCanBeRepeated(t *testing.T) {
	old := publicGame(t)
	old.PayBob(ferrow, 100)
	backup, kept := old.Checkpoint(), old.PayoutOf(0, rulestest.Quay, 20)
	old.EndBlock(kept, old.PayoutOf(1, ferrow, 30))
	pages := len(old.Pages)
	old.EndBlock(old.PayoutOf(2, ferrow, 5))
	old.Pages = old.Pages[:pages]
	backTo(old, backup)
	g := succeed(t, old, 0, survivorAt(0, old.Headers[ferrow]))
	g.EndBlock(g.PayoutOf(0, rulestest.Quay, 20), g.PayoutOf(2, ferrow, 5))
	wantBob(t, g, 45, transit.Pending, transit.Pending, transit.Pending)
}

func TestARemovalCountsInASuccessorWhollyOrNotAtAll(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		old := publicGame(t)
		backup, history := old.Checkpoint(), survivorAt(0, old.Headers[ferrow])
		old.Body.Actions = append(old.Body.Actions, record.Complete(1))
		old.EndBlock(old.ChainTxOf(record.RemoveChain, &record.ChainTerms{Name: "ferrow"}))
		old.EndBlock(returnOf(old, evm.Credits{}.Append(rulestest.Bob, uint256.NewInt(500))))
		var inLedger uint64
		if isCommitted {
			old.EndBlock(returnOf(old, nil))
			history.Survivor, inLedger = nil, 500
		}
		backTo(old, backup)
		g := succeed(t, old, 0, history)
		wantBob(t, g, inLedger)
		due, _ := g.Transit.Chains[ferrow].Exit.Due(maps.All(map[common.Address]uint256.Int{rulestest.Bob: {500}}))
		if left := g.Transit.Unreturned(g.Rules(), ferrow); left.Uint64() != 500-inLedger || (len(due) == 0) != isCommitted {
			t.Errorf("the chain has %d wei, and %d balances are due", &left, len(due))
		}
	}
}

// Bob's deposit to the escrow is undone, but a penalty has taken it already, with all other collateral.
func TestTheOperatorOwesASpentDepositThatIsUndone(t *testing.T) {
	old := publicGame(t)
	history, transfer := survivorAt(0, old.Headers[ferrow]), old.TransferOf(ferrow, 0, 400)
	old.EndBlock(old.DepositOf(record.DepositEscrow, 400, transfer, nil))
	old.SealTransfer(ferrow, transfer)
	old.AddStatement(old.Promise(3300, 1, old.Leg(rulestest.Quay, 1, 0, 1)))
	old.EndBlock()
	g := succeed(t, old, 0, history)
	wantBalances(g, balances{alice: 3300, debt: 300})
	g.SealTransfer(ferrow, transfer)
	g.EndBlock()
	if repaid := g.Ledger.Balance(payments.DepositVault); repaid.Uint64() != 300 || g.Ledger.Escrow.Uint64() != 100 {
		t.Errorf("once the deposit has landed again, %d wei are repaid, and the escrow is %d", &repaid, &g.Ledger.Escrow)
	}
}

func TestEtherInAVaultFromNoKnownDepositCanBeRefunded(t *testing.T) {
	old := publicGame(t)
	history := survivorAt(70, old.Headers[ferrow])
	history.Survivor.Transfers = []transit.Transfer{{Deposit: transit.Deposit{From: rulestest.Bob, Amount: uint256.Int{50}}}}
	g := succeed(t, old, 0, history)
	wantBob(t, g, 50)
	if stray := g.Transit.Refundable(g.Rules(), ferrow); stray.Uint64() != 20 || g.Ledger.Escrow.Uint64() != 1000 {
		t.Errorf("%d wei can be refunded, and the escrow is %d", &stray, &g.Ledger.Escrow)
	}
}

// The surviving chain has used the deposit's nonce for another transaction, in a block that never became final.
func TestADepositThatAnotherTransactionHasReplacedIsTakenBackFromItsPurpose(t *testing.T) {
	old := publicGame(t)
	history, transfer := survivorAt(0, old.Headers[ferrow]), old.TransferOf(ferrow, 0, 400)
	history.Survivor.Account = func(common.Address) (uint64, uint256.Int) { return 1, uint256.Int{} }
	old.EndBlock(old.DepositOf(record.DepositSurety, 400, transfer, &record.ChainTerms{Name: old.Config.Chains[rulestest.Quay].Name}))
	old.SealTransfer(ferrow, transfer)
	old.EndBlock()
	g := succeed(t, old, 0, history)
	wantBalances(g, balances{escrow: 1000, bond: 2000})
	if surety := g.Transit.Chains[rulestest.Quay].Surety; surety != nil || len(g.Transit.Chains[ferrow].Awaited) > 0 {
		t.Errorf("the surety is %+v, or the deposit is awaited", surety)
	}
}

// Quay's first surety deposit is undone. If its fees are the operator's, it needs none.
func TestAnUndoneFirstSuretyLeavesItsChainAsItWas(t *testing.T) {
	for recipient, needsOne := range map[common.Address]bool{{}: false, rulestest.Alice: true} {
		old := publicGame(t, func(g *genesis.Genesis) { g.Chains[rulestest.Quay].FeeRecipient = recipient })
		history, transfer := survivorAt(0, old.Headers[ferrow]), old.TransferOf(ferrow, 0, 400)
		old.EndBlock(old.DepositOf(record.DepositSurety, 400, transfer, &record.ChainTerms{Name: old.Config.Chains[rulestest.Quay].Name}))
		old.SealTransfer(ferrow, transfer)
		old.EndBlock()
		remains, isTold := old.Remains(0, history), false
		remains.NoteEther = func(chain int, o transit.Outcome) error {
			isTold = isTold || (chain == rulestest.Quay && o.LacksSurety)
			return nil
		}
		in, err := old.Bequeath(remains)
		must(t, err)
		if surety := in.Transit.Chains[rulestest.Quay].Surety; surety.IsPledged() || (surety != nil) != needsOne || isTold != needsOne {
			t.Errorf("with the recipient %s, the surety is %+v, and the operator is told: %t", recipient, surety, isTold)
		}
	}
}

// Guarantees: G51.
func TestAChainWhoseOnlySuretyIsUndoneKeepsItsCap(t *testing.T) {
	old := publicGame(t)
	ofQuay := &record.ChainTerms{Name: old.Config.Chains[rulestest.Quay].Name}
	history, transfer := survivorAt(0, old.Headers[ferrow]), old.TransferOf(ferrow, 0, 400)
	old.EndBlock(old.DepositOf(record.DepositSurety, 400, transfer, ofQuay))
	old.SealTransfer(ferrow, transfer)
	old.EndBlock()
	g := succeed(t, old, 0, history)
	wantAllowance := func(want uint64) {
		t.Helper()
		restart(t, g)
		if got := g.Transit.Chains[rulestest.Quay].Allowance(); got.CmpUint64(want) != 0 {
			t.Errorf("the chain may give up %s wei, want %d", &got, want)
		}
	}
	wantAllowance(0)
	g.EndBlock(g.DepositOf(record.AllowWithdrawals, 30, nil, ofQuay))
	wantAllowance(30)
}

// A successor has judged what it inherited, and has outlived its window for old receipts. Then only its pages are left.
func TestInheritedPromisesAreNotPaidAgainWhenOnlyALateCashbookSurvives(t *testing.T) {
	old := publicGame(t)
	kept := old.AddStatement(old.Promise(7, 9, old.Leg(ferrow, 1, 0, 1)))
	broken := old.AddStatement(old.Promise(30, 9, old.Leg(ferrow, 1, 1, 2)))
	old.EndBlock()
	history := rules.ChainRemains{Head: 1, Later: []record.HashRun{blockOf(1, 1)}}
	first := succeed(t, old, 0, history)
	start := first.Checkpoint()
	first.EndBlocksUntil(claimsUntil + 1)
	remains := first.Remains(0, rules.ChainRemains{Shared: 1, Head: 1})
	remains.Height = first.Height
	backTo(first, start)
	second := first.SuccessorFrom(t, *first.Config, remains, first.Config.Succession.Heads)
	second.EndBlock(old.ClaimOf(kept), old.ClaimOf(broken))
	wantBalances(second, balances{escrow: 1000 - 30, bond: 2000, alice: 30})
}
