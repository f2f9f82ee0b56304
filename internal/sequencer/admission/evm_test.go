package admission

import (
	"math"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/accounts"
	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
	"github.com/keelhaul/keelhaul/promise"
)

// newEVMRig returns a rig whose Ferrow has an EVM. Only account 1 has ether there.
func newEVMRig(t *testing.T) *rig {
	return newRig(t, func(g *genesis.Genesis) {
		g.Chains[ferrow].Engine, g.Chains[ferrow].GasLimit = genesis.EVM, 150e6
		g.Alloc = map[common.Address]*uint256.Int{{1}: genesis.Ether(100)}
	})
}

// Guarantees: G55.
func TestUnusedGasBuysNoPenalty(t *testing.T) {
	r := newEVMRig(t)
	if p := r.promised(spend{from: 1, gas: ethtx.MaxGas}); p.Penalty != *uint256.NewInt(plainPenalty) {
		t.Errorf("the penalty is %s wei; want that of a plain transfer", &p.Penalty)
	}
}

func TestOnlyAQuarterOfABlockIsSoldAsUnpaidGas(t *testing.T) {
	r := newEVMRig(t)
	r.promised(spend{from: 1, nonce: 0, gas: ethtx.MaxGas})
	r.promised(spend{from: 1, nonce: 1, gas: ethtx.MaxGas})
	d := r.refused(refusal.Underpriced, r.request(spend{from: 1, nonce: 2, gas: ethtx.MaxGas}))
	if surelyPaid, quarter := d.Number*21_000, uint64(genesis.DefaultBaseFee*ethtx.MaxGas/4); quarter-surelyPaid > 21_000 {
		t.Errorf("at the price that is asked, the leg surely pays %d wei; want %d", surelyPaid, quarter)
	}
	r.promised(spend{from: 1, nonce: 2, gas: ethtx.MaxGas, price: d.Number})
	r.promised(spend{from: 1, nonce: 3, gas: 4 * 21_000, price: genesis.DefaultBaseFee})
}

// Guarantees: G55.
func TestNoMoreGasIsPromisedThanSlowContractsRunInTime(t *testing.T) {
	r := newEVMRig(t)
	heavy := func(nonce uint64) spend { return spend{from: 1, nonce: nonce, gas: 10e6, price: 50 * gwei} }
	const fit = 34 // 20 s at 17 million gas a second
	for nonce := range uint64(fit) {
		r.promised(heavy(nonce))
	}
	r.refused(refusal.ChainLagging, r.request(heavy(fit)))
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 15})
	r.promised(heavy(fit))
}

// Guarantees: G55.
func TestGasThatAChainHasExecutedIsSoldAgain(t *testing.T) {
	r, next := newEVMRig(t), uint64(0)
	wantSold := func(legs int, done protocol.Executed) {
		t.Helper()
		r.windows[ferrow].Executed = done
		for range legs {
			r.promised(spend{from: 1, nonce: next, gas: 10e6, price: 100 * gwei})
			next++
		}
		r.refused(refusal.ChainLagging, r.request(spend{from: 1, nonce: next, gas: 10e6, price: 100 * gwei}))
	}
	wantSold(34, protocol.Executed{})
	wantSold(3, protocol.Executed{Sealed: 4, Gas: 30e6})
	r.windows[ferrow].First = 7
	wantSold(14, protocol.Executed{Sealed: 5, Gas: 20e6})
	// A report from before a block became final may count that block's gas a second time.
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 15})
	wantSold(0, protocol.Executed{Sealed: 4, Gas: 150e6})
}

func TestOnlyAFinalBlocksCreditsPayAnyone(t *testing.T) {
	r := newEVMRig(t)
	r.promised(spend{from: 1, to: 2, value: genesis.Ether(1)})
	r.refused(refusal.InsufficientFunds, r.request(spend{from: 3}))
	credits := evm.Credits(nil).Append(common.Address{3}, genesis.Ether(1)) // Account 2 has passed the ether on.
	r.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1, Credits: credits})
	r.sendStatus() // It repeats the credits.
	r.refused(refusal.InsufficientFunds, r.request(spend{from: 2}))
	r.refused(refusal.InsufficientFunds, r.request(spend{from: 3, value: genesis.Ether(1)}))
	r.promised(spend{from: 3})
}

