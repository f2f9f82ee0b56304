package rules_test

import (
	"crypto/ecdsa"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/promise"
)

func signOrder(g *rulestest.Game, order *promise.OperatorOrder, key *ecdsa.PrivateKey) []byte {
	signature := rulestest.SignOrder(g.Config.Domain(), order, key)
	return signature[:]
}

// ordered gives a transaction the next nonce, and signs it as typed data. accepting is nil, or the key that accepts the role.
func ordered(g *rulestest.Game, tx record.OperatorTx, operator, accepting *ecdsa.PrivateKey) *record.Action {
	if tx.Nonce = g.Nonce(); tx.Kind.ChangesKeys() && tx.KeyChange == 0 {
		tx.KeyChange = uint64(len(g.KeyChanges())) + 1
	}
	if accepting != nil {
		tx.Accepted = signOrder(g, tx.Acceptance(g.Config.Domain()), accepting)
	}
	tx.Signature = [65]byte(signOrder(g, tx.Order(g.Config.Domain()), operator))
	return &record.Action{OperatorTx: &tx}
}

// Guarantees: G39.
func TestOnlyThePresentOperatorOrdersAnything(t *testing.T) {
	g, old, next := rulestest.SmallGame(t), rulestest.OperatorKey, rulestest.BobKey
	change := record.OperatorTx{Kind: record.SetOperator, Signer: rulestest.Bob}
	wantCheck(g, ordered(g, change, next, next), false, refusal.BadSignature)
	wantCheck(g, ordered(g, change, old, nil), false, refusal.Malformed)
	wantCheck(g, ordered(g, change, old, old), false, refusal.Malformed)
	wantCheck(g, ordered(g, record.OperatorTx{Kind: record.SetOperator, Signer: rulestest.Bob, KeyChange: 2}, old, next), false, refusal.Malformed)
	toSigner := record.OperatorTx{Kind: record.SetOperator, Signer: rulestest.AddressOf(rulestest.SignerKey)}
	wantCheck(g, ordered(g, toSigner, old, rulestest.SignerKey), false, refusal.Malformed)

	g.EndBlock(g.OperatorTxOf(record.Withdraw, 70, common.Address{})) // A thief may have announced this.
	changed := ordered(g, change, old, next)
	g.EndBlock(changed)
	restored, err := rules.Restore(g.Config, g.Checkpoint())
	rulestest.Must(t, err)
	g.State = restored
	wantCheck(g, changed, true, nil)
	wantCheck(g, g.OperatorTxOf(record.Withdraw, 1, common.Address{}), false, refusal.BadSignature)
	wantCheck(g, ordered(g, record.OperatorTx{Kind: record.AddSigner, Signer: rulestest.Alice}, old, nil), false, refusal.BadSignature)
	wantCheck(g, ordered(g, record.OperatorTx{Kind: record.AddSigner, Signer: rulestest.Alice}, next, nil), false, nil)
	wantCheck(g, ordered(g, record.OperatorTx{Kind: record.AddSigner, Signer: rulestest.Bob}, next, nil), false, refusal.Malformed)
	wantCheck(g, ordered(g, record.OperatorTx{Kind: record.SetOperator, Signer: g.Config.Operator}, next, old), false, refusal.Malformed)
	g.EndBlocksUntil(20)
	if got, thiefs := g.Ledger.Balance(rulestest.Bob), g.Ledger.Balance(g.Config.Operator); got.Uint64() != 70 || !thiefs.IsZero() {
		t.Errorf("the withdrawal has brought the new operator %v, and the old one %v", got, thiefs)
	}
	adopter := rules.NewState(g.Config)
	if _, err := adopter.AdoptCashbook(g.Pages); err != nil || adopter.Rules().CurrentOperator() != rulestest.Bob {
		t.Errorf("the cashbook has the operator %s: %v", adopter.Rules().CurrentOperator(), err)
	}
}

