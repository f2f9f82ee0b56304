package monitor

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/api"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// overviewOf sums up the statuses of three sequencers, beside three members that are down.
func overviewOf(sequencers ...*nodeStatus) *Overview {
	network := &config.Network{Genesis: genesis.Default(time.Now())}
	var nodes []config.Node
	for i, name := range []string{"s1", "s2", "s3", "m1", "m2", "m3", "ferrow", "quay"} {
		nodes = append(nodes, config.Node{Name: name, Role: []config.Role{config.Sequencer, config.Settlement, config.ChainRole}[i/3]})
	}
	statuses := make([]*nodeStatus, len(nodes))
	for i, s := range sequencers {
		s.Name, s.Genesis, statuses[i] = nodes[i].Name, network.Genesis.Hash(), s
	}
	return summarize(network, nodes, time.Now(), statuses)
}

func TestTheOverviewSaysOnceWhomTheReplicasWaitForAndWhatToStart(t *testing.T) {
	o := overviewOf(&nodeStatus{Problem: "waits for s3"}, &nodeStatus{Problem: "waits for s3"})
	want := []string{
		"s1, s2: waits for s3",
		"no sequencer leads, so no promises are made",
		"settlement has no leader, so nothing becomes final; start at least 2 of m1, m2, m3",
	}
	if !slices.Equal(o.Problems[:len(want)], want) {
		t.Errorf("the problems are %q", o.Problems)
	}
}

func TestTheOverviewNamesSlowNodes(t *testing.T) {
	chains := []api.ChainHealth{
		{Name: "ferrow", Accepting: true, DelayMs: new(uint64(3))}, {Name: "quay", Accepting: true, DelayMs: new(uint64(90))},
	}
	o := overviewOf(&nodeStatus{Leader: true, Chains: chains}, &nodeStatus{Slow: "its disk takes 50ms"})
	want := []string{"s2 is slow: its disk takes 50ms", "quay is slow: it takes 90 ms to hold its legs, and another chain 3 ms"}
	if !slices.Equal(o.Notes, want) {
		t.Errorf("the notes are %q", o.Notes)
	}
}
