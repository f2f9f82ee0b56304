package gateway

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestAClientOfRelease1KnowsItsNetworkAfterAChainHasChanged(t *testing.T) {
	// Such a client takes keelhaul_network for another network's unless these fields of all chains are as they were.
	type comparedFields struct{ Name, ChainID, GasLimit, BaseFee, OffsetMs string }
	fetch := func(rules *genesis.Genesis) (chains []comparedFields) {
		open, _ := describeChains(rules)
		if err := json.Unmarshal(must(json.Marshal(open)), &chains); err != nil {
			t.Fatal(err)
		}
		return chains
	}
	for name, change := range map[string]func(*genesis.Genesis){
		"added":   func(g *genesis.Genesis) { g.Chains = append(g.Chains, genesis.Chain{Name: "skerry", ChainID: 7007}) },
		"changed": func(g *genesis.Genesis) { g.Chains[0].GasLimit *= 2 },
		"removed": func(g *genesis.Genesis) { g.Chains[0].ClosedAt = 1 },
	} {
		rules := genesis.Default(time.Now())
		known := fetch(rules)
		change(rules)
		knownbug.Expect(t, 761, func() error {
			if slices.Equal(known, fetch(rules)) {
				return nil
			}
			return errors.New("the client stops after a chain is " + name)
		})
	}
}
