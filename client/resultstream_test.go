//go:build linux

package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
)

// Guarantees: G60.
func TestAStreamOfResultsResumesAtItsLastCursor(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var script struct {
			Connections []struct {
				Start   map[string]string
				Updates []struct {
					Sent    json.RawMessage
					Summary string
				}
			}
		}
		if text, err := os.ReadFile("testdata/results-stream.json"); err != nil || json.Unmarshal(text, &script) != nil {
			t.Fatal("the script cannot be read: ", err)
		}
		var connections atomic.Int64
		server := memnet.NewServer(t, handlerOf(jsonrpc.Methods{
			"keelhaul_network": scripted(networkJSON),
			"keelhaul_subscribe": func(_ context.Context, p jsonrpc.Params) (any, error) {
				i := int(connections.Add(1)) - 1
				if i == len(script.Connections) {
					return nil, refusal.Pruned
				}
				var options map[string]string
				err := p.Bind(new(string), &options)
				if delete(options, "chainId"); !maps.Equal(options, script.Connections[i].Start) {
					t.Errorf("connection %d starts with %v", i, options)
				}
				stream := &jsonrpc.Stream{Notification: "keelhaul_subscription"}
				stream.Next = func(context.Context) ([]json.RawMessage, error) { return nil, refusal.Unavailable }
				for _, update := range script.Connections[i].Updates {
					stream.First = append(stream.First, update.Sent)
				}
				return stream, err
			},
		}))
		var got, want []string
		for update, err := range clientOf(server.URL).WatchResults(t.Context(), ResultsFilter{ChainID: 1, FromBlock: 5}) {
			if err == nil {
				got = append(got, summarize(update))
			} else if !errors.Is(err, ErrPruned) {
				t.Error(err)
			}
		}
		for _, connection := range script.Connections {
			for _, update := range connection.Updates {
				if update.Summary != "" {
					want = append(want, update.Summary)
				}
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("the stream gave %q, and not %q", got, want)
		}
	})
}

// A slowWriter passes on 40 kB a second.
type slowWriter struct{ net.Conn }

func (w slowWriter) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, 1000) {
		time.Sleep(25 * time.Millisecond)
		if _, err := w.Conn.Write(piece); err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}

type slowListener struct{ net.Listener }

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowWriter{conn}, err
}

// Guarantees: G60.
func TestAStreamOfResultsGetsALargePageOverASlowAndDistantLink(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		roundTrip := func() { time.Sleep(attemptTimeout * 11 / 20) }
		page := append([]byte(`{"next":"0x01"}`), bytes.Repeat([]byte(" "), jsonrpc.StreamBytes)...)
		rpc := handlerOf(jsonrpc.Methods{"keelhaul_subscribe": scripted(&jsonrpc.Stream{First: []json.RawMessage{page}, Next: idleAt("0x2").Next})})
		server := memnet.NewUnstartedServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			roundTrip()
			rpc.ServeHTTP(w, r)
		}))
		server.Listener = slowListener{server.Listener}
		server.Start()
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectStart: func(_, _ string) { roundTrip() }})
		for update, err := range clientOf(server.URL).WatchResults(ctx, ResultsFilter{ChainID: 1}) {
			if err != nil || update.Next != "0x01" {
				t.Errorf("got %+v, %v", update, err)
			}
			break
		}
	})
}

func summarize(update *ResultsUpdate) (text string) {
	if update.RemovedFrom != 0 {
		text = fmt.Sprintf("removed %d ", update.RemovedFrom)
	}
	for _, r := range update.Results {
		var gas any = "none"
		if r.Result != nil {
			gas = r.Result.GasUsed
		}
		text += fmt.Sprintf("%d.%d=%v ", r.BlockNumber, r.Position, gas)
	}
	return text + fmt.Sprintf("final %d", update.FinalBlock)
}
