//go:build linux

package client

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc/rpcclient"
	"github.com/keelhaul/keelhaul/internal/testing/memnet"
	"github.com/keelhaul/keelhaul/promise"
)

// idleAt returns a stream that only reports a position.
func idleAt(next string) *jsonrpc.Stream {
	return &jsonrpc.Stream{Notification: "keelhaul_subscription", Next: func(ctx context.Context) ([]json.RawMessage, error) {
		rpcclient.Sleep(ctx, 10*time.Millisecond)
		return []json.RawMessage{[]byte(`{"next":"` + next + `"}`)}, ctx.Err()
	}}
}

// endOfStream returns the error in which a stream of receipts ends.
func endOfStream(t *testing.T, c *Client, filter SequencedFilter) (err error) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*callTimeout)
	defer cancel()
	for _, err = range c.Sequenced(ctx, filter) {
	}
	return err
}

func TestAStreamOfReceiptsThatStartsLateSkipsNone(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		server := memnet.NewServer(t, handlerOf(jsonrpc.Methods{
			"keelhaul_network": scripted(networkJSON),
			"keelhaul_getSettlementBlock": scripted(object{
				"number": "0x320", "settlementBlockMs": "0x3e8", "firstSequence": "0x5", "statementCount": "0x2",
				"timeMs": hexutil.Uint64(time.Now().Add(time.Hour).UnixMilli()),
			}),
			"keelhaul_subscribe": func(_ context.Context, p jsonrpc.Params) (any, error) {
				var options map[string]any
				if err := p.Bind(new(string), &options); err != nil || options["from"] == hexutil.EncodeUint64(7) {
					return nil, refusal.Pruned
				} else if options["ageMs"] != nil { // So says a gateway that had heard no leader by then.
					return nil, refusal.Pruned
				}
				time.Sleep(2 * promptStart)
				return idleAt("0x9"), nil
			},
		}))
		if err := endOfStream(t, clientOf(server.URL), SequencedFilter{}); !errors.Is(err, ErrPruned) {
			t.Errorf("the stream never asked for the promises since its start: %v", err)
		}
	})
}

func TestAStreamOfReceiptsEndsInAnotherNetwork(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		other := maps.Clone(networkJSON)
		other["domain"] = promise.Domain{ChainID: 10}
		server := memnet.NewServer(t, handlerOf(jsonrpc.Methods{
			"keelhaul_network": scripted(other), "keelhaul_subscribe": scripted(idleAt("0x9")),
		}))
		c := clientOf(server.URL)
		c.networkFetchedMs.Store(time.Now().Add(time.Second - networkTTL).UnixMilli())
		if err := endOfStream(t, c, SequencedFilter{From: 9}); !errors.Is(err, ErrNetworkReplaced) {
			t.Error(err)
		}
	})
}

func TestAStreamOfReceiptsThatStartsLateNeedsNoRecord(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		server := memnet.NewServer(t, handlerOf(jsonrpc.Methods{
			"keelhaul_network": scripted(networkJSON), "keelhaul_getSettlementBlock": scripted(refusal.Pruned),
			"keelhaul_subscribe": func(_ context.Context, p jsonrpc.Params) (any, error) {
				var options struct{ AgeMs hexutil.Uint64 }
				if json.Unmarshal(p[1], &options) == nil && int64(options.AgeMs) > (promptStart+attemptTimeout).Milliseconds()-1 {
					return nil, refusal.UnknownChain
				}
				time.Sleep(2 * promptStart)
				return idleAt("0x9"), nil
			},
		}))
		if err := endOfStream(t, clientOf(server.URL), SequencedFilter{}); !errors.Is(err, ErrUnknownChain) {
			t.Errorf("the stream never asked its gateway for the promises since its start: %v", err)
		}
	})
}

func TestAStreamThatBeganInAPowerCutFindsItsStart(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		cutMs := time.Now().Add(-time.Minute).UnixMilli()
		server := memnet.NewServer(t, handlerOf(jsonrpc.Methods{
			"keelhaul_network": scripted(networkJSON),
			// Block n has promise n. Block 800 is the first after the power cut.
			"keelhaul_getSettlementBlock": func(_ context.Context, p jsonrpc.Params) (any, error) {
				number, timeMs := hexutil.Uint64(800), time.Now().UnixMilli()
				if json.Unmarshal(p[0], &number) == nil {
					timeMs = cutMs
				}
				return blockSummary{number, hexutil.Uint64(timeMs), number, 1, 1000}, nil
			},
			"keelhaul_subscribe": func(_ context.Context, p jsonrpc.Params) (any, error) {
				var options struct{ From, AgeMs hexutil.Uint64 }
				if json.Unmarshal(p[1], &options) == nil && options.From == 800 {
					return nil, refusal.UnknownChain
				} else if options.From+options.AgeMs > 0 {
					return nil, refusal.Pruned
				}
				time.Sleep(2 * promptStart)
				return nil, refusal.Unavailable
			},
		}))
		if err := endOfStream(t, clientOf(server.URL), SequencedFilter{}); !errors.Is(err, ErrUnknownChain) {
			t.Errorf("the stream never asked for the promises since the power cut: %v", err)
		}
	})
}

func TestAStreamThatStartsLateReachesBackOverNoOverride(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		var refused atomic.Uint64
		server := memnet.NewServer(t, handlerOf(jsonrpc.Methods{
			"keelhaul_network": scripted(networkJSON), "keelhaul_getSettlementBlock": scripted(refusal.Pruned),
			"keelhaul_subscribe": func(_ context.Context, p jsonrpc.Params) (any, error) {
				var options struct{ AgeMs hexutil.Uint64 }
				if json.Unmarshal(p[1], &options) != nil || options.AgeMs == 0 {
					time.Sleep(2 * promptStart)
					return idleAt("0x9"), nil
				} else if refused.CompareAndSwap(0, uint64(options.AgeMs)) {
					return nil, refusal.Pruned
				}
				return nil, refusal.UnknownChain
			},
		}))
		if err := endOfStream(t, clientOf(server.URL), SequencedFilter{}); !errors.Is(err, ErrUnknownChain) {
			t.Errorf("the stream only asked to go back %d ms: %v", refused.Load(), err)
		}
	})
}