func TestTheKeysFollowTheOldRulesBeforeRelease6(t *testing.T) {
	config := rulestest.SmallGenesis()
	config.Release = genesis.Release5
	g, signer := rulestest.NewGame(t, config, t.TempDir()), rulestest.AddressOf(rulestest.SignerKey)
	g.EndBlock(
		ordered(g, record.OperatorTx{Kind: record.SetOperator, Signer: rulestest.Bob}, rulestest.OperatorKey, rulestest.BobKey),
		ordered(g, record.OperatorTx{Kind: record.Withdraw, Amount: uint256.Int{1}}, rulestest.OperatorKey, nil),
	)
	if g.Nonce() != 0 {
		t.Fatal("typed data has taken effect")
	}
	if g.EndBlock(g.OperatorTxOf(record.RetireSigner, record.StolenSigner, signer)); !slices.Contains(g.SignerAddresses(), signer) {
		t.Error("the key has left the list at once")
	}
}

// Guarantees: G39.
func TestAStolenKeyBindsOnlyForWhatClientsCanHaveAccepted(t *testing.T) {
	for _, wasRetired := range []bool{false, true} {
		g, signer := rulestest.SmallGame(t), rulestest.AddressOf(rulestest.SignerKey)
		if wasRetired {
			g.EndBlock(g.OperatorTxOf(record.RetireSigner, 0, signer))
		}
		g.EndBlocksUntil(1)
		g.EndBlock(g.OperatorTxOf(record.RetireSigner, record.StolenSigner, signer))
		if slices.Contains(g.SignerAddresses(), signer) {
			t.Error("a stolen key is still listed")
		}
		g.EndBlock(g.OperatorTxOf(record.RetireSigner, record.StolenSigner, signer)) // A repeat moves nothing.
		leg := g.Leg(rulestest.Ferrow, 1, 0, 1)
		wantCheck(g, g.ClaimOf(g.Promise(10, 1, leg)), false, nil)
		wantCheck(g, g.ClaimOf(g.Promise(10, 132, leg)), false, nil) // That is the block of the retirement, 2, plus retiredKeyLead.
		wantCheck(g, g.ClaimOf(g.Promise(10, 133, leg)), false, refusal.InvalidReceipt)
		g.EndBlocksUntil(132 + g.Config.ClaimWindow)
		wantCheck(g, g.ClaimOf(g.Promise(10, 132, leg)), false, refusal.ClaimExpired)
	}
}

// Guarantees: G51.
func TestTheSuretyOfAReplacedOperatorGoesToTheNewOne(t *testing.T) {
	g, ofFerrow := rulestest.SmallGame(t), &record.ChainTerms{Name: "ferrow"}
	g.EndBlock(g.DepositOf(record.DepositSurety, 300, nil, ofFerrow))
	g.EndBlock(ordered(g, record.OperatorTx{Kind: record.SetOperator, Signer: rulestest.Bob}, rulestest.OperatorKey, rulestest.BobKey))
	g.EndBlock(ordered(g, record.OperatorTx{Kind: record.RemoveChain, Chain: ofFerrow}, rulestest.BobKey, nil))
	g.Body.Actions = append(g.Body.Actions, record.Complete(g.Height))
	g.EndBlock()
	if old, next := g.Ledger.Balance(g.Config.Operator), g.Ledger.Balance(rulestest.Bob); !old.IsZero() || next.Uint64() != 300 {
		t.Errorf("the old key has got %s wei, and the new one %s", &old, &next)
	}
}

