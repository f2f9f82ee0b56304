package monitor

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestProblems(t *testing.T) {
	const first, second, quay, member, oracle = 0, 1, 2, 3, 4
	network := &config.Network{
		Genesis: &genesis.Genesis{Chains: []genesis.Chain{{Name: "quay"}}},
		Topology: config.Topology{Tuning: config.DefaultTuning(), Nodes: []config.Node{
			{Name: "first", Role: config.Sequencer}, {Name: "second", Role: config.Sequencer}, {Name: "quay", Role: config.ChainRole},
			{Name: "member", Role: config.Settlement}, {Name: "oracle", Role: config.Oracle},
		}},
	}
	lagLimitMs := uint64(network.Tuning.LagLimit.Milliseconds())
	for want, harm := range map[string]func(s []*status){
		"": func(s []*status) { s[oracle].SettlementBlock, s[oracle].Digest = 1, "later" },

		"no sequencer leads, so no promises are made":                      func(s []*status) { s[second].Epoch++ },
		"settlement has no leader, so nothing becomes final":               func(s []*status) { s[member].Leader = false },
		"oracle and member disagree on the verdicts at settlement block 0": func(s []*status) { s[oracle].Digest = "other" },
		"penalties of 2 ether are owed and cannot be paid":                 func(s []*status) { s[oracle].Ether.Debt = 2 },
		"second cannot lead until settlement confirms its signing key":     func(s []*status) { s[second].Registered = false },
		"quay is paused":                  func(s []*status) { s[first].Chains[0] = api.ChainHealth{Name: "quay", Paused: true} },
		"quay gets no promises":           func(s []*status) { s[first].Chains[0] = api.ChainHealth{Name: "quay", DelayMs: new(lagLimitMs)} },
		"quay lags, and gets no promises": func(s []*status) { s[first].Chains[0] = api.ChainHealth{Name: "quay", DelayMs: new(lagLimitMs + 1)} },
		"quay is down":                    func(s []*status) { s[quay] = nil },
		"oracle is not ready":             func(s []*status) { s[oracle].Ready, s[oracle].Digest = false, "suspect" },
	} {
		var statuses []*status
		for i, node := range network.Nodes {
			statuses = append(statuses, &status{
				Name: node.Name, Ready: true, Registered: true, Leader: i == first || i == member,
				Chains: []api.ChainHealth{{Name: "quay", Accepting: i == first}},
			})
		}
		harm(statuses)
		if got := summarize(network, network.Nodes, time.Now(), statuses).Problems; !slices.Equal(got, slices.DeleteFunc([]string{want}, func(s string) bool { return s == "" })) {
			t.Errorf("the problems are %q, want %q", got, want)
		}
	}
}

func TestTrafficJoinsGatewaysAndPassesOverRestarts(t *testing.T) {
	count := func(started, receipts, full, quick, all float64) *counts {
		return &counts{started, map[string]float64{"receipt": receipts, "block_full": full, "malformed": 5}, histogram{0.25: quick, 0.5: all, math.Inf(1): all}}
	}
	got := trafficBetween(
		map[string]*counts{"a": count(1, 100, 0, 100, 100), "b": count(1, 0, 10, 10, 10), "restarted": count(1, 900, 0, 900, 900)},
		map[string]*counts{"a": count(1, 160, 0, 150, 160), "b": count(1, 20, 30, 10, 50), "restarted": count(2, 7, 0, 7, 7), "new": count(1, 9, 9, 9, 18)},
		2*time.Second)
	want := &Traffic{40, map[string]float64{"block_full": 10}, new(250.0), new(495.0)}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("the traffic is %+v with p50 %v and p99 %v, want %+v", got, *got.P50Ms, *got.P99Ms, want)
	}
}
