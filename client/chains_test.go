//go:build linux

package client

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
	"github.com/keelhaul/keelhaul/promise"
)

func TestAClientLearnsOfAChainFromAReceiptAndNeverForgetsIt(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		later := maps.Clone(networkJSON)
		later["chains"] = append(slices.Clone(networkJSON["chains"].([]object)),
			object{"name": "skerry", "chainId": "0x7", "slotMs": hexutil.Uint64(250), "offsetMs": hexutil.Uint64(1_000_000)})
		server := memnet.NewServer(t, handlerOf(jsonrpc.Methods{"keelhaul_network": scripted(later, networkJSON)}))
		c := clientOf(server.URL)
		r := receipt(func(p *promise.Promise) { p.Legs = []promise.Leg{{ChainID: 7, BlockNumber: 8}} })
		if err := c.Verify(t.Context(), r); err != nil {
			t.Fatal(err)
		}
		if _, err := c.refreshNetwork(t.Context()); err != nil { // This gateway has not heard of the chain.
			t.Fatal(err)
		}
		if seal := c.Network().Seal(r.Promise.Legs[0]); !seal.Equal(started.Add(1002 * time.Second)) {
			t.Errorf("the block seals %v after the genesis", seal.Sub(started))
		}
	})
}
