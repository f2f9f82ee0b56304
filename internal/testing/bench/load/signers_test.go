package load

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

func TestAKeyThatWasAddedLaterCountsAndNoOther(t *testing.T) {
	added := common.Address{1}
	gateway := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
		"keelhaul_network": func(context.Context, jsonrpc.Params) (any, error) {
			return map[string]any{"signers": []common.Address{added}}, nil
		},
	}))
	defer gateway.Close()
	signers, urls := addedSigners{known: map[common.Address]bool{}}, []string{gateway.URL}
	if !signers.has(urls, added) || signers.has(urls, common.Address{2}) {
		t.Fatalf("the signers are %v", signers.known)
	}
}
