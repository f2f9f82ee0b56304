package operators

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
)

// TestAHostGetsItsOwnKeysAndUnitsAndNoOthers unpacks what keelhaul pack makes for one of three hosts. The archive must
// hold the keys and units of that host's nodes only, and a node that moves away must not start there again (G45).
// Guarantees: G45.
func TestAHostGetsItsOwnKeysAndUnitsAndNoOthers(t *testing.T) {
	net, root := t.TempDir(), t.TempDir()
	const hosts = "host1,host10,host11" // The first name is a prefix of the others.
	run(t, harness.Binary, "init", "--dir", net, "--gateways", "host1", "--sequencers", hosts, "--chains", hosts,
		"--settlement", hosts, "--oracles", "host10")
	ship := func(host string) {
		run(t, "bash", "-o", "pipefail", "-c", `"$0" pack --config "$1" "$3" | tar -xC "$2"`, harness.Binary, net, root, host)
	}
	ship("host1")

	var units, keys []string
	for _, name := range []string{"ferrow", "gateway-1", "quay", "sequencer-1", "settlement-1"} {
		units = append(units, "keelhaul@"+name+".service")
		keys = append(keys, name+".crt", name+".key", name+".https.crt", name+".https.key")
	}
	keys = append(keys, "sequencer-1.signer")
	slices.Sort(keys)
	for dir, want := range map[string][]string{
		"etc/keelhaul":      {"ca.crt", "gateways.crt", "genesis.json", "keys", "network.toml", "shipped"},
		"etc/keelhaul/keys": keys,
		"etc/systemd/system/keelhaul.target.wants": units,
		"usr/local/bin": {"keelhaul"},
	} {
		got := strings.Fields(run(t, "env", "LC_ALL=C", "ls", "-L", filepath.Join(root, dir)))
		if !slices.Equal(got, want) {
			t.Errorf("%s holds %v, want %v", dir, got, want)
		}
	}

	run(t, harness.Binary, "admin", "--config", net, "replace", "quay", "--host", "host2")
	ship("host1")
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	output, _ := exec.CommandContext(ctx, harness.Binary, "node", "--config", filepath.Join(root, "etc/keelhaul"),
		"--name", "quay", "--data", t.TempDir()).CombinedOutput()
	if !strings.Contains(string(output), "quay belongs on host2") {
		t.Errorf("quay started on the host that it has left:\n%s", output)
	}

	// If both names are one machine's, it gets both shipments, and runs the nodes of both.
	ship("host2")
	shipped, err := config.Load(filepath.Join(root, "etc/keelhaul"))
	check(t, err)
	check(t, errors.Join(shipped.CheckHost(shipped.Locate("quay")), shipped.CheckHost(shipped.Locate("ferrow"))))
}
