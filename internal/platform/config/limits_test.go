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
