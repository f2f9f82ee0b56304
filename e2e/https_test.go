package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

func TestHTTPSIsTurnedOnForRunningNodes(t *testing.T) {
	t.Parallel()
	dir, port := harness.Reserve(t)
	configDir := devnet.ConfigDir(dir)
	network := initOnLoopback(t, nil, configDir, port, "--workload", faultlessWorkload(t, "smoke", `{"seconds": 2, "rate": 20}`))
	running := map[string]*exec.Cmd{}
	launch := func(node config.Node) {
		running[node.Name] = keelhaul(t, devnet.NodeArgs(node, configDir, devnet.DataDir(dir, node.Name))...)
		check(t, running[node.Name].Start())
	}
	expectAwaiting := func(count int) {
		t.Helper()
		output := succeeds(t, "status", "--config", configDir, "--wait", "1m", "--ignore-collateral")
		check(t, expect(strings.Count(output, "has not restarted") == count, "%d nodes have yet to restart:\n%s", count, output))
	}
	for _, node := range network.Nodes {
		launch(node)
	}
	expectAwaiting(0)

	check(t, config.EditTopology(configDir, func(n *config.Network) error {
		for i, node := range n.Nodes {
			n.Nodes[i].HTTPS = node.Role == config.Settlement || node.Role == config.Oracle
		}
		return nil
	}))
	succeeds(t, "key", "certificate", "--config", configDir)
	for i, role := range []config.Role{config.Settlement, config.Oracle} {
		expectAwaiting(2 - i)
		succeeds(t, "collateral", "show", "--config", configDir)
		succeeds(t, "backup", "--out", filepath.Join(t.TempDir(), "backup"), "--config", configDir)
		node := network.Of(role)[0]
		check(t, running[node.Name].Process.Signal(syscall.SIGTERM))
		check(t, running[node.Name].Wait())
		launch(node)
	}
	expectAwaiting(0)

	check(t, os.Remove(filepath.Join(configDir, config.TrustFile)))
	output, err := keelhaul(t, "status", "--config", configDir).CombinedOutput()
	namesCause := strings.Count(string(output), "is not trusted") == 2 && !strings.Contains(string(output), "has not restarted")
	check(t, expect(err != nil && namesCause, "with untrusted certificates, status ends with %v:\n%s", err, output))
}
