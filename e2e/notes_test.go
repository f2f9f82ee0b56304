package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/keelhaul/keelhaul/e2e/harness"
	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/testing/devnet"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestTheNotesLearnOfAnOldPauseAndOfAKeyThatIsGivenUp(t *testing.T) {
	t.Parallel()
	old := startOldNetwork(t, harness.ReleaseBefore)
	dir := devnet.ConfigDir(old.dir)
	for _, node := range old.nodes {
		old.restartWith(harness.Binary, node.Name)
	}
	orderWithOldTool := func(verb string) {
		output, err := command(t, old.binary, "admin", "--config", dir, verb, "quay").CombinedOutput()
		check(t, expect(err == nil, "the %s has failed: %s", verb, output))
	}
	isNoted := func() bool {
		notes, err := (&config.Network{Dir: dir}).ReadNotes(disk.OS)
		check(t, err)
		return notes.Pauses["quay"].Paused
	}
	orderWithOldTool("pause")
	knownbug.Expect(t, 1968, func() error { return expect(isNoted(), "a recovery from a backup would not know of the pause") })
	succeeds(t, "backup", "--config", dir, "--out", t.TempDir())
	check(t, expect(isNoted(), "the backup has not noted the pause"))
	orderWithOldTool("resume")
	knownbug.Expect(t, 2152, func() error { return expect(!isNoted(), "a recovery would bring the ended pause back") })
	orderWithOldTool("pause")
	check(t, os.Remove(filepath.Join(dir, config.NotesFile)))
	succeeds(t, "admin", "--config", dir, "finish-upgrade")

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
