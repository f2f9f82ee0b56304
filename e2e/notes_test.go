package e2e

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/ops/monitor"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
)

// withoutNotes is the commit of the last release whose tool writes no notes.
const withoutNotes = "16cebb7f"

func TestTheNotesLearnOfAnOldPauseAndOfAKeyThatIsGivenUp(t *testing.T) {
	t.Parallel()
	old := startOldNetwork(t, withoutNotes)
	dir := devnet.ConfigDir(old.dir)
	admin := func(args ...string) []string { return append([]string{"admin", "--config", dir}, args...) }
	harness.Succeeds(t, old.binary, admin("pause", "quay")...)
	check(t, old.up.Process.Signal(syscall.SIGTERM))
	check(t, old.up.Wait())
	network, err := devnet.Up(t.Context(), devnet.Options{Dir: old.dir, Binary: harness.Binary})
	check(t, err)
	t.Cleanup(func() { check(t, network.Stop()) })

	succeeds(t, "backup", "--config", dir, "--out", t.TempDir())
	expectNotedPauses(t, dir, "after a backup", "quay")
	mend := breakNotes(t, dir)
	fails(t, "the pauses are not noted", admin("finish-upgrade")...)
	mend()
	succeeds(t, admin("finish-upgrade")...)
	expectNotedPauses(t, dir, "after the upgrade", "quay")

	var orders sync.WaitGroup
	for _, order := range [][]string{admin("resume", "quay"), admin("pause", "tallis")} {
		orders.Go(func() {
			if output, err := command(t, append([]string{old.binary}, order...)...).CombinedOutput(); err == nil {
				t.Errorf("the sequencers have taken an order from a tool that writes no notes: %s", output)
			}
		})
	}
	orders.Wait()
	for _, chain := range monitor.New(network.Config, 2*time.Second).Poll(t.Context()).Chains {
		equal(t, "whether "+chain.Name+" is paused", chain.Paused, chain.Name == "quay")
	}

	draw := func() common.Address {
		_, printed, _ := strings.Cut(succeeds(t, "key", "signer", "--config", dir, "--name", "sequencer-3"), "0x")
		return common.HexToAddress(printed[:40])
	}
	spare, inUse := draw(), draw()
	succeeds(t, "collateral", "retire-signer", "--config", dir, spare.Hex())
	fails(t, "signer", "collateral", "retire-signer", "--config", dir, inUse.Hex())

	notes, err := (&config.Network{Dir: dir}).ReadNotes(disk.OS)
	check(t, err)
	check(t, expect(slices.Equal(notes.Discarded, []common.Address{spare}), "the keys %v are given up", notes.Discarded))
	check(t, expect(notes.Pauses["quay"].Paused && len(notes.Pauses) == 1, "the pauses are %v", notes.Pauses))
}

func TestTheNotesHaveEveryPauseThatMayBeInForceAndNoOther(t *testing.T) {
	t.Parallel()
	old := startOldNetwork(t, harness.ReleaseBefore)
	dir := devnet.ConfigDir(old.dir)
	admin := func(args ...string) []string { return append([]string{"admin", "--config", dir}, args...) }
	for _, node := range old.nodes {
		old.restartWith(harness.Binary, node.Name)
	}
	succeeds(t, admin("finish-upgrade")...)
	harness.Succeeds(t, old.binary, admin("pause", "quay")...)
	expectNotedPauses(t, dir, "after a pause by the release before", "quay")
	fails(t, "no chain", admin("pause", "nowhere")...)

	mend := breakNotes(t, dir)
	fails(t, "quay stays paused", admin("resume", "quay")...)
	fails(t, "a recovery may undo that", admin("pause", "tallis")...)
	fails(t, "tallis is paused", "status", "--config", dir) // An emergency must not wait for the operator's disk.
	mend()
	succeeds(t, admin("resume", "quay")...)
	succeeds(t, admin("resume", "tallis")...)
	expectNotedPauses(t, dir, "after the resumptions")

	for _, node := range old.nodes {
		if node.Role == config.Settlement {
			old.stop(node.Name)
		}
	}
	fails(t, "not confirmed", admin("pause", "ferrow")...)
	expectNotedPauses(t, dir, "after a pause that settlement does not hold", "ferrow")
}

// breakNotes puts a directory in the place of the notes, so that they can be neither read nor written.
func breakNotes(t *testing.T, dir string) (mend func()) {
	path := filepath.Join(dir, config.NotesFile)
	check(t, errors.Join(os.Remove(path), os.Mkdir(path, 0o755)))
	return func() { check(t, os.Remove(path)) }
}

func expectNotedPauses(t *testing.T, dir, when string, want ...string) {
	t.Helper()
	notes, err := (&config.Network{Dir: dir}).ReadNotes(disk.OS)
	check(t, err)
	maps.DeleteFunc(notes.Pauses, func(_ string, note config.PauseNote) bool { return !note.Paused })
	got := slices.Sorted(maps.Keys(notes.Pauses))
	check(t, expect(slices.Equal(got, want), "%s, the notes have the pauses %v, want %v", when, got, want))
}
