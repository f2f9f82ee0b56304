package ethrpc

import (
	"context"
	"encoding/json"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

// An idleLeader knows of no leg.
type idleLeader struct{ Backend }

func (idleLeader) Nonce(context.Context, int, common.Address) (uint64, error) { return 0, nil }

func (idleLeader) CommitCursor(context.Context, int) (protocol.Cursor, error) {
	return protocol.Cursor{}, nil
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

func TestAnEVMChainKnowsWhatTheBookDoesNotOfAPendingAccount(t *testing.T) {
	url := serveEVM(t, map[string]func(jsonrpc.Params) any{
		"eth_getTransactionCount": func(jsonrpc.Params) any { return "0x2" },
		"eth_getBalance":          func(jsonrpc.Params) any { return "0x9" },
		"keelhaul_getPending":     func(jsonrpc.Params) any { return &api.Pending{Balance: hexutil.U256{2}} },
	})
	for _, method := range []string{"eth_getTransactionCount", "eth_getBalance"} {
		var got string
		if err := jsonrpc.Call(t.Context(), url, &got, method, common.Address{1}, "pending"); got != "0x2" {
			t.Errorf("%s gave %s and %v", method, got, err)
		}
	}
}

func TestAnEstimateWaitsOnlyForThePromisedCallsThatMatter(t *testing.T) {
	own := api.Pending{AnyCall: 7, OwnCall: 7, RecipientHasCode: true}
	toWallet := api.Pending{AnyCall: 7, OwnCall: 7, RecipientIsWallet: true}
	for name, c := range map[string]struct {
		pending        api.Pending
		data           string
		block          any
		reverts, waits bool
		lacksFunds     bool
	}{
		"a call of an address without code":  {pending: api.Pending{AnyCall: 7}, data: "01", waits: true},
		"a payment to a promised contract":   {pending: api.Pending{AnyCall: 7, Creation: 7}, waits: true},
		"a call that reverts so far":         {pending: own, reverts: true, waits: true},
		"a further call at pending":          {pending: own, block: "pending", waits: true},
		"a wallet's further call":            {pending: own, data: "01", waits: true},
		"a plain payment":                    {pending: api.Pending{AnyCall: 7}, block: "pending"},
		"a payment after a factory's call":   {pending: api.Pending{AnyCall: 7, OwnCall: 7}, waits: true},
		"a payment to a wallet after a call": {pending: toWallet},
		"the same with a memo":               {pending: toWallet, data: "01"},
		"the same with what the call pays":   {pending: toWallet, lacksFunds: true, waits: true},
	} {
		var isShown atomic.Bool
		url := serveEVM(t, map[string]func(jsonrpc.Params) any{
			"keelhaul_getPending":   func(jsonrpc.Params) any { return &c.pending },
			"eth_getHeaderByNumber": func(jsonrpc.Params) any { return isShown.Swap(true) },
			"eth_estimateGas": func(jsonrpc.Params) any {
				if c.reverts && !isShown.Load() {
					return &jsonrpc.Error{Code: 3, Message: "execution reverted"}
				}
				if c.lacksFunds && !isShown.Load() {
					return refusal.InsufficientFunds
				}
				return isShown.Load()
			},
		})
		var waited bool
		tx := map[string]any{"to": common.Address{1}, "data": "0x" + c.data}
		if err := jsonrpc.Call(t.Context(), url, &waited, "eth_estimateGas", tx, c.block); err != nil || waited != c.waits {
			t.Errorf("%s: waited %v, with the error %v", name, waited, err)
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
