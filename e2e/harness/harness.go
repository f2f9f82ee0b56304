// Package harness runs real Keelhaul processes for tests. A test package uses it like this:
//
//	func TestMain(m *testing.M) { harness.Main(m) }
//
//	func TestSomething(t *testing.T) {
//		network := harness.Start(t, devnet.Options{})
//		… network.Gateway(0) …
//	}
//
// The nodes are built with the race detector if the test is and the machine has the cores for it. A race or a panic
// in any of them fails the test.
package harness

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

const (
	// Timeout is how long Eventually waits. It is no claim about speed, only the point at which a test gives up.
	Timeout = 90 * time.Second
	// coresForRace is the fewest cores on which nodes under the race detector meet their deadlines.
	coresForRace = 8
)

// Binary is the keelhaul command that Main built.
var Binary string

// Main builds the command, runs the tests and cleans up. The tests that are named get their cores before the others of
// their package, so that no long test runs alone at the end.
func Main(m *testing.M, longest ...string) {
	longTests = longest
	dir, err := os.MkdirTemp("", "keelhaul-build")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	os.Setenv("KEELHAUL_ANCHORS", filepath.Join(dir, "anchors")) // The tests leave nothing in the user's home.
	// The race detector would otherwise sleep for a second at the end of every command.
	os.Setenv("GORACE", "atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	// A test that builds a program must not take every core from the networks that are running.
	os.Setenv("GOFLAGS", fmt.Sprint("-p=", min(runtime.NumCPU(), coresPerNetwork), " ", os.Getenv("GOFLAGS")))
	Binary = filepath.Join(dir, "keelhaul")
	if testsHaveRaceDetector() && runtime.NumCPU() < coresForRace {
		fmt.Printf("With fewer than %d cores the nodes run without the race detector, under which they could not keep time.\n", coresForRace)
	}
	if err := Build(Binary); err != nil {
		panic(err)
	}
	m.Run()
}

// Build builds the keelhaul command, with further flags for go build.
func Build(binary string, flags ...string) error {
	args := append([]string{"build", fmt.Sprintf("-race=%t", NodesHaveRaceDetector()), "-o", binary}, flags...)
	build := exec.Command("go", append(args, "github.com/keelhaul/keelhaul/cmd/keelhaul")...)
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", build, err, output)
	}
	return nil
}

// NodesHaveRaceDetector reports whether Build uses the race detector.
func NodesHaveRaceDetector() bool { return testsHaveRaceDetector() && runtime.NumCPU() >= coresForRace }

func testsHaveRaceDetector() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// A Network is a running network that ends with its test.
type Network struct {
	*devnet.Network
	// Dir holds the network's configuration, data and logs.
	Dir string
}

// Gateway returns the URL of the i-th gateway.
func (n *Network) Gateway(i int) string { return n.Config.Of(config.Gateway)[i].URL() }

// Start runs a new network until the test ends. It fills in the directory, the ports and the default binary.
func Start(t *testing.T, o devnet.Options) *Network {
	t.Helper()
	if o.Standbys || o.Sequencers > 3 {
		TakeCores(t, BusyNetwork)
	}
	o.Dir, o.Port = Reserve(t)
	o.Binary = cmp.Or(o.Binary, Binary)
	network, err := devnet.Up(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := network.Stop(); err != nil {
			t.Error(err)
		}
	})
	return &Network{network, o.Dir}
}

// Reserve waits until the machine has the cores for one more network. It returns a directory, which does not exist yet,
// and the first of the network's ports. When the test ends, the logs in that directory are checked.
func Reserve(t *testing.T) (dir string, port int) {
	t.Helper()
	TakeCores(t, coresPerNetwork)
	port = FirstPort(t)
	dir = filepath.Join(t.TempDir(), "network")
	t.Cleanup(func() { checkLogs(t, dir) })
	return dir, port
}

// checkLogs fails the test if a node logged a data race or a crash. If the test has failed, checkLogs prints the end of
// every log.
func checkLogs(t *testing.T, dir string) {
	paths, _ := filepath.Glob(devnet.LogFile(dir, "*"))
	logs := make([][]byte, len(paths))
	for i, path := range paths {
		logs[i], _ = os.ReadFile(path)
		for _, sign := range []string{"WARNING: DATA RACE", "panic: ", "fatal error: "} {
			if at := bytes.Index(logs[i], []byte(sign)); at >= 0 {
				t.Errorf("%s:\n%.6000s", filepath.Base(path), logs[i][at:])
			}
		}
	}
	if t.Failed() {
		for i, log := range logs {
			t.Logf("the end of %s:\n%s", filepath.Base(paths[i]), log[max(0, len(log)-1000):])
		}
	}
}

// Eventually calls check until it returns nil, and fails the test with its last error if that takes too long.
func Eventually(t *testing.T, what string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s: %v", what, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}
