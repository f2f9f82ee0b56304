package archive

import (
	"bytes"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	"github.com/keelhaul/keelhaul/internal/record/rules/rulestest"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
	"github.com/keelhaul/keelhaul/internal/testing/fuzztest"
)

func TestArchiveAndReplayFailOnARecordThatTheyCanReadOnlyInPart(t *testing.T) {
	t.Parallel()
	g := storetest.BulkyGame(t)
	for name, height := range map[string]uint64{"in one file": 20, "in many files": g.Height} {
		t.Run(name, func(t *testing.T) {
			damaged, sound, archive := t.TempDir(), t.TempDir(), t.TempDir()
			storetest.Fill(t, g, damaged, 16, height)
			storetest.Fill(t, g, sound, 16, height)
			storetest.DamageBlock(t, damaged, g.Blocks[7])
			storetest.DamageBlock(t, damaged, g.Blocks[height-3])
			storetest.DamageBlock(t, sound, g.Blocks[9])
			if _, err := reaching(g, 0, damaged).AddTo(t.Context(), t.TempDir()); err == nil {
				t.Error("the archive is said to be complete")
			}
			if _, _, err := upTo(g, []string{damaged}, math.MaxUint64).Replay(t.Context(), ""); err == nil {
				t.Error("the replay is said to be complete")
			}
			both := []string{damaged, sound}
			_, err := reaching(g, 0, both...).AddTo(t.Context(), archive)
			must(t, err)
			for _, from := range []string{"", archive} {
				state, _, err := upTo(g, both, math.MaxUint64).Replay(t.Context(), from)
				if err != nil || state.Height != height {
					t.Fatalf("with a copy that has those blocks, the replay gave %v", err)
				}
			}
		})
	}
}

func TestAReplayFailsOnARecordWhoseEndHasBeenWipedOut(t *testing.T) {
	t.Parallel()
	g, dir := storetest.BulkyGame(t), t.TempDir()
	storetest.Fill(t, g, dir, 16, 10) // The disk has lost the later blocks, and keeps no trace of them.
	for source, isWhole := range map[*Source]bool{
		{Genesis: g.Config, DataDirs: []string{dir}}: false,
		new(reaching(g, 20, dir)):                    false,
		new(upTo(g, []string{dir}, 11)):              false,
		new(upTo(g, []string{dir}, 10)):              true,
	} {
		_, _, replayErr := source.Replay(t.Context(), "")
		_, archiveErr := source.AddTo(t.Context(), t.TempDir())
		if (replayErr == nil) != isWhole || (archiveErr == nil) != isWhole {
			t.Errorf("with the end %v, replay gives %v, and archive %v", source.End, replayErr, archiveErr)
		}
	}
}

func TestAReplayFailsOnADirectoryWithoutAnArchive(t *testing.T) {
	t.Parallel()
	if _, _, err := upTo(rulestest.SmallGame(t), nil, math.MaxUint64).Replay(t.Context(), t.TempDir()); err == nil {
		t.Error("the replay is said to be complete")
	}
}

func TestAnArchiveIsNotUpToDateWithARecordThatEndsBeforeIt(t *testing.T) {
	t.Parallel()
	g, old, current, archive := storetest.BulkyGame(t), t.TempDir(), t.TempDir(), t.TempDir()
	storetest.Fill(t, g, old, 1, 10)
	storetest.Fill(t, g, current, 1, 20)
	_, err := reaching(g, 0, current).AddTo(t.Context(), archive)
	must(t, err)
	if _, err := reaching(g, 0, old).AddTo(t.Context(), archive); err == nil {
		t.Fatal("the archive is said to be up to date")
	}
}

func TestArchiveAndReplayUseEveryMembersBlocks(t *testing.T) {
	t.Parallel()
	g, whole, newest, archive := storetest.BulkyGame(t), t.TempDir(), t.TempDir(), t.TempDir()
	members := []string{whole, newest}
	storetest.Fill(t, g, whole, 99, 10)
	_, err := reaching(g, 0, members...).AddTo(t.Context(), archive)
	must(t, err)
	storetest.Fill(t, g, whole, 99, g.Height-1)
	storetest.Fill(t, g, newest, 1, g.Height)
	added, err := reaching(g, 0, members...).AddTo(t.Context(), archive)
	if err != nil || added[len(added)-1].Last != g.Height {
		t.Fatalf("added %v: %v", added, err)
	}
	state, from, err := upTo(g, members, math.MaxUint64).Replay(t.Context(), "")
	if err != nil || from != 0 || state.Digest != g.Digest {
		t.Fatalf("replayed from block %d: %v", from, err)
	}
}