// Guarantees: G15.
func TestGasThatIsNeverUsedKeepsOutNoTransfer(t *testing.T) {
	r, next := newEVMRig(t), uint64(0)
	send := func(gas, price uint64, want refusal.Reason) {
		t.Helper()
		request := r.request(spend{from: 1, nonce: next, gas: gas, price: price})
		request.Penalty.SetOne()
		if got := r.ask(request).Refusal; got != want {
			t.Fatalf("leg %d got %v; want %v", next, got, want)
		} else if got == refusal.None {
			next++
		}
	}
	for range 34 {
		send(10e6, 50*gwei, refusal.None)
	}
	for spent := uint64(0); spent < 10e18; {
		price, _ := r.priceOfExecution(r.chains[ferrow], &ethtx.Tx{Gas: 21_000}, plainTransfer)
		send(21_000, max(price, 20*gwei), refusal.None)
		spent += price * 21_000
	}
	send(21_000, 50*gwei, refusal.Underpriced)
	price := r.Slot(ferrow, &r.windows[ferrow]).SuggestedGasPrice
	send(50_000, price, refusal.ChainLagging)
	send(maxTransferGas, price, refusal.None)
}

func TestAWalletsCallIsAdmittedAtTheSuggestedPriceOnceTheUnpaidGasIsGone(t *testing.T) {
	w := &walletRig{rig: newEVMRig(t)}
	for nonce := range uint64(3) {
		w.promised(spend{from: 1, nonce: nonce, gas: 12_584_000})
	}
	price := w.Slot(ferrow, &w.windows[ferrow]).SuggestedGasPrice
	w.send(w.call(spend{from: 1, nonce: 3, gas: suggestedCallGas, price: price}))
	w.send(w.call(spend{from: 1, nonce: 4, gas: ethtx.MaxGas, price: price}))
	w.expect("5.3 waits")
	w.windows[ferrow].First = 6
	w.pass(0)
	w.expect("5.3 6.0")
}

func TestARequestWaitsForWhatAContractMayHavePaidBeforeItsArrival(t *testing.T) {
	w := &walletRig{rig: newEVMRig(t)}
	for nonce := range uint64(2) {
		w.promised(spend{from: 1, nonce: nonce, gas: 50_000})
		w.windows[ferrow].First++
	}
	w.timeOfDayMs = uint64(w.genesis.SealMs(ferrow, 5))
	w.send(w.call(spend{from: 3}), w.call(spend{from: 4}))
	w.expect("waits waits")
	w.timeOfDayMs = uint64(w.genesis.SealMs(ferrow, 6))
	w.finalize(ferrow, protocol.Inclusion{Block: 5, End: 1, Credits: evm.Credits(nil).Append(common.Address{3}, genesis.Ether(1))})
	w.pass(0)
	w.expect("7.0 insufficient_funds")
}

func TestContractsCanBeCalledWithinAMarginBeyondTheAccountLimit(t *testing.T) {
	const limit = 8e6
	for count, want := range map[int64]refusal.Reason{limit: refusal.None, limit + 1e6: refusal.AccountLimit} {
		r := newEVMRig(t)
		r.finalize(ferrow, protocol.Inclusion{Block: 4, Credits: evm.Credits(nil).Append(common.Address{1}, genesis.Ether(1))})
		frame := protocol.AppendRequest(nil, r.request(spend{from: 1, to: 2, gas: 50_000, value: genesis.Ether(1)}))
		e := Entry{Rules: Rules10, Frames: [][]byte{protocol.AppendRequest(frame, r.request(spend{from: 1, gas: 50_000}))}}
		e.LimitAccounts(count, limit)
		if d := r.apply(e); d[0].Refusal != refusal.AccountLimit || d[1].Refusal != want {
			t.Errorf("with %d accounts, a payment to a new one gets %v, and a call %v", count, d[0].Refusal, d[1].Refusal)
		}
	}
}

