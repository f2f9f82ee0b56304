package main

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// Guarantees: G51, G52.
func TestAChainWithoutASuretyJoinsOnlyOnAHostOfTheOperators(t *testing.T) {
	nodes := []config.Node{
		{Name: "sequencer-1", Role: config.Sequencer, HTTP: "operator.example:8545"},
		{Name: "quay", Role: config.ChainRole, HTTP: "team.example:8545"},
	}
	for host, mayJoin := range map[string]bool{"operator.example": true, "127.0.0.2": true, "team.example": false, "192.0.2.7": false} {
		added := config.NewNode{Name: "skerry", Host: host}
		if err := checkWhoRunsIt(new(genesis.Genesis), nodes, added); (err == nil) != mayJoin {
			t.Errorf("a chain on %s gets %v", host, err)
		}
		if err := checkWhoRunsIt(&genesis.Genesis{Testing: true}, nodes, added); err != nil {
			t.Errorf("on a test network, a chain on %s gets %v", host, err)
		}
	}
}
