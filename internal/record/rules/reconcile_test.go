package rules_test

import (
	"fmt"
	"maps"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/transit"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// mismatchOf returns what a successor could not put right of Ferrow's history.
func mismatchOf(g *rulestest.Game, history rules.ChainRemains) transit.Mismatch {
	var all [2]transit.Mismatch
	remains := remainsOf(g, 0, history)
	remains.NoteMismatch = func(chain int, m transit.Mismatch) { all[chain] = m }
	_, err := g.Bequeath(remains)
	rulestest.Must(g.T, err)
	return all[ferrow]
}

func wantMismatch(t *testing.T, g *rulestest.Game, history rules.ChainRemains, want transit.Mismatch) {
	t.Helper()
	if got := mismatchOf(g, history); !reflect.DeepEqual(got, want) {
		t.Errorf("the mismatch is %+v, want %+v", got, want)
	}
}

func TestASuccessorRepeatsMoreUndonePayoutsThanAnAccountKeeps(t *testing.T) {
	old := publicGame(t)
	old.PayBob(ferrow, 100)
	history := survivorAt(0, old.Headers[ferrow])
	var undone []protocol.Header
	for nonce := range uint64(20) {
		payout := old.PayoutOf(nonce, ferrow, 2)
		old.EndBlock(payout)
		old.SealPayouts(ferrow, nonce, payout)
		undone = append(undone, old.Headers[ferrow])
	}
	old.EndBlock()
	wantMismatch(t, old, history, transit.Mismatch{Lost: 4})
	history.Survivor.Headers = undone
	wantMismatch(t, old, history, transit.Mismatch{})
	g := succeed(t, old, 0, history)
	restart(t, g)
	if c := g.Transit.Chains[ferrow]; new(c.InFlight()).Uint64() != 40 || !c.PaidIn.IsZero() {
		t.Errorf("%d wei are pending, and %d paid", new(c.InFlight()), &c.PaidIn)
	}
}

// Bob deposits 100 wei to the bond, and 300 to Quay's surety.
// Guarantees: G51.
func TestASuccessorKeepsEachDepositForItsPurpose(t *testing.T) {
	for name, c := range map[string]struct{ isAnnounced, isFinal, isOnChain, hasBlocks bool }{
		"only the chain has them":     {false, false, true, true},
		"they were not final yet":     {true, false, true, true},
		"only the nonces show them":   {true, false, true, false},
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
				bond, surety = 100, 300
				history.Survivor.Account = func(common.Address) (uint64, uint256.Int) { return 2, *uint256.NewInt(400) }
			}
			wantMismatch(t, old, history, transit.Mismatch{})
			g := succeed(t, old, 0, history)
			wantBalances(g, balances{escrow: 1000, bond: 2000 + bond})
			if got := g.SettlementStatus().Chains[rulestest.Quay].Surety; got == nil || got.Uint64() != surety {
				t.Errorf("the surety is %v, want %d", got, surety)
			}
		})
	}
}

func TestASuccessorReportsEachDepositThatItCannotPlace(t *testing.T) {
	old := publicGame(t)
	history := survivorAt(70, old.Headers[ferrow])
	unlabeled := transit.Deposit{From: rulestest.Bob, Amount: *uint256.NewInt(50)}
	history.Survivor.Transfers = []transit.Transfer{{Deposit: unlabeled}}
	wantMismatch(t, old, history, transit.Mismatch{Refunded: []transit.Deposit{unlabeled}, Surplus: *uint256.NewInt(20)})
	wantBob(t, succeed(t, old, 0, history), 50)
}

func TestASuccessorReturnsTheBalancesOfAChainWhoseRemovalIsLost(t *testing.T) {
	old := publicGame(t)
	history := survivorAt(0, old.Headers[ferrow])
	history.Survivor.WasRemoved = true
	wantMismatch(t, old, history, transit.Mismatch{Unreturned: *uint256.NewInt(500)})
	history.Survivor.Balances = maps.All(map[common.Address]uint256.Int{rulestest.Bob: *uint256.NewInt(500)})
	wantMismatch(t, old, history, transit.Mismatch{})
	wantBob(t, succeed(t, old, 0, history), 500)
}

func TestAPayoutThatASuccessorHasLostCanBeRepeatedAfterALaterOneHasSurvived(t *testing.T) {
	old := publicGame(t)
	old.PayBob(ferrow, 100)
	old.SealPayouts(ferrow, 0, old.PayoutOf(1, ferrow, 30))
	g := succeed(t, old, 0, survivorAt(0, old.Headers[ferrow]))
	restart(t, g)
	repeat := g.PayoutOf(0, rulestest.Quay, 20)
	g.EndBlock(repeat, repeat, g.PayoutOf(0, ferrow, 1), g.PayoutOf(1, ferrow, 30))
	restart(t, g)
	wantCheck(g, repeat, true, nil)
	wantBob(t, g, 50, transit.Pending, transit.Credited)
}

