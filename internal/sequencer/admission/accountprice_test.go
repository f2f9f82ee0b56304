package admission

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/evm"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

// applyWithAccounts decides a request while the tables have that many accounts, and a limit of 50 million.
func (r *rig) applyWithAccounts(count int64, s spend) Decision {
	e := Entry{Rules: Rules10, Frames: [][]byte{protocol.AppendRequest(nil, r.request(s))}}
	e.LimitAccounts(count, 50e6)
	return r.apply(e)[0]
}

func TestFullTablesSellFurtherAccountsAtARisingPrice(t *testing.T) {
	for count, baseFees := range map[int64]uint64{50e6: 100, 51e6: 200, 57e6: 25_600} {
		r := newRig(t)
		price := baseFees * r.chains[ferrow].BaseFee
		if d := r.applyWithAccounts(count, spend{from: 1, price: price - 1}); d.Refusal != refusal.AccountLimit || d.Number != price {
			t.Errorf("with %d accounts, too low a price gets %v and the price %d, want %d", count, d.Refusal, d.Number, price)
		}
		if d := r.applyWithAccounts(count, spend{from: 1, price: price}); d.Refusal != refusal.None {
			t.Errorf("with %d accounts, the price that was named gets %v", count, d.Refusal)
		}
	}
	if d := newRig(t).applyWithAccounts(62.5e6, spend{from: 1, price: 1e12}); d.Refusal != refusal.AccountLimit || d.Number != 0 {
		t.Errorf("a quarter beyond the limit, a request gets %v and the price %d", d.Refusal, d.Number)
	}
}

func TestACallBeyondItsMarginCanPayThePriceOfAnAccount(t *testing.T) {
	r := newEVMRig(t)
	r.finalize(ferrow, protocol.Inclusion{Block: 4, Credits: evm.Credits(nil).Append(common.Address{1}, genesis.Ether(1))})
	call := spend{from: 1, gas: 50_000}
	call.price = r.applyWithAccounts(57e6, call).Number
	if d := r.applyWithAccounts(57e6, call); d.Refusal != refusal.None {
		t.Errorf("the call gets %v", d.Refusal)
	}
}

func TestFullTablesTakeANewAccountAtTheSuggestedPrice(t *testing.T) {
	r := newRig(t)
	d := r.applyWithAccounts(50e6, spend{from: 1, price: r.Slot(ferrow, &r.windows[ferrow]).SuggestedGasPrice})
	knownbug.Expect(t, 1517, func() error { return errorOf(d) })
}

func (r *rig) quoteWithAccounts(count int64, s spend) Decision {
	quote := &protocol.Request{Kind: protocol.KindQuote, Drafts: r.request(s).Txs}
	e := Entry{Rules: Rules10, Frames: [][]byte{protocol.AppendRequest(nil, quote)}}
	e.LimitAccounts(count, 50e6)
	return r.apply(e)[0]
}

func TestAQuoteHasThePriceOfANewRecipient(t *testing.T) {
	one := uint256.NewInt(1)
	for _, count := range []int64{49e6, 51e6, 57e6, 63e6} {
		for _, s := range []spend{{to: 3}, {to: 3, value: one}, {to: 1, value: one}, {to: 3, gas: 50_000}, {to: 3, gas: 50_000, value: one}} {
			r := newEVMRig(t)
			r.finalize(ferrow, protocol.Inclusion{Block: 4, Credits: evm.Credits(nil).Append(common.Address{1}, genesis.Ether(1))})
			s.from, s.price = 1, r.chains[ferrow].BaseFee
			var quoted uint64 // It stays 0 if no price is enough.
			if d := r.quoteWithAccounts(count, s); d.Refusal != refusal.AccountLimit {
				switch leg := d.Quote.Legs[0]; {
				case s.value == nil:
					quoted = leg.GasPrice.Uint64()
				case !leg.RefusesValue:
					quoted = max(leg.GasPrice.Uint64(), leg.AccountPrice)
				}
			}
			needed := s.price
			if d := r.applyWithAccounts(count, s); d.Refusal != refusal.None {
				needed = d.Number
			}
			if quoted != needed {
				t.Errorf("with %d accounts, %+v is quoted %d, and needs %d", count, s, quoted, needed)
			}
		}
	}
}

func TestAPayoutAddsNoRowToFullTables(t *testing.T) {
	r := newRig(t)
	if d := r.applyWithAccounts(63e6, spend{from: 1}); d.Refusal != refusal.AccountLimit {
		t.Fatalf("a new sender gets %v", d.Refusal)
	}
	before := r.Accounts()
	r.finalize(ferrow, protocol.Inclusion{Block: 3, Credits: oneEtherFor(1)})
	knownbug.Expect(t, 1516, func() error {
		if r.Accounts() > before {
			return errors.New("payouts make the tables grow beyond max_accounts (G42)")
		}
		return nil
	})
}
