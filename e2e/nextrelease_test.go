package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/core/protocol"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// TestTheNextReleaseIsInstalledOneNodeAtATime upgrades a network under load, and takes one sequencer back. The chains
// stay as they are, so every kind of link carries two releases at some time.
// Guarantees: G30.
func TestTheNextReleaseIsInstalledOneNodeAtATime(t *testing.T) {
	t.Parallel()
	next, installed := buildNextRelease(t), filepath.Join(t.TempDir(), "keelhaul")
	check(t, os.Symlink(harness.Binary, installed))
	s := startUnderLoad(t, devnet.Options{Genesis: shortSlots, Binary: installed})
	restartWith := func(binary string, names ...string) {
		check(t, os.Remove(installed))
		check(t, os.Symlink(binary, installed))
		for _, name := range names {
			check(t, syscall.Kill(s.node(name).PID, syscall.SIGTERM))
			s.awaitExit(name)
			s.restart(name)
		}
	}
	awaitVersion := func(name, peer string, want protocol.Version) {
		harness.Eventually(t, fmt.Sprint(name, " speaks to ", peer, " in version ", want), func() error {
			var status struct{ PeerVersions map[string]protocol.Version }
			err := json.Unmarshal([]byte(get(s.node(name).URL+"/status")), &status)
			return expect(status.PeerVersions[peer] == want, "its versions are %v: %v", status.PeerVersions, err)
		})
	}

	sequencer, followers := s.leader(config.Sequencer)
	member, otherMembers := s.leader(config.Settlement)
	restartWith(next, slices.Concat(followers, otherMembers, []string{"gateway-1", "oracle-1"})...)
	awaitVersion("gateway-1", followers[0], protocol.NewestVersion+1)
	awaitVersion("gateway-1", sequencer, protocol.NewestVersion)
	s.checkServes()

	restartWith(next, sequencer, member)
	awaitVersion("gateway-1", sequencer, protocol.NewestVersion+1)
	awaitVersion(sequencer, "quay", protocol.NewestVersion)
	s.checkServes()

	restartWith(harness.Binary, followers[0])
	awaitVersion("gateway-1", followers[0], protocol.NewestVersion)
	s.refusedNothing(s.auditUnharmed())
}

// buildNextRelease builds this source as the release after it. That release adds a field to every message, and sends a
// message of a new kind before each.
func buildNextRelease(t *testing.T) (binary string) {
	dir := t.TempDir()
	replaced := map[string]string{}
	edit := func(file string, oldAndNew ...string) {
		path, err := filepath.Abs(filepath.Join("..", "internal", file))
		check(t, err)
		source := read(path)
		for pair := range slices.Chunk(oldAndNew, 2) {
			check(t, expect(strings.Contains(source, pair[0]), "%s lacks the text %q", file, pair[0]))
			source = strings.Replace(source, pair[0], pair[1], 1)
		}
		replaced[path] = filepath.Join(dir, filepath.Base(file))
		check(t, os.WriteFile(replaced[path], []byte(source), 0o600))
	}
	const newest, oldest = "NewestVersion Version = ", "OldestVersion Version = "
	edit("core/protocol/protocol.go",
		fmt.Sprint(newest, protocol.NewestVersion), fmt.Sprint(newest, protocol.NewestVersion+1),
		fmt.Sprint(oldest, protocol.OldestVersion), fmt.Sprint(oldest, protocol.NewestVersion))
	edit("platform/transport/release.go", "return appendEnvelope(b, tag, message)", `
		b = appendEnvelope(b, 60_000, &hello{Transfer: "a new message"})
		const field2000 = "\x82\x7d\x03new"
		return endEnvelope(append(appendEnvelope(b, tag, message), field2000...), len(b))`)

	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	check(t, err)
	overlayFile, binary := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "keelhaul")
	check(t, os.WriteFile(overlayFile, overlay, 0o600))
	check(t, harness.Build(binary, "-overlay", overlayFile))
	return binary
}
