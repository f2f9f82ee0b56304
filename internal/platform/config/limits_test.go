package config

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestAnOmittedLimitIsSafeInPublic(t *testing.T) {
	n := smallNetwork(t)
	n.Tuning.Limits = LoadTestLimits()
	must(0, n.SaveTopology())
	path := filepath.Join(n.Dir, TopologyFile)
	text := regexp.MustCompile(`(?m)^ *address_(rate|connections) = .*$`).ReplaceAll(must(os.ReadFile(path)), nil)
	must(0, os.WriteFile(path, text, 0o644))
	want := LoadTestLimits()
	want.AddressRate, want.AddressConnections = 500, 100
	if got := must(Load(n.Dir)).Tuning.Limits; got != want {
		t.Fatalf("the limits are %+v", got)
	}
}

func TestAPassHoldsOnlyFromAGatewayOrOracleOfTheNetworkToItsReceiver(t *testing.T) {
	const address = "host:1" // The first node at this address is the gateway, so it is the receiver.
	ours, foreign := smallNetwork(t), smallNetwork(t)
	for _, c := range []struct {
		network         *Network
		sender, checker string
		holds           bool
	}{
		{ours, "oracle", "gateway", true},
		{ours, "oracle", "settlement", false},
		{ours, "chain", "gateway", false},
		{foreign, "oracle", "gateway", false},
	} {
		pass := must(c.network.NodeTokens(c.sender)).For(address)
		sender, ok := must(ours.NodeTokens(c.checker)).Check(pass)
		if ok != c.holds || ok && sender.Name != c.sender {
			t.Errorf("%s takes the pass of %s for that of %q: %t", c.checker, c.sender, sender.Name, ok)
		}
	}
	if pass := must(ours.NodeTokens("oracle")).For("elsewhere:1"); pass != "" {
		t.Error("a pass was made for a stranger")
	}
}
