package resolver

import (
	"context"
	"errors"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/promise"
)

type fakeSequencers struct {
	Sequencers
	wereOverridden bool
}

func (s fakeSequencers) WereOverridden() bool { return s.wereOverridden }

func (fakeSequencers) ReceiptAfter(context.Context, common.Hash, promise.Sequence) (*promise.Receipt, error) {
	return nil, nil
}

func withRemovedChain(wereOverridden bool) (*Resolver, *genesis.Genesis) {
	g := genesis.Default(time.Now())
	g.Chains = g.Chains[:1]
	g.Chains[0].ClosedAt, g.Chains[0].RemovedAt = 8, 9
	return New(&config.Network{Genesis: g}, fakeSequencers{wereOverridden: wereOverridden}, nil), g
}

func TestALegOnARemovedChainIsNotCalledMissedAfterARecovery(t *testing.T) {
	for wereOverridden, want := range map[bool]Fate{false: Absent, true: Forgotten} {
		r, g := withRemovedChain(wereOverridden)
		p := &promise.Promise{Deadline: 30, Legs: []promise.Leg{{ChainID: g.Chains[0].ChainID, BlockNumber: 5}}}
		s := &Search{Promise: p, Status: Broken, answer: api.FoundPromise{Missed: 1, JudgedAt: 1}}
		if got := r.FatesOfLegs(t.Context(), common.Hash{}, s)[0]; got != want {
			t.Errorf("got the fate %d, want %d", got, want)
		}
	}
}

func TestAHashIsNotRuledOutIfARemovedChainMayHaveHadIt(t *testing.T) {
	r, g := withRemovedChain(false)
	pruned := &Search{answer: api.FoundPromise{IsPruned: true, SinceMs: hexutil.Uint64(g.SealMs(0, 100))}}
	for search, want := range map[*Search]error{{}: nil, pruned: refusal.Pruned} {
		if err := r.ruleOutPromise(t.Context(), common.Hash{1}, search); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestNoLegOnARemovedChainIsLeftOpen(t *testing.T) {
	_, g := withRemovedChain(false)
	sought, other := promise.Leg{ChainID: g.Chains[0].ChainID, TxHash: common.Hash{1}}, promise.Leg{ChainID: g.Chains[0].ChainID, TxHash: common.Hash{2}}
	bundle, renewed := &promise.Promise{Deadline: 30, Legs: []promise.Leg{sought, other}}, &promise.Promise{Sequence: 9, Legs: []promise.Leg{other}}
	missed := api.FoundPromise{Promise: bundle.AppendJSON(nil), Status: Broken, Missed: 1 << 1, JudgedAt: 1}
	atDeadline := missed
	atDeadline.JudgedAt = 30
	for name, c := range map[string]struct {
		found, newest api.FoundPromise
		want          Fate
	}{
		"it has missed":                  {missed, missed, Absent},
		"it was sent again, and landed":  {missed, api.FoundPromise{Promise: renewed.AppendJSON(nil), Status: Honored}, Landed},
		"it was missing at the deadline": {atDeadline, atDeadline, Forgotten},
	} {
		oracle := httptest.NewServer(jsonrpc.Handler(jsonrpc.Methods{
			"keelhaul_findPromise": func(context.Context, jsonrpc.Params) (any, error) { return c.newest, nil },
		}))
		defer oracle.Close()
		nodes := []config.Node{{Name: "oracle-1", Role: config.Oracle, HTTP: oracle.Listener.Addr().String()}}
		r := New(&config.Network{Genesis: g, Topology: config.Topology{Nodes: nodes}}, fakeSequencers{}, nil)
		s := &Search{Promise: bundle, Status: Broken, answer: c.found}
		if got := r.FatesOfLegs(t.Context(), sought.TxHash, s); got[0] != Landed || got[1] != c.want {
			t.Errorf("%s: the fates are %v", name, got)
		}
	}
}
