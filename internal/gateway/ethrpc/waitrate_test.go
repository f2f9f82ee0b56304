package ethrpc

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
)

// Guarantees: G43.
func TestTheNonceWithWhichAWaitBeginsIsNotRefusedForTheRate(t *testing.T) {
	url := newReadRig(t).serveWithRate(t)
	if _, err := rpcclient.Transport(rpcclient.Direct).Batch(t.Context(), url, "eth_accounts", make([][]any, 1000)); err != nil {
		t.Fatal(err)
	}
	for tag, want := range map[string]error{"latest": nil, "pending": refusal.RateLimited} {
		if err := jsonrpc.Call(t.Context(), url, nil, "eth_getTransactionCount", common.Address{1}, tag); !errors.Is(err, want) {
			t.Errorf("the %s nonce got %v", tag, err)
		}
	}
}
