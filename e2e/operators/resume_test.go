package operators

import (
	"context"
	"errors"
	"os/exec"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestANetworkThatWaitsForItsOperatorResumes pauses a chain, and later withdraws the whole escrow. The local network
// must resume in either state, since the operator's commands need it running, and keelhaul status must name the
// problem (G45).
func TestANetworkThatWaitsForItsOperatorResumes(t *testing.T) {
	network := harness.Start(t, devnet.Options{})
	resumesWith := func(problem string) {
		t.Helper()
		hasProblem := func() error {
			text, err := exec.Command(harness.Binary, "status", "--dir", network.Dir).Output()
			if err == nil || !strings.Contains(string(text), problem) {
				return errors.New(string(text))
			}
			return nil
		}
		harness.Eventually(t, "status says that "+problem, hasProblem)
		check(t, network.Stop())
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		defer cancel()
		resumed, err := devnet.Up(ctx, devnet.Options{Dir: network.Dir, Binary: harness.Binary})
		check(t, err)
		t.Cleanup(func() { check(t, resumed.Stop()) })
		network.Network = resumed
		harness.Eventually(t, "status says again that "+problem, hasProblem)
	}
	run(t, harness.Binary, "admin", "--dir", network.Dir, "pause", "quay")
	resumesWith("quay is paused")
	run(t, harness.Binary, "collateral", "withdraw", "--config", network.Config.Dir, "1000000")
	resumesWith("ferrow gets no promises, for lack of collateral")
}
