//go:build linux

package client

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"math/big"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
	"github.com/keelhaul/keelhaul/promise"
)

// A renewal is a case of renewals.json.
type renewal struct {
	Name string
	// Senders has "own" or "other" for each leg of a bound bundle, and Given the indexes of those that the caller gives.
	Senders []string
	Given   []int
	// BySend says that a Pipeline has signed and bound the legs, which were then refused.
	BySend bool
	// HasNoTerms says that the legs are bound only to each other.
	HasNoTerms bool
	// Promised has the fates of the legs in the bundle's broken promise, if it had one.
	Promised []LegFate
	// OtherHasLanded says that the other sender's leg is in a final block.
	OtherHasLanded bool
	// Call is "cancel", "calls" for a replacement that names its calls, or empty for one that does not.
	Call   string
	Sent   int
	Reason Reason
}

func (c *renewal) sign(t *testing.T, other *ecdsa.PrivateKey) (signed []*types.Transaction) {
	if c.BySend {
		refuses := new(tinyNetwork)
		refuses.refuseWrites(refusal.Expired)
		return clientOf(refuses.serve(t, nil)).Pipeline(t.Context(), key).Send(Options{}, slices.Repeat([]Call{step(7)}, len(c.Senders))...).Txs()
	}
	keys, nonces := map[string]*ecdsa.PrivateKey{"own": key, "other": other}, map[string]uint64{}
	var legs []UnsignedLeg
	for _, sender := range c.Senders {
		legs = append(legs, UnsignedLeg{crypto.PubkeyToAddress(keys[sender].PublicKey), &types.DynamicFeeTx{
			ChainID: common.Big1, Nonce: nonces[sender], To: &common.Address{1}, Value: seven, Gas: 21_000, GasFeeCap: big.NewInt(1e8),
		}})
		nonces[sender]++
	}
	if _, err := Bind(legs, map[bool]Options{false: {ExpiresAt: started}}[c.HasNoTerms]); err != nil {
		t.Fatal(err)
	}
	for i, leg := range legs {
		signed = append(signed, types.MustSignNewTx(keys[c.Senders[i]], types.LatestSignerForChainID(common.Big1), leg.Tx))
	}
	return signed
}

func (c *renewal) play(t *testing.T) {
	other, _ := crypto.GenerateKey()
	signed, n := c.sign(t, other), new(tinyNetwork)
	locked := func(method func(jsonrpc.Params) any) jsonrpc.Method {
		return func(_ context.Context, p jsonrpc.Params) (result any, _ error) {
			n.set(func() { result = method(p) })
			return result, nil
		}
	}
	methods := jsonrpc.Methods{
		"eth_getTransactionCount": locked(func(p jsonrpc.Params) any {
			var sender common.Address
			if _ = p[:1].Bind(&sender); sender != crypto.PubkeyToAddress(other.PublicKey) {
				return accountAt(uint64(len(n.landed)))["nonce"]
			}
			return map[bool]string{false: "0x0", true: "0x1"}[c.OtherHasLanded]
		}),
		"eth_getTransactionReceipt": locked(func(p jsonrpc.Params) any {
			var hash common.Hash
			if _ = p.Bind(&hash); n.find(p) != nil || c.OtherHasLanded && hash == signed[len(signed)-1].Hash() {
				return object{"blockNumber": "0x1f5"}
			}
			return jsonrpc.Encoded("null")
		}),
	}
	if c.Promised != nil {
		broken := promise.Promise{Beneficiary: crypto.PubkeyToAddress(key.PublicKey)}
		for _, tx := range signed {
			broken.Legs = append(broken.Legs, promise.Leg{ChainID: 1, TxHash: tx.Hash()})
		}
		methods["keelhaul_getTransactionStatus"] = scripted(object{"stage": "paid", "paid": "0x1", "legs": c.Promised, "receipt": object{"promise": json.RawMessage(broken.AppendJSON(nil))}})
	}
	var given []*types.Transaction
	for _, i := range c.Given {
		given = append(given, signed[i])
	}
	client := clientOf(n.serve(t, methods))
	var err error
	switch c.Call {
	case "cancel":
		_, err = client.Cancel(t.Context(), key, given, 0)
	case "calls":
		_, err = client.Replace(t.Context(), key, given, Options{}, Call{Chain: "ferrow"})
	default:
		_, err = client.Replace(t.Context(), key, given, Options{})
	}
	if reasonOf(err) != c.Reason || len(n.asked) != c.Sent {
		t.Fatalf("%d transactions are sent, and the call ends in %v", len(n.asked), err)
	}
	if c.Call == "" && c.Sent > 0 && !isBound(n.asked[0]) {
		t.Error("the new transaction is not bound")
	}
}

