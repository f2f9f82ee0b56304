package gateway

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"weak"

	"github.com/coder/websocket"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// Guarantees: G40.
func TestASubscriptionOutlastsAnOutageButNotPruning(t *testing.T) {
	s := newTestNetwork(t)
	var failed atomic.Bool
	// This oracle has pruned everything, which must not end the subscription while the other has its outage.
	s.serve("oracle-1", jsonrpc.Methods{
		"keelhaul_getSettlementBlock": func(context.Context, jsonrpc.Params) (any, error) { return nil, refusal.Pruned },
		"keelhaul_getEvents":          func(context.Context, jsonrpc.Params) (any, error) { return nil, refusal.Pruned },
	})
	s.serve("oracle-2", jsonrpc.Methods{
		"keelhaul_getSettlementBlock": func(context.Context, jsonrpc.Params) (any, error) {
			return settlementHead{Number: 1}, nil
		},
		"keelhaul_getEvents": func(_ context.Context, p jsonrpc.Params) (any, error) {
			var topic string
			var cursor api.Cursor
			switch err := p.Bind(&topic, &cursor); {
			case err != nil:
				return nil, err
			case *cursor.From == 6 && failed.CompareAndSwap(false, true):
				return nil, refusal.Unavailable
			case *cursor.From == 5, *cursor.From == 6:
				return map[string]any{"items": []any{cursor.From}, "next": api.Cursor{From: new(*cursor.From + 1)},
					"more": true}, nil
			}
			return nil, refusal.Pruned
		},
	})
	ws, _, err := websocket.Dial(t.Context(), s.url, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer ws.CloseNow()
	for from, wanted := range map[string][]string{
		"0x1": {`"id":1,"error":{"code":-32001`},
		"0x5": {`"id":1,"result":"0x`, `"result":"0x5"}}`, `"result":"0x6"}}`, `","error":{"code":-32001`},
	} {
		call := fmt.Appendf(nil,
			`{"jsonrpc":"2.0","id":1,"method":"keelhaul_subscribe","params":["promises",{"from":%q}]}`, from)
		if err := ws.Write(t.Context(), websocket.MessageText, call); err != nil {
			t.Fatal(err)
		}
		for _, want := range wanted {
			if _, text, err := ws.Read(t.Context()); !strings.Contains(string(text), want) {
				t.Fatalf("from %s got %s, want %s: %v", from, text, want, err)
			}
		}
	}
}

func TestASubscriptionKeepsOnlyItsTopic(t *testing.T) {
	s := newTestNetwork(t)
	s.serve("oracle-1", jsonrpc.Methods{"keelhaul_getEvents": func(context.Context, jsonrpc.Params) (any, error) {
		return map[string]any{"next": api.Cursor{}, "settlementBlock": "0x1"}, nil
	}})
	filter := fmt.Appendf(nil, `{%s}`, strings.Repeat(" ", 1000))
	kept := weak.Make(&filter[0])
	stream := must(newEventSource(s.Network).subscribe(t.Context(), jsonrpc.Params{[]byte(`"promises"`), filter}))
	runtime.GC()
	if kept.Value() != nil {
		t.Error("the filter is still in memory")
	}
	runtime.KeepAlive(stream)
}
