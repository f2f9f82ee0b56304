package verdictstore_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/platform/config"
	"github.com/keelhaul/keelhaul/internal/platform/disk"
	"github.com/keelhaul/keelhaul/internal/record"
	. "github.com/keelhaul/keelhaul/internal/record/verdictstore"
	"github.com/keelhaul/keelhaul/internal/record/verdictstore/storetest"
)

func TestAnArchiveMissesItsOldestFilesThoughTheirMarkIsLostToo(t *testing.T) {
	t.Parallel()
	g, dir := storetest.LongGame(t), t.TempDir()
	must(t, KeepForGood(disk.OS, dir))
	storetest.Fill(t, g, dir, 1, g.Height)
	lost, err := filepath.Glob(filepath.Join(dir, RecordDir, "*00000000000000000001.*"))
	must(t, err)
	for _, path := range lost {
		must(t, os.Remove(path))
	}
	f := storetest.OpenStore(t, g, dir, 1)
	defer f.Close()
	if holes := f.Blocks().Holes(); len(holes) != 1 || holes[0].First != 1 {
		t.Errorf("after the loss of %v, the holes are %v", lost, holes)
	}
}

// Guarantees: G42.
func TestAnArchivePrunesOnlyBeyondTheBoundsOfArchives(t *testing.T) {
	t.Parallel()
	g := storetest.LongGame(t)
	for _, tuning := range []config.Tuning{{}, {ArchiveMiB: 1}, {ArchiveFor: time.Minute}} {
		dir, isBounded := t.TempDir(), tuning.ArchiveMiB > 0 || tuning.ArchiveFor > 0
		must(t, KeepForGood(disk.OS, dir))
		tuning.RetainMiB, tuning.RetainFor = 1, time.Second
		network := &config.Network{Genesis: g.Config, Topology: config.Topology{Tuning: tuning}}
		for _, blocks := range [][]*record.Block{g.Blocks, nil} { // The second round is a restart.
			archive, err := Open(t.Context(), network, "oracle-1", dir, slog.New(slog.DiscardHandler))
			must(t, err)
			for _, b := range blocks {
				must(t, archive.Add(b))
			}
			first, _ := archive.Blocks().Range()
			if holes := archive.Blocks().Holes(); (first > 1) != isBounded || archive.Prunes() != isBounded || len(holes) > 0 {
				t.Errorf("an archive of %s begins with block %d, and has the holes %v", archive.Retention(), first, holes)
			}
			must(t, archive.Close())
		}
	}
}