// Guarantees: G51.
func TestASuretyThatAFormerOperatorPaysStaysItsOwn(t *testing.T) {
	g, ofFerrow := rulestest.SmallGame(t), &record.ChainTerms{Name: "ferrow"}
	g.EndBlock(ordered(g, record.OperatorTx{Kind: record.SetOperator, Signer: rulestest.Bob}, rulestest.OperatorKey, rulestest.BobKey))
	next, transfer := rulestest.UnlistedKey, g.TransferOf(rulestest.Quay, 0, 300)
	g.EndBlock(ordered(g, record.OperatorTx{Kind: record.SetOperator, Signer: rulestest.AddressOf(next)}, rulestest.BobKey, next))
	pledge := record.OperatorTx{Kind: record.DepositSurety, Chain: ofFerrow, Funding: transfer}
	pledge.Amount.SetUint64(300)
	g.EndBlock(ordered(g, pledge, next, nil))
	g.SealTransfer(rulestest.Quay, transfer)
	g.EndBlock()
	g.EndBlock(ordered(g, record.OperatorTx{Kind: record.RemoveChain, Chain: ofFerrow}, next, nil))
	g.Body.Actions = append(g.Body.Actions, record.Complete(g.Height))
	if g.EndBlock(); new(g.Ledger.Balance(rulestest.Bob)).Uint64() != 300 {
		t.Error("the payer has not got its surety back")
	}
}

// Guarantees: G51.
func TestATopUpByAReplacedKeyDoesNotWinItTheOperatorsSurety(t *testing.T) {
	g, ofFerrow := rulestest.SmallGame(t), &record.ChainTerms{Name: "ferrow"}
	g.EndBlock(ordered(g, record.OperatorTx{Kind: record.SetOperator, Signer: rulestest.Bob}, rulestest.OperatorKey, rulestest.BobKey))
	pledgeFromBob := func(nonce, wei uint64, operator *ecdsa.PrivateKey) {
		transfer := g.TransferOf(rulestest.Quay, nonce, wei)
		pledge := record.OperatorTx{Kind: record.DepositSurety, Chain: ofFerrow, Funding: transfer}
		pledge.Amount.SetUint64(wei)
		g.EndBlock(ordered(g, pledge, operator, nil))
		g.SealTransfer(rulestest.Quay, transfer)
		g.EndBlock()
	}
	next := rulestest.UnlistedKey
	pledgeFromBob(0, 300, rulestest.BobKey)
	g.EndBlock(ordered(g, record.OperatorTx{Kind: record.SetOperator, Signer: rulestest.AddressOf(next)}, rulestest.BobKey, next))
	pledgeFromBob(1, 1, next)
	g.EndBlock(ordered(g, record.OperatorTx{Kind: record.RemoveChain, Chain: ofFerrow}, next, nil))
	g.Body.Actions = append(g.Body.Actions, record.Complete(g.Height))
	g.EndBlock()
	if old, present := g.Ledger.Balance(rulestest.Bob), g.Ledger.Balance(rulestest.AddressOf(next)); !old.IsZero() || present.Uint64() != 301 {
		t.Errorf("the old key has got %s wei, and the present one %s", &old, &present)
	}
}

// Guarantees: G51.
func TestTheSuretyOfAnOperatorThatARecoveryHasNamedGoesToTheNextOne(t *testing.T) {
	recovered := rulestest.SmallGenesis()
	recovered.Operators = []genesis.OperatorChange{{Address: rulestest.Bob}}
	g, ofFerrow := rulestest.NewGame(t, recovered, t.TempDir()), &record.ChainTerms{Name: "ferrow"}
	next, transfer := rulestest.UnlistedKey, g.TransferOf(rulestest.Quay, 0, 300)
	pledge := record.OperatorTx{Kind: record.DepositSurety, Chain: ofFerrow, Funding: transfer}
	pledge.Amount.SetUint64(300)
	g.EndBlock(ordered(g, pledge, rulestest.BobKey, nil))
	g.SealTransfer(rulestest.Quay, transfer)
	g.EndBlock()
	g.EndBlock(ordered(g, record.OperatorTx{Kind: record.SetOperator, Signer: rulestest.AddressOf(next)}, rulestest.BobKey, next))
	g.EndBlock(ordered(g, record.OperatorTx{Kind: record.RemoveChain, Chain: ofFerrow}, next, nil))
	g.Body.Actions = append(g.Body.Actions, record.Complete(g.Height))
	g.EndBlock()
	if old, present := g.Ledger.Balance(rulestest.Bob), g.Ledger.Balance(rulestest.AddressOf(next)); !old.IsZero() || present.Uint64() != 300 {
		t.Errorf("the old key has got %s wei, and the present one %s", &old, &present)
	}
}

