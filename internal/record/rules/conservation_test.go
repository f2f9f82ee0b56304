package rules_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAnAddedChainMakesNoEtherFromRelease4On(t *testing.T) {
	for release, want := range map[genesis.Release]uint64{genesis.Release3: 500, genesis.Release4: 0} {
		g := publicGame(t, func(g *genesis.Genesis) { g.Release = release })
		g.EndBlock(g.ChainTxOf(record.AddChain, &record.ChainTerms{Name: "skerry", ChainID: 77, GasLimit: 5e6, BaseFee: 1}))
		restart(t, g)
		if supply := g.Transit.Supply(g.Rules(), g.Rules().ChainByName("skerry")); supply.Uint64() != want {
			t.Errorf("under release %d, the chain starts with %d wei", release, &supply)
		}
	}
}

// Guarantees: G52.
func TestNoChainHasAnothersFeeRecipientWithoutASurety(t *testing.T) {
	pledge := func(g *rulestest.Game) {
		transfer := g.TransferOf(rulestest.Quay, 0, 300)
		g.EndBlock(g.DepositOf(record.DepositSurety, 300, transfer, &record.ChainTerms{Name: "ferrow"}))
		g.SealTransfer(rulestest.Quay, transfer)
		g.EndBlock()
	}
	bobs := func(g *genesis.Genesis) { g.Chains[ferrow].FeeRecipient = rulestest.Bob }
	if surety := publicGame(t, bobs).SettlementStatus().Chains[ferrow].Surety; surety == nil || !surety.IsZero() {
		t.Errorf("a founding chain has the surety %v", surety)
	}
	changed, upgraded := publicGame(t), publicGame(t, bobs, func(g *genesis.Genesis) { g.Release = genesis.Release3 })
	for g, action := range map[*rulestest.Game]func() *record.Action{
		changed: func() *record.Action {
			return changed.ChainTxOf(record.SetChain, &record.ChainTerms{Name: "ferrow", FeeRecipient: new(rulestest.Bob)})
		},
		upgraded: func() *record.Action { return upgraded.OperatorTxOf(record.StartRelease, 4, common.Address{}) },
	} {
		wantCheck(g, action(), false, refusal.Malformed)
		pledge(g)
		wantCheck(g, action(), false, nil)
	}
}

// returnOf returns a signed transaction that moves some of Ferrow's balances to the ledger.
func returnOf(g *rulestest.Game, balances evm.Credits) *record.Action {
	tx := &record.OperatorTx{Kind: record.ReturnBalances, Nonce: g.Nonce(), Chain: &record.ChainTerms{Name: "ferrow"}, Balances: string(balances)}
	rulestest.Must(g.T, tx.Sign(g.Genesis, rulestest.OperatorKey))
	return &record.Action{OperatorTx: tx}
}

func TestAChainLeavesOnlyOnceItsBalancesAreInTheLedger(t *testing.T) {
	g := publicGame(t)
	endBlock := func(actions ...*record.Action) {
		g.Body.Actions = append(g.Body.Actions, record.Complete(g.Height+1))
		g.EndBlock(actions...)
	}
	of := func(a common.Address, amount uint64) evm.Credits {
		return evm.Credits{}.Append(a, uint256.NewInt(amount))
	}
	g.PayBob(ferrow, 40)
	payout := g.PayoutOf(0, ferrow, 40)
	wantCheck(g, returnOf(g, of(rulestest.Bob, 1)), false, refusal.Malformed)
	endBlock(payout, g.ChainTxOf(record.RemoveChain, &record.ChainTerms{Name: "ferrow"}))
	wantBob(t, g, 0, transit.Pending)
	wantCheck(g, returnOf(g, of(rulestest.Bob, 500)), false, refusal.Malformed)
	g.SealPayouts(ferrow, 0, payout)
	endBlock()

	for counted, want := range map[uint64]error{500: refusal.Malformed, 540: nil} {
		last := returnOf(g, nil)
		last.OperatorTx.Amount.SetUint64(counted)
		rulestest.Must(t, last.OperatorTx.Sign(g.Genesis, rulestest.OperatorKey))
		wantCheck(g, last, false, want)
	}
	forged := returnOf(g, of(rulestest.Bob, 1))
	forged.OperatorTx.Balances = string(of(rulestest.Bob, 2))
	wantCheck(g, forged, false, refusal.BadSignature)
	for _, wrong := range []evm.Credits{
		of(rulestest.Bob, 541), of(payments.DepositVault, 1), of(rulestest.Bob, 1)[:21], append(of(rulestest.Bob, 1), of(rulestest.Bob, 1)...),
	} {
		wantCheck(g, returnOf(g, wrong), false, refusal.Malformed)
	}
	first := returnOf(g, of(rulestest.Bob, 539))
	endBlock(first, first)
	wantBob(t, g, 0, transit.Credited)
	wantCheck(g, returnOf(g, of(rulestest.Bob, 1)), false, refusal.Malformed)
	if endBlock(); g.Rules().Chains[ferrow].HasLeft() {
		t.Fatal("the chain has left before the last of its balances")
	}
	restart(t, g)
	g.EndBlock(returnOf(g, nil))
	if wantBob(t, g, 539, transit.Credited); !g.Rules().Chains[ferrow].HasLeft() {
		t.Fatal("the emptied chain stays")
	}
}

