package jsonrpc_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// counting serves streams that count up to their parameter, in results of 32 kB, and then end with the error pruned.
func counting(t *testing.T, pulled *atomic.Int64) string {
	subscribe := func(_ context.Context, p jsonrpc.Params) (any, error) {
		var n, last int
		return &jsonrpc.Stream{Notification: "count", Next: func(context.Context) ([]json.RawMessage, error) {
			n++
			if n > last {
				return nil, refusal.Pruned
			}
			pulled.Add(1)
			return []json.RawMessage{fmt.Appendf(nil, `[%d,"%s"]`, n, strings.Repeat("x", 32<<10))}, nil
		}}, p.Bind(&last)
	}
	return serve(t, jsonrpc.Handler(jsonrpc.Methods{"subscribe": subscribe, "unsubscribe": jsonrpc.Unsubscribe}))
}

func TestAStreamFollowsItsIDAndEndsWithItsError(t *testing.T) {
	url := counting(t, new(atomic.Int64))
	if err := jsonrpc.Call(t.Context(), url, nil, "subscribe", 1); !errors.Is(err, refusal.Malformed) {
		t.Errorf("over HTTP: %v", err)
	}
	ws := dial(t, url)
	send(t, ws, call(1, "subscribe", "[3]"))
	id := fastjson.GetString(receive(t, ws), "result")
	for n := 1; n <= 3; n++ {
		text := receive(t, ws)
		count := fastjson.GetInt(text, "params", "result", "0")
		if count != n || fastjson.GetString(text, "params", "subscription") != id {
			t.Fatalf("notification %d of %q is %.200s", n, id, text)
		}
	}
	if text := receive(t, ws); fastjson.GetString(text, "params", "error", "data", "reason") != "pruned" {
		t.Fatalf("the last notification is %.200s", text)
	}
}

func TestAStreamWaitsForItsReaderAndStopsWhenTold(t *testing.T) {
	var pulled atomic.Int64
	url := counting(t, &pulled)
	slow, other := dial(t, url), dial(t, url)
	send(t, slow, call(1, "subscribe", "[1000000]"))
	id := fmt.Sprintf("[%q]", fastjson.GetString(receive(t, slow), "result"))
	for before := int64(-1); before != pulled.Load(); time.Sleep(200 * time.Millisecond) {
		before = pulled.Load()
		if before > 2000 {
			t.Fatal("64 MB were pulled for a client that does not read")
		}
	}
	send(t, other, call(1, "unsubscribe", id))
	if fastjson.GetBool(receive(t, other), "result") {
		t.Fatal("another client ended the subscription")
	}
	send(t, slow, call(2, "unsubscribe", id))
	for n := 1; ; n++ {
		text := receive(t, slow)
		if fastjson.GetBool(text, "result") {
			break
		}
		if fastjson.GetInt(text, "params", "result", "0") != n {
			t.Fatalf("notification %d is %.200s", n, text)
		}
	}
	send(t, slow, call(3, "unsubscribe", id))
	if string(receive(t, slow)) != `{"jsonrpc":"2.0","id":3,"result":false}` {
		t.Fatal("the subscription went on")
	}
}
