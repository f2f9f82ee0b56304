package gateway

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// TestAGatewayThatStopsAnswersTheCallsThatItHasStarted uses calls that have left the backlog, and wait for their block.
func TestAGatewayThatStopsAnswersTheCallsThatItHasStarted(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for over ten seconds")
	}
	s := newTestNetwork(t)
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1, block: 1}) // The call waits for that block.
	var hasLanded atomic.Bool
	polled := make(chan struct{}, 1)
	s.serve("ferrow", jsonrpc.Methods{"eth_getTransactionReceipt": func(context.Context, jsonrpc.Params) (any, error) {
		polled <- struct{}{}
		time.Sleep(2 * time.Second)
		hasLanded.Store(true)
		return map[string]string{"blockNumber": "0x1", "transactionIndex": "0x0", "status": "0x1"}, nil
	}})
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_getVerdict": func(context.Context, jsonrpc.Params) (any, error) {
		return map[string]string{"status": "honored"}, nil
	}})
	ws, _, err := websocket.Dial(t.Context(), s.url+"/chain/ferrow", nil)
	must(0, err)
	defer ws.CloseNow()
	call := fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":"eth_sendRawTransactionSync","params":[%s]}`,
		quoted(txtest.Transfer(ferrow, 0)))
	must(0, ws.Write(t.Context(), websocket.MessageText, call))
	<-polled
	s.stopGateway()
	if !hasLanded.Load() {
		t.Fatal("the gateway has stopped before the call could be answered")
	}
	if _, text, err := ws.Read(t.Context()); !strings.Contains(string(text), "keelhaulReceipt") {
		t.Errorf("got %s, %v", text, err)
	}
	if _, _, err := ws.Read(t.Context()); err == nil {
		t.Error("the WebSocket is still open")
	}
}
