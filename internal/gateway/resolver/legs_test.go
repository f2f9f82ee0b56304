package resolver

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/core/refusal"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/promise"
)

type fakeSequencers struct {
	Sequencers
	wereOverridden bool
}

func (s fakeSequencers) WereOverridden() bool { return s.wereOverridden }

func withRemovedChain(wereOverridden bool) (*Resolver, *genesis.Genesis) {
	g := genesis.Default(time.Now())
	g.Chains = g.Chains[:1]
	g.Chains[0].ClosedAt, g.Chains[0].RemovedAt = 8, 9
	return New(&config.Network{Genesis: g}, fakeSequencers{wereOverridden: wereOverridden}, nil), g
}

func TestALegOnARemovedChainIsNotCalledMissedAfterARecovery(t *testing.T) {
	for wereOverridden, want := range map[bool]Fate{false: Absent, true: Unknown} {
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
