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
)

type firstLog struct{ Sequencers }

func (firstLog) WereOverridden() bool { return false }

func TestAHashIsNotRuledOutIfARemovedChainMayHaveHadIt(t *testing.T) {
	g := genesis.Default(time.Now())
	g.Chains = g.Chains[:1]
	g.Chains[0].ClosedAt, g.Chains[0].RemovedAt = 8, 9
	r := New(&config.Network{Genesis: g}, firstLog{}, nil)
	pruned := &Search{answer: api.FoundPromise{IsPruned: true, SinceMs: hexutil.Uint64(g.SealMs(0, 100))}}
	for search, want := range map[*Search]error{{}: nil, pruned: refusal.Pruned} {
		if err := r.ruleOutPromise(t.Context(), common.Hash{1}, search); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