// Guarantees: G48.
func TestARenewalSendsNoPartOfABundleAlone(t *testing.T) {
	for _, c := range readCases[*renewal](t, "renewals.json") {
		t.Run(c.Name, func(t *testing.T) { inBubble(t, c.play) })
	}
}

func TestNoCounterpartyCanMakeOneSideOfASwapPassForAWholeBundle(t *testing.T) {
	leg := func(from byte, feeCap int64) UnsignedLeg {
		return UnsignedLeg{common.Address{from}, &types.DynamicFeeTx{ChainID: common.Big1, GasFeeCap: big.NewInt(feeCap)}}
	}
	if _, err := Bind([]UnsignedLeg{leg(1, wholeMark-5), leg(1, 5), leg(2, 9)}, Options{}); !errors.Is(err, ErrMalformed) {
		t.Error(err)
	}
}

func TestARenewalKeepsTheTermsThatItsClientHasBound(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		n.refuseWrites(refusal.Expired)
		c, terms := clientOf(n.serve(t, nil)), Options{Beneficiary: common.Address{3}, MinPenalty: seven}
		f := c.Pipeline(t.Context(), key).Send(terms, Call{Chain: "ferrow"})
		if _, err := f.Wait(); !errors.Is(err, ErrExpired) {
			t.Fatal(err)
		}
		n.refuseWrites(nil)
		var renewed Request
		_, err := c.Replace(t.Context(), key, f.Txs(), Options{OnSigned: func(r Request) error { renewed = r; return nil }})
		if err != nil || !renewed.hasSameCover(&terms) {
			t.Errorf("the renewal has %+v, and ends in %v", renewed.Options, err)
		}
	})
}

func TestEachCancellationSignsATransactionOfItsOwn(t *testing.T) {
	for _, chain := range []Chain{{BaseFee: 1e8}, {BaseFee: 1e8, EVM: true}} {
		rival := types.NewTx(&types.DynamicFeeTx{GasTipCap: big.NewInt(5e8), GasFeeCap: big.NewInt(5e8 + 4e7)})
		d, tags := draft{chain: chain, rivals: []*types.Transaction{rival}}, map[uint64]bool{}
		for range 20 {
			tip, feeCap := d.outbid(uniqueFees(big.NewInt(1e8), chain.headerBaseFee()))
			paid := chain.pricePaid(types.NewTx(&types.DynamicFeeTx{GasTipCap: tip, GasFeeCap: feeCap}))
			if tags[tagOf(tip, feeCap)] = true; tip.Cmp(feeCap) > 0 || paid.Int64() != chain.pricePaid(rival).Int64()+1 {
				t.Errorf("the tip is %s, and the cap %s", tip, feeCap)
			}
		}
		if len(tags) < 10 {
			t.Errorf("20 calls have signed %d transactions", len(tags))
		}
	}
}

func TestTheFatesOnARemovedChainComeFromTheRecord(t *testing.T) {
	var signed []*types.Transaction
	for _, id := range []*big.Int{common.Big2, common.Big1} {
		signed = append(signed, types.MustSignNewTx(key, types.LatestSignerForChainID(id), &types.DynamicFeeTx{ChainID: id, To: &common.Address{1}}))
	}
	promised := promise.Promise{Legs: []promise.Leg{{ChainID: 2, TxHash: signed[0].Hash()}}}
	inRecord := object{"promise": json.RawMessage(promised.AppendJSON(nil))}
	for want, status := range map[LegFate]any{
		LegLanded: object{"stage": "final", "paid": "0x0", "receipt": inRecord},
		LegMissed: object{"stage": "broken", "paid": "0x1", "receipt": inRecord, "legs": []LegFate{LegMissed}},
		LegPruned: refusal.Pruned,
	} {
		inBubble(t, func(t *testing.T) {
			n := new(tinyNetwork)
			live, _ := url.Parse(n.serve(t, jsonrpc.Methods{"keelhaul_getTransactionStatus": scripted(status)}))
			mux := http.NewServeMux()
			mux.Handle("/chain/gone", handlerOf(jsonrpc.Methods{"eth_getTransactionCount": scripted(refusal.UnknownChain)}))
			mux.Handle("/", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(live) }, Transport: rpcclient.HTTPClient.Transport})
			c, described := clientOf(memnet.NewServer(t, mux).URL), network
			described.Chains, described.RemovedChains = network.Chains[:1], []Chain{{Name: "gone", ChainID: 2}}
			c.network.Store(&described)
			if got, err := c.Cancel(t.Context(), key, signed, 0); !slices.Equal(got.Originals, []LegFate{want, LegReplaced}) {
				t.Errorf("got %+v, %v, and not %s", got, err, want)
			}
		})
	}
}

