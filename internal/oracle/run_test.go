package oracle

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/platform/store"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/query"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
)

func TestAnOracleLeavesAMemberThatSendsNewBlocksButLags(t *testing.T) {
	const height = 20
	g := rulestest.SmallGame(t)
	g.EndBlocksUntil(height)
	network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	quiet := slog.New(slog.DiscardHandler)
	open := func() *verdictstore.Store {
		store, err := verdictstore.Open(t.Context(), network, "", t.TempDir(), quiet)
		rulestest.Must(t, err)
		t.Cleanup(func() { store.Close() })
		return store
	}
	// The member that the oracle asks first lags: it has one more block at each request. The other has them all.
	lagging, current, oracle := open(), open(), open()
	for _, b := range g.Blocks {
		rulestest.Must(t, current.Add(b))
	}
	var askedFirst string
	for _, name := range []string{"settlement-1", "settlement-2"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			member := current
			if askedFirst == "" || askedFirst == name {
				askedFirst, member = name, lagging
				_ = lagging.Add(g.Blocks[min(lagging.Head().Height, height-1)])
			}
			_ = member.WriteStream(w, oracle.Head().Height+1, true)
		}))
		defer server.Close()
		address := server.Listener.Addr().String()
		network.Nodes = append(network.Nodes, config.Node{Name: name, Role: config.Settlement, HTTP: address})
	}

	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	knownEnd := func() uint64 {
		if oracle.Head().Height == height {
			stop()
		}
		return height
	}
	rulestest.Must(t, follow(ctx, oracle, func() []store.Peer { return nil }, knownEnd, network, quiet))
	if got := lagging.Head().Height; oracle.Head().Height != height || got == height {
		t.Fatalf("the oracle has block %d, and asked the lagging member %d times", oracle.Head().Height, got)
	}
}

func TestAnOracleThatSeesAForkStops(t *testing.T) {
	lost, restored := rulestest.SmallGame(t), rulestest.SmallGame(t)
	lost.EndBlock(lost.OperatorTxOf(record.DepositBond, 7, common.Address{}))
	lost.EndBlocksUntil(2)
	restored.EndBlocksUntil(2)
	quiet := slog.New(slog.DiscardHandler)
	storeOf := func(blocks []*record.Block) *verdictstore.Store {
		network := &config.Network{Genesis: lost.Config, Topology: config.Topology{Tuning: config.DefaultTuning()}}
		store, err := verdictstore.Open(t.Context(), network, "", t.TempDir(), quiet)
		rulestest.Must(t, err)
		t.Cleanup(func() { store.Close() })
		for _, b := range blocks {
			rulestest.Must(t, store.Add(b))
		}
		return store
	}
	for name, c := range map[string]struct {
		oracle, member []*record.Block
		isLost         bool
	}{
		"behind":             {restored.Blocks[:1], restored.Blocks, false},
		"at the end":         {restored.Blocks, restored.Blocks, false},
		"beyond the end":     {lost.Blocks, restored.Blocks[:1], true},
		"with another block": {lost.Blocks, restored.Blocks, true},
	} {
		queries := query.ForMember(lost.Config, storeOf(c.member))
		queries.SetReady(true)
		member := httptest.NewServer(jsonrpc.Handler(queries.Methods()))
		defer member.Close()
		members := jsonrpc.NewHedgedCaller(hedgeDelay, func() []string { return []string{member.URL} })
		var failure error
		finder := &endFinder{members: members, store: storeOf(c.oracle), fail: func(err error) { failure = err }}
		if _, err := finder.find(t.Context()); (err != nil) != c.isLost || errors.Is(failure, verdictstore.ErrFork) != c.isLost {
			t.Errorf("%s, the oracle's proof ends with %v, and it stops with %v", name, err, failure)
		}
	}
}
