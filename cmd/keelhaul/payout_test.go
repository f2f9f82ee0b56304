package main

import (
	"context"
	"encoding/pem"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
)

// dialStub returns a client of a network that has quay, has had skerry, and answers each payout with answer.
func dialStub(t *testing.T, answer error) *client.Client {
	type object = map[string]any
	always := func(result any, err error) jsonrpc.Method {
		return func(context.Context, jsonrpc.Params) (any, error) { return result, err }
	}
	server := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_network": always(object{
			"slotMs": "0x7d0", "settlementBlockMs": "0x3e8",
			"chains": []object{{"name": "quay", "chainId": "0x1"}}, "removedChains": []object{{"name": "skerry", "chainId": "0x2"}},
		}, nil),
		"keelhaul_getPayouts": always(object{"balance": "0x9"}, nil),
		"keelhaul_payout":     always(true, answer),
	}))
	t.Cleanup(server.Close)
	gateways, err := client.Dial(t.Context(), server.URL)
	rulestest.Must(t, err)
	return gateways
}

func exitsWith3(err error) bool {
	_, ok := errors.AsType[promisedError](err)
	return ok
}

func TestAPayoutThatMayBeMadeDoesNotExitAsARefusal(t *testing.T) {
	defer func(stdout *os.File) { os.Stdout = stdout }(os.Stdout)
	os.Stdout = nil // No output can be written.
	for _, c := range []struct {
		answer    error
		nonce     *uint64
		mayBeMade bool
	}{
		{nil, nil, true},
		{refusal.BlockFull, nil, false},
		{refusal.BlockFull, new(uint64), true},
		{refusal.NonceTooLow, new(uint64), false},
	} {
		flags := payoutFlags{Chain: "quay", Nonce: c.nonce, JSON: true}
		flags.Amount.wei.SetUint64(9)
		if err := flags.payOut(t.Context(), dialStub(t, c.answer), rulestest.BobKey); err == nil || exitsWith3(err) != c.mayBeMade {
			t.Errorf("%+v: got %#v", c, err)
		}
		// An earlier copy of a whole balance's payout may have had another amount, and so may have used the nonce.
		whole := payoutFlags{Chain: "quay", Nonce: c.nonce, JSON: true}
		mayBeMade := c.mayBeMade || c.answer == refusal.NonceTooLow
		if err := whole.payOut(t.Context(), dialStub(t, c.answer), rulestest.BobKey); err == nil || exitsWith3(err) != mayBeMade {
			t.Errorf("%+v, for the whole balance: got %#v", c, err)
		}
	}
}

func TestAResendOutlivesItsChain(t *testing.T) {
	send := sendCmd{Tx: signedTxs{{}}, limitFlags: limitFlags{Block: []blockFlag{{chain: "skerry", last: 9}}}}
	if o, err := send.options(t.Context(), dialStub(t, nil), time.Now(), []uint64{2}); err != nil || o.Blocks[0].ChainID != 2 {
		t.Errorf("got %+v, %v", o, err)
	}
	if err := send.advise(client.ErrPruned, nil, ""); !exitsWith3(err) {
		t.Errorf("it exits as a refusal: %v", err)
	}
}

func TestSendBindsABundleUnlessToldNotTo(t *testing.T) {
	two := []string{"ferrow", "quay"}
	for send, want := range map[*sendCmd]client.Binding{
		{Chains: two}: client.BindAlways, {Chains: two[:1]}: client.BindNever, {Chains: two, Bind: new(false)}: client.BindNever,
	} {
		var options client.Options
		if _, _, err := send.calls(&options); err != nil || options.Binding != want {
			t.Errorf("%v: got %d, %v", send.Chains, options.Binding, err)
		}
	}
}

func TestTheOperatorsCommandsTrustTheGatewaysCertificates(t *testing.T) {
	gateway := httptest.NewTLSServer(jsonrpc.Handler(jsonrpc.Methods{
		"ping": func(context.Context, jsonrpc.Params) (any, error) { return true, nil },
	}))
	defer gateway.Close()
	network := &config.Network{Dir: t.TempDir()}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: gateway.Certificate().Raw})
	rulestest.Must(t, os.WriteFile(filepath.Join(network.Dir, config.TrustFile), certificate, 0o600))
	rulestest.Must(t, jsonrpc.Call(trustingGateways(t.Context(), network), gateway.URL, nil, "ping"))
}