func TestARenewedBundleCanBeRenewedAgainByAnotherClient(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n := new(tinyNetwork)
		n.refuseWrites(refusal.InsufficientFunds)
		url := n.serve(t, nil)
		txs := clientOf(url).Pipeline(t.Context(), key).Send(Options{}, step(7), step(7), step(7)).Txs()
		for range 3 {
			renewed, err := clientOf(url).Renew(t.Context(), key, txs, Options{}, nil)
			if !errors.Is(err, ErrInsufficientFunds) {
				t.Fatal(err)
			}
			txs = renewed.Txs
		}
	})
}
func TestARenewalOfOneMissedLegKeepsItsBeneficiaryAndDemandsNoPenalty(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n, terms := new(tinyNetwork), Options{Beneficiary: common.Address{3}, MinPenalty: seven}
		broken := promise.Promise{Beneficiary: terms.Beneficiary}
		url := n.serve(t, jsonrpc.Methods{"keelhaul_getTransactionStatus": func(context.Context, jsonrpc.Params) (any, error) {
			receipt := object{"promise": json.RawMessage(broken.AppendJSON(nil))}
			return object{"stage": "paid", "paid": "0x1", "legs": []LegFate{LegLanded, LegMissed}, "receipt": receipt}, nil
		}})
		signer := clientOf(url)
		f := signer.Pipeline(t.Context(), key).Send(terms, step(7), step(8))
		_, _ = f.Wait() // Only its transactions matter.
		for _, tx := range f.Txs() {
			broken.Legs = append(broken.Legs, promise.Leg{ChainID: 1, TxHash: tx.Hash()})
		}
		for c, want := range map[*Client]Options{signer: {Beneficiary: terms.Beneficiary}, clientOf(url): {Beneficiary: terms.Beneficiary}} {
			n.set(func() { n.landed = f.Txs()[:1:1] })
			var renewed Request
			_, err := c.Replace(t.Context(), key, f.Txs()[1:], Options{OnSigned: func(r Request) error { renewed = r; return nil }})
			if err != nil || !renewed.hasSameCover(&want) {
				t.Errorf("the renewal has %+v, and ends in %v", renewed.Options, err)
			}
		}
	})
}

func TestARenewalPaysNoMoreThanItsOriginalForARememberedPenalty(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		n, call := new(tinyNetwork), step(7)
		c := clientOf(n.serve(t, nil))
		n.refuseWrites(refusal.InsufficientFunds)
		call.MaxGasPrice = 1e9
		terms := Options{Penalty: c.Network().MaxPenalty, MinPenalty: seven}
		f := c.Pipeline(t.Context(), key).Send(terms, call, call)
		_, _ = f.Wait() // Only its transactions matter.
		var renewed Request
		_, _ = c.Replace(t.Context(), key, f.Txs(), Options{OnSigned: func(r Request) error { renewed = r; return nil }})
		if len(renewed.Txs) != 2 || !renewed.hasSameCover(&terms) {
			t.Fatalf("the renewal is %+v", renewed)
		}
		for _, tx := range renewed.Txs {
			if paid := c.Network().Chains[0].pricePaid(tx).Uint64(); paid != call.MaxGasPrice+1 {
				t.Errorf("a renewed leg pays %d wei a gas", paid)
			}
		}
	})
}

func TestAWithdrawalPaysWhatIsDemandedUpToItsMaxGasPrice(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		for limit, want := range map[uint64]uint64{0: 1000 * baseFee, 2000e9: 1500e9} {
			n := new(tinyNetwork)
			c := clientOf(n.serve(t, nil))
			chain := c.Network().Chains[0]
			c.suggestions.Store(suggestionsOf([]Slot{{ChainID: chain.ChainID, SuggestedGasPrice: 1500e9}}))
			if _, err := c.Withdraw(t.Context(), key, WithdrawOptions{Chain: chain.Name, Amount: seven, MaxGasPrice: limit}); err != nil {
				t.Fatal(err)
			}
			if paid := chain.pricePaid(n.landed[0]).Uint64(); paid != want {
				t.Errorf("with the limit %d it pays %d", limit, paid)
			}
		}
	})
}