// Guarantees: G51.
func TestAnInheritedSuretyOfAnOperatorThatARecoveryHasNamedGoesToTheNextOne(t *testing.T) {
	for _, isAnnouncementLost := range []bool{false, true} {
		recovered := rulestest.SmallGenesis()
		recovered.Operators = []genesis.OperatorChange{{Address: rulestest.Bob}}
		old, ofQuay := rulestest.NewGame(t, recovered, t.TempDir()), &record.ChainTerms{Name: recovered.Chains[rulestest.Quay].Name}
		next, transfer := rulestest.UnlistedKey, old.TransferOf(ferrow, 0, 300)
		history := rules.ChainRemains{Shared: 1, Head: 1}
		if isAnnouncementLost {
			history = survivorAt(300, old.Headers[ferrow])
			deposit := transit.Deposit{From: rulestest.Bob, Amount: uint256.Int{300}}
			history.Survivor.Transfers = []transit.Transfer{{Deposit: deposit, Purpose: transit.ForSurety(ofQuay.Name)}}
		} else {
			old.EndBlock(ordered(old, record.OperatorTx{Kind: record.DepositSurety, Chain: ofQuay, Funding: transfer, Amount: uint256.Int{300}}, rulestest.BobKey, nil))
			old.SealTransfer(ferrow, transfer)
			old.EndBlock()
		}
		g := succeed(t, old, 0, history)
		g.EndBlock(ordered(g, record.OperatorTx{Kind: record.SetOperator, Signer: rulestest.AddressOf(next)}, rulestest.BobKey, next))
		g.EndBlock(ordered(g, record.OperatorTx{Kind: record.RemoveChain, Chain: ofQuay}, next, nil))
		g.Body.Actions = append(g.Body.Actions, record.Complete(g.Height))
		g.EndBlock()
		if old, present := g.Ledger.Balance(rulestest.Bob), g.Ledger.Balance(rulestest.AddressOf(next)); !old.IsZero() || present.Uint64() != 300 {
			t.Errorf("with the announcement lost: %t; the old key has got %s wei, and the present one %s", isAnnouncementLost, &old, &present)
		}
	}
}

// Guarantees: G52.
func TestTheOperatorSignsForTheSuretyOfOneNamedChain(t *testing.T) {
	chains := rulestest.SmallGenesis().Chains
	other, pledged := chains[0].Name, chains[1].Name
	for _, c := range []struct {
		release genesis.Release
		shown   string
		counts  bool
	}{
		{genesis.Release7, "deposit to the surety of " + pledged, true},
		{genesis.Release7, "deposit to the surety of " + other, false},
		{genesis.Release6, "deposit to the surety of " + pledged, false},
		{genesis.Release6, "deposit to a surety", true},
	} {
		config := rulestest.SmallGenesis()
		config.Release = c.release
		g := rulestest.NewGame(t, config, t.TempDir())
		tx := &record.OperatorTx{Kind: record.DepositSurety, Amount: *uint256.NewInt(5), Chain: &record.ChainTerms{Name: pledged}}
		order := tx.Order(config.Domain())
		order.Action = c.shown
		tx.Signature = [65]byte(signOrder(g, order, rulestest.OperatorKey))
		g.EndBlock(&record.Action{OperatorTx: tx})
		if isPledged := g.Transit.Chains[1].Surety != nil; isPledged != c.counts {
			t.Errorf("under release %d, a signature of %q pledges the surety: %t", c.release, c.shown, isPledged)
		}
	}
}
