package admission

import (
	"bytes"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/payments"
	"github.com/keelhaul/keelhaul/internal/core/protobuf"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

func oneEtherFor(to byte) evm.Credits {
	return evm.Credits{}.Append(common.Address{to}, genesis.Ether(1))
}

func TestAPayoutCanBeSpentOnceItIsFinalAndCountsOnce(t *testing.T) {
	r := newRig(t)
	r.refused(refusal.InsufficientFunds, r.request(spend{from: 1, value: genesis.Ether(1)}))
	r.finalize(ferrow, protocol.Inclusion{Block: 3, Credits: oneEtherFor(1)})
	r.save(0)
	r.restart()
	r.sendStatus()
	r.refused(refusal.InsufficientFunds, r.request(spend{from: 1, value: genesis.Ether(2)}))
	r.promised(spend{from: 1, value: genesis.Ether(1)})
}

func TestPayoutsNeitherRestartAnImportNorCountTwice(t *testing.T) {
	r := newRig(t)
	table, block := accounts.New(r.genesis.Funding()), promise.BlockNumber(0)
	payOut := func(to byte) {
		block++
		table.Transfer(payments.FeeVault, common.Address{to}, new(uint256.Int), genesis.Ether(1))
		r.finalize(ferrow, protocol.Inclusion{Block: block, Credits: oneEtherFor(to)})
	}
	for to := range byte(4) {
		payOut(to + 1)
	}
	r.apply(Entry{Override: &Override{NextSequence: 1000, Closed: []promise.BlockNumber{0, 0}}})
	for row, to := range []byte{3, 1, 9, 1, 4, 2} {
		overtaken := r.chunkOf(table, uint32(row))
		payOut(to)
		r.apply(Entry{AccountsChunk: overtaken})
		r.apply(Entry{AccountsChunk: r.chunkOf(table, uint32(row))})
	}
	if c := r.chains[ferrow]; c.Importing || c.accounts.Digest() != table.Digest() {
		t.Error("the book does not have the chain's accounts")
	}
}

func TestABookThatHasMissedCreditsImportsTheAccounts(t *testing.T) {
	r := newRig(t)
	r.status.Chains[ferrow].CreditsAfter = 2
	r.finalize(ferrow, protocol.Inclusion{Block: 3, Credits: oneEtherFor(1)})
	r.refused(refusal.ChainLagging, r.request(spend{from: 2}))
	r.promised(spend{chain: quay, from: 2})
	r.status.Chains[ferrow].Final = 5
	r.sendStatus()
	r.importAccounts(1)
	r.promised(spend{from: 2})
}

func TestTheLogTakesOnlyTheCreditsThatPromisedGasCanCause(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) {
		g.Chains[ferrow].UseEVM()
		g.Alloc = map[common.Address]*uint256.Int{{1}: genesis.Ether(1)}
	})
	r.promised(spend{from: 1, gas: 90_000})
	fair, flood := evm.Credits(bytes.Repeat(oneEtherFor(1), 100)), evm.Credits(bytes.Repeat(oneEtherFor(1), 30_000))
	for _, c := range []struct {
		block   promise.BlockNumber
		credits evm.Credits
		want    int
	}{{5, fair, len(fair)}, {5, flood, 0}, {6, fair, 0}} {
		inclusions := []protocol.Inclusion{{Block: c.block, End: 1, Credits: c.credits}}
		status := r.StatusForLog(&protocol.SettlementStatus{Chains: []protocol.ChainFinality{{Inclusions: inclusions}}})
		if got := len(status.Chains[ferrow].Inclusions[0].Credits); got != c.want || len(inclusions[0].Credits) == 0 {
			t.Errorf("of %d bytes for block %d, the log takes %d", len(c.credits), c.block, got)
		}
	}
}

// Guarantees: G52.
func TestAChainSellsNoMorePenaltiesThanItsSuretyCovers(t *testing.T) {
	r := newBudgetRig(t)
	r.status.Chains[ferrow].Surety = uint256.NewInt(2*topLarge + 3*topOrdinary)
	r.sendStatus()
	r.sells("large bundles", r.buyAll(largePrice, ferrow, quay), 2)
	r.sells("ordinary penalties", r.buyAll(ordinaryPrice, ferrow), 3)

	// The chain misses them all. The bundles' verdicts wait for Quay, and so have not charged the surety yet.
	r.status.Chains[ferrow].Surety = uint256.NewInt(2 * topLarge)
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1, Voids: []promise.Position{0}})
	r.windows[ferrow].First = 6
	r.save(100)
	r.restart()
	r.sells("penalties before the verdicts", r.buyAll(ordinaryPrice, ferrow), 0)
	r.sells("penalties on another chain", r.buyAll(ordinaryPrice, quay), 300)

	r.status.Chains[ferrow].Surety = uint256.NewInt(topOrdinary)
	for range 100 {
		r.sendStatus()
	}
	r.sells("penalties after a new deposit", r.buyAll(ordinaryPrice, ferrow), 1)
}

