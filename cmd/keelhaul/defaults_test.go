package main

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// initAt runs init with all nodes on one host.
func initAt(t *testing.T, host string, c initCmd) *config.Network {
	t.Helper()
	hosts := []string{host}
	c.Dir, c.Port = t.TempDir(), 8545
	c.Gateways, c.Sequencers, c.Chains, c.Settlement, c.Oracles = hosts, hosts, hosts, hosts, hosts
	if err := c.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	network, err := config.Load(c.Dir)
	if err != nil {
		t.Fatal(err)
	}
	return network
}

// Guarantees: G44.
func TestBeyondLoopbackANodeServesPlainHTTPOnlyIfTheOperatorSaysSo(t *testing.T) {
	for name, c := range map[string]struct {
		host                 string
		flags                initCmd
		atFirst, onceItGrows bool
	}{
		"public":   {"10.0.0.1", initCmd{}, true, true},
		"plain":    {"10.0.0.1", initCmd{PlainHTTP: true}, false, false},
		"testing":  {"10.0.0.1", initCmd{Testing: true}, false, false},
		"loopback": {"127.0.0.1", initCmd{}, false, true},
	} {
		network := initAt(t, c.host, c.flags)
		for _, node := range network.Nodes {
			if node.HTTPS != c.atFirst {
				t.Errorf("%s: %s is at %s", name, node.Name, node.URL())
			}
		}
		added, err := config.AddNode(network.Dir, config.NewNode{Role: config.Gateway, Host: "10.0.0.2"})
		if err != nil {
			t.Fatal(err)
		}
		moved, err := config.MoveNode(network.Dir, "oracle-1", "10.0.0.3", 0, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, node := range []config.Node{added, moved} {
			if _, err := network.PublicTLS(node); err != nil || node.HTTPS != c.onceItGrows {
				t.Errorf("%s: %s is at %s: %v", name, node.Name, node.URL(), err)
			}
		}
	}
}

// Guarantees: G44.
func TestATestNetworkBeyondLoopbackHasAKeyForFaults(t *testing.T) {
	if initAt(t, "10.0.0.1", initCmd{Testing: true}).FaultKey == "" {
		t.Error("init draws no key")
	}
	local := initAt(t, "127.0.0.1", initCmd{Testing: true})
	if _, err := config.AddNode(local.Dir, config.NewNode{Role: config.Gateway, Host: "10.0.0.2"}); err != nil {
		t.Fatal(err)
	}
	if grown, err := config.Load(local.Dir); err != nil || local.FaultKey != "" || grown.FaultKey == "" {
		t.Errorf("the key does not come with the first node beyond loopback: %v", err)
	}
}

// Guarantees: G37.
func TestOnlyAPublicNetworksOraclesUseTheirSpareDisk(t *testing.T) {
	for isTesting, want := range map[bool]uint8{false: 75, true: 0} {
		if got := initAt(t, "127.0.0.1", initCmd{Testing: isTesting}).Tuning.OracleDiskPercent; got != want {
			t.Errorf("with --testing=%t, oracles fill %d%% of their disks", isTesting, got)
		}
	}
}
