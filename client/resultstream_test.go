//go:build linux

package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"testing"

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
