//go:build linux

package client

import (
	"context"
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

func TestAPipelineAsksAnEVMChainForTheNonceOfASender(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := clientOf(serve(t, jsonrpc.Methods{"eth_getTransactionCount": func(_ context.Context, p jsonrpc.Params) (any, error) {
			if string(p[1]) != `{"blockNumber":"pending","isSender":true}` {
				return nil, refusal.Malformed
			}
			return "0x7", nil
		}}))
		withEVM := network
		withEVM.Chains = []Chain{{Name: "quay", ChainID: 1, BaseFee: 1e8, EVM: true}}
		c.network.Store(&withEVM)
		nonces := map[string]uint64{}
		if err := c.Pipeline(t.Context(), key).learnNonces([]Call{{Chain: "quay"}}, nonces); nonces["quay"] != 7 {
			t.Errorf("the nonces are %v, and the error is %v", nonces, err)
		}
	})
}
