package e2e

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/ops/dashboard"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/jsonrpc"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestGatewaysComeAndGoAndNothingIsRefused adds and removes gateways under load. No request is refused, and the key of
// a removed gateway is not accepted again (G32).
// Guarantees under load: G32.
func TestGatewaysComeAndGoAndNothingIsRefused(t *testing.T) {
	s := busyUnderLoad(t, devnet.Options{Genesis: shortSlots})
	before := nodesOf(t, s.Dir)
	stolen := copyConfig(t, s.Config.Dir)

	succeeds(t, "admin", "--dir", s.Dir, "add-gateway")
	added := connect(t, nodesOf(t, s.Dir)["gateway-3"].URL)
	added.checkHonored(t, added.promise(t, bundle(s.account.nextTx(ferrow), s.account.nextTx(quay))))
	for name, node := range before {
		equal(t, "the process of "+name, nodesOf(t, s.Dir)[name].PID, node.PID)
	}
	s.awaitGatewayLists("gateway-1", "gateway-2", "gateway-3")
	ofFirst, err := client.Dial(t.Context(), before["gateway-1"].URL)
	check(t, err)

	_, restartLeader := s.inject("kill", "leader")
	added.checkHonored(t, added.promise(t, bundle(s.account.nextTx(ferrow))))
	succeeds(t, "admin", "--dir", s.Dir, "remove-gateway", "gateway-1")
	check(t, expect(syscall.Kill(before["gateway-1"].PID, 0) != nil, "the removed gateway still runs"))
	restartLeader()
	s.awaitGatewayLists("gateway-2", "gateway-3")
	_, err = ofFirst.Slots(t.Context())
	check(t, err)
	fails(t, "no gateway named", before["gateway-1"].Argv[1:]...)

	// A thief has the removed gateway's key, and a configuration that still lists the gateway. The leader has lost its
	// disk since the removal.
	_, followers := s.leader(config.Sequencer)
	_, restartFollower := s.inject("wipe", followers[0])
	restartFollower()
	s.leader(config.Sequencer)
	s.handOver(followers[0])
	thief, thiefLog, stopThief := s.startGateway(stolen, "gateway-1")
	s.awaitRejection(thiefLog)
	check(t, expect(thief.Ready(t.Context()) != nil, "the removed gateway follows a leader"))
	stopThief()

	testAGatewayThatNoOtherNodeHasHeardOf(t, s)
	testAPIKeysChangeWithNoRestart(t, s)
	s.refusedNothing(s.auditUnharmed())
}

// testAGatewayThatNoOtherNodeHasHeardOf adds and removes a gateway as on separate machines, where the operator's
// configuration directory is not the one that the nodes read.
func testAGatewayThatNoOtherNodeHasHeardOf(t *testing.T, s *loadedNetwork) {
	const name = "gateway-4"
	operators := copyConfig(t, s.Config.Dir)
	advice := succeeds(t, "admin", "--config", operators, "add-gateway", "--host", "127.0.0.2", "--name", name)
	check(t, expect(strings.Contains(advice, "--name "+name), "no word of what to run in:\n%s", advice))
	node, log, _ := s.startGateway(copyConfig(t, operators), name)
	awaitReady(t, []devnet.Node{node})
	added := connect(t, node.URL)
	added.checkHonored(t, added.promise(t, bundle(s.account.nextTx(ferrow))))

	fails(t, "still runs", "admin", "--config", operators, "remove-gateway", name)
	succeeds(t, "admin", "--config", operators, "remove-gateway", name, "--force")
	// The command fails, because it finds a problem.
	status, _ := keelhaul(t, "status", "--config", operators).CombinedOutput()
	check(t, expect(strings.Contains(string(status), "sequencer-1 has an old network.toml"),
		"the status is:\n%s", status))

	shipped, err := os.ReadFile(filepath.Join(operators, config.TopologyFile))
	check(t, errors.Join(err, os.WriteFile(filepath.Join(s.Config.Dir, config.TopologyFile), shipped, 0o644)))
	s.awaitRejection(log)
	check(t, expect(node.Ready(t.Context()) != nil, "the removed gateway follows a leader"))
	succeeds(t, "status", "--config", operators, "--wait", harness.Timeout.String())
}

// copyConfig copies a configuration directory into a temporary directory, and returns the path of the copy.
func copyConfig(t *testing.T, dir string) string {
	copied := filepath.Join(t.TempDir(), "config")
	check(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

// startGateway runs a gateway that keelhaul up does not manage, and returns the path of the gateway's log.
func (s *loadedNetwork) startGateway(configDir, name string) (node devnet.Node, logPath string, stop func()) {
	network, err := config.Load(configDir)
	check(s.t, err)
	gateway := network.Locate(name)
	log, err := os.Create(filepath.Join(s.t.TempDir(), "log"))
	check(s.t, err)
	defer log.Close()
	cmd := keelhaul(s.t, devnet.NodeArgs(gateway, configDir, s.t.TempDir())...)
	cmd.Stderr = log
	check(s.t, cmd.Start())
	return devnet.Node{Name: name, Role: config.Gateway, URL: gateway.URL()}, log.Name(), func() { interrupt(s.t, cmd) }
}

// awaitRejection waits until a gateway's log says that every sequencer refuses its certificate.
func (s *loadedNetwork) awaitRejection(logPath string) {
	s.t.Helper()
	for _, sequencer := range s.Config.Names(config.Sequencer) {
		s.awaitText(logPath, "peer="+sequencer+` error="remote error: tls: bad certificate"`)
	}
}

// awaitGatewayLists waits until cluster.json, keelhaul status, the dashboard and keelhaul_network all list exactly the
// named gateways.
func (s *loadedNetwork) awaitGatewayLists(names ...string) {
	s.t.Helper()
	var urls []string
	for name, node := range nodesOf(s.t, s.Dir) {
		if node.Role == config.Gateway {
			check(s.t, expect(slices.Contains(names, name), "cluster.json has %s", name))
			urls = append(urls, node.URL)
		}
	}
	slices.Sort(urls)
	equal(s.t, "the number of gateways in cluster.json", len(urls), len(names))

	shows := func(what string, overview monitor.Overview) error {
		var shown []string
		for _, node := range overview.Nodes {
			if node.Role == config.Gateway {
				shown = append(shown, node.Name)
			}
		}
		return expect(slices.Equal(shown, names), "%s shows %v", what, shown)
	}
	var status monitor.Overview
	check(s.t, json.Unmarshal([]byte(succeeds(s.t, "status", "--dir", s.Dir,
		"--json", "--wait", harness.Timeout.String())), &status))
	check(s.t, shows("keelhaul status", status))

	harness.Eventually(s.t, "a gateway lists the others", func() error {
		var described struct{ Gateways []string }
		if err := jsonrpc.Call(s.t.Context(), s.gateway.url, &described, "keelhaul_network"); err != nil {
			return err
		}
		slices.Sort(described.Gateways)
		response, err := http.Get(s.gateway.url + dashboard.Path + "/overview")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var overview monitor.Overview
		if err := json.NewDecoder(response.Body).Decode(&overview); err != nil {
			return err
		}
		listed := expect(slices.Equal(described.Gateways, urls), "keelhaul_network has %v", described.Gateways)
		return errors.Join(shows("the dashboard", overview), listed)
	})
}