func TestAKnownContractCanAlwaysBeCalled(t *testing.T) {
	r := newEVMRig(t)
	r.finalize(ferrow, protocol.Inclusion{Block: 4, Credits: evm.Credits(nil).Append(common.Address{1}, genesis.Ether(1))})
	e := Entry{Rules: Rules10, Frames: [][]byte{protocol.AppendRequest(nil, r.request(spend{from: 1, gas: 50_000}))}}
	e.LimitAccounts(100e6, 50e6)
	knownbug.Expect(t, 1426, func() error { return errorOf(r.apply(e)[0]) })
}

func TestACreditCanBeSpentOnASlowChain(t *testing.T) {
	w := &walletRig{rig: newRig(t, func(g *genesis.Genesis) { g.Chains[ferrow].SlotMs = 12_000 })}
	finalize := w.credit()
	w.send(w.call(onCredit))
	w.pass(10_000)
	finalize()
	knownbug.Expect(t, 1570, func() error { return errorOf(w.outcomes[0]) })
}

func errorOf(d Decision) error {
	if d.Refusal == refusal.None {
		return nil
	}
	return d.Refusal
}

func TestALargeCallIsAdmittedAtTheSuggestedPriceOfAnIdleChainWithSmallBlocks(t *testing.T) {
	r := newEVMRig(t)
	r.chains[ferrow].GasLimit = 30e6
	call := spend{from: 1, gas: 8_050_000, price: r.Slot(ferrow, &r.windows[ferrow]).SuggestedGasPrice}
	d := r.apply(Entry{Rules: Rules10, Frames: [][]byte{protocol.AppendRequest(nil, r.request(call))}})[0]
	if d.Batch == nil {
		t.Fatal(d.Refusal)
	}
	r.windows[ferrow].First++
	call.nonce++
	r.refused(refusal.Underpriced, r.request(call)) // Nobody gets that much of every block cheaply.
}

func TestALargeCallIsAdmittedBesideASmallOne(t *testing.T) {
	r := newEVMRig(t)
	r.chains[ferrow].GasLimit = 30e6
	for nonce, gas := range []uint64{155_000, 8_200_000} {
		call := spend{from: 1, nonce: uint64(nonce), gas: gas, price: r.Slot(ferrow, &r.windows[ferrow]).SuggestedGasPrice}
		if d := r.apply(Entry{Rules: Rules10, Frames: [][]byte{protocol.AppendRequest(nil, r.request(call))}})[0]; d.Batch == nil {
			t.Fatal(gas, d.Refusal)
		}
	}
}

func TestAnAccountThatBroughtCodeGetsNoPromise(t *testing.T) {
	r := newRig(t, func(g *genesis.Genesis) {
		c := &g.Chains[ferrow]
		c.Engine, c.GasLimit, c.Unfunded, c.BroughtRoot = genesis.EVM, 150e6, true, common.Hash{1}
	})
	r.apply(Entry{Override: &Override{NextSequence: 1000, Closed: []promise.BlockNumber{0, 0}}}) // The book then imports.
	table := accounts.New(genesis.Funding{})
	table.Bring(common.Address{1}, accounts.Account{Nonce: 7, Balance: *genesis.Ether(1)})
	table.Bring(common.Address{2}, accounts.Account{Balance: *genesis.Ether(1), BroughtCode: true})
	r.apply(Entry{AccountsChunk: r.chunkOf(table, 0)})
	r.apply(Entry{AccountsChunk: r.chunkOf(table, 1)})
	r.save(0)
	r.restart()
	for _, nonce := range []uint64{0, 1, math.MaxUint64} {
		d := r.refused(refusal.Unsupported, r.request(spend{from: 1, nonce: 7}, spend{from: 2, nonce: nonce}))
		if d.Leg != 1 || d.Number != protocol.SenderHasCode {
			t.Errorf("the nonce %d gets %+v", nonce, d)
		}
	}
	r.promised(spend{from: 1, nonce: 7, to: 2})
}
