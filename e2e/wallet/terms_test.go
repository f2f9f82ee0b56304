package wallet

import (
	"crypto/ecdsa"
	"errors"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// boundBundles has two parties bind a swap, and tries its legs at every entrance before it sends the whole (G48, G49).
func boundBundles(t *testing.T, network *harness.Network) {
	ctx, gateway := t.Context(), network.Gateway(0)
	c, err := client.Dial(ctx, gateway)
	must(t, err)
	maker, taker, cold := newUser(t, network), newUser(t, network), common.Address{0xc0, 0x1d}
	var legs []client.UnsignedLeg
	for i, from := range []common.Address{maker.address, taker.address} {
		legs = append(legs, client.UnsignedLeg{From: from, Tx: &types.DynamicFeeTx{
			ChainID: new(big.Int).SetUint64(c.Network().Chains[i].ChainID), To: &cold, Gas: 21_000, GasFeeCap: big.NewInt(1e9),
		}})
	}
	options := client.Options{Penalty: big.NewInt(5), Beneficiary: cold}
	bundle, err := client.Bind(legs, options)
	must(t, err)
	var txs []*types.Transaction
	var raw []hexutil.Bytes
	for i, key := range []*ecdsa.PrivateKey{maker.key, taker.key} {
		txs = append(txs, types.MustSignNewTx(key, types.LatestSignerForChainID(legs[i].Tx.ChainID), legs[i].Tx))
		encoded, err := txs[i].MarshalBinary()
		must(t, err)
		raw = append(raw, encoded)
	}
	if again, err := (&client.Request{Txs: txs, Options: options}).Bundle(); err != nil || again.Hash() != bundle.Hash() {
		t.Errorf("the signed request gives the bundle %+v, %v", again, err)
	}

	type object = map[string]any
	plain, wallet := []hexutil.Bytes{maker.transfer(0, 0)}, gateway+"/chain/ferrow"
	for _, attempt := range []struct {
		url, method string
		parameter   any
		want        refusal.Reason
	}{
		{wallet, "eth_sendRawTransaction", raw[0], refusal.BundleRequired},
		{wallet, "eth_sendRawTransactionSync", raw[0], refusal.BundleRequired},
		{wallet, "eth_sendBundle", object{"txs": raw[:1]}, refusal.BundleRequired},
		{gateway, "eth_sendBundle", object{"txs": raw}, refusal.BundleRequired},
		{gateway, "keelhaul_promise", object{"txs": raw[1:]}, refusal.BundleRequired},
		{gateway, "keelhaul_promise", object{"txs": raw, "penalty": 5, "beneficiary": taker.address}, refusal.BundleRequired},
		{gateway, "keelhaul_promise", object{"txs": plain, "beneficiary": cold}, refusal.UnauthorizedBeneficiary},
		{gateway, "keelhaul_promise", object{"txs": plain, "penalty": uint64(2e18)}, refusal.PenaltyTooLow},
		{gateway, "keelhaul_promise", object{"txs": plain, "penalty": 1, "minPenalty": 2}, refusal.Malformed},
		{gateway, "keelhaul_promise", object{"txs": plain, "penalty": 0}, refusal.Malformed},
		{gateway, "keelhaul_promise", object{"txs": plain, "beneficiary": common.Address{}}, refusal.Malformed},
		{gateway, "keelhaul_quote", object{"legs": []object{{"chainId": 1 << 40, "to": cold, "gas": 21_000}}}, refusal.UnknownChain},
		{gateway, "keelhaul_quote", object{"legs": []object{{"chainId": legs[0].Tx.ChainID, "to": cold, "gas": 1}}}, refusal.GasTooLow},
		{gateway, "keelhaul_quote", object{"legs": []any{7}}, refusal.Malformed},
	} {
		if err := jsonrpc.Call(ctx, attempt.url, new(any), attempt.method, attempt.parameter); !errors.Is(err, attempt.want) {
			t.Errorf("%s of %v got %v; want %s", attempt.method, attempt.parameter, err, attempt.want.String())
		}
	}
	receipt, err := c.Promise(ctx, txs, options)
	if must(t, err); receipt.Promise.Beneficiary != cold || receipt.Promise.Penalty.Uint64() != 5 {
		t.Errorf("got %+v", receipt.Promise)
	}
	for _, other := range []client.Options{{Penalty: options.Penalty}, {Beneficiary: cold}, {Beneficiary: cold, Penalty: big.NewInt(6)}} {
		if c.Check(ctx, receipt, client.Request{Txs: txs, Options: other}) == nil {
			t.Errorf("the receipt passes for one with the terms %+v", other)
		}
	}
	if verdict, err := c.WaitVerdict(ctx, receipt); err != nil || verdict.Status != client.Honored {
		t.Errorf("the verdict is %+v, %v", verdict, err)
	}
}

// namedCover has the Go client and the command raise their fees to a penalty, as far as their limits allow (G49).
func namedCover(t *testing.T, network *harness.Network) {
	c, err := client.Dial(t.Context(), network.Gateway(0))
	must(t, err)
	pipeline, to := c.Pipeline(t.Context(), newUser(t, network).key), newUser(t, network).address
	options := client.Options{Penalty: big.NewInt(1e16 + 1), ExpiresIn: time.Minute, MaxBlocksAhead: 8}
	capped, free := client.Call{Chain: "ferrow", To: to, MaxGasPrice: 1e9}, client.Call{Chain: "quay", To: to}
	if _, err := pipeline.Send(options, capped).Wait(); !errors.Is(err, client.ErrPenaltyTooLow) {
		t.Errorf("a call that may not pay for its cover got %v", err)
	}
	swap := pipeline.Send(options, capped, free)
	receipt, err := swap.Wait()
	must(t, err)
	overpaid := new(big.Int).Sub(c.Network().Penalty(swap.Txs()), options.Penalty)
	if receipt.Promise.Penalty.CmpBig(options.Penalty) != 0 || overpaid.Int64() >= 10*25_300 || swap.Txs()[0].GasFeeCap().Int64() != 1e9 {
		t.Errorf("the penalty is %s wei, and the fees buy %s more", &receipt.Promise.Penalty, overpaid)
	}
	if _, err := c.Promise(t.Context(), swap.Txs()[:1], client.Options{}); !errors.Is(err, client.ErrBundleRequired) {
		t.Errorf("a leg that the pipeline has signed got %v when sent alone", err)
	}

	harness.Eventually(t, "a quote meets a recipient in demand", func() error {
		call := client.Call{Chain: "otterby", To: newUser(t, network).address}
		pipeline.Send(client.Options{}, client.Call{Chain: call.Chain, To: call.To, Gas: 280_000}).Txs()
		quote, err := c.Quote(t.Context(), client.Options{}, call)
		if err != nil || quote.Legs[0].GasPrice.Int64() < 5e9 {
			return errors.Join(err, errors.New("the recipient's block may have closed"))
		}
		otterby, _ := c.Network().Chain(call.Chain)
		call.Tip = new(big.Int).SetUint64(quote.Legs[0].GasPrice.Uint64() - otterby.BaseFee)
		_, err = pipeline.Send(client.Options{}, call).Wait()
		must(t, err)
		return nil
	})

	send := []string{"send", "--url", network.Gateway(0), "ferrow", "quay", "--bind", "--penalty"}
	for want, flags := range map[string][]string{
		"25300 gas at 19762845850 wei":           {"0.01", "--quote"},
		to.Hex() + " is paid 0.01 ether":         {"0.01", "--beneficiary", to.Hex(), "--expires-in", "1m"},
		"network sells no penalty above 1 ether": {"2"},
	} {
		if out, _ := tryRun(t, "", harness.Binary, slices.Concat(send, flags)...); !strings.Contains(out, want) {
			t.Errorf("send with --penalty %v should print %q, and printed:\n%s", flags, want, out)
		}
	}
}
