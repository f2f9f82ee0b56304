package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

func TestATransactionIsNotCalledBrokenWhileItMayHaveANewerPromise(t *testing.T) {
	s := newTestNetwork(t)
	old := &promise.Promise{Sequence: 1, Legs: []promise.Leg{{ChainID: s.Genesis.Chains[0].ChainID, TxHash: common.Hash{1}}}}
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_findPromise": func(context.Context, jsonrpc.Params) (any, error) {
		return &api.FoundPromise{Promise: must(json.Marshal(old)), Status: "broken"}, nil
	}})
	var status json.RawMessage
	err := jsonrpc.Call(t.Context(), s.url, &status, "keelhaul_getTransactionStatus", common.Hash{1})
	if !errors.Is(err, refusal.Unavailable) {
		t.Errorf("with no sequencer, the status is %s, %v", status, err)
	}
}
