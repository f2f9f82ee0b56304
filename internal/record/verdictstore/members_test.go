package verdictstore

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/testing/knownbug"
)

func TestArchiveAndReplayFailOnARecordThatTheyCanReadOnlyInPart(t *testing.T) {
	g := bulkyGame(t)
	for name, height := range map[string]uint64{"in one file": 20, "in many files": g.Height} {
		t.Run(name, func(t *testing.T) {
			damaged, sound, archive := t.TempDir(), t.TempDir(), t.TempDir()
			fill(t, g, damaged, 16, height)
			fill(t, g, sound, 16, height)
			damageBlock(t, damaged, g.Blocks[7])
			if _, err := Archive(t.Context(), []string{damaged}, archive); err == nil {
				t.Error("the archive is said to be complete")
			}
			if _, _, err := (Replay{g.Config, []string{damaged}, "", math.MaxUint64}).Run(t.Context()); err == nil {
				t.Error("the replay is said to be complete")
			}
			both := []string{damaged, sound}
			_, err := Archive(t.Context(), both, archive)
			must(t, err)
			for _, from := range []string{"", archive} {
				state, _, err := Replay{g.Config, both, from, math.MaxUint64}.Run(t.Context())
				if err != nil || state.Height != height {
					t.Fatalf("with a sound copy too, the replay gave %v", err)
				}
			}
		})
	}
}

func TestArchiveAndReplayFailOnALogThatHasLostItsEnd(t *testing.T) {
	g, dir := bulkyGame(t), t.TempDir()
	fill(t, g, dir, 16, 19)
	earlier := filesIn(t, filepath.Join(dir, recordDir))
	fill(t, g, dir, 16, 20)
	for path, content := range earlier {
		must(t, os.WriteFile(path, []byte(content), 0o644))
	}
	for range 2 {
		if _, _, err := (Replay{g.Config, []string{dir}, "", math.MaxUint64}).Run(t.Context()); err == nil {
			t.Error("the replay is said to be complete")
		}
		if _, err := Archive(t.Context(), []string{dir}, t.TempDir()); err == nil {
			t.Error("the archive is said to be complete")
		}
		fill(t, g, dir, 16, 19) // A start without peers does not bring the block back.
	}
}

func TestAReplayFailsOnARecordWhoseEndHasBeenWipedOut(t *testing.T) {
	g, dir := bulkyGame(t), t.TempDir()
	const height = 20
	fill(t, g, dir, 16, height-1)
	earlier := filesIn(t, dir)
	fill(t, g, dir, 16, height)
	// The disk loses the writes of the last block, and keeps no trace of them.
	for path, content := range earlier {
		must(t, os.WriteFile(path, []byte(content), 0o644))
	}
	knownbug.Expect(t, 103, func() error {
		state, _, err := Replay{g.Config, []string{dir}, "", math.MaxUint64}.Run(t.Context())
		if err == nil && state.Height < height {
			return fmt.Errorf("the replay is said to be complete at block %d of %d", state.Height, height)
		}
		return nil
	})
}

func TestAReplayFailsOnADirectoryWithoutAnArchive(t *testing.T) {
	if _, _, err := (Replay{rulestest.SmallGenesis(), nil, t.TempDir(), math.MaxUint64}).Run(t.Context()); err == nil {
		t.Error("the replay is said to be complete")
	}
}

func TestAnArchiveIsNotUpToDateWithARecordThatEndsBeforeIt(t *testing.T) {
	g, old, current, archive := bulkyGame(t), t.TempDir(), t.TempDir(), t.TempDir()
	fill(t, g, old, 1, 10)
	fill(t, g, current, 1, 20)
	_, err := Archive(t.Context(), []string{current}, archive)
	must(t, err)
	if _, err := Archive(t.Context(), []string{old}, archive); err == nil {
		t.Fatal("the archive is said to be up to date")
	}
}

func TestArchiveAndReplayUseEveryMembersBlocks(t *testing.T) {
	g, whole, newest, archive := bulkyGame(t), t.TempDir(), t.TempDir(), t.TempDir()
	members := []string{whole, newest}
	fill(t, g, whole, 99, 10)
	_, err := Archive(t.Context(), members, archive)
	must(t, err)
	fill(t, g, whole, 99, g.Height-1)
	fill(t, g, newest, 1, g.Height)
	added, err := Archive(t.Context(), members, archive)
	if err != nil || added[len(added)-1].Last != g.Height {
		t.Fatalf("added %v: %v", added, err)
	}
	state, from, err := Replay{g.Config, members, "", math.MaxUint64}.Run(t.Context())
	if err != nil || from != 0 || state.Digest != g.Digest {
		t.Fatalf("replayed from block %d: %v", from, err)
	}
}

func TestAnotherNetworksArchiveIsNeverUpToDate(t *testing.T) {
	earlier, archive := t.TempDir(), t.TempDir()
	fill(t, bulkyGame(t), earlier, 1, 20)
	_, err := Archive(t.Context(), []string{earlier}, archive)
	must(t, err)
	config := rulestest.SmallGenesis()
	config.TimeMs++
	g, dir := rulestest.NewGame(t, config, t.TempDir()), t.TempDir()
	for _, height := range []uint64{10, 20, 30} {
		for g.Height < height {
			g.EndBlock()
		}
		fill(t, g, dir, 1, height)
		if added, err := Archive(t.Context(), []string{dir}, archive); err == nil || len(added) > 0 {
			t.Errorf("at block %d, the other network added %d files: %v", height, len(added), err)
		}
	}
}

