package admission

import (
	"cmp"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/keelhaul/keelhaul/internal/core/ethtx"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/promise"
)

// bind binds some legs of a request to the request as it is. It takes the digests from go-ethereum.
func bind(r *protocol.Request, legs ...int) *protocol.Request {
	withKey := func(i int, key common.Hash) *types.Transaction {
		tx := new(types.Transaction)
		if err := tx.UnmarshalBinary(r.Txs[i].Raw); err != nil || !slices.Contains(legs, i) {
			return tx
		}
		return types.NewTx(&types.DynamicFeeTx{
			ChainID: tx.ChainId(), Nonce: tx.Nonce(), Gas: tx.Gas(), To: tx.To(), Value: tx.Value(),
			GasFeeCap: tx.GasFeeCap(), GasTipCap: tx.GasTipCap(), R: r.Txs[i].From.Big(),
			AccessList: types.AccessList{{Address: promise.BindingAddress, StorageKeys: []common.Hash{key}}, {}}[:1+i%2],
		})
	}
	bundle := promise.Bundle{
		Beneficiary: r.Payee(), Penalty: r.Penalty, MinPenalty: cmp.Or(r.MinPenalty, r.Penalty), ExpiresAtMs: r.ExpiresAtMs,
	}
	for i := range r.Txs {
		tx := withKey(i, common.Hash{})
		blocks := r.BlocksOn(tx.ChainId().Uint64())
		bundle.Legs = append(bundle.Legs, promise.BundleLeg{
			Sender: r.Txs[i].From, Digest: types.LatestSignerForChainID(tx.ChainId()).Hash(tx), MinBlock: blocks.Min, MaxBlock: blocks.Max,
		})
	}
	for i := range r.Txs {
		r.Txs[i].Raw, _ = withKey(i, bundle.Hash()).MarshalBinary()
		r.Txs[i].Hash = crypto.Keccak256Hash(r.Txs[i].Raw)
	}
	return r
}

// Guarantees: G48.
func TestTheHolderOfABundleCannotLandOneLegAlone(t *testing.T) {
	for _, r := range []*rig{newRig(t), newEVMRig(t)} {
		swap := r.request(spend{chain: ferrow, from: 1, to: 2}, spend{chain: quay, from: 2, to: 1})
		swap.Beneficiary, swap.Penalty, swap.ExpiresAtMs = common.Address{9}, uint256.Int{77}, 1<<50
		swap.Blocks = []protocol.BlockRange{{ChainID: r.genesis.Chains[quay].ChainID, Min: 5, Max: 5}}
		swap.MayWait = true
		bind(swap, 0, 1)
		payment, counterpayment, thief := swap.Txs[0], swap.Txs[1], r.request(spend{from: 3}).Txs[0]
		impostor := counterpayment
		impostor.From = thief.From
		for _, txs := range [][]ethtx.Tx{
			{payment}, {counterpayment}, {counterpayment, payment}, {payment, thief}, {payment, impostor},
			{thief, payment, counterpayment}, {payment, counterpayment, thief},
		} {
			other := *swap
			other.Txs = txs
			r.refused(refusal.BundleRequired, &other)
			r.refused(refusal.BundleRequired, &protocol.Request{Txs: txs, AnySalt: len(txs) == 1, Renews: len(txs) == 1})
		}
		for _, change := range []func(*protocol.Request){
			func(o *protocol.Request) { o.Beneficiary = thief.From },
			func(o *protocol.Request) { o.Beneficiary = common.Address{} },
			func(o *protocol.Request) { o.Penalty = uint256.Int{1} },
			func(o *protocol.Request) { o.MinPenalty = uint256.Int{1} },
			func(o *protocol.Request) { o.ExpiresAtMs = 1 },
			func(o *protocol.Request) { o.Blocks = nil },
		} {
			other := *swap
			change(&other)
			r.refused(refusal.BundleRequired, &other)
		}
		d := r.ask(swap)
		if d.Batch == nil {
			t.Fatalf("the whole bundle gets %s", d.Refusal.String())
		}
		if p := promiseOf(d); p.Beneficiary != swap.Beneficiary || p.Penalty != swap.Penalty || r.Reserved() != swap.Penalty {
			t.Errorf("the promise pays %s wei to %s", &p.Penalty, p.Beneficiary)
		}
		r.refused(refusal.BundleRequired, &protocol.Request{Txs: []ethtx.Tx{payment}})
	}
}

func TestAnOldEntryStillPromisesABoundLegAlone(t *testing.T) {
	r := newRig(t)
	r.Rules = Rules7
	swap := bind(r.request(spend{from: 1}, spend{from: 2}), 0)
	swap.Txs = swap.Txs[:1]
	if d := r.apply(Entry{Rules: Rules7, Frames: [][]byte{protocol.AppendRequest(nil, swap)}})[0]; d.Batch == nil {
		t.Errorf("got %s", d.Refusal.String())
	}
}