func TestAnotherNetworksArchiveIsNeverUpToDate(t *testing.T) {
	t.Parallel()
	earlier, archive := t.TempDir(), t.TempDir()
	own := storetest.BulkyGame(t)
	storetest.Fill(t, own, earlier, 1, 20)
	_, err := reaching(own, 20, earlier).AddTo(t.Context(), archive)
	must(t, err)
	config := rulestest.SmallGenesis()
	config.TimeMs++
	g, dir := rulestest.NewGame(t, config, t.TempDir()), t.TempDir()
	for _, height := range []uint64{10, 20, 30} {
		for g.Height < height {
			g.EndBlock()
		}
		storetest.Fill(t, g, dir, 1, height)
		if added, err := reaching(g, 0, dir).AddTo(t.Context(), archive); err == nil || len(added) > 0 {
			t.Errorf("at block %d, the other network added %d files: %v", height, len(added), err)
		}
	}
}

func TestAnArchiveThatLacksAFileIsNotUpToDate(t *testing.T) {
	t.Parallel()
	g, dir, archive := storetest.BulkyGame(t), t.TempDir(), t.TempDir()
	var files []File
	for _, height := range []uint64{5, 10, 15} {
		storetest.Fill(t, g, dir, 1, height)
		added, err := reaching(g, 0, dir).AddTo(t.Context(), archive)
		must(t, err)
		files = append(files, added...)
	}
	must(t, os.Remove(files[1].Path))
	if _, err := reaching(g, 0, dir).AddTo(t.Context(), archive); err == nil {
		t.Fatal("the archive is said to be up to date")
	}
}

func TestAnArchiveIsNotUpToDateIfItHasLostBlocksThatTheMembersStillHold(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(path string) error{
		"deleted":   os.Remove,
		"truncated": func(path string) error { return errors.Join(os.Chmod(path, 0o644), os.Truncate(path, 99)) },
	} {
		g, dir, archive := storetest.BulkyGame(t), t.TempDir(), t.TempDir()
		var files []File
		for _, height := range []uint64{5, 10} {
			storetest.Fill(t, g, dir, 1, height)
			added, err := reaching(g, 0, dir).AddTo(t.Context(), archive)
			must(t, err)
			files = append(files, added...)
		}
		must(t, lose(files[0].Path))
		if _, err := reaching(g, 0, dir).AddTo(t.Context(), archive); err == nil {
			t.Errorf("with its first file %s, the archive is said to be up to date", name)
		}
	}
}

func TestAnArchiveMissesItsFirstFileAfterTheMembersHavePrunedAPartOfIt(t *testing.T) {
	t.Parallel()
	g, dir, archive := storetest.LongGame(t), t.TempDir(), t.TempDir()
	var files []File
	for _, height := range []uint64{g.Height - 1, g.Height} {
		storetest.Fill(t, g, dir, 3, height)
		added, err := reaching(g, 0, dir).AddTo(t.Context(), archive)
		must(t, err)
		files = append(files, added...)
	}
	if files[0].First == 1 {
		t.Fatal("the member has not pruned")
	}
	must(t, os.Remove(files[0].Path))
	if _, err := reaching(g, 0, dir).AddTo(t.Context(), archive); err == nil {
		t.Error("without its first file, the archive is said to be up to date")
	}
}

func TestAnArchiveFailsIfItLeavesOutADirectorysBlocks(t *testing.T) {
	t.Parallel()
	g := storetest.LongGame(t)
	whole, pruned := storetest.FilledStore(t, g, 99, g.Height).Dir(), storetest.FilledStore(t, g, 1, g.Height).Dir()
	early, lost := storetest.FilledStore(t, g, 99, 2).Dir(), storetest.LostStore(t, g).Dir()
	archive := t.TempDir()
	for _, run := range []string{"first", "second"} {
		_, err := reaching(g, 0, early, pruned).AddTo(t.Context(), archive)
		if end, _ := LastBlock(archive); err == nil || end != g.Height {
			t.Errorf("with a gap, the %s run reaches block %d, and ends with %v", run, end, err)
		}
	}

	archive = t.TempDir()
	_, err := reaching(g, 0, whole).AddTo(t.Context(), archive)
	must(t, err)
	_, err = reaching(g, 0, early, pruned).AddTo(t.Context(), archive)
	must(t, err)
	if _, err := reaching(g, 0, lost, pruned).AddTo(t.Context(), archive); err == nil {
		t.Error("the blocks of a lost history are taken for archived")
	}
}

func TestAnotherNetworksRecordIsRefused(t *testing.T) {
	t.Parallel()
	g, own, archive := storetest.BulkyGame(t), t.TempDir(), t.TempDir()
	storetest.Fill(t, g, own, 1, 20)
	_, err := reaching(g, 0, own).AddTo(t.Context(), archive)
	must(t, err)

	config := rulestest.SmallGenesis()
	config.TimeMs++
	other, bare, claimed := rulestest.NewGame(t, config, t.TempDir()), t.TempDir(), t.TempDir()
	for other.Height < 10 {
		other.EndBlock()
	}
	storetest.Fill(t, other, bare, 1, 10)
	must(t, os.WriteFile(filepath.Join(claimed, "settlement-0000000000000000.owner"), nil, 0o644))
	for name, dir := range map[string]string{"a bare copy": bare, "a data directory": claimed} {
		if _, err := reaching(g, 0, own, dir).AddTo(t.Context(), archive); err == nil {
			t.Errorf("%s of the other network is accepted", name)
		}
	}
	if _, _, err := upTo(g, []string{bare}, math.MaxUint64).Replay(t.Context(), archive); err == nil {
		t.Error("the replay took the other network's record for an old one")
	}
}

