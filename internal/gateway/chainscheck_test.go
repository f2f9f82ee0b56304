package gateway

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/ethtx/txtest"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
)

func TestOnlyTheRecordCanShowThatThereIsNoSuchChain(t *testing.T) {
	s := newTestNetwork(t)
	s.startLeader("sequencer-1", &fakeLeader{epoch: 1})
	var version atomic.Uint64
	getChains := func(context.Context, jsonrpc.Params) (any, error) {
		return genesis.Registry{Version: version.Load(), Chains: s.Genesis.Chains}, nil
	}
	expect := func(reason string, status int) {
		t.Helper()
		answer := s.post("/", "keelhaul_promise", `[{"txs":[`+quoted(txtest.Transfer(7007, 0))+`]}]`)
		if !strings.Contains(fmt.Sprint(answer.Error), reason) {
			t.Errorf("a request got %+v, want %s", answer, reason)
		}
		if got, body := s.get("/chain/skerry"); got != status {
			t.Errorf("a wallet got %d, want %d: %s", got, status, body)
		}
	}
	expect("unavailable", http.StatusServiceUnavailable)
	s.serve("settlement-1", jsonrpc.Methods{"keelhaul_getChains": getChains})
	expect("unknown_chain", http.StatusNotFound)
	version.Store(1) // The leader has yet to hear of this change.
	expect("unavailable", http.StatusServiceUnavailable)
}

func defaultChains(context.Context) *genesis.Genesis { return genesis.Default(time.Now()) }

func TestAGatewayThatHearsNoLeaderDescribesTheChainsOfTheRecord(t *testing.T) {
	s := newTestNetwork(t)
	stop := s.startLeader("sequencer-1", &fakeLeader{epoch: 1})
	s.post("/", "keelhaul_promise", `[{"txs":[`+quoted(txtest.Transfer(s.Genesis.Chains[0].ChainID, 0))+`]}]`)
	stop()
	added := s.Genesis.Chains[0]
	added.Name, added.ChainID = "skerry", 7007
	s.serve("settlement-1", jsonrpc.Methods{"keelhaul_getChains": func(context.Context, jsonrpc.Params) (any, error) {
		return genesis.Registry{Version: 1, Chains: append(slices.Clone(s.Genesis.Chains), added)}, nil
	}})
	for range 100 {
		if _, body := s.get(api.ChainsPath); strings.Contains(string(body), added.Name) {
			return
		}
		time.Sleep(leaderSilence / 5)
	}
	t.Error("the added chain is never listed")
}