func TestOnlyTheFirstSenderCanNameTheBeneficiary(t *testing.T) {
	r := newRig(t)
	paying := func(beneficiary byte, bound ...int) *protocol.Request {
		request := r.request(spend{from: 1}, spend{from: 2})
		request.Beneficiary = common.Address{beneficiary}
		return bind(request, bound...)
	}
	r.refused(refusal.UnauthorizedBeneficiary, paying(2))
	r.refused(refusal.UnauthorizedBeneficiary, paying(2, 1))
	if d := r.ask(paying(1)); d.Batch == nil {
		t.Errorf("a sender that names itself gets %s", d.Refusal.String())
	}
}

func TestANamedPenaltyIsExactOrRefused(t *testing.T) {
	r := newMarket(t)
	request := r.request(spend{from: 1})
	request.Penalty, request.TakesLess = uint256.Int{plainPenalty + 1}, true
	r.refused(refusal.PenaltyTooLow, request)
	request = r.request(spend{from: 1, price: 5000 * gwei})
	request.Penalty, request.TakesLess = *genesis.Ether(1), true
	r.windows[ferrow].Healthy = false
	r.refused(refusal.ExposureLimit, request)
	request.MinPenalty = uint256.Int{1}
	if p := promiseOf(r.ask(request)); p.Penalty != *r.genesis.LargePenalty {
		t.Errorf("with a minimum, the penalty is %s wei; want the most that is on sale", &p.Penalty)
	}
}

// The stuffer takes a recipient, or the chain, through all its prices.
// Guarantees: G49.
func TestAQuoteIsTheLowestPriceThatAdmits(t *testing.T) {
	for _, s := range []*stuffer{
		{rig: newMarket(t), shape: spend{gas: bigGas}, legs: 1, oneRecipient: true},
		{rig: newMarket(t), shape: spend{gas: bigGas}, legs: 1},
		{rig: newRig(t, func(g *genesis.Genesis) {
			g.Chains[ferrow].Engine, g.Chains[ferrow].GasLimit, g.Chains[quay].GasLimit = genesis.EVM, 160e6, 160e6
			g.Alloc = map[common.Address]*uint256.Int{{1}: genesis.Ether(100)}
		})},
	} {
		raised := 0
		for round := range uint64(50) {
			gas := uint64(2_000_000)
			switch {
			case s.oneRecipient:
				s.buy(1e30)
			case s.legs > 0:
				for range 4 {
					s.buy(1e30)
				}
			case round < 3:
				gas = bigGas
			}
			spends := []spend{{from: 1, nonce: 2 * round, gas: gas}, {chain: quay, from: 1, nonce: round}, {from: 1, nonce: 2*round + 1}}
			penalty := uint256.Int{round % 2 * (round*1e15 + 1)}
			d := s.refused(refusal.None, &protocol.Request{Kind: protocol.KindQuote, Drafts: s.request(spends...).Txs, Penalty: penalty})
			at := func(discount uint64) *protocol.Request {
				for i, leg := range d.Quote.Legs {
					spends[i].price = leg.GasPrice.Uint64()
					spends[i].feeCap = spends[i].price - discount
				}
				request := s.request(spends...)
				request.Penalty, request.TakesLess = penalty, true
				return request
			}
			if cheaper := s.ask(at(1)); cheaper.Refusal != refusal.Underpriced && cheaper.Refusal != refusal.PenaltyTooLow {
				t.Fatalf("round %d: a wei less gets %s", round, cheaper.Refusal.String())
			}
			admitted := s.ask(at(0))
			if admitted.Batch == nil {
				t.Fatalf("round %d: the quoted prices get %s", round, admitted.Refusal.String())
			}
			isQuoted := func(leg promise.Leg, quoted protocol.QuotedLeg) bool { return leg.BlockNumber == quoted.Block }
			if p := promiseOf(admitted); p.Penalty != d.Quote.Penalty || !slices.EqualFunc(p.Legs, d.Quote.Legs, isQuoted) {
				t.Fatalf("round %d: %+v was quoted, and %+v promised", round, d.Quote, p)
			}
			if penalty.IsZero() && spends[0].price > s.genesis.Chains[ferrow].BaseFee {
				raised++
			}
		}
		if raised == 0 {
			t.Error("demand never raised a price")
		}
	}
}

func TestAnImpossibleQuoteIsRefused(t *testing.T) {
	r := newMarket(t)
	quote := func(chain int, ether uint64) *protocol.Request {
		return &protocol.Request{Kind: protocol.KindQuote, Drafts: r.request(spend{chain: chain}).Txs, Penalty: *genesis.Ether(ether)}
	}
	r.apply(Entry{Pauses: []Pause{{Chain: quay, Paused: true}}})
	r.refused(refusal.PenaltyTooLow, quote(ferrow, 2))
	r.refused(refusal.ChainLagging, quote(quay, 0))
	r.windows[ferrow].Healthy = false
	r.refused(refusal.ExposureLimit, quote(ferrow, 1))
}
