package verdictstore_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/platform/disk"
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