func TestAnEmptySuretyReachesTheBookAndSellsNothing(t *testing.T) {
	r := newBudgetRig(t)
	sent := &protocol.SettlementStatus{Escrow: new(uint256.Int), Chains: []protocol.ChainFinality{{Surety: new(uint256.Int)}}}
	var received protocol.SettlementStatus
	if err := protobuf.Decode(protobuf.Encode(sent), &received); err != nil {
		t.Fatal(err)
	}
	r.status.Chains[ferrow].Surety = received.Chains[0].Surety
	r.sendStatus()
	r.sells("penalties", r.buyAll(ordinaryPrice, ferrow), 0)
}

func TestARequestWaitsForAPayoutThatIsOnItsWay(t *testing.T) {
	w := newWalletRig(t)
	w.status.Chains[ferrow].Arriving = string(oneEtherFor(1))
	w.sendStatus()
	w.send(w.call(onCredit), w.call(spend{from: 2, value: onCredit.value}))
	w.status.Chains[ferrow].Final = 2
	w.sendStatus()
	w.pass(0)
	w.expect("waits insufficient_funds")
	w.status.Chains[ferrow].Arriving = ""
	w.finalize(ferrow, protocol.Inclusion{Block: 3, Credits: oneEtherFor(1)})
	w.pass(0)
	w.expect("5.0 insufficient_funds")
}

// A transfer to the vault gets no promise at all until it is announced.
func TestOnlyAnUnboundDepositGetsAPenaltyBelowTheFloor(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) { g.Escrow = new(uint256.Int) })
	deposit := func() *protocol.Request {
		raw, _ := types.NewTx(&types.DynamicFeeTx{
			ChainID: new(big.Int).SetUint64(r.genesis.Chains[ferrow].ChainID), To: &payments.DepositVault,
			Gas: 30_000, GasFeeCap: big.NewInt(gwei), R: big.NewInt(1),
		}).MarshalBinary()
		tx := ethtx.Tx{Raw: raw, Hash: crypto.Keccak256Hash(raw), From: common.Address{1}}
		return &protocol.Request{MaxBlocksAhead: 3, TakesLess: true, Txs: []ethtx.Tx{tx}}
	}
	bound := bind(deposit(), 0)
	r.refused(refusal.Unsupported, deposit())
	r.status.Deposits = string(bound.Txs[0].Hash[:]) + string(deposit().Txs[0].Hash[:])
	r.sendStatus()
	r.save(0)
	r.restart()
	r.refused(refusal.CollateralExhausted, bound)
	if d := r.ask(deposit()); d.Batch == nil {
		t.Errorf("an unbound deposit gets %s", d.Refusal.String())
	}
}

func TestNoPromiseSendsEtherWhereNobodyCanSpendIt(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) {
		g.Testing, g.InitialBalance = false, new(uint256.Int)
		g.Alloc = map[common.Address]*uint256.Int{{1}: genesis.Ether(1)}
	})
	transfer := func(to common.Address, value int64) *protocol.Request {
		raw, _ := types.NewTx(&types.DynamicFeeTx{
			ChainID: new(big.Int).SetUint64(r.genesis.Chains[ferrow].ChainID), To: &to, Value: big.NewInt(value),
			Gas: 30_000, GasFeeCap: big.NewInt(gwei), R: big.NewInt(1),
		}).MarshalBinary()
		return &protocol.Request{MaxBlocksAhead: 3, Txs: []ethtx.Tx{{Raw: raw, Hash: crypto.Keccak256Hash(raw), From: common.Address{1}}}}
	}
	for _, to := range []common.Address{payments.FeeVault, genesis.Filler, {}} {
		r.refused(refusal.Unsupported, transfer(to, 1))
	}
	if d := r.ask(transfer(common.Address{}, 0)); d.Batch == nil {
		t.Errorf("a transfer of nothing gets %s", d.Refusal.String())
	}
}

func TestAPenaltyThatASuretyHasRepaidIsNotCountedAgain(t *testing.T) {
	r := newBudgetRig(t)
	r.status.Chains[ferrow].Surety = uint256.NewInt(3 * topOrdinary)
	r.sendStatus()
	r.sells("ordinary penalties", r.buyAll(ordinaryPrice, ferrow), 3)

	// The chain misses them all. They are judged, and the guarantor fills the surety again.
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1, Voids: []promise.Position{0}})
	r.windows[ferrow].First = 6
	r.sendStatus()
	r.sells("penalties after a new deposit", r.buyAll(ordinaryPrice, ferrow), 3)
}

func TestARequestWaitsForAPayoutAndACreditThatItNeedsTogether(t *testing.T) {
	w := newWalletRig(t)
	w.credit()
	w.status.Chains[ferrow].Arriving = string(oneEtherFor(1))
	w.sendStatus()
	w.send(w.call(spend{from: 1, value: uint256.NewInt(2.25e18)}))
	w.expect("waits")
}