func TestAnArchiveThatLacksAFileIsNotUpToDate(t *testing.T) {
	g, dir, archive := bulkyGame(t), t.TempDir(), t.TempDir()
	var files []ArchiveFile
	for _, height := range []uint64{5, 10, 15} {
		fill(t, g, dir, 1, height)
		added, err := Archive(t.Context(), []string{dir}, archive)
		must(t, err)
		files = append(files, added...)
	}
	must(t, os.Remove(files[1].Path))
	if _, err := Archive(t.Context(), []string{dir}, archive); err == nil {
		t.Fatal("the archive is said to be up to date")
	}
}

func TestAnArchiveIsNotUpToDateIfItHasLostBlocksThatTheMembersStillHold(t *testing.T) {
	for name, lose := range map[string]func(path string) error{
		"deleted":   os.Remove,
		"truncated": func(path string) error { return errors.Join(os.Chmod(path, 0o644), os.Truncate(path, 99)) },
	} {
		g, dir, archive := bulkyGame(t), t.TempDir(), t.TempDir()
		var files []ArchiveFile
		for _, height := range []uint64{5, 10} {
			fill(t, g, dir, 1, height)
			added, err := Archive(t.Context(), []string{dir}, archive)
			must(t, err)
			files = append(files, added...)
		}
		must(t, lose(files[0].Path))
		if _, err := Archive(t.Context(), []string{dir}, archive); err == nil {
			t.Errorf("with its first file %s, the archive is said to be up to date", name)
		}
	}
}

func TestAnArchiveMissesItsFirstFileAfterTheMembersHavePrunedAPartOfIt(t *testing.T) {
	g, dir, archive := longGame(t), t.TempDir(), t.TempDir()
	var files []ArchiveFile
	for _, height := range []uint64{g.Height - 1, g.Height} {
		fill(t, g, dir, 3, height)
		added, err := Archive(t.Context(), []string{dir}, archive)
		must(t, err)
		files = append(files, added...)
	}
	if files[0].First == 1 {
		t.Fatal("the member has not pruned")
	}
	must(t, os.Remove(files[0].Path))
	if _, err := Archive(t.Context(), []string{dir}, archive); err == nil {
		t.Error("without its first file, the archive is said to be up to date")
	}
}

func TestAnArchiveFailsIfItLeavesOutADirectorysBlocks(t *testing.T) {
	g := longGame(t)
	whole, pruned := filledStore(t, g, 99, g.Height).dir, filledStore(t, g, 1, g.Height).dir
	early, lost := filledStore(t, g, 99, 2).dir, lostStore(t, g).dir
	archive := t.TempDir()
	for _, run := range []string{"first", "second"} {
		_, err := Archive(t.Context(), []string{early, pruned}, archive)
		if end, _ := ArchiveEnd(archive); err == nil || end != g.Height {
			t.Errorf("with a gap, the %s run reaches block %d, and ends with %v", run, end, err)
		}
	}

	archive = t.TempDir()
	_, err := Archive(t.Context(), []string{whole}, archive)
	must(t, err)
	_, err = Archive(t.Context(), []string{early, pruned}, archive)
	must(t, err)
	if _, err := Archive(t.Context(), []string{lost, pruned}, archive); err == nil {
		t.Error("the blocks of a lost history are taken for archived")
	}
}

func TestAnotherNetworksRecordIsRefused(t *testing.T) {
	g, own, archive := bulkyGame(t), t.TempDir(), t.TempDir()
	fill(t, g, own, 1, 20)
	_, err := Archive(t.Context(), []string{own}, archive)
	must(t, err)
	must(t, RequireNetwork(g.Config, []string{own, t.TempDir()}))

	config := rulestest.SmallGenesis()
	config.TimeMs++
	other, bare, claimed := rulestest.NewGame(t, config, t.TempDir()), t.TempDir(), t.TempDir()
	for other.Height < 10 {
		other.EndBlock()
	}
	fill(t, other, bare, 1, 10)
	must(t, os.WriteFile(filepath.Join(claimed, "settlement-0000000000000000.owner"), nil, 0o644))
	for name, dir := range map[string]string{"a bare copy": bare, "a data directory": claimed} {
		if RequireNetwork(g.Config, []string{own, dir}) == nil {
			t.Errorf("%s of the other network is accepted", name)
		}
	}
	if _, _, err := (Replay{g.Config, []string{bare}, archive, math.MaxUint64}).Run(t.Context()); err == nil {
		t.Error("the replay took the other network's record for an old one")
	}
}

func TestAPrunedBareCopyOfAnotherNetworksRecordIsRefused(t *testing.T) {
	g, whole, bare := bulkyGame(t), t.TempDir(), t.TempDir()
	fill(t, g, whole, 1, g.Height)
	must(t, os.Rename(filepath.Join(whole, recordDir), filepath.Join(bare, recordDir)))
	must(t, RequireNetwork(g.Config, []string{bare}))
	other := rulestest.SmallGenesis()
	other.TimeMs++
	if RequireNetwork(other, []string{bare}) == nil {
		t.Error("the other network's record is accepted")
	}
	network := &config.Network{Genesis: other, Topology: config.Topology{Tuning: config.DefaultTuning()}}
	if _, err := Open(t.Context(), network, "oracle-1", bare, slog.New(slog.DiscardHandler)); err == nil {
		t.Error("a node takes the other network's record")
	}
	must(t, os.Remove(networkMark(g.Config, bare)))
	if RequireNetwork(other, []string{bare}) == nil {
		t.Error("the other network's record is accepted, if an earlier version wrote it")
	}
}

func TestAnEmptyRecordDirectoryIsNoRecord(t *testing.T) {
	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, recordDir), 0o755))
	if RequireRecords([]string{dir}) == nil {
		t.Fatal("the directory is accepted")
	}
}
