package monitor

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestAChainWhoseRemovalWasInterruptedIsAProblem(t *testing.T) {
	var o Overview
	g := &genesis.Genesis{Chains: []genesis.Chain{{Name: "quay", ClosedAt: 7}}}
	o.addChains(g, []config.Node{{Name: "quay", Role: config.ChainRole}}, true)
	if len(o.Problems) != 1 || !strings.Contains(o.Problems[0], "remove-chain") {
		t.Errorf("the problems are %q", o.Problems)
	}
}

func TestOnlyTheOperatorSeesAProblemInANodesOwnWords(t *testing.T) {
	network := &config.Network{Genesis: genesis.Default(time.Now())}
	status := &nodeStatus{Name: "quay", Genesis: network.Genesis.Hash(), Problem: "dial tcp 127.0.0.1:24702"}
	o := summarize(network, []config.Node{{Name: "quay", Role: config.ChainRole}}, time.Now(), []*nodeStatus{status})
	if public := o.Public().Problems[0]; strings.Contains(public, "24702") || !strings.Contains(o.Problems[0], "24702") {
		t.Errorf("anyone sees %q, and the operator %q", public, o.Problems[0])
	}
}
