//go:build linux

package client

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestALargeBatchTakesNoConnectionWhileOthersWait(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var o overflow
		defer o.endWaiting(o.beginWaiting())
		body := append([]byte(`[{"jsonrpc":"2.0","id":0,"method":"keelhaul_promise"}]`), bytes.Repeat([]byte(" "), maxSharedBytes)...)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, serve(t, jsonrpc.Methods{}), bytes.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		knownbug.Expect(t, 1922, func() error {
			_, _, err := o.send(request, func(*http.Request) ([]byte, string, error) {
				return nil, "", errors.New("the batch keeps an HTTP connection, and its turn, for its whole wait")
			}, nil)
			return err
		})
	})
}

func TestLargeBatchesLeaveTurnsForOtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e endpoints
		getsATurn := func(dataBytes int) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			request := &Request{Txs: []*types.Transaction{types.NewTx(&types.DynamicFeeTx{Data: make([]byte, dataBytes)})}}
			e.newTurn(method{limits: limitsOfRequests([]*rpcCall{{request: request}})}).take(ctx)
			return ctx.Err() == nil
		}
		for range 2 * requestTurns {
			getsATurn(maxSharedBytes / 2)
		}
		if !getsATurn(0) {
			t.Error("a small request waits for the large ones")
		}
	})
}