func TestALongQueueTakesOnlyWholeBalances(t *testing.T) {
	g := publicGame(t, func(g *genesis.Genesis) { g.Release = genesis.Release4 })
	g.PayBob(ferrow, 100)
	for i := range 256 {
		g.Transit.PayOut(g.Ledger, ferrow, &promise.Payout{Account: common.Address{1, byte(i)}}, g.Height, 0)
	}
	wantCheck(g, g.PayoutOf(0, ferrow, 99), false, refusal.BlockFull)
	wantCheck(g, g.PayoutOf(0, ferrow, 100), false, nil)
	wantCheck(g, g.PayoutOf(0, rulestest.Quay, 99), false, nil)
}

func TestALongQueueTakesOnlyTheWholeBalanceOfAnAccountWithoutATurn(t *testing.T) {
	g := publicGame(t)
	g.PayBob(ferrow, 100)
	for i := range 256 {
		g.Transit.PayOut(g.Ledger, ferrow, &promise.Payout{Account: common.Address{1, byte(i)}}, g.Height, 0)
	}
	wantCheck(g, g.PayoutOf(0, ferrow, 1), false, nil)
	g.EndBlock(g.PayoutOf(0, ferrow, 1))
	wantCheck(g, g.PayoutOf(1, ferrow, 98), false, refusal.BlockFull)
	wantCheck(g, g.PayoutOf(1, ferrow, 99), false, nil)
	wantCheck(g, g.PayoutOf(1, rulestest.Quay, 98), false, nil)
}

func TestASuretyRepaysOnlyAPromiseThatTheSequencersHaveStated(t *testing.T) {
	for release, whileUnstated := range map[genesis.Release]uint64{genesis.Release4: 290, genesis.Release5: 300} {
		g := publicGame(t, func(g *genesis.Genesis) { g.Release = release })
		transfer := g.TransferOf(rulestest.Quay, 0, 300)
		g.EndBlock(g.DepositOf(record.DepositSurety, 300, transfer, &record.ChainTerms{Name: "ferrow"}))
		g.SealTransfer(rulestest.Quay, transfer)
		lost := g.Promise(10, 2, g.Leg(ferrow, 9, 0, 1))
		g.EndBlock(g.ClaimOf(lost))
		restart(t, g)
		before := g.Transit.Chains[ferrow].Surety.Amount
		g.AddStatement(lost)
		g.EndBlock()
		if after := g.Transit.Chains[ferrow].Surety.Amount; before.Uint64() != whileUnstated || after.Uint64() != 290 || g.Broken != 1 {
			t.Errorf("under release %d, the surety is %d, and %d after the statement", release, &before, &after)
		}
	}
}

func TestADeadDepositBlocksNoOther(t *testing.T) {
	for release, want := range map[genesis.Release]error{genesis.Release4: refusal.Malformed, genesis.Release5: nil} {
		g := publicGame(t, func(g *genesis.Genesis) { g.Release = release })
		g.EndBlock(g.DepositOf(record.DepositEscrow, 300, g.TransferOf(ferrow, 0, 300), nil))
		wantCheck(g, g.DepositOf(record.DepositEscrow, 300, g.TransferOf(ferrow, 1, 300), nil), false, want)
	}
}

func TestEtherThatAContractPaysToTheDepositVaultCanBeRefunded(t *testing.T) {
	g := publicGame(t, func(g *genesis.Genesis) { g.Chains[ferrow].UseEVM() })
	refundOf := func(amount uint64) *record.Action {
		tx := &record.OperatorTx{
			Kind: record.Refund, Nonce: g.Nonce(), Amount: uint256.Int{amount}, Signer: rulestest.Bob, Chain: &record.ChainTerms{Name: "ferrow"},
		}
		rulestest.Must(t, tx.Sign(g.Genesis, rulestest.OperatorKey))
		return &record.Action{OperatorTx: tx}
	}
	sealCredit(g, payments.DepositVault, 40)
	restart(t, g)
	g.EndBlock(refundOf(30))
	wantBob(t, g, 30)
	wantCheck(g, refundOf(11), false, refusal.Malformed)
	wantCheck(g, refundOf(10), false, nil)
}

func TestANodeNoticesEtherThatComesFromNowhere(t *testing.T) {
	g := publicGame(t)
	g.EndBlock()
	g.Ledger.Return(rulestest.Bob, uint256.Int{3})
	b, err := record.BuildBlock(2, 2000, g.Hash, &g.Body)
	rulestest.Must(t, err)
	if _, err := g.ApplyBlock(b, g.Store); err != nil || g.UnaccountedWei().Int64() != 3 {
		t.Errorf("got %s wei, %v", g.UnaccountedWei(), err)
	}
}

// sealCredit makes Ferrow's first block final, as an EVM's that has no transaction and one credit.
func sealCredit(g *rulestest.Game, to common.Address, amount uint64) {
	g.Seal(ferrow)
	g.EditLastRollup(ferrow, func(r *record.Rollup) {
		r.Header.Executed = genesis.EncodedHeader(record.Encode(&types.Header{
			Number: common.Big1, ParentHash: r.Header.ParentHash, Extra: r.Header.TxRoot[:], TxHash: types.EmptyTxsHash,
		}))
		r.Body = record.Encode(&evm.Body{Credits: evm.Credits{}.Append(to, uint256.NewInt(amount))})
	})
	g.EndBlock()
}
