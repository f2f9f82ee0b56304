package operators

import (
	"context"
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/genesis"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestANetworkThatWaitsForItsOperatorResumes pauses a chain, and later withdraws the whole escrow. The local network
// must resume in either state, since the operator's commands need it running, and keelhaul status must name the
// problem (G45).
func TestANetworkThatWaitsForItsOperatorResumes(t *testing.T) {
	network := harness.Start(t, devnet.Options{})
	resumesWith := func(problem string) {
		t.Helper()
		awaitProblem(t, network, problem)
		check(t, network.Stop())
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		defer cancel()
		resumed, err := devnet.Up(ctx, devnet.Options{Dir: network.Dir, Binary: harness.Binary})
		check(t, err)
		t.Cleanup(func() { check(t, resumed.Stop()) })
		network.Network = resumed
		awaitProblem(t, network, problem)
	}
	run(t, harness.Binary, "admin", "--dir", network.Dir, "pause", "quay")
	resumesWith("quay is paused")
	run(t, harness.Binary, "collateral", "withdraw", "--config", network.Config.Dir, "1000000")
	resumesWith("ferrow gets no promises, for lack of collateral")
}

// TestANetworkStartsBeforeItsLaunch sets the genesis time an hour ahead, and the local network must come up all the
// same. A node whose address then changes must be reported, since it still listens at the old one (G45).
func TestANetworkStartsBeforeItsLaunch(t *testing.T) {
	network := harness.Start(t, devnet.Options{Genesis: func(g *genesis.Genesis) { g.TimeMs += time.Hour.Milliseconds() }})
	run(t, harness.Binary, "admin", "--dir", network.Dir, "replace", "quay", "--host", "127.0.0.1", "--peer-port", "1")
	awaitProblem(t, network, "quay still runs at its old address")
}

// awaitProblem waits until keelhaul status fails, and names the problem.
func awaitProblem(t *testing.T, network *harness.Network, problem string) {
	t.Helper()
	harness.Eventually(t, "status says that "+problem, func() error {
		text, err := exec.Command(harness.Binary, "status", "--dir", network.Dir).Output()
		if err == nil || !strings.Contains(string(text), problem) {
			return errors.New(string(text))
		}
		return nil
	})
}
