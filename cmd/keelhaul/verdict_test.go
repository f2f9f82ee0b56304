package main

import (
	"context"
	"io"
	"math/big"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAVerdictAtTheDeadlineWarnsThatTheLegsMayLand(t *testing.T) {
	receipt := &promise.Receipt{Promise: promise.Promise{Deadline: 30}}
	for block, wantsWarning := range map[uint64]bool{29: false, 30: true} {
		v := client.Verdict{Status: client.Broken, Paid: big.NewInt(1), MissedLegs: []int{0}, SettlementBlock: block}
		if text := explain(receipt, v, false); strings.Contains(text, "may still land") != wantsWarning {
			t.Errorf("judged in block %d: %s", block, text)
		}
		if text := explain(receipt, v, true); !strings.Contains(text, "may still land") {
			t.Errorf("judged in a successor's block %d: %s", block, text)
		}
	}
}

func TestASendThatWaitsThroughARecoveryWarnsThatTheLegsMayLand(t *testing.T) {
	type object = map[string]any
	old := rulestest.SmallGame(t)
	receipt := old.Receipt(old.Promise(1, 900, old.Leg(rulestest.Ferrow, 1, 0, 1)), rulestest.SignerKey)
	signers := []client.RetiredSigner{{Address: old.Config.Signers[0], LastDeadline: 1000}}
	successor := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_network": func(context.Context, jsonrpc.Params) (any, error) {
			return object{
				"slotMs": "0x7d0", "settlementBlockMs": "0x3e8", "chains": []object{{"name": "quay", "chainId": "0x1"}},
				"predecessors": []client.Predecessor{{Domain: old.Config.Domain(), Signers: signers}},
			}, nil
		},
		"keelhaul_getVerdict": func(context.Context, jsonrpc.Params) (any, error) {
			return object{"status": "broken", "paid": "0x1", "missedLegs": []string{"0x0"}, "settlementBlock": "0x5"}, nil
		},
	}))
	defer successor.Close()
	send := sendCmd{Wait: true, nodeFlags: nodeFlags{URL: []string{successor.URL}}}
	gateways, err := send.dial(t.Context())
	rulestest.Must(t, err)
	output, stdout, err := os.Pipe()
	rulestest.Must(t, err)
	defer func(real *os.File) { os.Stdout = real }(os.Stdout)
	os.Stdout = stdout
	rulestest.Must(t, send.report(t.Context(), gateways, receipt))
	rulestest.Must(t, stdout.Close())
	if text, _ := io.ReadAll(output); !strings.Contains(string(text), "may still land") {
		t.Errorf("there is no warning:\n%s", text)
	}
}
