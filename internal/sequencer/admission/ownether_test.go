package admission

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
)

// Guarantees: G49, G52.
func TestAChainsOwnEtherBuysNothingThatAnotherChainsSuretyRepays(t *testing.T) {
	const baseFee = genesis.DefaultBaseFee
	r := newRig(t, func(g *genesis.Genesis) { g.Chains[ferrow].BroughtRoot = common.Hash{1} })
	r.status.Chains[ferrow].Surety = genesis.Ether(100)
	r.sendStatus()
	bet := func(from byte, onQuay uint64) *protocol.Request {
		return r.request(spend{from: from, price: 1000 * gwei}, spend{chain: quay, from: from, price: onQuay})
	}
	wantPenalty := func(request *protocol.Request, prices uint64) {
		t.Helper()
		if d := r.ask(request); d.Batch == nil || promiseOf(d).Penalty != (uint256.Int{10 * 21_000 * prices}) {
			t.Errorf("the request gets %v, and not what %d wei a gas buy", d.Refusal, prices)
		}
	}
	wantPenalty(bet(1, baseFee), 1000*gwei+baseFee) // Only its own chain's surety could repay this one.

	r.status.Chains[quay].Surety = genesis.Ether(100)
	r.sendStatus()
	if d := r.refused(refusal.Underpriced, bet(2, baseFee)); d.Number != 2*baseFee || d.Chain != quay {
		t.Errorf("the refusal names %d wei a gas on chain %d", d.Number, d.Chain)
	}
	quote := r.ask(&protocol.Request{Kind: protocol.KindQuote, Drafts: bet(2, baseFee).Txs}).Quote
	if quote.Legs[1].GasPrice.Uint64() != 2*baseFee || quote.Penalty.Uint64() != 10*21_000*2*baseFee {
		t.Errorf("the quote is %+v", quote)
	}
	wantPenalty(bet(2, 2*baseFee), 2*baseFee)
	wantPenalty(bet(3, 5*baseFee), 5*baseFee)
	large := bet(4, 5*baseFee)
	large.Penalty.SetUint64(10 * 21_000 * 100 * gwei)
	r.refused(refusal.Underpriced, large)
	large.MinPenalty.SetUint64(1)
	r.refused(refusal.Underpriced, large)
}
