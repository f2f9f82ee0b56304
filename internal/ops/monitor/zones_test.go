package monitor

import (
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

func TestZonesThatOmitAHostAreAProblem(t *testing.T) {
	const problem = "network.toml gives no zone for b; list every host under [zones]"
	nodes := []config.Node{{Name: "first", Role: config.Oracle, HTTP: "a:1"}, {Name: "second", Role: config.Oracle, HTTP: "b:1"}}
	for _, zones := range []map[string]string{nil, {"a": "east", "B.example": "west"}, {"a": "east", "b": "west"}} {
		network := &config.Network{Genesis: genesis.Default(time.Now()), Topology: config.Topology{Nodes: nodes, Zones: zones}}
		o := summarize(network, nodes, time.Now(), make([]*nodeStatus, len(nodes)))
		if want := zones["B.example"] != ""; slices.Contains(o.Problems, problem) != want || slices.Contains(o.Public().Problems, problem) {
			t.Errorf("with the zones %v, the problems are %q", zones, o.Problems)
		}
	}
}