func TestAPendingPayoutIsNotTakenForAnotherThatTheChainHasCredited(t *testing.T) {
	old := publicGame(t)
	old.PayBob(ferrow, 100)
	old.EndBlock(old.PayoutOf(0, ferrow, 20))
	old.SealPayouts(ferrow, 0, old.PayoutOf(1, ferrow, 30))
	wantBob(t, succeed(t, old, 0, survivorAt(0, old.Headers[ferrow])), 50, transit.Pending, transit.Credited)
}

func TestEtherThatLostBlocksHadAwardedExistsOnce(t *testing.T) {
	old := publicGame(t)
	old.PayBob(ferrow, 10)
	lost := old.Promise(50, 9, old.Leg(ferrow, 1, 0, 1))
	lost.Beneficiary = rulestest.Bob
	old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 40))
	g := succeed(t, old, 1000, survivorAt(0, old.Headers[ferrow]))
	restart(t, g)
	wantBalances(g, balances{escrow: 1000 - 40, bond: 2000})
	if supply := g.Transit.Supply(g.Rules(), ferrow); supply.Uint64() != 500+40 {
		t.Errorf("only %d wei can leave the chain", &supply)
	}
	g = succeed(t, g, 1000, survivorAt(0, old.Headers[ferrow]))
	g.EndBlock(old.ClaimOf(lost))
	wantBob(t, g, 10+50-40, transit.Credited)
	wantBalances(g, balances{escrow: 1000 - 10 - 50, bond: 2000})
}

// Whoever runs a chain with a surety can sign a payout, and write it on that chain's disk.
func TestAnotherTeamsDiskTakesNothingFromTheEscrow(t *testing.T) {
	old := publicGame(t, func(g *genesis.Genesis) { g.Chains[ferrow].FeeRecipient = rulestest.Bob })
	old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 30))
	g := succeed(t, old, 0, survivorAt(0, old.Headers[ferrow]))
	wantBalances(g, balances{escrow: 1000, bond: 2000})
	knownbug.Expect(t, 1555, func() error {
		if unfunded := g.Transit.Chains[ferrow].Advanced; !unfunded.IsZero() {
			return fmt.Errorf("%d wei on the chain came from nowhere", &unfunded)
		}
		return nil
	})
	g.PayBob(rulestest.Quay, 5)
	knownbug.Expect(t, 2005, func() error {
		if left := g.Ledger.Balance(rulestest.Bob); left.Uint64() != 5 {
			return fmt.Errorf("the advance has left %d wei of a new penalty", &left)
		}
		return nil
	})
}

// Lost blocks gave Bob 100 wei, which he paid out to Ferrow. He deposited 40 from there, and Ferrow was then removed.
func TestAnAdvanceCostsARemovedChainsOwnersNoMoreThanItself(t *testing.T) {
	for _, recipient := range []common.Address{{}, rulestest.Bob} {
		old := publicGame(t, func(g *genesis.Genesis) { g.Chains[ferrow].FeeRecipient = recipient })
		old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 100))
		history := survivorAt(40, old.Headers[ferrow])
		s := history.Survivor
		s.Transfers = []transit.Transfer{{Deposit: transit.Deposit{From: rulestest.Bob, Amount: uint256.Int{40}}, Purpose: transit.ForBond}}
		s.WasRemoved, s.Balances = true, maps.All(map[common.Address]uint256.Int{rulestest.Bob: {280}, rulestest.Reporter: {280}})
		wantMismatch(t, old, history, transit.Mismatch{})
		g := succeed(t, old, 0, history)
		g.EndBlock()
		wantBob(t, g, 280-100, transit.Credited)
		wantBalances(g, balances{escrow: 1000, bond: 2040, reporter: 280})
	}
}

func TestASuccessorKeepsADepositThatAnAdvanceHasPaid(t *testing.T) {
	for recipient, kept := range map[common.Address]uint64{{}: 600, rulestest.Bob: 500} {
		old := publicGame(t, func(g *genesis.Genesis) { g.Chains[ferrow].FeeRecipient = recipient })
		old.SealPayouts(ferrow, 0, old.PayoutOf(0, ferrow, 100))
		history := survivorAt(600, old.Headers[ferrow])
		d := transit.Deposit{From: rulestest.Bob, Amount: uint256.Int{600}}
		history.Survivor.Transfers = []transit.Transfer{{Deposit: d, Purpose: transit.ForBond}}
		in, err := old.Bequeath(remainsOf(old, 0, history))
		must(t, err)
		if bond, listed := in.Ledger.Bond.Uint64(), in.Unannounced[0].Amount.Uint64(); bond != 2000+kept || listed != kept {
			t.Errorf("the bond is %d, and %d wei are listed as kept", bond, listed)
		}
	}
}
