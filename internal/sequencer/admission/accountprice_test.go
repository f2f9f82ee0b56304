package admission

import (
	"fmt"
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

func TestAQuoteHasThePriceOfANewRecipient(t *testing.T) {
	knownbug.Expect(t, 2051, func() error { return checkQuotesForNewRecipients(t) })
}

func checkQuotesForNewRecipients(t *testing.T) error {
	for _, c := range []struct {
		count           int64
		value, baseFees uint64
		refusal         refusal.Reason
	}{{49e6, 1, 1, refusal.None}, {50e6, 0, 1, refusal.None}, {51e6, 1, 200, refusal.None}, {63e6, 1, 0, refusal.AccountLimit}} {
		r := newRig(t)
		quote := &protocol.Request{Kind: protocol.KindQuote, Drafts: r.request(spend{from: 1, to: 3, value: uint256.NewInt(c.value)}).Txs}
		e := Entry{Rules: Rules10, Frames: [][]byte{protocol.AppendRequest(nil, quote)}}
		e.LimitAccounts(c.count, 50e6)
		d := r.apply(e)[0]
		if d.Refusal != c.refusal || d.Quote != nil && d.Quote.Legs[0].GasPrice.Uint64() != c.baseFees*r.chains[ferrow].BaseFee {
			return fmt.Errorf("%+v gets %v and the quote %+v", c, d.Refusal, d.Quote)
		}
	}
	return nil
}
