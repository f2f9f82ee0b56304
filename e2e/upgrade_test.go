package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestANetworkOfTheFirstFormatsOpensWithNothingMissing crashes a network of that commit under load, and starts this
// version on its disks. The load and its audit are that commit's too, and run on across the restart. Nothing
// new is admitted until the upgrade is finished.
func TestANetworkOfTheFirstFormatsOpensWithNothingMissing(t *testing.T) {
	t.Parallel()
	old := startOldNetwork(t, harness.FirstFormats)
	s, g, dir := old.loadedNetwork, old.gateway, old.dir
	runOld := func(args ...string) {
		output, err := command(t, append([]string{old.binary}, args...)...).CombinedOutput()
		check(t, expect(err == nil, "the old keelhaul %v: %w\n%s", args, err, output))
	}
	bundle := func(txs ...*types.Transaction) request { return request{Txs: bundle(txs...).Txs} } // without later options
	runOld("collateral", "deposit", "--config", devnet.ConfigDir(dir), "7")
	g.awaitCollateral(t, ether(1_000_007)) // The audit expects no deposit while it watches.
	s.startLoad(old.binary, withoutOffsets(t, backgroundWorkload), devnet.ConfigDir(dir))

	runOld("admin", "--dir", dir, "pause", "otterby")
	honored := g.promise(t, bundle(s.account.nextTx(ferrow), s.account.nextTx(almsgate)))
	victim := g.newAccount()
	broken := g.promise(t, bundle(victim.nextTx(tallis)))
	halted := old.node("tallis")
	check(t, syscall.Kill(halted.PID, syscall.SIGSTOP))
	equal(t, "the verdict on the halted chain", g.awaitVerdict(t, broken).Status, "broken")
	check(t, syscall.Kill(halted.PID, syscall.SIGCONT))
	g.checkHonored(t, honored)
	facts := func() string {
		leg := honored.Promise.Legs[0]
		return fmt.Sprintln(g.awaitVerdict(t, broken).Status, g.paidTo(t, victim),
			call[string](t, g.chainURL(ferrow), "eth_getBalance", s.account.address, "latest"),
			call[string](t, g.chainURL(ferrow), "eth_getTransactionCount", s.account.address, "pending"),
			call[struct{ BlockHash, From, Value string }](t, g.chainURL(ferrow), "eth_getTransactionByHash", leg.TxHash))
	}
	before := facts()
	lastRequest := bundle(s.account.nextTx(quay), s.account.nextTx(brindle))
	open := g.promise(t, lastRequest)
	for _, node := range old.nodes {
		check(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}
	check(t, old.up.Process.Signal(syscall.SIGTERM))
	_ = old.up.Wait() // It reports that its nodes have died.

	network, err := devnet.Up(t.Context(), devnet.Options{Dir: dir, Binary: harness.Binary})
	check(t, err)
	t.Cleanup(func() { check(t, network.Stop()) })
	s.Network = &harness.Network{Network: network, Dir: dir}
	equal(t, "the promise for a repeat", g.promise(t, lastRequest).Promise.Hash(), open.Promise.Hash())
	g.checkHonored(t, honored, open)
	equal(t, "what was final", facts(), before)
	s.audit() // It knows no later rules.

	const advice = "keelhaul admin finish-upgrade"
	answers, err := g.post(bundle(s.account.peekTx(ferrow)))
	check(t, err)
	isExplained := answers[0].reason() == "unavailable" && strings.Contains(answers[0].Error.Message, advice)
	check(t, expect(isExplained, "under the first rules, a new request gets %+v", answers[0]))
	fails(t, "before 5; run "+advice, "status", "--dir", dir)
	succeeds(t, "admin", "--dir", dir, "finish-upgrade")
	equal(t, "what was final, after the upgrade", facts(), before)
	answers, err = g.post(bundle(s.account.peekTx(otterby)))
	check(t, err)
	equal(t, "the answer for the paused chain", answers[0].reason(), "chain_lagging")
	escrow := call[collateral](t, g.url, "keelhaul_collateral").Escrow
	check(t, expect(escrow.ToInt().Cmp(network.Config.Genesis.Escrow.ToBig()) > 0, "the deposit is gone"))
	runOld("send", "ferrow", "quay", "--wait", "--url", g.url)
	s.checkServes()
	s.output = t.TempDir()
	s.startLoad(harness.Binary, withoutOffsets(t, backgroundWorkload), devnet.ConfigDir(dir))
	s.auditUnharmed()
}

// An oldNetwork is the network that keelhaul up of an earlier commit has made and started.
type oldNetwork struct {
	*loadedNetwork
	binary, dir string
	up          *exec.Cmd
	nodes       []devnet.Node
	byHand      map[string]*exec.Cmd // the nodes that the test has started itself
	restarts    []restart
}

func startOldNetwork(t *testing.T, commit string) *oldNetwork {
	n := &oldNetwork{binary: harness.BuildCommit(t, commit), byHand: map[string]*exec.Cmd{}}
	dir, port := harness.Reserve(t)
	n.dir, n.up = dir, command(t, n.binary, "up", "--dir", dir, "--port", strconv.Itoa(port))
	check(t, n.up.Start())
	harness.Eventually(t, "the old network serves", func() error {
		cluster, err := readJSON[devnet.Cluster](devnet.ClusterFile(dir))
		n.nodes = cluster.Nodes
		return err
	})
	n.loadedNetwork = &loadedNetwork{t: t, output: t.TempDir(), gateway: connect(t, n.nodes[0].URL)}
	n.account = n.gateway.newAccount()
	return n
}

// withoutOffsets returns a copy of a workload that fits the genesis of keelhaul up.
func withoutOffsets(t *testing.T, workload string) string {
	path := filepath.Join(t.TempDir(), "workload.json")
	text := regexp.MustCompile(`, "offsetMs": \d+`).ReplaceAllString(read(workload), "")
	check(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}
