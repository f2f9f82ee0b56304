package jsonrpc_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/valyala/fastjson"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
	"github.com/keelhaul/keelhaul/promise"
)

func failing(err error) jsonrpc.Method {
	return func(context.Context, jsonrpc.Params) (any, error) { return nil, err }
}

var methods = jsonrpc.Methods{
	"repeat": func(_ context.Context, p jsonrpc.Params) (any, error) {
		var times uint16
		var text *string
		if err := p.Bind(&times, &text); err != nil || text == nil {
			return times, err
		}
		return strings.Repeat(*text, int(times)), nil
	},
	"claim":   func(_ context.Context, p jsonrpc.Params) (any, error) { return nil, p.Bind(new(promise.Receipt)) },
	"nothing": failing(nil),
	"full":    failing(fmt.Errorf("admit: %w", refusal.BlockFull)),
	"nonce":   failing(&refusal.Error{Reason: refusal.NonceTooHigh, ChainID: 17}),
	"disk":    failing(errors.New("a \"disk\"\x01 failed")),
	"bug":     func(_ context.Context, p jsonrpc.Params) (any, error) { return p[99], nil },
}

func serve(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func post(handler http.Handler, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
	return w
}

func dial(t *testing.T, url string) *websocket.Conn {
	options := &websocket.DialOptions{HTTPHeader: http.Header{"Origin": {"https://wallet.example"}}}
	ws, _, err := websocket.Dial(t.Context(), url, options)
	if err != nil {
		t.Fatal(err)
	}
	ws.SetReadLimit(-1)
	t.Cleanup(func() { ws.CloseNow() })
	return ws
}

func send(t *testing.T, ws *websocket.Conn, text string) {
	if err := ws.Write(t.Context(), websocket.MessageText, []byte(text)); err != nil {
		t.Fatal(err)
	}
}

func receive(t *testing.T, ws *websocket.Conn) []byte {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, text, err := ws.Read(ctx)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func call(id any, method, params string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":%v,"method":%q,"params":%s}`, id, method, params)
}

func batch(calls ...string) string { return "[" + strings.Join(calls, ",") + "]" }

// summary shortens an answer to its id, then its result or its error's code and data.
func summary(v *fastjson.Value) string {
	if v.Type() == fastjson.TypeArray {
		var parts []string
		for _, item := range v.GetArray() {
			parts = append(parts, summary(item))
		}
		return batch(parts...)
	}
	if v.Exists("error") {
		reason := string(v.GetStringBytes("error", "data", "reason"))
		return fmt.Sprint(v.Get("id"), " ", v.Get("error", "code"), " ", reason)
	}
	return fmt.Sprint(v.Get("id"), " ", v.Get("result"))
}

const notification = `{"jsonrpc":"2.0","method":"full"}`

// exchanges pairs each message with the summary of the answer that it must get.
var exchanges = [][2]string{
	{call(1, "repeat", `[2,"ab"]`), `1 "abab"`},
	{call(`"a\"\u0001"`, "repeat", `[2]`), `"a\"\u0001" 2`},
	{call("null", "repeat", `[2,null]`), `null 2`},
	{call(1, "repeat", `[1,"[[[[[[[[[[[[[[[[[[\"[[[[[[[[[[[[[[[[[[\\"]`),
		`1 "[[[[[[[[[[[[[[[[[[\"[[[[[[[[[[[[[[[[[[\\"`},
	{call(1, "repeat", `[200,"a"]`), `1 "` + strings.Repeat("a", 200) + `"`},
	{call(1, "repeat", `[40000,"ab"]`), `1 "` + strings.Repeat("ab", 40000) + `"`},
	{`{"jsonrpc":"2.0","id":1,"method":"nothing"}`, `1 null`},
	{call(1, "repeat", `[]`), `1 -32602 malformed`},
	{call(1, "repeat", `[null]`), `1 -32602 malformed`},
	{call(1, "repeat", `["2"]`), `1 -32602 malformed`},
	{call(1, "repeat", `[1,"a",3]`), `1 -32602 malformed`},
	{call(1, "nothing", `{"a":1}`), `1 -32602 malformed`},
	{call(1, "claim", `[{}]`), `1 -32602 invalid_receipt`},
	{call(1, "full", `[]`), `1 -32003 block_full`},
	{call(1, "disk", `[]`), `1 -32603 `},
	{call(1, "bug", `[]`), `1 -32603 `},
	{call(1, "other", `[]`), `1 -32601 `},
	{call("{}", "nothing", `[]`), `null -32600 malformed`},
	{`{"id":1,"method":"nothing"}`, `1 -32600 malformed`},
	{`{"jsonrpc":"2.0","method":1}`, `null -32600 malformed`},
	{`[]`, `null -32600 malformed`},
	{``, `null -32700 malformed`},
	{`{"jsonrpc":"2.0"`, `null -32700 malformed`},
	{call("1-2", "nothing", `[]`), `null -32700 malformed`},
	{strings.Repeat("[", 1000), `null -32602 too_large`},
	{call(1, "nothing", batch(slices.Repeat([]string{"0"}, 300_000)...)), `null -32602 too_large`},
	{batch(slices.Repeat([]string{notification}, 1001)...), `[null -32602 too_large]`},
	{batch(append(slices.Repeat([]string{notification}, 1000), call(7, "nothing", `[]`))...), `[7 -32602 too_large]`},
	{batch(notification, call(1, "nothing", `[]`), "7", call(2, "full", `[]`)),
		`[1 null,null -32600 malformed,2 -32003 block_full]`},
}

func TestAnswersOverBothTransports(t *testing.T) {
	handler := jsonrpc.Handler(methods)
	ws := dial(t, serve(t, handler))
	for _, exchange := range exchanges {
		send(t, ws, notification)
		send(t, ws, exchange[0])
		for _, answer := range [][]byte{post(handler, exchange[0]).Body.Bytes(), receive(t, ws)} {
			if !json.Valid(answer) || summary(fastjson.MustParseBytes(answer)) != exchange[1] {
				t.Errorf("%.80s got %.200s, want %.80s", exchange[0], answer, exchange[1])
			}
		}
	}
}

func TestHTTP(t *testing.T) {
	handler := jsonrpc.Handler(methods)
	for _, c := range []struct {
		verb, body string
		status     int
		contains   string
	}{
		{http.MethodPost, notification, http.StatusNoContent, ""},
		{http.MethodPost, batch(notification, notification), http.StatusNoContent, ""},
		{http.MethodPost, strings.Repeat(" ", jsonrpc.MaxMessageBytes+1),
			http.StatusRequestEntityTooLarge, "too_large"},
		{http.MethodPost, call(1, "nonce", `[]`), http.StatusOK,
			`"data":{"reason":"nonce_too_high","chainId":"0x11","expectedNonce":"0x0"}`},
		{http.MethodPost, batch(slices.Repeat([]string{call(1, "repeat", `[65000,"abcd"]`)}, 300)...),
			http.StatusOK, "overloaded"},
		{http.MethodGet, "", http.StatusMethodNotAllowed, "POST"},
		{http.MethodOptions, "", http.StatusNoContent, ""},
	} {
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequest(c.verb, "/", strings.NewReader(c.body)))
		allowsAnyOrigin := w.Header().Get("Access-Control-Allow-Origin") == "*"
		if w.Code != c.status || !strings.Contains(w.Body.String(), c.contains) || !allowsAnyOrigin {
			t.Errorf("%s %.80s got %d %v %.200s", c.verb, c.body, w.Code, w.Header(), w.Body)
		}
	}
}

// No call is answered before the last has started, so a server that waited for answers would hang.
func TestOrderedCallsStartInOrderWithoutWaiting(t *testing.T) {
	const singles, total = 500, 500 + jsonrpc.MaxBatch
	var mu sync.Mutex
	var replies []func()
	next := func(_ context.Context, params []*fastjson.Value) (jsonrpc.Start, error) {
		n := params[0].GetInt()
		if n%100 == 0 {
			time.Sleep(time.Millisecond) // Later calls of the batch are prepared sooner.
		}
		return func(reply jsonrpc.Reply) {
			mu.Lock()
			defer mu.Unlock()
			place := len(replies)
			replies = append(replies, func() { reply(place, nil) })
			if len(replies) == total {
				for _, reply := range slices.Backward(replies) {
					reply()
				}
			}
		}, nil
	}
	ws := dial(t, serve(t, &jsonrpc.Server{Ordered: map[string]jsonrpc.Ordered{"next": next}}))
	var calls []string
	for n := range total {
		calls = append(calls, call(n, "next", fmt.Sprintf("[%d]", n)))
	}
	largestBatch := batch(calls[singles/2 : total-singles/2]...)
	for _, text := range slices.Concat(calls[:singles/2], []string{largestBatch}, calls[total-singles/2:]) {
		send(t, ws, text)
	}
	for answered := 0; answered < total; {
		answers := []*fastjson.Value{fastjson.MustParseBytes(receive(t, ws))}
		if all := answers[0].GetArray(); all != nil {
			answers = all
		}
		for _, answer := range answers {
			answered++
			if !answer.Exists("result") || answer.GetInt("id") != answer.GetInt("result") {
				t.Fatalf("out of order: %s", answer)
			}
		}
	}
}

func TestAClientThatDoesNotReadIsNotReadAndBlocksNobody(t *testing.T) {
	var started atomic.Int64
	bulk := strings.Repeat("a", 10_000)
	replyInBulk := func(context.Context, []*fastjson.Value) (jsonrpc.Start, error) {
		return func(reply jsonrpc.Reply) {
			reply(bulk, nil)
			started.Add(1)
		}, nil
	}
	url := serve(t, &jsonrpc.Server{Ordered: map[string]jsonrpc.Ordered{"bulk": replyInBulk}})
	nonReader := dial(t, url)
	flood := []byte(batch(slices.Repeat([]string{call(1, "bulk", `[]`)}, 100)...))
	go func() {
		for nonReader.Write(t.Context(), websocket.MessageText, flood) == nil {
		}
	}()
	for last := int64(0); last == 0 || started.Load() > last; time.Sleep(300 * time.Millisecond) {
		last = started.Load()
		if last > 30_000 {
			t.Fatalf("%d calls have started, and no answer was read", last)
		}
	}
	other := dial(t, url)
	send(t, other, call(1, "bulk", `[]`))
	receive(t, other)
}

func TestCallReturnsTheRefusal(t *testing.T) {
	err := jsonrpc.Call(t.Context(), serve(t, jsonrpc.Handler(methods)), nil, "nonce")
	if e, ok := errors.AsType[*refusal.Error](err); !ok || !errors.Is(err, refusal.NonceTooHigh) || e.ChainID != 17 {
		t.Fatalf("got %#v", err)
	}
}

// callAny calls the first of urls that gives a conclusive answer. It moves on only after a failure.
func callAny(t *testing.T, urls []string, method string, params ...any) error {
	return jsonrpc.NewHedgedCaller(time.Hour, rpcclient.Fixed(urls...)).Call(t.Context(), nil, method, params...)
}

func TestAHedgedCallGetsPastDeadPausedUnreadyAndDamagedServers(t *testing.T) {
	var asked atomic.Int32
	neverAnswer := func(ctx context.Context, _ jsonrpc.Params) (any, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	paused := serve(t, jsonrpc.Handler(jsonrpc.Methods{"repeat": neverAnswer}))
	unready := serve(t, jsonrpc.Handler(jsonrpc.Methods{"repeat": func(context.Context, jsonrpc.Params) (any, error) {
		asked.Add(1)
		return nil, refusal.Unavailable
	}}))
	const dead = "http://127.0.0.1:0"
	err := callAny(t, []string{dead, unready}, "repeat", 1)
	if !jsonrpc.Inconclusive(err) || asked.Load() != 1 {
		t.Fatalf("after %d calls: %v", asked.Load(), err)
	}
	damaged := serve(t, jsonrpc.Handler(jsonrpc.Methods{"repeat": func(context.Context, jsonrpc.Params) (any, error) {
		return nil, errors.New("damaged data")
	}}))
	err = callAny(t, []string{damaged, damaged}, "repeat", 1)
	if jsonrpc.Inconclusive(err) || err == nil {
		t.Fatalf("the only answer, an internal error, came back as %v", err)
	}
	if err := callAny(t, []string{damaged, dead}, "repeat", 1); !jsonrpc.Inconclusive(err) {
		t.Fatalf("beside a server that did not answer, an internal error came back as %v", err)
	}
	working := serve(t, jsonrpc.Handler(methods))
	caller := jsonrpc.NewHedgedCaller(10*time.Millisecond, rpcclient.Fixed(paused, dead, unready, damaged, working))
	var result string
	if err := caller.Call(t.Context(), &result, "repeat", 2, "a"); err != nil || result != "aa" {
		t.Fatalf("got %q, %v", result, err)
	}
	if err := caller.Call(t.Context(), nil, "repeat"); !errors.Is(err, refusal.Malformed) || jsonrpc.Inconclusive(err) {
		t.Fatalf("a refusal came back as %v", err)
	}
}

func TestAHedgedCallGetsPastAServerThatIsBusyOrHasPruned(t *testing.T) {
	for _, reason := range []refusal.Reason{refusal.Overloaded, refusal.RateLimited, refusal.Pruned} {
		refusing := serve(t, jsonrpc.Handler(jsonrpc.Methods{"repeat": failing(reason)}))
		working := serve(t, jsonrpc.Handler(methods))
		if err := callAny(t, []string{refusing, working}, "repeat", 2, "a"); err != nil {
			t.Errorf("one server's refusal ended the call: %v", err)
		}
		if err := callAny(t, []string{refusing, refusing}, "repeat"); !errors.Is(err, reason) {
			t.Errorf("got %v, want %v", err, reason)
		}
		err := callAny(t, []string{refusing, "http://127.0.0.1:0"}, "repeat")
		if !jsonrpc.Inconclusive(err) {
			t.Errorf("beside a server that did not answer: %v", err)
		}
	}
}

func TestAfterOneServerHasFailedAHedgedCallWaitsForASlowServerButNotForASilentOne(t *testing.T) {
	unready := serve(t, jsonrpc.Handler(jsonrpc.Methods{"work": failing(refusal.Unavailable)}))
	slow := serve(t, jsonrpc.Handler(jsonrpc.Methods{"work": func(context.Context, jsonrpc.Params) (any, error) {
		time.Sleep(2 * time.Second)
		return nil, nil
	}}))
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	call := func(second string) error {
		return jsonrpc.NewHedgedCaller(10*time.Millisecond, rpcclient.Fixed(unready, second)).Call(ctx, nil, "work")
	}
	if err := call(slow); err != nil {
		t.Errorf("with a slow server: %v", err)
	}
	if err := call("http://" + paused.Addr().String()); !jsonrpc.Inconclusive(err) || ctx.Err() != nil {
		t.Errorf("with a silent server: %v", err)
	}
}

func FuzzServer(f *testing.F) {
	for _, exchange := range exchanges {
		if len(exchange[0]) < 1000 {
			f.Add(exchange[0])
		}
	}
	handler := jsonrpc.Handler(jsonrpc.Methods{
		"nothing": methods["nothing"], "claim": methods["claim"], "full": methods["full"],
	})
	f.Fuzz(func(t *testing.T, text string) {
		var answer []byte
		fuzztest.LimitAllocations(t, []byte(text), func() { answer, _ = io.ReadAll(post(handler, text).Body) })
		isMalformed := len(answer) > 0 && !json.Valid(answer)
		if isMalformed || strings.Contains(string(answer), "through a bug") {
			t.Fatalf("answered %s", answer)
		}
		if len(answer) == 0 && !json.Valid([]byte(text)) {
			t.Fatal("no answer to what is not JSON")
		}
	})
}

func TestALargeResultIsSentIfItIsAloneAndRefusedForGoodIfNoClientCouldReadIt(t *testing.T) {
	handler := jsonrpc.Handler(jsonrpc.Methods{"digits": func(_ context.Context, p jsonrpc.Params) (any, error) {
		var mib int
		err := p.Bind(&mib)
		return jsonrpc.Encoded(bytes.Repeat([]byte("1"), mib<<20)), err
	}})
	if answer := post(handler, call(1, "digits", "[65]")).Body.Bytes(); len(answer) < 65<<20 {
		t.Errorf("a result of 65 MiB became %s", answer)
	}
	if answer := post(handler, call(1, "digits", "[128]")).Body.String(); !strings.Contains(answer, "too_large") {
		t.Errorf("a result of 128 MiB became %.200s", answer)
	}
}
