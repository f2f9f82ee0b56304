package operators

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
)

// TestReplayRefusesADataDirectoryWithoutARecord mistypes --data. A replay of the archive alone would pass for one of
// the whole record (G34).
func TestReplayRefusesADataDirectoryWithoutARecord(t *testing.T) {
	dir := t.TempDir()
	run(t, harness.Binary, "init", "--dir", filepath.Join(dir, "config"), "--gateways", "a", "--sequencers", "a",
		"--chains", "a", "--settlement", "a", "--oracles", "a")
	output, err := exec.Command(harness.Binary, "replay", "--dir", dir, "--archive", t.TempDir(),
		"--data", filepath.Join(dir, "mistyped")).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "mistyped") {
		t.Fatalf("the replay ended with %v:\n%s", err, output)
	}
}
