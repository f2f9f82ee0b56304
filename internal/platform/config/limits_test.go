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
	must(0, n.saveTopology())
	path := filepath.Join(n.Dir, TopologyFile)
	text := regexp.MustCompile(`(?m)^ *address_(rate|connections) = .*$`).ReplaceAll(must(os.ReadFile(path)), nil)
	must(0, os.WriteFile(path, text, 0o644))
	want := LoadTestLimits()
	want.AddressRate = 500
	want.AddressConnections = 100
	if got := must(Load(n.Dir)).Tuning.Limits; got != want {
		t.Fatalf("the limits are %+v", got)
	}
}

func TestANodeTokenIsValidOnlyFromACallerInTheNetworkToItsReceiver(t *testing.T) {
	const address = "host:1" // The first node at this address is the gateway, so it is the receiver.
	ours, foreign := smallNetwork(t), smallNetwork(t)
	for _, c := range []struct {
		network         *Network
		sender, checker string
		wantValid       bool
	}{
		{ours, "gateway", "gateway", true},
		{ours, "gateway", "settlement", false},
		{ours, "oracle", "gateway", false},
		{ours, "chain", "gateway", false},
		{foreign, "gateway", "gateway", false},
	} {
		token := must(c.network.NodeTokens(c.sender)).For(address)
		sender, ok := must(ours.NodeTokens(c.checker)).Check(token)
		hasWrongSender := ok && sender.Name != c.sender
		if ok != c.wantValid || hasWrongSender {
			t.Errorf("%s takes the token of %s for that of %q: %t", c.checker, c.sender, sender.Name, ok)
		}
	}
	token := must(ours.NodeTokens("oracle")).issue("settlement")
	if _, ok := must(ours.NodeTokens("settlement")).Check(token); !ok {
		t.Error("a settlement member refuses an oracle's token")
	}
	if token := must(ours.NodeTokens("oracle")).For("elsewhere:1"); token != "" {
		t.Error("a token was issued for an address that no node has")
	}
}
