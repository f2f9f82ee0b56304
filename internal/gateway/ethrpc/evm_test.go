package ethrpc

import (
	"context"
	"encoding/json"
	"errors"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

// promised is where the legs of an idleLeader end.
var promised = protocol.Cursor{Block: 7, Next: 3}

// An idleLeader has had no leg of any sender, but for those whose address ends in their nonce.
type idleLeader struct{ balanceLeader }

func (idleLeader) Nonce(_ context.Context, _ int, sender common.Address) (uint64, error) {
	return uint64(sender[common.AddressLength-1]), nil
}

func (idleLeader) OpenBlock(int) promise.BlockNumber { return promised.Block + 1 }

func (idleLeader) CommitCursor(context.Context, int) (protocol.Cursor, error) {
	return promised, nil
}

// serveEVM returns the URL of a gateway to an EVM chain that gives these answers.
func serveEVM(t *testing.T, answers map[string]func(jsonrpc.Params) any) string {
	methods := jsonrpc.Methods{}
	for name, answer := range answers {
		methods[name] = func(_ context.Context, p jsonrpc.Params) (any, error) {
			result := answer(p)
			err, _ := result.(error)
			return result, err
		}
	}
	chain := httptest.NewServer(jsonrpc.Handler(methods))
	t.Cleanup(chain.Close)
	g := genesis.Default(time.Now().Add(-time.Hour))
	g.Chains[0].UseEVM()
	e := newEndpoint(&config.Network{Genesis: g}, 0, idleLeader{})
	e.nodes = newChainNodes(func() []string { return []string{chain.URL} })
	gateway := httptest.NewServer(e.server())
	t.Cleanup(gateway.Close)
	return gateway.URL
}

func TestAReadOfAnEVMChainAtPendingNamesTheEndOfThePromisedLegs(t *testing.T) {
	answers := map[string]func(jsonrpc.Params) any{"keelhaul_atPending": func(p jsonrpc.Params) any {
		var cursor protocol.Cursor // This is how release 6 reads it.
		var whole api.Promised
		var method string
		var params json.RawMessage
		if p[:1].Bind(&whole) != nil || whole.Open != promised.Block+1 {
			return refusal.Malformed
		}
		if p.Bind(&cursor, &method, &params) != nil || cursor != promised || !strings.Contains(string(params), `"pending"`) {
			return refusal.Malformed
		}
		return "pending " + method
	}}
	tx, address := map[string]any{"to": common.Address{1}}, common.Address{1}
	reads := map[string][]any{
		"eth_getTransactionCount": {address}, "eth_getBalance": {address}, "eth_getCode": {address}, "eth_getStorageAt": {address, "0x0"},
		"eth_call": {tx}, "eth_createAccessList": {tx}, "eth_estimateGas": {tx}, "eth_getLogs": nil,
	}
	for method := range reads {
		answers[method] = func(jsonrpc.Params) any { return "latest " + method }
	}
	url := serveEVM(t, answers)
	expect := func(tag, method string, params ...any) {
		var got string
		if err := jsonrpc.Call(t.Context(), url, &got, method, params...); got != tag+" "+method {
			t.Errorf("%s%v gave %q and %v", method, params, got, err)
		}
	}
	for method, params := range reads {
		for _, tag := range []string{"pending", "latest"} {
			if params == nil {
				expect(tag, method, map[string]string{"toBlock": tag})
			} else {
				expect(tag, method, append(params, tag)...)
			}
		}
	}
	expect("pending", "eth_estimateGas", tx)
	for _, field := range []string{"data", "input", "value", "from"} {
		expect("pending", "eth_estimateGas", map[string]any{"to": address, field: nil})
		expect("pending", "eth_call", map[string]any{"to": address, field: nil}, "pending")
	}
	expect("pending", "eth_call", map[string]any{"to": address, "value": 7}, "pending") // Only the chain may refuse that.
	expect("pending", "eth_call", tx, map[string]string{"blockNumber": "pending"})
	expect("latest", "eth_call", tx)
}

func TestANewSendersNonceWaitsForNoExecution(t *testing.T) {
	url := serveEVM(t, map[string]func(jsonrpc.Params) any{"keelhaul_atPending": func(jsonrpc.Params) any { return refusal.Unavailable }})
	for _, isSender := range []bool{false, true} {
		var nonce string
		block := map[string]any{"blockNumber": "pending", "isSender": isSender}
		if err := jsonrpc.Call(t.Context(), url, &nonce, "eth_getTransactionCount", common.Address{1}, block); (nonce == "0x0") != isSender {
			t.Errorf("with %v the nonce is %q, and the error %v", block, nonce, err)
		}
	}
}

func TestATransferBetweenKeysIsEstimatedWithoutAnExecution(t *testing.T) {
	url := serveEVM(t, map[string]func(jsonrpc.Params) any{
		"keelhaul_atPending": func(jsonrpc.Params) any { return "0x1" },
		"eth_estimateGas": func(p jsonrpc.Params) any {
			if !strings.Contains(string(p[2]), `"balance":"0x7"`) || strings.Contains(string(p[0]), "gas") {
				return refusal.InsufficientFunds
			}
			return "0x5208"
		},
	})
	key, unknown := common.Address{19: 1}, common.Address{1}
	for i, tx := range []map[string]any{
		{"from": key, "to": key}, // Only this one needs no pending state.
		{"from": key, "to": unknown}, {"from": unknown, "to": key}, {"from": key}, {"from": key, "to": key, "gas": "0x1"},
	} {
		var gas string
		if err := jsonrpc.Call(t.Context(), url, &gas, "eth_estimateGas", tx); err != nil || (gas == "0x5208") != (i == 0) {
			t.Errorf("%v needs %s, and the error is %v", tx, gas, err)
		}
	}
}

func TestAnEstimateWaitsOnlyForEtherThatTheBookLacks(t *testing.T) {
	for value, waits := range map[string]bool{"0x0": false, "0x5": false, "0x6": true} {
		var isShown atomic.Bool
		url := serveEVM(t, map[string]func(jsonrpc.Params) any{
			"eth_getHeaderByNumber": func(jsonrpc.Params) any { return isShown.Swap(true) },
			"keelhaul_atPending":    func(jsonrpc.Params) any { return "0x1" },
		})
		tx := map[string]any{"to": common.Address{1}, "value": value, "gasPrice": "0x2"}
		if err := jsonrpc.Call(t.Context(), url, new(string), "eth_estimateGas", tx); err != nil || isShown.Load() != waits {
			t.Errorf("with the value %s it has waited: %v, and the error is %v", value, isShown.Load(), err)
		}
	}
}

func TestAnEstimateWithoutAPriceWaitsOnlyForEtherThatIsOnItsWay(t *testing.T) {
	for balance, waits := range map[string]bool{"0x0": false, "0xffffffffffffffff": true} {
		var isShown atomic.Bool
		url := serveEVM(t, map[string]func(jsonrpc.Params) any{
			"eth_getHeaderByNumber": func(jsonrpc.Params) any { return isShown.Swap(true) },
			"keelhaul_atPending": func(p jsonrpc.Params) any {
				return map[string]string{`"eth_getBalance"`: balance, `"eth_estimateGas"`: "0x5208"}[string(p[1])]
			},
		})
		tx := map[string]any{"from": common.Address{2}, "to": common.Address{1}}
		if err := jsonrpc.Call(t.Context(), url, new(string), "eth_estimateGas", tx); err != nil || isShown.Load() != waits {
			t.Errorf("with %s wei at pending it has waited: %v, and the error is %v", balance, isShown.Load(), err)
		}
	}
}

func TestASubscriptionToLogsIsAFilterWithItsRange(t *testing.T) {
	url := serveEVM(t, map[string]func(jsonrpc.Params) any{
		"eth_getHeaderByNumber": func(jsonrpc.Params) any { return true },
		"keelhaul_readFilter": func(p jsonrpc.Params) any {
			var f api.Filter
			if p.Bind(&f) != nil || !strings.Contains(string(f.Logs), "finalized") {
				return jsonrpc.ErrNoFilter
			}
			index, _ := json.Marshal(f.Next.Index)
			return api.FilterChanges{Results: []json.RawMessage{index}, Next: api.LogPlace{Block: 1, Index: min(f.Next.Index+1, 4)}}
		},
	})
	wallet, err := rpc.Dial(strings.Replace(url, "http", "ws", 1))
	if err != nil {
		t.Fatal(err)
	}
	defer wallet.Close()
	logs := make(chan int)
	if _, err := wallet.EthSubscribe(t.Context(), logs, "logs", map[string]string{"toBlock": "finalized"}); err != nil {
		t.Fatal(err)
	}
	if got := [...]int{<-logs, <-logs, <-logs}; got != [...]int{1, 2, 3} {
		t.Errorf("got the logs %v of one block", got)
	}
}

// A laggingLeader is an idleLeader that gives its chain no promises.
type laggingLeader struct{ idleLeader }

func (idleLeader) ClosedBy(int) protocol.Closure    { return protocol.NotClosed }
func (laggingLeader) ClosedBy(int) protocol.Closure { return protocol.NodeIsGone }

// Guarantees: G26.
func TestAnEstimateThatAClosedChainCannotGiveIsRefusedAsASendIs(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		chain := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{"keelhaul_atPending": func(ctx context.Context, _ jsonrpc.Params) (any, error) {
			if isSilent {
				select {
				case <-ctx.Done():
				case <-time.After(2 * closedChainWait):
					return "an estimate", nil
				}
			}
			return nil, refusal.Unavailable
		}}))
		t.Cleanup(chain.Close)
		estimate := func(leader Backend) error {
			e := newEndpoint(&config.Network{Genesis: genesis.Default(time.Now())}, 0, leader)
			e.nodes = newChainNodes(func() []string { return []string{chain.URL} })
			_, err := e.estimateCalls(t.Context(), nil)
			return err
		}
		if err := estimate(laggingLeader{}); !errors.Is(err, refusal.ChainLagging) {
			t.Errorf("a closed chain gives %v", err)
		}
		if err := estimate(idleLeader{}); isSilent && err != nil || !isSilent && !errors.Is(err, refusal.Unavailable) {
			t.Errorf("an open chain gives %v", err)
		}
	}
}
