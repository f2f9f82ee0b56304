// This test runs the JSON-RPC server, which compiles only for Linux.
//go:build linux

package client

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
)

func TestASocketThatHasFailedIsOpenedAgainWhileRequestsWait(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var dials atomic.Int32
		rpc := handlerOf(jsonrpc.Methods{})
		server := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if dials.Add(1) > 1 {
				rpc.ServeHTTP(w, r)
			}
		}))
		var o overflow
		set, began := o.beginWaiting(), time.Now()
		defer o.endWaiting(set)
		for set.open(t.Context(), server.URL) == nil {
			if time.Sleep(time.Millisecond); time.Since(began) > 20*time.Second {
				t.Fatal("the socket was never opened again")
			}
		}
		if took := time.Since(began); took < time.Duration(dials.Load()-1)*redialAfter {
			t.Errorf("%d dials within %v", dials.Load(), took)
		}
	})
}