func TestAPrunedCopyOfAnotherNetworksRecordIsRefused(t *testing.T) {
	t.Parallel()
	g, dir := storetest.BulkyGame(t), t.TempDir()
	storetest.Fill(t, g, dir, 1, g.Height)
	source := reaching(g, 0, dir)
	source.Genesis = rulestest.SmallGenesis()
	source.Genesis.TimeMs++
	for _, has := range []string{"a checkpoint", "only blocks"} {
		if _, err := source.AddTo(t.Context(), t.TempDir()); !errors.Is(err, record.ErrForeign) {
			t.Errorf("a copy with %s gives %v", has, err)
		}
		must(t, os.RemoveAll(filepath.Join(dir, verdictstore.CheckpointsDir)))
	}
}

// Guarantees: G34.
func TestReplayGivesTheLiveDigest(t *testing.T) {
	t.Parallel()
	g, short, long, archive := storetest.BulkyGame(t), t.TempDir(), t.TempDir(), t.TempDir()
	members := []string{short, long, filepath.Join(short, "wiped")}
	replay := func(archive string, to, wantFrom uint64) {
		t.Helper()
		state, from, err := upTo(g, members, to).Replay(t.Context(), archive)
		must(t, err)
		to = min(to, g.Height)
		if state.Height != to || state.Digest != g.Verdicts[to-1].Digest || from != wantFrom {
			t.Fatalf("replayed blocks %d to %d with digest %s; want %d to %d with %s",
				from, state.Height, state.Digest, wantFrom, to, g.Verdicts[to-1].Digest)
		}
	}
	storetest.Fill(t, g, short, 1, 20)
	for _, height := range []uint64{35, 60, 100} {
		storetest.Fill(t, g, long, 1, height)
		_, err := reaching(g, 0, members...).AddTo(t.Context(), archive)
		must(t, err)
		if height == 35 {
			replay("", 30, 0)
		}
	}
	storetest.Fill(t, g, long, 1, g.Height)
	replay("", math.MaxUint64, 106)
	replay(archive, math.MaxUint64, 0)
	replay(archive, 50, 0)
	if _, _, err := upTo(g, members, 50).Replay(t.Context(), ""); err == nil {
		t.Fatal("a pruned block was replayed without an archive")
	}
	damaged := storetest.CorruptFile(t, filepath.Join(archive, "*.blocks"))
	if _, _, err := upTo(g, members, math.MaxUint64).Replay(t.Context(), archive); err == nil ||
		!strings.Contains(err.Error(), damaged) {
		t.Fatalf("the error does not name the damaged file: %v", err)
	}
}

func TestReplayAndArchiveRefuseDisksOfTwoHistories(t *testing.T) {
	t.Parallel()
	g := rulestest.PlayedGame(t, 10)
	longer, shorter := storetest.FilledStore(t, g, 99, g.Height).Dir(), storetest.LostStore(t, g).Dir()
	for _, dirs := range [][]string{{longer, shorter}, {shorter, longer}} {
		_, _, replayErr := upTo(g, dirs, math.MaxUint64).Replay(t.Context(), "")
		added, archiveErr := reaching(g, 0, dirs...).AddTo(t.Context(), t.TempDir())
		if replayErr == nil || archiveErr == nil || len(added) > 0 {
			t.Errorf("replay ends with %v, and archive with %v after adding %v", replayErr, archiveErr, added)
		}
	}
}

// FuzzArchive gives its file a good checksum, as a forger would.
func FuzzArchive(f *testing.F) {
	g, chunks := storetest.ShortGame(f)
	f.Add(chunks)
	f.Fuzz(func(t *testing.T, content []byte) {
		dir := t.TempDir()
		must(t, disk.WriteFile(filepath.Join(dir, "000000000001-000000000002.blocks"), func(w io.Writer) error {
			_, err := w.Write(content)
			return err
		}))
		fuzztest.LimitAllocations(t, content, func() {
			state, _, err := reaching(g, 0).Replay(t.Context(), dir)
			if bytes.Equal(content, chunks) && (err != nil || state.Digest != g.Digest) {
				t.Fatalf("the intact archive gives %v", err)
			}
		})
	})
}

var must = rulestest.Must

// reaching returns a Source whose record is proven to reach the game's block of that height.
func reaching(g *rulestest.Game, height uint64, dirs ...string) Source {
	end := &End{Height: height}
	if height > 0 {
		end.Hash = g.Blocks[height-1].Hash
	}
	return Source{Genesis: g.Config, DataDirs: dirs, End: end}
}

// upTo returns a Source that stops at a block, or that takes all blocks at hand if that is math.MaxUint64.
func upTo(g *rulestest.Game, dirs []string, to uint64) Source {
	if to == math.MaxUint64 {
		return reaching(g, 0, dirs...)
	}
	return Source{Genesis: g.Config, DataDirs: dirs, To: &to}
}
