package operators

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// newVolume returns a directory like the top of a newly formatted file system. It has a lost+found that cannot be read, and
// cannot itself be renamed or removed, nor be given a neighbor.
func newVolume(t *testing.T) string {
	parent := t.TempDir()
	dir := filepath.Join(parent, "volume")
	check(t, os.Mkdir(dir, 0o755))
	check(t, os.Mkdir(filepath.Join(dir, "lost+found"), 0))
	check(t, os.Chmod(parent, 0o555))
	t.Cleanup(func() { check(t, os.Chmod(parent, 0o755)) })
	return dir
}

// asUser returns the command line of keelhaul, for a process that must respect the modes of files even if root runs it.
func asUser(args ...string) []string {
	if os.Geteuid() != 0 {
		return append([]string{harness.Binary}, args...)
	}
	return append([]string{"setpriv", "--bounding-set", "-dac_override,-dac_read_search", harness.Binary}, args...)
}

func TestEveryCommandTakesANewlyFormattedVolume(t *testing.T) {
	_, port := harness.Reserve(t)
	succeeds := func(args ...string) string {
		t.Helper()
		return harness.Succeeds(t, asUser()[0], asUser(args...)[1:]...)
	}
	start := func(args ...string) (stop func()) {
		cmd := harness.Command(t, asUser(args...)...)
		cmd.Stderr = t.Output()
		check(t, cmd.Start())
		return func() {
			check(t, cmd.Cancel())
			_ = cmd.Wait() // What the process has done is checked instead.
		}
	}
	anchors, wait := newVolume(t), harness.Timeout.String()
	t.Setenv("KEELHAUL_ANCHORS", anchors)

	dir := newVolume(t)
	args := []string{"init", "--dir", dir, "--chain", "one:7001", "--port", fmt.Sprint(port), "--alloc", "0x1a75a89A291746D579689aE24732278961E85B9F=1"}
	for _, role := range []string{"gateways", "sequencers", "chains", "settlement", "oracles"} {
		args = append(args, "--"+role, devnet.Loopback)
	}
	succeeds(args...)
	succeeds("pack", "--config", dir, devnet.Loopback)
	network, err := config.Load(dir)
	check(t, err)
	var stops []func()
	disks := []string{anchors}
	for _, node := range network.Nodes {
		disks = append(disks, newVolume(t))
		stops = append(stops, start("node", "--config", dir, "--name", node.Name, "--data", disks[len(disks)-1]))
	}
	succeeds("status", "--config", dir, "--wait", wait)

	backup, followed := newVolume(t), newVolume(t)
	succeeds("backup", "--config", dir, "--out", backup)
	oracle := fmt.Sprintf("%s:%d", devnet.Loopback, port+90)
	stops = append(stops, start("follow", "record", "--url", network.Of(config.Gateway)[0].URL(), "--data", followed, "--listen", oracle))
	harness.Eventually(t, "the outside oracle is ready", func() error { return isReady("http://" + oracle) })
	for _, stop := range stops {
		stop()
	}
	if report := succeeds(append([]string{"recover", "inspect", "--config", dir, backup}, disks...)...); strings.Contains(report, "lost+found") {
		t.Errorf("the report names lost+found:\n%s", report)
	}
	succeeds(append([]string{"recover", "apply", "--successor", "--config", dir, "--out", newVolume(t), backup}, disks...)...)

	local := newVolume(t)
	stop := start("up", "--dir", local, "--port", fmt.Sprint(port))
	defer stop()
	harness.Eventually(t, "the local network is ready", func() error { return isReady(network.Of(config.Gateway)[0].URL()) })
	succeeds("status", "--dir", local, "--wait", wait)
	succeeds("replay", "--dir", local)
}

func isReady(url string) error {
	response, err := (&http.Client{Timeout: harness.Timeout}).Get(url + "/readyz")
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}
